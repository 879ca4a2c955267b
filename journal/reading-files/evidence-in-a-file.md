# Reading a file by the evidence that it holds

**The problem.** About 540 public files and 471 variants were tried on `f74d5809`. That gave 26 small inputs in 13 kinds that it read wrongly, six kinds without a word. Pounds were set off as euros, and two customers' invoices went to one firm.
In most, a total, an outer heading or an unread column had the truth. The reader looked at one row at a time, and at the rest only to find reasons for a question. So it was both too trusting and too curious: it asked about Frankfurt.

**The design.** A table is first outlined: which rows are entries, which headings stand over each, and which rows each sum counts (`table/outline.rs`, `sums.rs`). Currency, contact and equal parts are then decided from that outline.

| Evidence | What it does |
|---|---|
| It speaks of the amount itself: its sign, a column of currencies, a sum that adds up to it | Another currency leaves the row out |
| It only stands nearby: a sign in another column, a rate, a sum that cannot be checked | A question, which an answer ends |
| It is a name, an address or a time | Nothing |

All 26 inputs pass. `tests/evidence.rs` has some 250 more of the same kinds.

## Options, kind by kind

| Kind | Chosen | Rejected, and why |
|---|---|---|
| `Facture N° 42`, `42.0` | The importer takes the label off (`number.rs`) | Changing `normalise_number`. Stored books are laid out by its tags, and notices are verified by them, so both would have broken. Offering both spellings could set one debt off twice. |
| Formulas without results | A calculator for arithmetic within one sheet, and an error for the rest | Refusing every formula whose result is 0: a paid bill's is 0 too, and nothing in the file says that Excel worked it out. A spreadsheet engine, for its size in the page and its unbounded work. |
| Equal parts | A question, kept by the column in which the rows differ | Adding them up where the total counts all. An export with a row for each item repeats the invoice's amount, and a user's own `SUM` under it counts all too. |
| Projects | The outermost heading, if sums or indentation prove the nesting. Otherwise a question about `Hotel: Kitchen`. | Always the outermost: without sums, the next customer looks like the last one's project. |
| Towns and legal forms | A capitalised word is a unit only with a listed ending, and only in a text that has nothing but words about amounts | A list of towns, which has no end. The first list of endings had the Polish `-ach`, and asked about Kronach. |
| Questions in waves | A record carries all its doubts | Also asking before the side is known: answers are kept by side. |
| A panic in the page | A spare copy of the program reads each file first | `panic = "unwind"` for WebAssembly. It was built, and `tokio_with_wasm` 0.9.2 does not compile with it (11 errors about `UnwindSafe`). |

**A wrong guess.** Other headers were searched for units with the same test as titles. A column called `K7` was then asked about as thousands, which an older test showed.

## Variants

| Importer | Variants | Silent misreads found | Done |
|---|---|---|---|
| Invoices, seven samples | 385 | `EUR.` in a column of currencies left rows out | Mended, as was a sum whose label stands after its amount |
| The list of firms | 60 | None | |
| An economy | 61 | An id with a space around it is another firm | It stays, since ids are documented as compared exactly. Other separators, titles, empty rows and headers in another case are now read. |

Still refused, with the cause named: amounts such as `1.200E+01`, dates as a spreadsheet's serial numbers, and a report whose headings have a second filled cell.

## Cost

It is two to three times slower than before, and that was not worked on beyond one profile. These are measured user times for 200,000 rows in release builds, on a machine that others were using.

| File | `f74d5809`, all of `check`, one run | Now, the import alone, three runs |
|---|---|---|
| Our own CSV | 1.5 s | 2.9 to 3.5 s |
| A report with 20,000 headings | 1.1 s | 2.1 to 3.0 s |

The first 2,000 lines of those take 37 and 14 ms. The first version looked for a month by splitting every list of names, and took 10 s for the report in a development build.
The fuzzers of tables, sheets, e-invoices and the list of firms then ran for 55 s each, and found nothing.
