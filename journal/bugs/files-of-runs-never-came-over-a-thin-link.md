# The files of runs never came over a thin link

**Found by** a model that rebuilt a real server at 1.5 Mbit/s.

**How it showed.** The server got its books, but not 6 MB of a result and a refresh. It had received 55 MB after five minutes, and was still copying.

**Cause.** Each transfer had to keep 63 kB/s however often that had failed, up to six shared the link, and one that ran out of time began again. The sender too gave up on a piece after 5 s. [The same fault](repair-never-ended-on-a-thin-link.md) had been mended only for books.

**Fix.** Once three peers have run out of time on one file while bytes were coming, a piece gets twice what the third slowest needed, up to 64 s. That falls again with quick transfers. The sender waits as long.
Two liars cannot raise it alone, but could use it. So a transfer that lags is raced by another after ten minutes, even if no run waits.

**Test.** `the_files_of_a_run_are_copied_over_a_thin_link`.

**Cost.** A file that takes over ten minutes may be sent up to three times side by side. A transfer below 2 kB/s still fails.
