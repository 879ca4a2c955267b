# Restarted servers give no statement while fewer than five are up

**Open, and argued to have no safe fix.** Found by a model that checked histories of aeb6ae80 under faults.

**How it shows.** All seven are killed after a run, and four come back. They have its files, and answer every request for a statement with "it is catching up".

**Cause.** A server answers no question before the log has readmitted it.

**Why it stays.** It could answer from the state on its disk. But that may be old, and one server's answer would then give a thief the statements of a firm whose key has since been replaced.
Nor can the four make sure among themselves. Five servers replace a key, and those may be the three that are down and two liars. The other two then see just what they would if nothing had happened. It takes three servers down, and ends when one is back.

**Test.** `four_restarted_servers_give_out_a_published_statement` is expected to fail.
