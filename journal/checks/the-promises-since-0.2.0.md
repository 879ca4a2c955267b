# The promises since 0.2.0

10 January 2027. A model that wrote none of the product added P143 to P165 to [the list](../../docs/promise-list.md), wrote scenes for them, and played those and older ones with [`tools/check-promises`](../../tools/promise_check/README.md).
Nothing had been played since told gates, flights, the check in GF(2⁶³), the lot and restores came in.

## On the final code

This is `969ef761`, with seed 5379743. **No answer was wrong, but only 16 of the 107 scenes that we had chosen were begun, and five of those missed a limit of time.**
Eight at a time shared 14 cores with the tests of CI, at a load of 420 to 690, and the host took a third. They had 22 runs, 965 commands of firms, of which 386 were `pay`, 120 of operators, and 439 faults.

| Kept | |
|---|---|
| Two liars spoil a night of 150 firms at 10 ms | They spoilt all 20 committees that they could. The night equalled its rehearsal, and was within 1e-5 of OR-Tools. |
| A restore from backups of two ages, twice | Once two liars kept the lost history, and once they signed. Two nights followed each. |
| A restore whose signers vanish, and seven old copies | |
| `pay` on two computers beside two liars, in a race under 22 faults, and during a closed run | |
| Notices' references, and a notice after a refresh | |

| Missed | Limit, s | The night then |
|---|--:|--:|
| `nights-of-trade` | 240 | 45% |
| `an-office-books-and-pays-under-faults` | 240 | 89% |
| `a-run-under-faults-equals-its-rehearsal` | 600 | 56% |
| `two-computers-pay-while-servers-fail`, second night | 600 | 70% |
| `pay-outs-race-the-runs`, second night | 600 | 82% |

A fault came about every ten seconds, and a committee often had no checkpoint before the next. So the last of these sealed only one in its last three minutes. What the five had recorded until then broke no other row. None was played again, and `confirm-under-faults` was stopped unfinished.
**So on this commit no scene saw more than one night end under constant faults,** and crowding is our reading of that, not a proof.

A history of 16 firms with liars (seed 1531208, from a driver outside this tree) had one run, 786 commands, 324 saved books and 25 faults. Its night took 450 s for 300.
Its checker also cried of a shortfall, a mutual debt and an unknown code, since it knew neither the cap nor the code `confirm`. One of those two accounts was at the cap, and with the cap the total is OR-Tools' optimum to the cent.

## During the day

Most ran on `52956807`, and the rest on commits of the next hour. Three to five scenes shared five cores of a machine at a load of 120 to 450, of which the host took up to a third. A night of six firms then took 25 to 240 s.

| Seed | Scenes | Runs | Commands of firms | Of those `pay` | Faults |
|---|---|--:|--:|--:|--:|
| 8840620 | Load, outages and races | 5 | 218 | 0 | 179 |
| 9149775, 1258658 | Paying on two computers, old copies, and three restores beside liars | 25 | 929 | 275 | 152 |
| 4386500, 1196557 | Liars between cities, the office, `confirm`, the cap and notices | 6 | 126 | 5 | 94 |
| 5570211, 7719032 | Paying beside liars and in a race, liars in runs, and memory | 7 | 391 | 247 | 21 |
| 2650913, 4471902 | Debts that try to be settled twice, privacy, and liars to firms | 28 | 876 | 0 | 234 |
| 6044127, 8023541 | Cash, and a restore whose signers vanish | 3 | 63 | 0 | 26 |

No setoff was wrong, no saved book was lost, and no figure of `pay` was off by a cent.

### Two bugs, both mended

| Row | What happened | Cause |
|---|---|---|
| P153 | After a restore, a firm could give no notice of the lost run, so two partners never learnt their setoffs. Four of four folders repeated it. | `pay` fetched the statement without its attestations, and `statement --run` then fetched nothing. |
| P145 | After a restore, a firm had two different files as payment run 1, and two as run 2. `--cancel` and an office's `to-bank` go by that number. | A folder that starts afresh forgot its payment runs, also those from before the backup. This one had a single computer, and a sending that was killed just before the disaster. |

The scene that found both passed with the same seed after the fixes, and with another on the final code.

### Limits of time that were missed

| Scene | Seed | Limit, s | The night then |
|---|---|--:|---|
| `nights-of-trade` | 8840620 | 240 | At 47%, and advancing |
| `liar-hoards-the-timeout` | 5570211 | 200 | At 69%, and advancing |
| `confirm-under-faults` | 4386500 | 400 | At 79%, and advancing |
| A history of 16 firms with liars, from a driver outside this tree | 8913185 | 300 | Published soon after. Its 646 commands and 15 faults broke nothing else. |
| `payments-that-equal-a-setoff`, `firms-that-choose-nothing`, `stolen-key` | 4471902 | 240 | Not looked into |
| `a-notice-of-each-statement-that-a-folder-has`, on the fix | 1258658 | 240 | Not looked into |

These are of [the known kind](../bugs/a-night-under-faults-misses-its-limit.md). No limit was changed.

### Other alarms

- **`two-economies-look-alike`:** in one economy, `status` sent one server 88 bytes less. One unchanged folder varies by as much, in 1 of 60 calls, so we take it for a race. We did not trace it, and the check is unchanged.
- **Four old checks lacked a documented rule,** and were changed with another model's review: a hold for the amount of an earlier invoice, mutual debts beyond the cap, the charter's term for the list of members, and `confirm --all` after a new key. The scenes of the last two have not been played to their end since.
- **Two new checks were wrong at first,** and mistakes of the driver cut two scenes short. A month that has not ended is rightly said to be incomplete, and a lack of memory shows in the run's phase, not in a server's health. The office's scene has not been played to its end since, nor has `confirm`'s without a planted mistake.
- **The relay for distant scenes** made 80 ms of 10 on busy cores, so the first distant night was given up. It now has one thread.

### What a restore leaves to its operators

- If two of the five signers never start, the other five stay paused. A second proposal that all five sign brings them back. Their status points to the guide for dead disks, and not to that.
- A damaged backup among those given stops `restore`, even if an intact one of the same run is given too. It names the file.

## Can the new checks fail?

We built the firm's program with planted mistakes, and played five scenes on it.

| Mistake | Broke |
|---|---|
| `pay` takes its figure before a closed run has a result | P138, P144 |
| A payment run takes bills that another has | P143 |
| `confirm --all` takes every invoice | P141 |
| A fetch does not warn of old copies | P154 |
| A partner's statement confirms no number | P157 |

P145 and P153 failed on the real bugs. `test_judge_payments.py` plants nine mistakes in a record, for P138, P139, P143 to P146 and false warnings of old copies.
No mistake was planted in a server, an office or a fund, so the checks of P140, P142, P147 to P152, P155, P156, P158, P159 and P163 to P165 have not been seen to catch one.

## Not checked

- The scenes of clocks, disks, amendments, workers, floods and the rush, and most about firms' folders.
- P160 to P162, and that a backup has no seed, survives a failed copy and undoes no refresh.
- That the distant nights used flights. It follows from their round trips and size, and no log says so.
- A liar that aims at the restore itself. Ours tell their usual lies, keep the lost history or sign, and offer an old or a damaged backup.
- Credits, part payments and e-invoices in `pay`, and cash beside liars or across a restore.
