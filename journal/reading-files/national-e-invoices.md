# National e-invoices

10 January 2027.

## The problem

Firms in Italy, Poland, Spain and Slovenia must or may soon have to use FatturaPA, KSeF, Facturae and e-SLOG. We refused all four, so such a firm needed an export.

## One document

| Option | Verdict |
|---|---|
| One more table of paths for each, as for CII | Only e-SLOG has the standard's terms, and it tells them apart by codes. The others need sums, and two have lots. |
| Convert to UBL with the publishers' stylesheets | That needs XSLT 2 in the browser, and lines in findings would be lost. |
| **Each reader fills one `Document`, in the standard's code lists** | Chosen. Types, placeholders, terms and words about payment are judged in one place, for UBL and CII too. A reader has 60 to 130 lines. |

## Where a format leaves doubt

| Doubt | Decision |
|---|---|
| FatturaPA has no amount due. Its total is optional, and may have tax that the seller never gets. | The lower of the payments and of the total less that tax. None of the tax agency's examples has a total. |
| Its documents for the tax office can have the supplier as the seller | Left out, or a foreign bill would be owed twice. |
| A KSeF correction gives the difference | Below zero it is a credit note. Otherwise it takes its invoice out, as any correction. |
| A KSeF advance or receipt invoice is usually paid, but need not say so | Asked about, unless it has a due date. |
| Facturae has the series apart | It comes first, as on paper. A ledger that has the number alone does not match. |
| Instalments | The whole is due with the first, as for CII. A payment run then pays early. |

## What they were tried on

The files are not in this repository. Our fixtures were written anew, and have only the elements that are read.

| Format | Files | Outcome |
|---|---|---|
| FatturaPA | The tax agency's 28 examples for versions 1.1 to 1.2.4, from `phax/ph-fatturapa` | All are read. We compared the amounts and due dates of two files with their texts. |
| KSeF | The finance ministry's 26 examples for FA(3), from `tibortc/ksef_client` | All are read: 7 invoices, of which 2 are in foreign currencies, 4 credit notes, 5 other corrections, 1 paid, 3 with a factor, 3 to several buyers and 3 that are asked about. FA(2) was not tried. |
| Facturae | 10 of `invopop/gobl.facturae`, and 2 of `cmendible/nFacturae` | All are read. They are not the publisher's own, which we did not find. |
| e-SLOG | The sample with every business term in `Media24si/eslog2-reader`, and one of `Media24si/eslog2` | Both are read and left out, one for its payee and one since both parties have one id. So only our own fixture has become an invoice. The codes for a way of payment are from memory. |

**Not done:** the signed envelope `.p7m`, in which many Italian invoices travel. It needs a reader of BER, and is refused with its name.
