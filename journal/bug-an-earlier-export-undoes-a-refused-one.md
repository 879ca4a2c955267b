# An earlier export undoes what a refused one showed as paid (open)

**Found by** a model that checked the fixes to the firm's queue, on real servers.

**How it showed.** A new export shows a bill as paid, and is refused as over the quota, or has a faulty row under `watch`. The bill is held back. The firm sends its earlier export again, which succeeds without a warning, and 1,000.00 is set off on the paid bill.
Had the new export been taken, the earlier would have failed as `old_files`. At `aeb6ae80` the refusal left the bill on offer in the first place.

**Cause.** `end_what_exceeds` and `read_what_lowers` only clear the row's `dated`. They move none of `amended_ms`, `newest_ms` and `lowest_cents`, so `exports::read` dates the row again.

**Fix.** None was tried.

**Test.** `a_bill_that_a_refused_export_shows_as_paid_does_not_return_with_an_earlier_one`, which is expected to fail.
