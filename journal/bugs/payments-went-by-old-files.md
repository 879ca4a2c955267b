# Payments went by old files

**Found by** a model, testing 63808975.

**How it showed.** A newer export was refused as dated ahead or too large, or lay unsent on the page. Runs and figures went by the one before, and paid bills again.

**Cause.** Some refusals were not noted, and only `--due-by` asked, and only about watched files.

**Fix.** Every refusal of a newer export is noted in the book. No run is made and no figure given while any files are refused or unsent. `pay` still takes its bills out: a search of firms' lives showed that they rely on that.

**Tests.** `an_export_that_is_refused_stops_every_payment_until_one_is_taken`, the one after it, and `nothing_is_paid_while_files_on_the_page_are_not_sent`.

**Cost.** A firm under `watch` may have to wait for its next round.
