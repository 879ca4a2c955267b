# A clock that was behind made a copy of the charter too old

**Fixed.** Found by a model that tested the servers before 0.2.0.

**How it showed.** `gridlock status` ran once with a clock that was a year behind. With the clock put right, every command refused that copy as over 300 days old.

**Cause.** Renewing a copy's date wrote any that differed.

**Fix.** Neither the date in the copy nor the file's goes back. The cost is that one which a clock set too far ahead stays until it has come, so that copy is trusted for as much longer.

**Test.** `a_copy_expires_by_the_date_inside_it`.
