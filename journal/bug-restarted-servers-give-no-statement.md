# Restarted servers give no statement while fewer than five are up

**Open.** Found by a model that checked histories of aeb6ae80 under faults.

**How it shows.** All seven are killed after a run, and four come back. They have its files, and answer every request for a statement with "it is catching up".

**Cause.** A server answers no question before the log has readmitted it.

**Not tried yet.** It could answer from the state on its disk. But that disk may be old, and would then give a statement to a key that has since been replaced.

**Test.** `four_restarted_servers_give_out_a_published_statement` is expected to fail.
