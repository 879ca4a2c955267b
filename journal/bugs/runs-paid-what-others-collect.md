# Runs paid what others collect

Found by a model, testing 63808975.

**How it showed.** A run paid bills with a mandate, a bill of exchange, "other means", `Direct debit` in an export, or Tryton's flag. It paid all instalments with the first. A claim that a bank had bought was offered, and a sole trader with the surname first passed for a factor.

**Cause.** The readers listed the codes of direct debits, and took all else for a transfer. Tables and connectors had no such field.

**Fix.** Each record has a `Way`. It is a transfer only if nothing speaks against that, or the firm has said so. A payee's name is compared in any order, and the firm can say that it is the seller.

**Test.** `only_a_plain_transfer_to_the_seller_is_paid_unasked`, `any_means_but_a_transfer_keeps_a_bill_out_of_runs_until_the_firm_answers`, `a_row_is_paid_by_a_run_only_if_its_means_is_a_transfer`, and `test_paying.py` against Tryton.

**Cost.** One answer for each seller and code. A proposal cannot pay an instalment before that answer.
