# Padding over a cut quota blocked withdrawals, and one mark cost half a book

**Found by** a model that checked the fixes to the firm's queue, on real servers.

**How it showed.** After its quota was cut, a firm with chosen padding could save nothing. And a withdrawal of an unlisted number from a full book left half of its invoices out.

**Cause.** A book that was too large gave up invoices by halves, and never its padding.

**Fix.** Both are now lowered by bisection, until the book just fits, and the firm is told. A second refusal for size tightens the bound, where it ended the sending. `padding` warns at once of a choice that is over the quota.

**Tests.** `padding_that_a_cut_quota_has_no_room_for_blocks_no_withdrawal`, `a_mark_in_a_full_book_costs_one_invoice_at_most` and `padding_that_is_over_the_quota_is_called_so_when_it_is_chosen`. The second refusal was only read, and has no test.

**Cost.** A book of n invoices that is cut down is laid out about log n times. The firm chooses its padding again once its quota is raised.
