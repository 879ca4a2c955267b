# A run beyond the book's room had no file, and could not be cancelled

**Found by** a model, testing 63808975.

**How it showed.** A first request for 600 unlisted bills, or for 860 wages beside 40 repeats, failed as outdated. After `--cancel` all counted as paid.

**Cause.** The book that made the run had cut its rows down to bars, and kept only 32 places of transfers that were left out.

**Fix.** The folder keeps what its book had no room for, and [the record](../offers/the-record.md) has each transfer's place.

**Tests.** `record::a_run_of_more_bills_than_the_book_has_room_for_can_be_cancelled`.

**Cost.** Another computer cannot repeat such a run.
