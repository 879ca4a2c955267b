# An instalment below the setoff ended its bill

**Found by** a model, testing 63808975.

**How it showed.** 300.00 of 1,000.00 were set off, and a proposal had 250.00. The run called the bill wholly set off, and no later one had the other 700.00.

**Cause.** A figure of 0 marked the bill as paid, whatever its files had.

**Fix.** Such a bill is named as `part_set_off`, and stays as it is.

**Tests.** `a_part_that_setoffs_cover_ends_no_bill`.

**Cost.** None.
