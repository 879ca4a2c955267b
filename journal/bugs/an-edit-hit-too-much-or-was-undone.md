# An edit hit both sides, or was undone by `watch`

**How it showed.** Found by a review of the clients.
- If a bill from a firm and an invoice to it had one number, `withdraw` took out both, and `pay-day` gave or took back the day of both.
- A `watch` that was held up while it listed new files undid a withdrawal or a pay day that was saved meanwhile.
- Two `watch` commands with `--notify` overwrote each other's waiting texts.

**Cause.** The commands named an invoice by firm and number alone. `watch` reads the old list and writes the new one in several steps, and the folder was locked only for each. The waiting texts are read once, at the start.

**Fix.** A number that is on both sides is refused with `which_side`, until `--side` is given. `watch` holds a lock from reading what is withdrawn until it has listed, and a withdrawal or a pay day is refused with `in_use` meanwhile, as during a sending.
So is a second `watch` with `--notify`.

**Tests.** `a_number_that_is_on_both_sides_is_changed_only_on_the_side_that_is_named` and `a_watch_that_is_held_up_undoes_nothing_that_other_commands_have_confirmed`.
