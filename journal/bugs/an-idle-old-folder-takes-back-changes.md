# An idle old folder took back later changes

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A second computer's first sending after the upgrade restored a withdrawal and a choice that had been changed since.

**Cause.** Its migration restricted the sheet although all that it held had been saved.

**Fix.** It is skipped if nothing was unsaved and the sheet comes from a migration.

**Tests.** `an_idle_old_folder_takes_back_no_later_choice`.

**Cost.** Nothing.
