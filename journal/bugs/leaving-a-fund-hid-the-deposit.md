# Leaving a fund hid the deposit

**Found by** two models, testing 63808975 on the command line and on the page.

**How it showed.** A user with 600.00 at the fund left, was told only "You use no fund", and joined again. Its deposit then showed 0.00, and took no part.

**Cause.** Leaving forgot the account's totals, whatever they held.

**Fix.** Nobody leaves with a deposit, or while a closed run may add to one. `cash pay-out` ends that, and says how much to ask the fund for.
Keeping the account in the book would have spared that step, but it holds two slots for good, and bars another fund.

**Cost.** A script that leaves with a deposit now fails with `has_deposit`.

**Test.** `a_user_takes_money_out_changes_its_limit_and_leaves`, and the page's test of cash.

## A limit that differs does not stop a deposit

The guide said that nothing moves while the figures differ. But the deposit and the room are two rows, and each matches by itself. So a user whose limit differs from the fund's can still spend its deposit, on its own true bills.
Tying the two would need a row's number to follow the figures, and [a cent is spent once](../offers/cash.md) only because that number never changes. We corrected the guide, and the behaviour stays.
