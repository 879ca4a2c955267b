# A bad file cost an invoice its pay day

**How it showed.** A supplier's second file contradicted an invoice, so `watch` withdrew it. When a person sent it again, it was back without its pay day, and could be set off just before it was paid. `send --despite-errors` lost the day in the same way.

**Cause.** Pay days are kept in the list. Those of invoices that `watch` withdrew [while a file was bad](bug-a-small-file-hangs-the-importer.md) were in `watch.json`, which only `watch` read.

**Fix.** Whenever files take an invoice off the list, its pay day is kept in `pay-days.json`, until a year after that day. Every way of listing files looks there.

**Test.** `suppliers::an_invoice_that_a_bad_file_hid_has_its_pay_day_when_a_person_sends_it_again` in `bin/gridlock/tests/cooperative`.
