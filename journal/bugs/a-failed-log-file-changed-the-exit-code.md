# A server exited with 101 when its log file had failed too

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** Writes failed on the disk that had both the store and the log file. The server stopped with 101, where 1 is documented.

**Cause.** Printing the last error panicked.

**Fix.** That error is written if it can be.

**Test.** `a_server_that_cannot_write_its_last_words_still_exits_with_1`.

**Cost.** None.
