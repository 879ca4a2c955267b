# An export of sales ended what a supplier owed on a credited bill

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A bill was set off in part and credited, and both files were put away. Its reissue came one sending later, and was set off in full.

**Cause.** With no e-invoice among the files, any export was taken to speak for all of them, on both sides.

**Fix.** It speaks only for its own sides. An empty one speaks for both, unless the ledger has only ever had one.

**Test.** `an_export_of_the_other_side_ends_no_deficit`.

**Cost.** A ledger with no open bill no longer ends that debt. An undo of the note does.
