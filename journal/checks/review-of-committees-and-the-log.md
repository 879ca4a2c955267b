# A review of the rule for committees, the log and the ported tests

A model that wrote none of it reviewed the changes from `e52517d6` to `70e991c9`, as an attacker with two servers would. All is by reading, unless it says otherwise.
[Another review](review-of-marks-and-shards.md) covered marks, shards, the tour and the long shuffle. This page has the findings as they stood then.

## What we found

**1. Liars can add to the waste of the honest five.** That breaks point 2 of [the argument](../committees/least-waste.md), and the bound on a night.
A stand-by votes `Present` without having the checkpoint. The liars abort while it fetches, and report just so much lost time that the selection does not wait for it. Every committee that holds a stand-by is then charged for its absence.
Those committees never sit, so they never pay that off, and the liars keep the looser pace for the rest of the night.

We played the real rules, with stand-bys that need the same extra time in each selection. The liars then kept their seats for 500 intervals at this pace.

| A stand-by's extra time to get ready | 5 s | 10 s | 20 s | 30 s | 60 s |
|---|---|---|---|---|---|
| What all later work may take, in timetables | 1.0 | 1.19 | 1.38 | 2.28 | 4.74 |

The clocked model missed it because its honest servers are ready at once. We proposed three changes: no `Present` without a recent checkpoint, a far longer wait before an absence is charged, and letting the extra time pay off such charges.

**2. A server that still runs `f74d5809` parts from the state.** It drops the four new votes as malformed. So if five upgraded servers run a night, it never sees that published, and halts at the next close.
If it has taken a snapshot meanwhile, an upgrade does not mend it, and only `server recover` does.
There is also a narrow attack. A liar logs a new `Ready` before the upgrade, in a run that is still computing at the next close. In the replay that vote counts, the state's hash differs from the logged ones, and every upgraded server halts.
Leaving the pending selection out of that hash would stop it.

**3. `clients` can show servers which firm had a setoff.** With over 25 folders, the next client begins as one ends. That is after its statements are written, which happens only if there was a setoff. We did not measure the gap.

**4. A liar can keep two copies of the state in a slow peer's memory,** where the docs say one. `Hold` takes any view, and a waiting copy is now spared for a hold as for an order.

## What held

| | Why |
|---|---|
| No unverified, forged or mixed checkpoint is resumed | It takes five equal votes in one attempt. A mark is verified before it is opened, and its manifest lists all parts. |
| One result for a run | The old and the new count cannot both fix one. No new committee is selected once a result is fixed, and the first that is selected ends the old count. |
| Nothing needed is erased | A server keeps what it has voted for under either count. |
| Honest logs of `f74d5809` replay alike | A test pins the states' bytes. The census is taken anew at each close, publication, abandonment and amendment, and books and members otherwise change only in `change_firm`. |
| The pacemaker is safe | It decides only when a wait ends. Votes still pass the vote log, and the library leaves a view only by the three events that the pacemaker follows. |
| An ordered snapshot is right | Three equal answers include an honest one, and each chunk is checked against it. |
| The list of members cannot be forged | Three servers give its hashes. Two liars and a server that lags can shorten it, as before. A question holds only the firm's own tag and a count. |
| The sort and `Order` are safe for any arguments | Keys end in the row's number, and which pairs are compared follows from lengths and earlier outcomes. A stored order is only ever sorted by. |
| A retry shows less than before | Its salt has a nonce. Traces are dropped before a backup's length would change. |

## The tests

We compared the names of all Rust tests before and after, and read the changes to the fault tests. We did not run them.

| Lost or eased | |
|---|---|
| `a_member_that_is_merely_slow_is_swapped_out_without_losing_work` | It fails, by the word of the model that ported it. Its proposed successor takes a second night, and allows three changes and lost work. |
| `when_all_are_slow_each_is_tried_once_and_on_time_none_is` | 20 changes became 63. |
| `a_head_start_covers_one_long_interval_and_not_two` | The interval to survive went from 90 s to 60. |
| `liars_who_stand_by_cannot_keep_the_honest_five_short_of_time` | 28 failures became 80, and the longest silence fell from 640 s to 153. |
| `honest_five_who_need_any_timeout_…` | It goes up to 80 s, and not 640. |
| `a_run_ends_although_an_honest_server_is_away_again_and_again` | The scene with one liar and one dead server is lost. |
| `liars_who_hide_from_slow_honest_servers_…` | Its successor's liars do not hide. No test sets the model's `needed_grace_s`. |
| `a_failed_check_outweighs_straggling` | Lost, though a failed check is still weighed against lateness. |
| `a_liar_throws_away_one_step_and_an_eighth_…` | Lost. We found no test in which a liar holds back a seal. |
| `heartbeats_and_a_few_messages_do_not_keep_a_committee_running` | Only its channels side by side remain. |
| Six tests of votes on pausers and stragglers | They went with those votes. One became a test of silences that add up. |
| The long tube and the supply chain | Eight seeds became one and two. |
| `a_long_uneven_ring_…`, `small_circles_are_kept_…` | 12 rounds of 1,000 rows became 14 of 2,000, and 16 rounds became 17. |
| `any_flow_leaves_a_balanced_part_in_any_tables` | 150 cases became 60 larger ones. |

We accept the others as equally strict. Among them are the test of blocks that pile up, whose peaks equal the old samples for a count that only grows, the privacy games, and the firms' scenes.

## What we could not establish

- How long a real stand-by takes to get ready at full size, and how often liars can make it take that long again.
- That a server catches up among liars who answer its orders. We found no attack, and no test plays one.
- A bound on the blocks that a server collects during one download. It is the liars' junk for as long as that lasts.
- That the pacemaker is live under every schedule. We checked its argument, and built no model.
- That the workers' new share in a checkpoint's seeds is safe. We read only `mpc/src/sealing.rs` of that change, and found no fault.
