# Bugs found by the fault schedules

What [the promise checker](../../docs/promises.md) found, in order. None lost a book or gave an invalid setoff.

## 1. A server with a missing file stopped, where it should have rebuilt its store

**Found** by seed 4, whose second night deleted `log/keyspaces/0/current`. The server exited with "the disk failed: File
exists", and would have on every restart. The schedule passed all the same, because the driver then played the operator
and ran `server recover`. It was noticed in the history, against the page that says "just start the server".

**Cause.** The store tells damage, which leads to a rebuild, from a failing disk, which must not, by a list of error kinds.
Without that file fjall takes the keyspace for new, and fails with `AlreadyExists`, which was not on the list.

**Fix** (6c52d8d). It is now. The driver no longer helps: a server that exits fails the schedule. And `Damage` strikes eight
times a night instead of once, since a restart is far cheaper than a run.

## 2. So did a server with a file cut short

**Found** by following up the first: 264 single injuries, spread evenly over the kinds of file, to a cooperative that
`promises record` kept busy. Two servers exited. Both had a keyspace's `v2` file cut to under 24 bytes, where fjall seeks
before the start and gets `InvalidInput`. The history itself kept every promise.

**Fix** (1f2b898). That counts as damage too, and a unit test deletes and cuts every file of a store. We did not turn the list
around so that any unknown error is damage: running out of descriptors would then make a server set aside a good store.

## 3. The fixed schedule cleared as little as 96.7% for a dozen firms

**Found** by seeds 31, 53 and 58, as `Largest`: 99.982%, 99.85% and 96.7% of the optimum. The faults had no part in it, for
the results equalled their rehearsals. The solver had just been replaced; the one before it was exact on all three.

**Cause.** Cooperatives of up to 16 firms got ten passes an epoch, which had been tested on 30 invoices a firm. These nights
have five or six, with amounts over five orders of magnitude, and at times only a twentieth of the debt lies on circles.

| On 120 random such economies of 12 firms | Under 99.99% | Worst |
|---|---|---|
| 10 passes | 2 | 99.81% |
| 10 passes, and twice the final settlement | 2 | 99.81% |
| 10 passes, and twice the weighted settlement | 2 | 99.81% |
| 16 passes | 0 | 99.9994% |

So the first guess, that the settlement was too short, was wrong: it balances what the descent hands it, and does not make
up for prices that have not converged.

**Fix** (1669434). Sixteen passes, which takes a tiny run from 15,000 layers to 20,000. On 300 economies each of 8, 12 and 16
firms none was then under 99.99%, but 7% were short of exact, and the worst was 99.991%. The fixed schedule remains a
heuristic, and a long enough campaign will find another. The three nights are in `crates/clearing/tests/economies`.

## 4. A server of a local cooperative could not have its port back

**Found** by the first campaign on other machines (8cd1dc8), where seeds 24, 28, 30, 41, 72, 92 and 105 failed. In each a
server had exited with "Address already in use". Seed 72 looked like a stalled log: two servers were wiped while a third had
never started, and waited, as documented, for five others.

**Cause.** `demo`, `local` and the tests took ports from 10,000 to 32,000, because Linux lends those from 32,768 up to
outgoing connections. These machines lend from 16,384, so a client could be given a server's port while it was down.
An operator's default ports were never in that range.

**Fix** (bfad77b). Ports now end at 16,383. No schedule, seed or limit changed, and the whole campaign was run again.

## 5. Sixteen passes were still too few, now and then

**Found** by seed 129 (5575258), as `Largest`: 98.6% of the optimum, on 12 firms and 61 invoices. The rehearsal gives the
same cents, so the faults had no part in it. A longer settlement gains 70 cents of the missing 132,610.

| Passes an epoch | That night | Under 99.99%, of 2,309 random such economies | Their worst loss | Layers |
|---|---|---|---|---|
| 16 | 98.6% | 1 | 0.22% | 20,262 |
| 22 | 99.4% | not run | | 25,343 |
| **26** | exact | 0 | 0.0013% | 28,728 |
| 32 | exact | 0 | 0.0006% | 33,800 |

**Fix.** Up to 16 firms now get 26 passes, as the largest cooperatives do, and the night is in `crates/clearing/tests/economies`.
That makes such a miss rarer, and cannot rule it out. Cooperatives of 17 to 512 firms still get 16, and sparse ones of that size
were not swept. Only `until-optimal` proves the optimum.

## 6. And sixteen were too few for twenty firms

**Found** by seed 67 (1fb5f1a), as `Largest`: 737,350 cents of 737,777. The rehearsal gives the same. The fifth fix had left
cooperatives of 17 to 63 firms at sixteen passes, and this was the first campaign of a hundred with 20 firms.

| Passes an epoch | That night | Under 99.99%, of 1,000 random such economies | Not exact | Their worst loss |
|---|---|---|---|---|
| 16 | 99.94% | 2 | 16 | 1.2e-4 |
| 16, and the longest settlement | 99.94% | 1 of the first 100 | | 1.2e-4 |
| **26** | exact | 0 | 13 | 4.4e-6 |
| 32 | exact | 0 | 5 | 1.0e-6 |

**Fix** (e589d77). Every size now has 26 passes, and the night is in `crates/clearing/tests/economies`. No other size changed. Twice we had
mended only the size at which the test happened to run.

## 7. One flipped bit kept a server from starting

**Found** by seed 35 (e589d77), which had passed on 1fb5f1a: which bytes `Damage` hits depends on which files there are. It flipped a bit of the number of levels
in `log/keyspaces/0/v2`, and the server aborted where it should have rebuilt its store. Nothing was lost.

**Cause.** That file is fjall's list of tables. fjall writes its checksum into `current`, and never reads it back. It panicked on the wrong number with a lock held, and
panicked again in a destructor, which no `catch_unwind` stops. The second bug's unit test deletes and cuts files, but altered none.

**Fix** (14e7833). We verify that checksum before opening a store. The list is synced before `current` names it, so a power cut cannot look like damage.
A test alters every byte of the list, and also fails if fjall changes its format. Opening each store in a child process first would survive any abort, but
would not notice an altered list that still parses.

## Faults of the test itself

- **Seeds 1 and 3 lost their frozen servers to `SIGHUP`** (e589d77), in the second in which the shell that had started the campaign ended. A stopped `sleep`
  met the same end, and a running one did not. Both seeds were played once more, unchanged, and passed. Keep that shell open.
- **Seed 49 ran out of file descriptors** in the driver. During a cut, servers dial a silent peer several times a second,
  and the relays kept each abandoned connection to complete it later, which no network does. They now forget it (1669434).
  The seed, its faults and its limits are unchanged.
- **Seed 12 never started, and seed 2 met its server 7** at its own address, in one campaign. Two cooperatives founded in the same second had probed the same ports as
  free. Each founder now holds a port of its block until it exits. Any test on real processes could have met this.
- **The limit on waiting was replaced** (f06f678), before any schedule had failed on it. It was 300 s for each wait, and a
  healthy run took nearly that on a busy machine. It is now 120 s in which no run gets further than it has ever been. That
  is stricter on a hang or a livelock, and says nothing of speed. The same commit cut the firms from 20 to 12, which halves
  a run's round trips. Seeds 1 to 7 had begun under the old limit and load, and passed under them.

A second model, which wrote none of these three changes, read them. The new limit on waiting is stricter on a hang. Going from 20
firms to 12 did lighten the load, so the check on separate machines uses 100.
A lighter load was the wrong answer to a busy machine, so the 20 firms and the limit of 300 s are back, beside the limit on standing still. Seeds 1 to 32
then passed. The campaigns between f06f678 and 7d77538, the 160 schedules of the last round included, ran with 12 firms.

**A third model, which wrote none of this, read that restoration** (6d7d6bc) against the code before f06f678. The firms, their invoices, their
pause, the nights, the seeds and the 300 s for each wait are as they were, and no assertion was touched. The 120 s of standing still come on top, and
bound the first status too, so the test is now stricter. The checker then read every change to the fault tests since each was written:

| Change | Verdict |
|---|---|
| 6c52d8d: `KillAll` strikes three times, and may cost three segments | **Weaker in one respect.** The first cut alone could now cost three, unnoticed if the others came after the run. **Restored**: the count is checked before each further cut |
| 6c52d8d: a server that exits on a damaged disk fails the schedule | Stricter |
| 1669434: the relays forget dials that were given up | Spares servers a burst that no network would deliver. Kept |
| 37016ba to 4674d17: the rebuild test below | The same load. The old order demanded more than is promised, and is kept as a test with what is promised of it |
| 5f1e6c8: a simulated server may stop only after its disk refused a write | Stricter: a disk that was merely full was excuse enough |
| 92117cf: two copying liars no longer copy each other | Drops the one case that is no lie. Kept |
| 689bada, a7797a5, 78cd98c | A lie that now takes effect, a wait that is now bounded, and more exchanges |

**A test of the runner hung once under load**: `an_empty_and_a_damaged_disk_are_rebuilt_and_then_two_others_can_go`. It crashed
the two others *without* waiting for the rebuild. That is four faults at once, and it passed only if the stand-bys had copied the
checkpoint in that instant. We forced the other order, with the stand-bys kept away: the run waited with "the last checkpoint is
still being fetched", and finished rightly once the two crashed servers came back. The test now waits for the rebuild, as its name and
[the guide](../../docs/replace-a-dead-disk.md) say, and keeps the stand-bys away, so that they cannot cover for a rebuild that failed.

## The tests that changed since 2e59a66

A fourth model, which wrote none of them, compared every test and harness with 2e59a66. No test was removed. Two had become weaker.

| Change | Verdict |
|---|---|
| The simulator's storms end with four rollbacks, and operators may abandon a run | **Weaker, and nobody had noticed.** A run that the 24 strikes left stuck for good was abandoned in up to four seeds of five, or met a fresh restart of all, before the test asked whether runs finish. **Restored**: each seed now plays both storms, the old and the longer |
| The ring of giants, a new test: its bound was loosened in 1f3c764, to a millionth of a total that the giants dominate | **Weaker. Restored** to a thousandth of what the others clear, which the solver now meets |
| The simulator's checker skips abandoned runs | Only those that five operators asked for, and it now checks results and files too. Stricter |
| Its model refills after 5 s, not 3 | That is the runner's own rule, which it now calls. The 600 s to recover are unchanged |
| Its twins need no witnesses, and may ask anybody | They keep their power to vote twice, and a test shows it. As strict |
| `KillAll` is counted before each cut | Stricter. A planted violation covers it |
| `OnTime`, and the `Snapshots` family | Additions. No old seed's schedule changes, and `RollBack` waits as long as before |
| Invoices are kept by firm; the last sweep asks several questions at once | The same draws in the same order. Up to 100 firms it is still one at a time |
| `drippers` accepts relief as well as the floor | Both are now promised. The old assertion lives on in `drippers_who_never_vouch`, where only the floor can help, and the limit of 20 strikes stays. As strict |
| `three_members_can_swap_a_straggler_out_and_two_cannot` has volunteers | In both cases, so two accusers still fail for being two. As strict |
| The watchdog's tests name the lowest floor | It is the old floor. As strict |
| `no_coin_is_tossed_while_a_king_keeps_its_answer_back` tries three kings; the two-faced king has another seat | Only a trio has kings now, and the test asserts that it found all three. A new test covers every part of a narrow layer. As strict |
| `one_trip_words` and `term_layers` in the committee's tests | They keep small tests on the paths that they took before. No bound changed. The test of 1.25 bits a gate rotates the trio within its 40 layers, as a long run does |
| `send_large_sheets`, `oblivious.rs`, the firms' model of a cooperative, the moved helpers | New interfaces, with the same sizes and assertions |
| 45902bf: a liar that gave a false receipt now retries storing the book | The trial waits for a book that needs both liars' word, which no promise says that they give. The attack now always takes effect, and no limit or assertion changed. As strict |
| The test of the descent's steps became `no_secret_depends_on_where_the_steps_end`; the committee's private nights cover the distribution too | Stricter |

## The tests that changed since c4b40b9

A fifth model, which wrote none of them, compared every test and harness of 42cb030 with c4b40b9. None was removed or became weaker, and none that ran by default is now ignored.
No limit, timing, load or seed changed in the fault schedules, the simulator or the liars' trials.

| Change | Verdict |
|---|---|
| fee8a93: `no_lane_waits_for_the_check_of_another`, new in 548645a, failed once and was replaced | The test was wrong: it withheld the checkers' messages, and the abort that followed raced with the second checker. The old one passed if *any* member began each of the two checks. The new one holds up *each* member's first checker until its second has begun, and the opening must then succeed. Its 60 s only end a failure. The load is the same. Stricter |
| aaf636f: `any_part_can_be_handled_alone` no longer unseals a part, as that function is gone | It interpolates every bit of the part from three servers' shares at that offset, which is what servers do, and unseals the whole. The cases and sizes are the same. As strict |
| `founding.rs`: whoever signs for a new key names the firm and the key; one row lacks its last comma | Every old assertion stays, and two refusals are added. A row with an empty quota is still there. Stricter |
| e50549f: `secrets.rs` reads each server's limit on core dumps | An addition. It passes in silence if the limits cannot be read, so we also read them on separate machines |
| 23f8e83: an account holds a book's header without its signature, in the firms' model too; the budget is by spender | New interfaces, with the same assertions. Its other changes to tests are additions, two of them in the simulator |
| cd9077d, 37ac8ab, 0f84cd4: labels, masks beyond one block, overwritten seeds, repeated invoices, the parts of the input | Additions. `the_same_error_in_both_halves_of_the_probe_is_caught` needs 8 GB, and is ignored by default |
| `crates/promises`; the simulator's world and model; the liar | Two items became private, and three were renamed. Nothing else |
| `oblivious.rs` carries a parcel through the post; `a_plan_moves_rows_there_and_back` moved; three tests and some fields were renamed | The same notes, sizes, seeds and bounds. As strict |
| `tools/optimum.py` pairs an invoice's two sides when they stand in two rows | It now follows [the file's rules](../../docs/economies.md#the-file). Where each invoice has one row, it counts what it did |

## The tests that changed since 07b5525

A sixth model, which wrote none of them, compared the tests and harnesses of c01a30e with 07b5525, by their diffs. None that ran by default is now ignored. The tests of room and `cutoff.rs` had been checked by others.

| Change | Verdict |
|---|---|
| `DAY_MS` in the rules' tests | Two local constants became one, with the same value. As strict |
| `debts_that_carry_nothing_do_not_bring_a_chain_in` | The same three seeds and bound, now with two amounts. Stricter |
| The fuzzer's bounds on workbooks | 64 MiB and 300 bytes a byte, where it was 2,000. It has more seeds and a limit on time. Stricter |
| `nor_can_they_with_two_books_under_way` | It was ignored before, and only the reason's words changed. The model follows the new dating, keeps its properties and has one more |
| `MOST_IN_ORDER` in the checker of promises | It excused accounts of over 64 invoices, and is gone. Stricter |
| ed47cdc: two tests in `twice.rs` send once more before they confirm | What only `watch` has named can no longer be confirmed. The new sending is itself checked, and every old assertion stays. As strict |
| `so_is_one_between_several_dead_ends` no longer asks for 99% *or* a night that is not settled | It is no longer expected to fail, and asks for 99%, which implies that. Stricter |
| 61dd4b3: [flooders send no false certificates during a rebuild](liars-tests-had-three-faults.md) | Three faults were too many. But it was **weaker**: no test was left of a rebuild under that flood. **Restored** with one flooder, by `servers_are_rebuilt_under_a_flood_of_false_certificates` |
| `two_leaders_in_a_row_stall_the_log_only_once` was replaced, and the tests of bans went with the bans | **Weaker, and the old assertion cannot hold** without [the bans that let two liars take over](two-liars-take-over-the-log.md). Its 2 s live on in [a test that is expected to fail](stalling-leaders-slow-saves.md) |
| b889827: the tests of the forecast's warning and of the alert for a late run expect eight hours, not 40 minutes | **Looser**, with the thresholds that they test. It is [an open bug](nights-over-forty-minutes.md) |
| `floods.rs` and the benchmark `abuse` have more room | Quotas are now reserved, so the same hostile firms need it to enrol. Their loads and limits are the same |
| A PDF with a stream that is compressed twice is opened, unless that stream holds objects | Such a stream is not unpacked. Those with objects are still refused, in four spellings |
| `a_lying_server_cannot_fill_a_firms_memory_with_a_list` asks for a statement | A plain request no longer takes so long an answer, which a new test shows. As strict |
| `an_author_that_replays_enrolments…` counts a full incarnation as 200, not 0; a save at a cutoff may wait for the fourth clock, not the fifth | Stricter |

## An operator's command gave up on servers that were starting

On ba2e3b9 the refresh test failed: it starts five servers and at once runs `charter refresh`, which said that fewer than three answer. That command, `close` and `reschedule` asked for
the servers' statuses once, though they wait a good while to submit. They could also have believed servers that had not yet caught up. They now wait up to 30 s for five that take part. The test is unchanged.

## The join's allowance also reached the watchdog

77e4da9 gave the join of a first night four times its link time, because healthy committees had been replaced there. The watchdog multiplies the timetable's time by at least two, so a committee
that crawled at a twelfth of its links' rate was no longer aborted, and `a_large_job_is_overdue_sooner_and_the_timetable_allows_for_distance` failed. Now only the log's judgement of a finished
interval has the allowance. The watchdog gives three times the link time, as before, and the slowest healthy interval that we measured took 2.4. The test is unchanged.

## A member that was down at its selection cost 20 s

On ba615d9, under a load of 300, a fault schedule (seed 305) made no progress for its 120 s: six attempts in a row were lost. Two of them each waited 20 s for a member that had died between its report of
readiness and its selection. Only the lower number of a pair dialled, so nobody ever called server 1, and a member that had been refused by another still waited for all its other connections.

Now each member dials the connection on which it sends, and the first failure ends the wait. Probing the port of a silent dialler would have done too, as a second mechanism. Reading that code showed a worse fault: a member that gave up there closed the
connections that it had. A liar who refused only its call could so make a third member complain of it, and leave two honest servers as a suspect pair. It now keeps them until the log has its complaint, as it does later in an attempt.
