# A bad file cost an invoice its pay day

**How it showed.** A supplier's second file contradicted an invoice, so `watch` withdrew it. When a person sent it again, it was back without its pay day, and could be set off just before it was paid. `send --despite-errors` lost the day in the same way.

**Cause.** Pay days are kept in the list. Those of invoices that `watch` withdrew [while a file was bad](bug-a-small-file-hangs-the-importer.md) were in `watch.json`, which only `watch` read.

**Fix.** Whenever files take an invoice off the list, its pay day is kept in `pay-days.json`, until a year after that day. Every way of listing files looks there.

A review of that fix found that the day was still lost if it was another computer's files that lacked the invoice. Now `recover` keeps the pay days of the list that it replaces, and a whole export those of the newer book that it replaces.

**Still open.** The file is in no book, so a folder that has never seen the invoice with its day cannot bring that back. A review showed it on real servers at `1b02ddb`: the bill was set off on its pay day.
To close it, the backup would have to carry those days. Its length must follow from the book's shape alone, and there may be any number of them. That was not tried.

**Tests.** `suppliers::an_invoice_that_a_bad_file_hid_…` and `suppliers::an_invoice_that_another_computers_files_lacked_…` in `bin/gridlock/tests/cooperative`. That `…_in_a_new_folder` is expected to fail.
