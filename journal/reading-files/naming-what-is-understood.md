# Name what is understood, and let the rest wait

2027-01-10. Inputs, counts and reviews here are a model's.

## The problem

Testers of 63808975 had too much paid on made-up e-invoices, exports and ledgers. Each reader had a list of what is dangerous, such as the codes of direct debits, and took all else as plain. Four rounds of adding to those lists had not ended that.

## What we chose

| Subject | Understood | Anything else |
|---|---|---|
| An e-invoice's amount | Its total, less what is prepaid, withheld or rounded | Is a row that waits for its open amount |
| Its means | A transfer's code, or none, and no mandate, card, other payer or instalments | Is offered, and is in no payment run until one answer for that seller |
| A table's means and terms | A transfer, a debit, a cheque, a count of days, a short code | Is one of the marks that one question lists |
| Remarks on some rows | A reference, a negation, terms, a delivery | Likewise, once for the column |
| A series, without types or signs | An invoice's usual letters, and its account's main one | Counts as a credit until one answer |
| Headings beside contacts | Ages, sides, statuses | Are one question. It holds while the file has any heading that was in it |
| A lone date | A header that says "issue" or "invoice" | Is asked about as possible due dates |

The amounts and codes are from the publishers' schemas: FatturaPA 1.2.4, FA(3) and Facturae 3.2.2. For UBL and CII, every element outside the lines whose name ends in `Amount` is either listed or unknown.
We could not get e-SLOG's own specification. Its amounts and its mandate are from the EDIFACT binding of EN 16931, whose segments it uses (rules BR-CO-13 to BR-CO-16 and BR-51). Its ways of payment, 0 to 3, agree with one public library that writes it.

## Public samples

They are from the test data of KoSIT, the ZUGFeRD corpus, the EN 16931 validation, OCA's Italian modules, `ph-fatturapa`, GOBL, `ksefuj`, `ksef-fop`, `nFacturae` and one Slovenian importer. Equal files count once. Each was read by both programs as its buyer's, with its currency set to euros. Many are broken on purpose, or are fragments.

| Format | Tried | Offered by 63808975 | Of those, now wait | Offered, and out of runs until an answer |
|---|---|---|---|---|
| UBL | 135 | 73 | 1 | 5 |
| CII, also from PDFs | 140 | 86 | 1 | 6 |
| FatturaPA | 174 | 134 | 20, and one invoice in each of 3 lots | 23 |
| KSeF | 187 | 67 | 5 | 2 |
| Facturae | 13 | 10 | 2 | 0 |
| e-SLOG | 49 | 9 | 0 | 4 |

No amount that is still offered has changed. Nearly all the FatturaPA files that wait are tests of importers whose payments, total and rates contradict each other, and many are copies of one. Four KSeF files have charges or deductions, and one is an advance invoice. The UBL file adds a third party's claim to its total. One Facturae file counts its subsidy twice in a subtotal. Those seven may have been read rightly before. Of the 40 with another means, 21 say cash.

## Options

| Option | Why not |
|---|---|
| Leave an unexplained invoice out of the book, with a finding | No run would name it, and nothing but a list could bring it in. |
| Give it as a credit note that does not fit | That needs no new kind of doubt, but stops its whole account for 90 days, with untrue words. |
| Take KSeF's `P_15`, and pass over charges and deductions | Right for arrears and credit notes, and wrong for a deposit on bottles or an advance. Only free text tells them apart. |
| Check lines and taxes against the total too | Not built. Real e-SLOG invoices miss by cents, and the total is what the seller claims. |
| Read the schedule, and pay each instalment | A new feature: the book has one day for each bill. |
| Ask about each new remark, heading or supplier's series | An ordinary export would get questions every week. |
| Count a table's unknown means among its questions | Three of our ordinary exports then had three or four. It stops no sending, so it is a note. A firm that makes payment runs must still answer it. |

## Wrong guesses

- Factur-X's profile MINIMUM has an amount due below its total, and no element for the difference. Three public samples waited until we allowed that.
- Some Facturae writers leave withheld taxes in `InvoiceTotal`, against the schema. Their own sums show it, so that is understood.
- A buyer's account is no sign of a direct debit in e-SLOG. All four real invoices that we first looked at have one.
- Six transfers had a note that advertises direct debits. Beside a transfer's code, only the terms now count.
- `Zahlbetrag` may be what has been paid, so it is no header of an amount to pay.
- We took sums to be known by their numbers. Of 89 variants of two files, as people might save them, one was misread in silence: a row with `Total` as its firm's id, whose numbers were added up too. It is now left out.

## What remains

- Free text cannot be turned round. "Paid" in unlisted words is still missed in an e-invoice, in a description, and in remarks once the firm has called one of them harmless.
- A credit without a sign is a debt if its series is its account's only or main one.
- `COD` as a row's terms passes as a code.
- A FatturaPA or KSeF invoice on which nothing is left to pay counts as settled, whatever its deductions are.
- A mistyped id in a fund's file still opens an account.
