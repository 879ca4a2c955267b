# The doubt of an added bank statement ended too soon, or not at all

**Found by** a model, in the check of the firm's rules.

**How it showed.** An unanswered batch stopped holding back an exported bill when it was sent beside the same old export. An answered one that was added again freed nothing.

**Cause.** All whole files ended the doubt, although statements are not weighed against an export's rows. No addition did.

**Fix.** A doubt ends when its statements have been weighed against that invoice again, or when a later export has it.

**Test.** `an_added_batch_holds_back_an_exported_bill_until_a_later_export_has_it` and the one after it.

**Cost.** A time in the sheet. `send --add` now saves a book for a statement that pays nothing, where it failed with `no_invoices`.
