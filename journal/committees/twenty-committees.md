# Twenty committees

**The problem.** Two liars were to add at most 7 minutes to a night, on a first night too. By calculation they could add 35 to a later night, and a first night had no useful bound.
**We did not get there.** They add about 36 minutes to one later night, or 43 to a first one. This page says why, so that the next attempt can start elsewhere.

## Where their time comes from

A failed check names nobody, so they can spoil 20 committees, each at the end of the longest step. These are the long steps at 12 million invoices, 20 ms apart on 1 Gbit/s, at `ff41dfa`.

| Step | Seconds | Of which the busiest link needs |
|---|---|---|
| The join's shuffle, and sealing its output | 42 + 14 | 33 |
| Long rings | 36 | 18 |
| The join's end, which moves the matches back | 35 | 19 |
| Adding up accounts | 25 | 17 |
| A step of PDHG | 23 | 15 |

Real liars at that size, on a first night, then took **80 s for each committee**: 58 for the shuffle and its seal, about 20 that they could draw it out and withhold their vote, and 2 for the next selection.
Seven minutes allow 21 s each if the timetable has no slack at all, and 6 s with the slack of a later night. So rules alone cannot do it. With no tolerance whatever the shuffle would still cost 19 minutes.

## Fewer committees

| Idea | Why not |
|---|---|
| A better order | The search in `worst_case.rs` already shows that none exists: an anonymous failure rules out one pair of 21. |
| A dispute pair for silence, lateness, a differing transcript or a bad share | Liars choose the failure, so they add an error to a product or a pass. Any one anonymous way to fail leaves all 20. |
| Find the liar on throw-away data | They can tell it from the real step, and behave. |
| Publish the shuffle's keys after a failure, and replay it | Sound in principle, since nothing has been opened. But the same step has gates, a wide opening and a deadline, each of which needs its own blame, and the solver's exchanges can have none without [the audit that we refused](the-timetable.md#why-seven-minutes-are-out-of-reach). It would bring the join to 6 x 80 s and leave 19 committees for the solver: about 15 minutes, for three new protocols. |
| Let each stand-by mirror a member, under fresh shares | It keeps every server to one seat, and a failure would implicate three seats and not five. It needs signed messages, 40% more traffic and a new proof. |
| A secret random order | It halves the mean and leaves the worst. The coin must be one that no liar can withhold, and whoever is ready a second sooner still escapes it. |

## Cheaper committees

| Idea | Why not |
|---|---|
| Intervals that grow with verified progress | We have them. They cannot be shorter than a step. |
| Keep the state in memory | Getting ready takes 1 to 2 s of the 80. |
| Cut the shuffle by columns | Its keys die with the committee, and each new one must send 128 columns of tags and 25 of positions before any data. The pieces would take about 33 s. |
| Shuffle blocks of rows, transpose, and shuffle again | Not uniform. The opened order would have exactly so many rows of each block in each bucket, which is a test of a guess. A third round leaves a distance of about 2^-18. |
| The same with padded buckets (Asharov et al., 2020) | Exact, and steps could be as short as we like. But both shuffles of the join are done twice: about 85 s on every night, against one night in a cooperative's life. With all other steps cut to 10 s as well, we estimate 13 to 17 minutes. **This is the best lead that we have.** |
| Hand the keys to the member's successor | Private only while no server has ever held two seats, which is so for 4 committees of the 21. |
| Run several committees at once | Seven at a time would cost 21 s each in bytes, and five times the memory. |

## What we did

The rules now [bound a first night too](nominal-time.md). Before, such a night was never strict: each committee had 30 s and three times its link time, and then 30 s for a vote.
The liars of the test were made worse, since the first ones were too kind:

- **They lost the race to be ready.** Of equally good committees the first to be complete is selected, and the honest five are always among the best. They came fourth, and not last. The liars now report ready before they are.
- **They guessed at the watchdog.** They now compute each honest member's credit from the timing in its vote.
- **They told the truth about time.** Two false reports pull each median to the most lenient honest one.

They still leave a few seconds of each committee unused, since they do not see the credit before the vote.
