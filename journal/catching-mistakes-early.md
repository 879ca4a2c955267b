# Catching a firm's mistakes early

The problem: we planted 18 ordinary mistakes in two firms' books, and 15 of them showed as a setoff of 0.00, exactly as when there is no circle. In simulation, each 10% of
invoices that do not match loses 11% of the setoff. Of 123 public Factur-X and ZUGFeRD PDFs none was read, and no Excel file.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| A wrong check digit | A warning, and only if the firm's own id is a valid VAT id | An error | An id may be any text, and a cooperative may use register numbers. |
| The check digits | Our own table of 18 countries | A library | It is 60 lines, and it must never ask a web service, which would learn whom a firm trades with. |
| Comparing with a partner | A file that one hands the other | Asking the servers | It needs no change to what servers or the run reveal. |
| A file that is not UTF-8 | Ask, unless it reads alike in Windows-1252 and Windows-1250 | Detecting the encoding from letter frequencies | A list of names is too short for that. German files read alike in both, so most firms are never asked. |
| Excel | Each sheet becomes CSV text, read cell by cell | The library's ranges | A range is dense, so two distant cells in a small file could take all memory. |
| PDF | Only the attachment with the standard's name | Any XML attachment | An invoice may carry an earlier one as an enclosure. |

Against python-stdnum on 7,200 random ids, half of them valid, we differ on 11. We warn of 8 Slovak birth numbers that it accepts, and accept 3 French ids whose inner number is wrong.

A firm's chosen decimal mark is ignored for a workbook. Otherwise a cell holding 1.234 would be sent as 1,234.00 by a firm whose CSV files have a comma.
ZUGFeRD 1 and the old XLS format are still not read.
