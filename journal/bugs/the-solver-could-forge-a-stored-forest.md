# The solver's code could have a secret opened as a stored forest

**Fixed.** A model found it in [a hostile review](../checks/review-of-carriers-and-the-vault.md). It took deliberate code in the solver, so no server or firm could cause it.

**How it showed.** The solver exported its own state, put a secret in the place of a stored forest's positions, and imported that. A resumed run made a route of them, which opens their values in shuffled order.

**Cause.** A forest's five parts lay in the solver's state, under a mark that said that trusted code had written them. `put` removed the mark, but `SecretState::import` copied it from the catalogue.

**Fix.** The five parts are in the vault, like sorts and orders. The mark is gone, and so is the path that put an unmarked forest through the guard again.

**Test.** `a_solver_that_forges_its_whole_state_has_nothing_opened`. Without the fix, the clear backend refuses a route that is no permutation.

**Cost.** No gates or layers. A checkpoint has one part less for each forest. Its catalogue loses a field, within a release that raises `CIRCUIT` anyway.

## The argument

Nothing new is opened. `Forest::load` opens what it did: in a resumed run, one shuffled copy of the stored positions. That is uniform if they are a permutation. Later tours also rely on the stored links being a forest.

1. Only `Forest::store` writes the five parts. It writes them together, from one `Forest` on the run's own graph, and every `Forest` has passed a guard or was loaded.
2. The solver chooses only a number. The names are fixed, and each is `forest: `, some words and that number. So no choice reaches another forest's part, or any other in the vault.
3. The solver has no reference to the vault. If it uses one of those names in its own state, `lend` marks that part as the borrower's, whatever an import said, and never shows it in the vault. If the vault has the name too, `lend` panics.
4. To load a number that was never stored, or was removed, panics before anything is opened.
5. The graph's cache and the vault change in the same calls, so a resumed run has the forest that the first attempt had.

As before, this is [no sandbox](../../docs/forest.md#conditions-and-where-they-are-kept) against a solver that makes a backend of its own.

Another model reviewed this argument, and the tests that went. A server never reads the catalogue of another circuit's checkpoint, since that is in its cursor.

## Tests that went

`a_stored_forest_that_was_altered_passes_the_guard_again`, `they_stay_forests_whatever_is_written_into_the_state` and half of `a_resumed_run_skips_the_guard_only_if_…` wrote to a forest's parts through the solver's state.
Those calls no longer take that state. The other half is `a_resumed_run_needs_only_the_vault_and_no_gates`. The test that reads the solver's source still refuses `Opener`, and no longer needs to refuse `::import`.
