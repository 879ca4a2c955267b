# An undo that the last release had queued dropped the export behind it

**Found by** a model that checked the fixes to the firm's queue, on real servers across the upgrade.

**How it showed.** `aeb6ae80` queued an undo and then an export, during an outage. After the upgrade the export was dropped as older than the undo.

**Cause.** That release noted no time for a change, so the undo counted as given just now.

**Fix.** It counts as given when its file was written.

**Test.** `an_undo_in_an_old_queue_drops_no_export_that_came_after_it`.

**Cost.** None. A browser keeps no such time, and a copied folder has a later one. There the export is still dropped, and the firm is told.
