# A credited or corrected e-invoice came back

**How it showed.** Found by a review of the clients. A credit note that was given with `send --add` withdrew its invoice. After a run, `watch` sent that invoice again from its folder, and it was set off in full. And a correction that had its invoice's number and named nothing was left out, while the original was sent and set off.

**Cause.** That withdrawal was not noted for `watch`, and a credit note was forgotten once its invoice was in no standing book. A correction took back only the numbers that it named.

**Fix.** The withdrawal is noted like any other. A correction also takes back the e-invoice with its own number. The folder keeps every number that was taken back, and an e-invoice with such a number is held back until a person confirms it, whoever sends it. A row of the accounts is not, since it shows what is left after the credit.

A new folder knew only of the credit notes that it was shown, and of those that still concerned a setoff when the last book was sent. Now each book's backup carries every credited number,
[as it does the pay days of unlisted invoices](a-bad-file-costs-a-pay-day.md). That page says what happens if they do not fit.

**Tests.** `a_credited_or_corrected_einvoice_does_not_come_back_unasked` and `a_credited_einvoice_does_not_come_back_from_a_new_folder`.
