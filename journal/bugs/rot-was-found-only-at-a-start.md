# Rot was found only at a start

**Fixed.** A model that checked histories of aeb6ae80 gave the lead.

**How it showed.** A bit goes bad in the log's store of three servers, on three different nights. Nothing reads those files until all restart, as after an amendment of an address. All three then set their logs aside, and the log stops. Old books, too, could rot on one server after another.

**Cause.** Faults that nothing looks for add up beyond two.

**Fix.** After each published run, or after 36 hours without one, a server checks the tables, manifests and journals of its log against their checksums, past the kernel's cache. It also reads up to 64 GiB of its books, at 100 MB/s at most, and goes on from there the next time.
A bad book is fetched again. A bad log is set aside and rebuilt, if five peers can be reached. All check at the same moment, so server *i* first waits 15 (*i* − 1) s.

**What it costs.** By calculation, 11 minutes or more of reading after a full-size night, and a week to read 460 GB. That was not measured.

**A store is still set aside whole,** and we left it so. Any three servers hold all seeds of a book that seven have stored, so even four stores of books that are set aside at once lose none. It was the log that three could stop.
Mending one table in place would need a repair that fjall does not have. But the rebuilt store needs room beside the old one, which [the guide](../../docs/replace-a-dead-disk.md) now says. A server does not erase the old one to make room, since it cannot tell whether that has a last copy.

**What is not checked.** fjall's list of keyspaces, a few kB; and in the stores of books, whatever no read of a book touches. Books are read through the kernel's cache.

**Tests.** `logs_that_rot_on_three_nights_do_not_surface_in_one_restart` on real servers, `rot_in_a_book_that_no_run_reads_is_mended_without_a_restart`, and `rot_in_an_open_store_is_found_and_writes_under_way_are_not_taken_for_it`.
