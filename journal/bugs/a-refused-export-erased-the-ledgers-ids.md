# A refused export erased the ledger's ids

**Found by** a model that tested the firm's commands on real servers at `aeb6ae80`.

**How it showed.** An old export without `ledger_id` was refused, and the next statement lacked the ids. Likewise `watch` took its files for sent after another command had rejected them.

**Cause.** Both were stored when the change entered the queue.

**Fix.** They are a note on the change, in `notes/`. Whichever sending rejects the change removes the note. It is stored for good once the change is saved.

**Tests.** `standing::only_an_export_that_counts_…`, `rounds::files_that_another_command_has_rejected_…` in `bin/gridlock-firm/tests/scenes`.

**Cost.** Two more synced files for each sending of files.
