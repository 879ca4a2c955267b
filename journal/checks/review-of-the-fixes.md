# A review of the fixes, the workers' seeds and the firm's ported tests

A model that wrote none of it reviewed the changes from `70e991c9` to `fccca7d3`, and what the reviews of [shards](review-of-marks-and-shards.md) and of [committees](review-of-committees-and-the-log.md) had left.
All is by reading, unless it says otherwise. We found no break of privacy or of a result.

## What we found

**1. With any worker, a liar's delay earned time.** A tick counted as processor time unless a thread of the first shard waited for a peer. A liar who delayed only the other shards made every honest first shard wait for its own followers.
The timetable then granted 1.3 times that wait. The earlier review had seen the blind spot, and withdrew it when the votes on stragglers were deleted.

| Check | Outcome |
|---|---|
| The real rules, on a modelled later night with intervals of 3 s. Each is 60 s late, booked as processor time | The committee keeps its seats for all 560 intervals, which is 21 times the night |
| Each is 3 s late, and not booked so | It is unseated after 13 |
| Real processes, 8 firms, two machines an operator. One worker stops for 2 s in every 2.3 | Another operator's server books the most processor time that it may in 11 of 19 intervals |
| The same once followers report their waits | 0 of 22 |

The last two are single runs. In neither was the pausing operator named, since a follower's silences do not add up. So only waste removes it.
The first fix missed the 12 s in which a follower connects. That now counts as a wait too.

**2. One liar can cut 8 or 16 shards to four,** by claiming one machine. That came with the cap on shards, which protects a small member's memory. The extra processor time is granted, so it is no waste. It is a known issue, with no test.

**3. Two liars and three upgraded servers can part the state.** The liars claim the new circuit, so the three do not pause, and three early votes are not dropped. If the run is still pending at the next close, the two servers of `f74d5809` and the liars outvote the three, which halt.
It is [a known bug](../bugs/an-upgrade-across-a-run.md), with no failing test.

**4. The wait for stand-bys holds only for short fetches.** We found no way to cut its 30 s short. But a liar may serve a file at 4 MB/s, and the largest checkpoint has 750 MB. By the real rules:

| A stand-by's fetch in each selection | 60 s | 120 s | 190 s | 300 s |
|---|---|---|---|---|
| What all later work may take, in timetables | 1.03 | 1.08 | 1.38 | 1.71 |

It is [a known bug](../bugs/a-long-fetch-helps-liars.md), with a failing test. The model of a night still has no fetches.

**5. The test of a checkpoint that is held back passed without the fix.** It held the mark's check, which stops the circuit at its next opening anyway.
If only the seal's opening is held, the circuit runs on to 99.9% without `wait_until_sealed`, and stops at 33% with it. The test now does that.

**6. `colluders_learn_nothing_of_how_much_the_others_clear` showed nothing.** With its `alike_bits` of 10 the probe reads nothing even where colluders do trade with the others. Of 10 to 13, only 11 reads there, so we proposed that.
Without such trade none of 10 to 17 reads anything, so the promise held.

## The earlier findings

| Finding | Now |
|---|---|
| A liar's address locks an honest caller out | Mended, with the review's test |
| A restarted worker trusts old keys | Mended, with no test |
| Liars raise the number of shards | Capped, with no test. See 2 |
| A worker's disk holds the key | In the threat model |
| An upgrade tells the auditor more | Mended: it takes a charter of version 2 |
| Liars add to the waste of the honest five | See 4 |
| A server of `f74d5809` parts from the state | Documented, and two early votes are dropped. See 3 |
| Weakened tests of committees | The lost scenes are back, and the merely slow member is a known bug. **Three limits stay eased:** a long interval of 60 s is survived (90 before), as are 40 messages a second (25), and the pauser is 80 s late (40) |
| An accountant's clients show who had a setoff | Mended: they begin at fixed times |
| A liar pins a second snapshot | Mended, with no test |

## What held

| Change | Why |
|---|---|
| Workers get an attempt's checkpoint seeds | They travel under the operator's own key, and a worker refuses swap and core dumps. Labels come from the first shard, and no two shards open one bit of a mask. The order's encoded bytes are freed without being overwritten, as network buffers and shares are. |
| Short tables hop on one shard | The cut follows from public lengths. We ran `mpc/tests/shards.rs` with 192 and 65,536 as a shard's fewest rows, and the tables arrived right. One and two of its seven tests then fail, since they aim their lies at the even cut. |
| The sort keeps fetched rows | A table never changes, and which rows are kept follows from opened outcomes. |
| Lines send the shortest message first | Lengths are public, and each channel keeps its order. |
| A mark's last batches close in the background | Their claims are fixed before the comparison and the coin, in a public order. Their routes are let go before the verdict, for which `aim` waits. |
| Smaller logs of gates, and whole tiles first | Every gate is still logged once, in a public order. |
| A retry's nonce | The salt still covers the whole draft, so no two drafts share a mask. |
| The page's worker and ChaCha20 | The worker's text is inside the hashed script, and only the order of the two ciphers changed. |
| The firm's ported tests | No assertion that a bill stays out has gone. Those on thieves no longer look at the book before the undo, and the test of a firm that stays away no longer plays its amounts without `--as-stated`. |
| The ported scenes of the check of the promises | They keep their comparisons, and now measure what servers store. |
| The resolver's endless wait | The library's timeouts are at most three times `PACED`, and only waits of over four never end. |
| The longer chain in the test of the cap, and the count of workers | The assertions are as strict. Ten workers less one killed and two paused are seven. |

## What we could not establish

- The test of workers has only short tables, so none of its hops crosses a real line. Long messages on a line now have a test of their own.
- We ran no browser, no server of `f74d5809`, and no liar at full size. Findings 2 and 3 were not played.
- A liar can still have honest machines redial a port that hangs up without TLS. We did not see what that does to the log's port.
