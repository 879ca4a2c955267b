# An advance that went to a new bill held back the older ones

**Found by** a model, in the check of the firm's rules.

**How it showed.** They waited as `came_back` until a sending with `--as-stated`.

**Cause.** A credit that has gone without lowering a known bill may mean that the export is an old copy.

**Fix.** An export with an invoice that was issued after the last export is no copy. Without such a date, or with a file fewer, the firm is still asked.

**Test.** `an_advance_that_goes_to_a_bill_from_after_the_last_export_holds_back_no_older_one`.

**Cost.** A copy with a postdated invoice can pass that test.
