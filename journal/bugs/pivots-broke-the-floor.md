# Pivots on whole accounts could clear less than pair netting

**How it showed.** Found by a review of the fix for [accounts of over 2⁴⁴ cents](long-and-giant-circles.md). Eight firms all owe each other 33 of the largest invoices one way, and 31 back.
At `15c3f5e` seven servers cleared 88.9% of the optimum, where netting between pairs alone gives 97.7%. Of 18 such rehearsals, with 7 to 20 firms, 11 were under that floor. With a quarter of the amounts, the eight firms cleared all.

**Cause.** The first pair netting sees 44 bits of an account, and [the argument for the floor](../guarantees/the-floor.md) needs every flow to stay within those until the last one. The pivots had since been given whole accounts.
They filled the larger account of each pair by long circles, and had no time for all the circles back. The last netting cannot use an account whose opposite is full.

**Fix.** Before the first pivot, pairs net what they owe each other beyond 44 bits. The total is then at least that of pair netting, and nothing later lowers it. A night without such pairs has the same setoffs as before.

**Test.** `pivots_on_whole_accounts_leave_no_less_than_pair_netting`, in `crates/clearing/tests/clearing/validity.rs`.
