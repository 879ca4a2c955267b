# `charter update` failed while the servers restarted

**How it showed.** A test that replaces an operator twice failed in CI with "no server answers". It runs `gridlock charter update` just after the servers have started, and again just after each replacement, as the guide tells operators to.

**The cause.** The command asked each server once, for 3 s at most. All seven restart after an amendment of keys or addresses, so for a moment none answers. `charter amend` would likewise have gone on with a stale charter.

**The fix.** Both ask again until three servers have answered, for a minute at most. The test that failed is unchanged.

**Test.** `a_charter_is_updated_although_all_seven_are_restarting`, in `bin/gridlock/tests/cooperative/amendments.rs`.
