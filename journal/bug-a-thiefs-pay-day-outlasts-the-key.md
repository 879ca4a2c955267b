# A thief's pay day outlasts the stolen key

**How it showed.** Found by a review of [the fix that carries pay days in a book](bug-a-bad-file-costs-a-pay-day.md), and shown by a tester on real servers at `89e6fe9`.
A thief moved a bill's pay day 200 days on. The firm sent its own files over that book, had its key replaced, and sent them again from the same folder. Nothing was held back, and the bill was set off on its true pay day.
It is the same whether or not the bill was on the thief's list. If the key is replaced first, the firm's own day holds.

**Cause.** While the stolen key is in force, its book passes for that of a second computer, whose pay days a whole export takes over. The differences that the firm is shown name no pay days. After that the day is in the firm's own books, which a new key trusts.

**Still open.** No fix was built. Letting the earlier day hold would not do: a day that is long past stops no invoice either, and a second computer could no longer put a payment off.
A fix would show the changed days among the differences, or note which days came from another folder and ask about those once the key changes.

**Test.** Expected to fail is `a_pay_day_that_a_thief_has_moved_does_not_outlast_the_stolen_key`.
