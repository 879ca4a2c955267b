# A check of the firm's rule

10 January 2027. A model that had not written [the rule](../offers/a-guess-may-only-stop-an-offer.md) tried to break it for half an hour, as a bookkeeper would by accident.

## How

It read the rule for leads, and played 216 short histories on the desk of the scenes, each with a true debt worked out by hand. A throwaway interpreter read them from text, so one build served them all. Another 13 were begun with release `3c86571f` on seven real servers, and carried on with the new program.
The histories were chosen for suspicion, so the counts are no rate. Those worth keeping are in `true_words.rs`, `credit_rows.rs` and `einvoice_words.rs`.

## What broke

Each bill is over 1,000. All of these are mended.

| History | Truly | The program | Cause |
|---|---|---|---|
| 300 set off and unbooked, `confirm --open 600`, then a list at 500 | 200 | Offered 500, and `pay` said 500 | The amount was taken as a word on what the ledger had booked |
| 500 set off and unbooked, 500 paid, `confirm --all` | 0 | Offered 500 | A list at its remainder was "most likely booked" |
| 300 set off, credited whole, and a bill of 900 is added | 600 | Offered 900 | An added row passed for a later list |
| Confirmed at 800, then a new key | 800 | Offered 1,000 | A new key believed no amount, not even a lower one |
| Confirmed at 600, then from an older view on another computer | 600 | Offered 1,000 | A confirmed amount did not outdate views |
| Through `pay`, then a new key or a month away, and `confirm --all` | 0 | Offered 1,000 | The mark became a mere doubt |
| Withdrawn before it was sent, and a bill with its number is confirmed | Out | Offered | Confirming lifted the other side's mark |
| Paid ahead under `3c86571f`, and its e-invoice comes after the upgrade | 0 | Offered 1,000 | The added credit became no stop |
| Its credit note or statement cannot be read, or a copy says "paid" | 0 | Offered 1,000 | Neither was evidence |
| 300 set off, then only the other side's list, or a table added to e-invoices | No refund | 300 | Absence counted without a list of that side |
| `pay` with an e-invoice lowered to 900, a statement, or a replaced export | 900, 0, 0 | "Pay 1,000" | It passed over all in its files but the bills |
| `pay` after the supplier's id changed, with 400 unbooked | 600 | "Pay 1,000" | A plain row looked only at its own account |
| A credit of 200 marked only by `-` or by "Gutschrift zu 41", and answered as no debt | 800 | Offered 1,000 | It was only left out |
| A row with Odoo's `Matching #` | 0 | Offered 1,000 | The header was not listed |
| "Due on receipt. 12 months warranty" | Due | Due in a year | Any count with a unit was a term |

The first two are the rule's own fault come again: a guess explained an amount. Both lay in `confirm`, where the code departs most from the model.
For the terms, passing over the foreign clause was considered. But `30 jours, fin de mois` would then read as 30 days. So such terms are not understood, at the price of a question for `Our terms. 30 days`.

## What held

The queue with two computers, closed runs beside `confirm` and `pay`, erased statements, a cut quota, and payments by a third party gave no wrong offer or figure. So did 12 of the 13 upgrades. No wait lacked a way out, and no command from a message that was tried failed. Most odd columns and signs led to a question.

## What is left

- [Mended since](../offers/what-later-files-take-back.md): a repeated `pay` kept its first figure after a lower list, `confirm --all` lifted the older of 3,000 unsent bills that had gone through `pay`, and a list that lost a credit while its side was away was believed.
- A list that is itself false is believed: one that has entered only the first of two credit notes, or renumbers a paid bill.
- A payment that fitted its bill did not stop an e-invoice that it also quoted, if that came after the statement had gone. And two equal payments or credit notes in two files counted as one. [Both are mended](../offers/telling-payments-apart.md).
- A bill with a cheque's number or "überwiesen" in a note is read as open. The other misread rows that this check found [are mended](../reading-files/rows-that-may-be-anything.md).

The pages, Python, the connectors and the two older formats were not tried.
