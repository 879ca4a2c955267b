# A small file hung the importer, or took all memory

**How it showed.** A PDF of 4.7 kB, whose page tree had 2⁴⁸ paths, never finished. Others took gigabytes: a table of objects of 58 kB, a chain of lengths, a Factur-X file of 1 MB, a workbook of 2 kB with one long shared
string, and one whose 5,000 sheets named one part. `watch` hung without a word, so it sent no book and told of no setoff, and a paid invoice was set off.

**Cause.** The libraries for PDF and XLSX bound nothing, and the importer bounded only the compressed size. Reading the rest showed more of the kind: a font's name is copied for each style, a heading for each row below it,
and an e-invoice's work grew with the square of its tax ids, and with the length of a namespace.

**Fix.** `bookkeeping/src/bounds.rs` has the bounds, and [the guide](../../docs/what-it-reads.md) states them. A file beyond one gets the error `too_big`.

- A PDF is no longer opened as a document. Its objects are found by a scan, and only streams of objects and the attachment are unpacked, with a limit. Every byte that is read counts against a budget. The scan also sees
  objects that an update replaced, so a file with two different invoices is refused. The file's own tables [must agree](a-pdf-is-read-otherwise-than-it-is-shown.md).
- A workbook is first unpacked within a limit, and checked for what the library copies. The library then reads it through a meter.
- Rows, cells, shared strings, styles, tags, namespaces and the length of a value are bounded. A library's panic is an error of that file, except in the browser.
- A report in JSON holds 10,000 findings at most (`a_report_holds_only_so_many_findings`). With four for each row, a CSV file of 7 MB had taken 3.5 GB.
- If only e-invoices have errors, `watch` still withdraws what has left the files. It adds nothing, since the bad file may be a credit note. An error in a CSV file or a workbook stops the sending as before,
  and is told: that may be the firm's own export. At first `watch` did not note such a sending. So in every round it undid what a person had sent since, and an invoice that a bad file had hidden
  did not come back when that file was removed, or came back without its pay day. It now notes both (`watch_does_not_undo_a_persons_book_for_as_long_as_a_file_is_bad`, `an_invoice_that_a_bad_file_hid_comes_back_with_its_pay_day`).
  It notes the files even if it has nothing to withdraw, or it would undo a person's first book (`watch_does_not_undo_a_persons_first_book_for_a_file_that_was_bad_before`).
- `watch` waits 20 s for files to stop changing, and then tells of that as a problem. It had waited for good.

Four real Factur-X and ZUGFeRD files read as before, also when qpdf and MuPDF had rewritten them with object streams, linearised them or updated them. Encrypted copies, which PDF/A forbids, are now refused.

**Tests.** `bookkeeping/tests/bounds.rs` counts the memory for each such file, and `watch_tells_of_a_setoff_and_of_the_problem_whatever_is_in_its_folder` runs `watch`. The fuzzers had allowed 64 MiB to 1 GiB and 2,000 bytes a byte, and had no input that multiplies work. They now start from such files, and bound time too.
The test of streams that are compressed twice now expects a refusal only where the stream would be unpacked.
