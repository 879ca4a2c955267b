# A repeated `withdraw --undo --all` lifted every withdrawal

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** After a new key it failed and was given again. A withdrawn bill was set off.

**Cause.** The first ended the doubt, and the second then meant something else.

**Fix.** For seven days after it has ended a doubt, the same kind of command means no more than that. Withdrawing all, or all of a firm, ends those days for that kind.

**Tests.** `putting_the_rest_back_twice_lifts_no_withdrawal`.

**Cost.** Four bytes of the backup's padding. A book from `aeb6ae80` clears them.
