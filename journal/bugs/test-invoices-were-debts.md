# A test invoice, and one that a note assigns to a factor, were read as debts

**Found by** a model's test of the pages and files at `aeb6ae80`, as a lead.

**How it showed.** A CII invoice with `TestIndicator` was sent. So was one whose note has the subject `ACC`, the clause that assigns it to a factor.

**Cause.** Neither term was read.

**Fix.** Both are left out, with a finding. An assignment in a note without that subject is still not understood.

**Test.** `a_test_invoice_is_no_debt_and_nor_is_one_that_a_note_assigns`.
