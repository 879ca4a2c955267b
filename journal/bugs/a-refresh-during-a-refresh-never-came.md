# A refresh that was asked for during another was confirmed, and never came

**Found by** a model that tested the operators' tools at `aeb6ae80`, on real servers.

**How it showed.** Run 1 had closed, and was to end with a requested refresh. Five operators asked for another, and read "Done". No later run had one, unless a firm saved a book before run 1 was published.

**Cause.** A request names only the last published refresh, so the second has the same bytes as the first. Servers confirmed it as a repetition.

**Fix.** They refuse it as lapsed once the run of the awaited refresh has closed, and say to ask again after that. Only the answer changes: no entry of the log is applied differently, and no seed is handled differently.
Naming the open run in the request would spare the operators that wait, but needs a new signed format and a new version of the rules.

A model's check of this fix found that it also refused after that run was abandoned. It now refuses only while a closed run is undecided (`a_request_for_a_refresh_is_granted_again_once_its_run_is_abandoned`).

**Test.** `so_is_one_that_comes_while_the_run_of_an_earlier_request_is_computed` in `bin/gridlock/tests/cooperative/refresh.rs`.

**Cost.** A true repetition after the close is refused too, although its refresh is coming.
