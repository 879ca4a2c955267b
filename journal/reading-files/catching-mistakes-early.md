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

## Who is a member

A firm was asked which contacts are "not a member", and had no way to know. Asking a server about one id tells it whom the firm trades with.

| Option | For 400,000 members | Why not |
|---|---|---|
| Private information retrieval among the servers | A pass over the list for each partner | The number and time of the questions still show, and two may lie |
| Buckets of the list | Some KB each | A firm's set of buckets is a fingerprint of its partners |
| The sorted list, compressed, whenever it has changed | About 0.9 MB (estimated) | It changes every day |
| **The list in order of enrolment**, 32 bits a firm | 1.6 MB once, and then 4 bytes a newcomer | Chosen |

Nobody is ever removed, so the list only grows. A firm takes each page once three servers give the same, which makes the first download 4.8 MB and needs no signature or tree. We first meant to put the list's hash into the account on which five
servers agree, but then every enrolment would have disturbed every sending. With 400,000 members and two servers down, on one machine, the first download took 0.7 s. One outsider in 10,000 should pass for a member, and 1 of 20,000 did. The result is only a warning, and the invoice is sent anyway: otherwise the book's size would change when a partner joins.
