# A list could not take back its direct debit, and an upgrade missed one

**Found by** a model, testing the fixes to 63808975 on seven real servers.

**How it showed.** An export changed a bill from `Direct debit` to `Bank transfer`, and runs left it out for good. So they did with a bill that had once been blocked in Tryton. And after an upgrade, `watch` did not read unchanged files again, so a direct debit that 63808975 had not seen was paid.

**Cause.** Only an answer about an unknown means cleared the mark. `watch` compared files and settings, and not the release that had read them.

**Fix.** A row keeps whether its mark is only a list's. A list takes that back by naming a transfer, or by clearing its flag. An empty cell of means does not, since `Firm.pay` writes one. Letting it clear any mark was tried on paper: an e-invoice's debit would then be paid as soon as its file had gone, beside a ledger whose default is a transfer.

A new release reads watched files once more, and sends only their marks and their unexplained amounts. Sending them whole could have undone what a person or another computer had sent since. It sends whether it finds any or not.

**Test.** `a_list_takes_back_its_own_direct_debit_by_naming_a_transfer`, `a_lists_transfer_does_not_take_back_the_direct_debit_of_an_einvoice_that_has_gone`, `test_a_bill_that_is_no_longer_blocked_is_paid` and `unchanged_files_are_read_once_more_by_a_new_release`.

**Cost.** One more book for each watched folder and release. Rows are no larger. A firm that sends by hand must send once more itself.
