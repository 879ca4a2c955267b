# A hostile review of carriers, the vault and common operands

**Problem.** After `a90c7f3c`, a pass's columns went to carriers, the solver got a vault and a sort that spans steps, a resumed forest skipped its guard, and the gates' check began to keep
an operand once. A model that wrote none of this read each argument against its code, as two colluding servers with their workers and any firms, and as a hostile solver.

It found **no way for two servers to learn a secret or change a result**, and no keystream, mask or permutation that is used twice.
It found two ways for the solver's code to have a secret opened, one panic, and one fault test that had been made weaker.

## Findings

A test showed each of them at `91df863f`.

| | Fault | State |
|---|---|---|
| 1 | **The solver could choose its vault.** It swapped its `Oblivious` for one on a backend of its own, called `with_vault` on the real one, and swapped back. The sort then opened the solver's bits as stored outcomes, unshuffled. | Fixed in `dffc52f3`. A vault is now given with the opener, which the solver lacks. |
| 2 | **A sort could not resume after a level without comparisons,** and would panic in every attempt. Only a table of one row showed it. | Fixed in `dffc52f3`, with a test |
| 3 | **A known bug was called fixed by a weaker test.** `nor_from_stand_bys_that_fetch_it_for_minutes` assumed that a copy takes at most three times its link time. But each liar can send rubbish for that long before the hash fails, which makes seven. In the model of the rules, the liars' committee was then allowed 2.3 times the timetable. | The wait and the test use seven since `35a2709c`. The night still waits for the copy, and that is a known issue again. No test sends such rubbish over a socket. |
| 4 | **A part stays vouched for through `SecretState::import`,** even with another column. `Forest::load` then makes a route of it, which would open its values in shuffled order. | **Contained, not removed.** Since `35a2709c` a test refuses `Opener` and `::import` in the solver's source. The forest's five parts belong in the vault, and vouching could then go. [That is now done](../bugs/the-solver-could-forge-a-stored-forest.md). |

Faults 1 and 4 take deliberate code in the solver that honest operators run. No server or firm can cause them.

## What was read, and the attacks that failed

| Commits | Attack | Why it fails |
|---|---|---|
| Carriers: `aed3abf7`, `5af4fb24`, `3ed69930` | Make equal errors in two shards cancel, now that ρ and σ are common | Each column keeps its own bit of the batch's word, and is zero in the other shards. |
| | Have an offset added twice, or a pad used in two shards | A byte of the tags has one carrier. Pads and masks come from each shard's own keys, and the last hop has no pad that the return also uses. |
| | Hide an error in rows that no lane keeps | Both cuts cover all rows of the route, and are taken to the shards that have their tags. |
| | Make shards choose different carriers | The rota goes by public sizes, in the order of the batches. |
| The relay: `0f096bb8`, `9df24015` | Lie in it | It sends nothing between operators. |
| Common operands: `242f77ee` | Make errors cancel in gates that share an operand | Weights belong to the tiles of z, so each gate has its own. |
| | Make honest members group differently, since operands are matched by address | All start an attempt from the same checkpoint and run one program. Addresses are tested only for equality, and groups follow the order of the gates. |
| The sort, orders and links: `7e557731` | Abort and resume, to see other comparisons of one shuffled table | The pairs follow from the stored outcomes and public sizes, and not from lanes or shards. A new `begin` has a new shuffle. |
| | Learn from the rows that are cut off | Their order depends on the shuffle, but leaves the vault only through `undo`, which takes it out again. |
| | Have `fold` or a jump open what is no permutation | The places are counts, for any bits. A jump's destinations come from the vault. |
| The resumed forest: `278290cd`, `47a10e50` | Mix the parts of two forests | All five are written together, and a `put` to any of them brings the guard back. Ranks and candidates from the state still pass the guard. |
| Stripes: `ce3c60b3` | Learn from the finer bounds in the cursor | They are a function of the buckets that were opened anyway. |
| The runner: `02be3ea0`, `6f3c4879`, `35509bca`, `928420e1` | Have a late transfer store seeds that were erased | A fetch ends only when it is won or has no transfers, and nothing is stored after a win. |
| | Use up an honest address's failures at another's run port | A shard still stops at the first wrong key. |
| `9e905c86`, `57c483b3`, `d8c8bdd8` | Use a lead of 32 layers to see a coin early | The comparison before a coin is a barrier for any lead. The other two change no message between operators. |

The review covers every commit up to `ab440f1a`. That one gives nights of over 65,536 firms 15 sweeps for 11, so by calculation `until-balanced` has 41 places to stop at the default cap, where it had 31.
That is 5.4 bits, and **the threat model said "under 5 bits" at that commit**. The fixed schedule still never asks.
Of the solver, only its calls of the trusted core were read, and not its arithmetic. The rules of the log were read only as far as finding 3 needed. Nothing ran on a cluster.

## Tests that were replaced

| Test | As strict? |
|---|---|
| `flipping_every_row_in_either_shard_or_both_…` | Yes. With the offsets removed it fails, while an honest route still passes. It has one carrier a pass and goes forward only, so `lying_to_carriers` now adds two carriers and the way back. That also fails without the offsets. |
| `a_sort_and_its_way_back_go_on_from_any_checkpoint` | Not at first: it had dropped the 60 small tables. It has them again. |
| `any_bits_fold_the_blocks_by_a_permutation`, `two_sorts_cannot_be_mixed` | Yes, once finding 1 was fixed. The solver can no longer write where an order is. |
| `nor_can_they_by_the_growing_tree_or_a_round_of_splitting` | Yes. Only public sizes changed, and it must still find its planted leak. |
| `colluders_learn_nothing_of_how_much_the_others_clear` | Yes. Its twin shows the known leak on the new economy, which it no longer did on the old. |
| `one_long_interval_is_let_off_and_not_two`, `heartbeats_and_a_few_messages_…`, `a_member_that_is_merely_slow_…` | Yes. They have their earlier scenes and limits. |
| `a_pauser_stays_out_…` | Yes in its times. A complaint names the pauser, since the votes on pausers are gone. |
| `nor_from_stand_bys_that_fetch_it_for_minutes` | See finding 3. |
| `a_night_takes_40_minutes_…`, `…_with_the_set_up_that_was_measured` | They have new measurements and the old limits, and are still expected to fail. |
| `non_receivers_run_32_layers_ahead_and_no_further` | Yes. It counts messages exactly, for the new lead. |

Two more changes were on no author's list, and neither is to a fault test. After the descent's constants changed, `a_lattice_of_single_cents_is_cleared` went from a side of 24 to 16, and 24 became a known bug (`a812e92e`).
The benchmark's liars now leave 20 s of the reserve and not 2 (`43db7c96`), so liars who never spoil are measured as up to 18 s cheaper.
