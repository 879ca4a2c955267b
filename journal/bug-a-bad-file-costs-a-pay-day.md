# A bad file can cost an invoice its pay day

**How it showed.** A supplier's second file contradicts an invoice, so `watch` withdraws it. If a person then sends it again, it is back without its pay day, and can be set off just before it is paid.

**Cause.** Pay days are kept in the list. Those of invoices that `watch` withdrew [while a file was bad](bug-a-small-file-hangs-the-importer.md) are in `watch.json`, which only `watch` reads.

**Open.** The day comes back when `watch` next sends files without errors. The fix is for every command that lists invoices to look there. There was no time to try it.

**Test,** expected to fail: `an_invoice_that_a_bad_file_hid_has_its_pay_day_when_a_person_sends_it_again`.
