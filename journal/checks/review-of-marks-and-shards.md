# A hostile review of marks, shards and the long shuffle

**Problem.** Checks moved into the background, a member became several shards, and the join and the tour open new values. A model that wrote none of this
read each argument against its code, as two colluding servers with any number of firms. It found **no break of privacy or correctness within an attempt**.
It found four faults around the protocol, and five guards whose removal no test noticed.

## Faults, as they stood when found

| Fault | Evidence | Proposed fix |
|---|---|---|
| A liar names an honest port as its workers' address. Honest members call it every 50 ms, meet the wrong key, and use up their own address's 256 places there. They are then turned away for up to 5 s. A line to a worker is dialled only once, so that can fail the next attempt and give an honest worker a strike. | A test on real sockets shows the lock-out. The rest is read. | Stop at the first wrong key, and redial lines. |
| A restarted worker trusts the keys in its first charter, and takes an assignment before it hears of amendments. A replaced operator could pose as its successor meanwhile. | Read | Name the operators in the assignment. |
| Two liars can raise the number of shards to that of the largest honest member. Every shard holds all public data, so a member on one machine may hold it 16 times. | Read. The memory is not measured. | Cap the shards for each machine. |
| An upgrade tells an existing auditor four more totals than the founders agreed to. With one firm, it can test a partner's invoices without the consent that `gives_reasons` needs. | Read | A term of the charter, or at least a step of the upgrade. |

A worker's disk also has the operator's key, with which anybody can fetch its seeds. So a discarded one needs a new key.

One more finding was overtaken. A liar who delayed only another member's second shard could have had that member named as a straggler. Stragglers have since been deleted.

## Attacks that failed

| Attack | Why it fails |
|---|---|
| Get two verdicts on the same errors, from a mark and a later opening | `take_unverified` waits for the earlier verdict, and a dropped mark raises the alarm. |
| Use a failed verdict to choose errors in later passes | No honest member gives a share of any later check of the exchanges. |
| Lie within a trio in one shard, and get a verdict from the third honest member or from another shard | The exchanges' coin waits for every shard's terms. Each lane's coins wait for its comparison, and a barrier follows. |
| Have a mask used twice | Seeds are the attempt's own, the label counts checkpoints as they begin, and shards' stretches do not overlap. |
| Have the zeros of a lost shard sealed | The fabric is closed for good, and both a mark and a check use it first. |
| Cancel a wrong gate with the blend's cross terms | It is the coefficient of s_a², and liars reach only those of s_a·s_b. |
| Grind a trio's key until a hop's inner message outgrows its padding | Each try succeeds with probability below 2⁻¹⁴⁰. |
| Roll the long shuffle back, and compare two attempts | All buckets and the fingerprints' coin come from one step. Both attempts show the same uniform bucket for each rank. |
| Learn from a route that is used before it is aimed | Its claims are closed first, and its keys open one permutation. |
| Have a wrong program replayed | The cache compares the whole gates and results, and the code follows from those alone. |

The final check by slices has every condition of the old one. But `Checked::new` now takes its verdict from the caller, so the type no longer shows that a check was made.

## Guards removed, one at a time

Only the tests nearest to each guard were run. "Nothing" does not speak for the whole suite.

| Guard removed | Noticed by |
|---|---|
| A check waits for the one before | `marks` |
| The barrier before the verdicts | `order` |
| The barrier after them | `order`, `shards` |
| A shard compares before it sends its terms | `order` |
| `aim` keeps the earlier claims | `exchange` |
| The shuffle of a bucket | `shuffle::tests` |
| **The shuffle of a dealt block** | Nothing. Now `a_block_is_shuffled_before_its_buckets_are_opened` |
| **Each shard has its own offsets** | Nothing. Now `flipping_every_row_of_two_shards_before_a_hop_and_after_it_is_caught` |
| **A fault carries over to the next slice** | Nothing. Now `run::final_check` |
| **Balance and bounds count towards the refusal** | Nothing, since the ported unit test wires them up itself. Now `run::final_check` |
| **An account's two sums are compared** | Nothing. Now `run::final_check` |

## Ported tests

- `order`, the privacy games and the exhaustive test of two firms' tours are as strict as before.
- The tour's chi-squared test keeps its 2,880 draws, and its limit stays 5.1 deviations above the mean. It failed once, and the clear backend's generator was then changed. That gives it new draws, so its passing is weak evidence.
  The generator decides no secret of a real run, and the exhaustive test shows exact uniformity without it.
- `oblivious` admits an opened permutation in the join. Only its second-night test asks for a shuffle before that.

## Not established

- No test of obliviousness or privacy runs a night of several slices. The long shuffle's openings rest on its argument and its unit tests.
- No test has a liar among real workers, or checks the lengths of all inner messages. Only a hop's is tested.
- `rank` does not cover shards, marks or aimed routes.
- The Gram kernel, the fusion and the schedule of gates, and the new watchdog's bounds were not reviewed.
