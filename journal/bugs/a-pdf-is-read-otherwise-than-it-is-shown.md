# A PDF was read otherwise than a viewer shows it

**How it showed.** A supplier's PDF could show one invoice to a viewer or an accounting program, and another to the importer: an update replaced the attachment, and wrote a comment or a zero byte into `4 0 obj`.
An invoice that an update had taken away was still read, and so was one inside a PDF that was attached to a reminder. A good invoice with another PDF attached without compression was refused.

**Cause.** [The fix for small files that hung the importer](a-small-file-hangs-the-importer.md) found objects by a scan. That cannot tell which are in force, and does not see every way to write one.

**Fix.** `bookkeeping/src/pdf/shown.rs` follows the cross-reference tables and the catalogue, within the same bounds. A file is read only if they lead to the invoice that the scan found.
A key that is given twice on that way is an error. The scan passes over a stream whose dictionary states its length.
At first a table's rows were unpacked at the width of an entry, whatever it said, so longer rows could hide an update. Such a table is now an error (`a_pdfs_table_hides_no_update_in_longer_rows`).

If the length of an attached, uncompressed PDF was a reference, the scan still took that file's objects for this one's, and a good invoice was refused. Such a length is now looked up through the tables
(`an_invoice_is_read_beside_an_attached_one_whose_length_is_a_reference`).

**Tests.** `a_pdf_is_read_as_a_viewer_shows_it_or_not_at_all` and `a_pdfs_tables_and_attachments_are_not_followed_in_circles`. One older case expected an invoice from a PDF without a catalogue, which no viewer opens. It now has one.
