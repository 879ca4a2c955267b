# The first sending after the upgrade held back a fresh export

**Found by.** A model, upgrading seven real servers and their firms to `aeb6ae80`.

**How it showed.** The new rows of an export from three seconds before were held back as `awaits_files`.

**Cause.** An export was doubted if it was older than the migration, which the first `send` itself makes.

**Fix.** It is doubted only if it is older than the old program's list, by that file's time.

**Tests.** `an_export_from_after_the_old_programs_last_list_is_taken_whole`.

**Cost.** A browser keeps no such time, so the page doubts as before.
