# After a killed connector, the next booked into a GnuCash file that was open

**Found by** a model's test of the connectors at `aeb6ae80`, on real servers.

**How it showed.** The bookkeeper met the dead connector's lock and chose "Open Anyway". The next call booked and deleted the lock, and the next save erased the booking.

**Cause.** A lock with the connector's mark was taken for a dead one, but GnuCash breaks a lock by leaving it as it is.

**Fix.** No lock is ever taken over. The connector's own is held by a small process of its own, which removes it when the connector ends in any way. Holding it only for the rename would have made the gap smaller, and left it.

**Cost.** After a power cut during a booking, or a SIGKILL of both processes, somebody must open and close the file.

**Test.** `test_a_file_that_was_opened_after_a_killed_booking_is_left_alone`, in `bin/gridlock-firm/tests/ledgers`.
