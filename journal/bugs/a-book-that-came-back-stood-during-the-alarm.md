# After old copies were put back, the earlier book stood during the alarm

**Found by** a model, in a stress test. It was a known issue of 63808975.

**How it showed.** All seven servers were put back from old copies. A firm's program noticed, and sent nothing until a person had read that. Meanwhile the book that had come back was set off, with bills that the lost books had withdrawn or paid.

**Cause.** The alarm stopped every sending.

**Fix.** A folder that holds five receipts of a later book saves one book at once, which offers nothing and has all its restrictions. Each call tries again until that has worked.

We first meant to show the receipts to the servers, and have the log end the book. That needs a new request, and a version that the old copies may lack. It would be no sooner, since only the firm's folder has the receipts.

**Test.** `the_book_that_has_come_back_is_ended_before_anybody_has_read_the_warning`.

**Cost.** A good book that another computer has sent since is ended too, until the firm sends its files again. A run that closes before the firm's program calls still has the old book.
