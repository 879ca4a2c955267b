# An e-invoice that a later one named stayed on offer

**Found.** A model found it, by testing the firm's commands through whole nights.

**How it showed.** Invoice 42, of the plain type 380, replaced 41 and named it. 42 was left out, and 41 was set off at its old amount.

**Cause.** The named invoices were taken for instalments of a final invoice, which still stand. Nothing in the file tells the two apart.

**Fix.** Both are left out, and only a ledger can offer them. The earlier one is closed and not credited: its setoffs would otherwise show as a refund, since the later one is in no account.

**Test.** `an_einvoice_that_a_later_one_names_is_left_out`.

**Cost.** An unpaid instalment leaves the book when its final invoice comes.
