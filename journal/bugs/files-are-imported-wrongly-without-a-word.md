# Files were imported wrongly without a word

**How it showed, and what it does now.** The cause was the same throughout: where a file could be read in two ways, the importer took the likelier.

| It did | Now |
|---|---|
| The answer "receivables" made rows of type Bill receivables, and "payables" did the reverse to Invoice. An answer also overrode a title, a heading or a sheet's name | The error `mixed_sides` |
| A title such as "Open invoices", or a firm called "Customer Care", chose the side. An unchosen column "Side" or "S/H" was ignored | Asked, or read |
| 04/02/2027 was read by the package's usual order | Asked once (`gridlock-firm dates`), unless the file proves it. Dates with full stops have the day first |
| `2027-02-01Z` and `2027-02-01T00:00:00` were no date, nor was UBL's `PaymentDueDate`, so a bill did not drop out | Read |
| An unreadable date was a note. `27-02-01` was in 2001 | The error `unreadable_date`. A file whose dates could all have the year first is asked about |
| Forints were euros if only an unchosen column, the amount's header, a title, a cell's format or `currencyID` said so | Left out as another currency |
| The number 119.595 in a workbook was 119,595.00 beside the text "1.890,40". Invoice 2026.10 was 2026.1 | A number keeps its point, and both are errors |
| `1,250.00` without quotation marks was 1.00. Two stray marks joined two rows | Errors |
| A comment cut a value in XML: 1000.00 was 1.00, and a payee was not seen. `1,250` was 1250.00. A payee without a name was none | Read whole, an error, and left out |
| Of two columns with one header, or two amounts in an e-invoice, the first was taken | The error `ambiguous` |
| Invoice SUMMER-12 was a row of sums. A wrong "Summe" was not checked | Sums are known by whole words in more languages, and checked |
| A PDF with rows in front of it was read as CSV | It is a PDF |
| A column "Customer/Vendor", or the title "Aged receivables and payables", made every row a receivable | Asked |
| Dollars were euros if only a second column of currencies, a heading or a sheet's name said so, or a column that also held a rare code | Left out as another currency |
| What a cell's format adds was passed over: `5.00 Dr` and `5.00 lei` were 5.00, and invoice `RE-0042` was 42 | Errors |

The first fix read columns that nobody had chosen, and so left good invoices out: for a date under "Valuta", for "Euro", for the type `FT`, and for "Credit" under "Debit/Credit". The first three are now read, and the last is asked about.

**Tests.** `bookkeeping/tests/misleading.rs`. One older test had read rows of type Bill as receivables, and now gives them the type Invoice.
