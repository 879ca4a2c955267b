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
**No fix keeps 0.3.0 working.** A run compares only a row's partner, number and amount. A new user's row must match a fund of 0.3.0, and a new fund's a user of 0.3.0. So both are as they were, and match each other whatever their limits.

A fix that gives that up is to put the limit into the rows' number. [A cent is spent once](../offers/cash.md) because that number stands, so an account would offer nothing from a change of its limit until a book before which no run is in progress, as for a release. Then no deposit takes part between the two releases, without a word, and all that a user gains is that its own true bills are not paid. We did not build it. It could come with the next version of the charter, which both sides see.

`a_deposit_takes_no_part_while_the_limits_differ` is expected to fail. We corrected the guide, and the behaviour stays.
