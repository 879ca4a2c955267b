# A test counted its neighbour's memory

**How it showed.** CI failed once in `a_pdfs_stream_is_not_unpacked_again_and_again`: "it took 11 MiB", where 8 are allowed. The same code had passed before.

**The cause.** The test was wrong, and the importer was not. Memory is counted for the whole process, and a lock was held during each measurement. But the test of workbooks built a string of 11.5 MiB
between two of its measurements, without the lock. Whichever test was measuring then was charged for it.

**The fix.** Each test takes the lock before it allocates anything, and can measure only through it. No bound and no file has changed.

**Tests.** `crates/bookkeeping/tests/bounds.rs`. With a pause of 150 ms put into each measurement, and one of 50 ms before the string, the old form failed six times in six with the same 11 MiB. The new form passed six times in six.
