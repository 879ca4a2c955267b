# A rejection that its killed command never told passed for saved

**Found by** a model that checked the fixes to the firm's queue, on real servers. Those fixes had caused it.

**How it showed.** A command whose change was rejected was killed just after its book was admitted. The next `send` said "Saved" and nothing else, and 1,000.00 was set off on the bill that the change had withdrawn.

**Cause.** A command's own rejection was not noted as news, since it would be its error. But the book already counted the change as taken.

**Fix.** Every rejection is noted before the book leaves, and a command forgets its own as it returns it.

**Test.** `a_rejection_that_its_killed_command_never_told_is_told_by_the_next`.

**Cost.** One more file is synced for a rejected command.
