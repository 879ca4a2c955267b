# A review of the changes to seeds, checks and the log since f74d5809

A model that wrote none of it read these changes as an enemy would, with two lying servers and hostile firms. No person has checked them. The solver [is reviewed apart](review-of-the-interior-point-solver.md).
Most of this is reading. Where something was run, it says so.

## What was read

The diffs of `platform`, `sharing`, `custody`, `consensus`, `rules`, `runner`, `server`, `net`, `protocol` and `mpc`, the operators' commands for the charter, and the firm's layout, backup, sending and pacing.
Code that only moved in `consensus` was set aside by counting lines. The runner's `links/` were not read line by line.

## Attacks that failed

| Aim | Why it fails |
|---|---|
| Test a guess against a root that outlived a refresh | Two servers from before lack a seed in any third's salt. The root of one of those two tells them only what they had. |
| Have a wrong root stored while a refresh is published | The old seeds are gone or the slice has another length. Either is an error, and no file is written. |
| Two results across a change of circuit | Only the log fixes one, and its rules are the same. |
| Use a mask twice by beginning anew | The attempt's id and its dealings are new, and no old part is kept. |
| Pause five honest servers by claiming another circuit | Five alike are enough, whatever two say. An honest server never answers that question with nothing. |
| Replay f74d5809's log to another state | Commands are decoded in the charter's version, the second refresh needs version 2, and `rules` reads no estimate of the solver's. `Outline` kept its fields. |
| Make refreshes go on for ever | A second has `follows_from` set when it ends, and so has no third. |
| Make servers spend by a leader's wait | The charge comes before the signatures and the disk, and the wait ends with the view. |
| Tell a member from a stranger | Both get the same checks and the same refusal, after the same wait. |
| Write faster with the credit for large books | A book is granted only if the overdraft is at most twice its size, and is charged in full after its quota is checked. So the burst is 16 MiB and three books, as `crates/server/README.md` says, and the rate is the same. |
| Get a simulated seed | It takes a call of `simulation::enter` on that thread. |
| Free what a simulated scoped thread has borrowed | The scope waits for every sender, each outlives its body, and a panic in that wait aborts. |
| Stop the demo or the tests on a machine that swaps | Their addresses are all on loopback. `local --hosts` with other names is refused, which its guide now says. We had no machine with swap. |

We also ran a night on `gridlock local` as a user other than root, since servers can no longer be dumped. The firms were f74d5809's own program, on a new charter of version 2. They joined, sent, fetched and gave notice.

## Faults, all mended

Each but the third has a test. Those of the first, fourth and fifth were seen to fail on the old code.

1. **An operator's name could pose as a note of the charter,** since a name can have several lines. An undated copy then failed to load. The date now counts only above the terms, and the last note of addresses wins.
2. **A failed read of the stored roots was answered with `NotKept`.** A firm records that for good. With two liars, one honest server that was short of file descriptors cost a firm its notice.
3. **Renewing a date that a person had written longer** left the file's last bytes behind twice.
4. **A book's shape shrank when the clock stepped back a day,** since peaks from the future were dropped, and a month's are merged under their last day.
5. **It also shrank under a new key.** A fresh start now takes the room of the books at hand, and of a thief's no more than its shape. If no backup can be read, it still shrinks.
6. **clippy's ban on `simulation::enter` missed** the programs, `client`, `net`, `protocol` and `server/process`. Nothing called it there. A test now looks at all sources.

## Left as it is

- A firm beyond its rate limit now costs a check of a signature for each question, and pays an eighth of what a forger does. It could do that with books before. The listener's budget allows some 4,000 a second (calculated).
- One book that a server lacks keeps it from storing any root of that run until the book is repaired.
- A liar counts among the three servers without roots that cost a late firm its notice.
- The simulator neither keeps nor checks the roots, and has one circuit.
- `say_what_is_booked` comes after the servers were asked, and only if there was a setoff. f74d5809 had that too. [The threat model](../../docs/threat-model.md) now says so.
- A program that reads a server's memory, as one scene of `tools/promise_check` does, now needs root.

## The changed fault tests

| Test | Verdict |
|---|---|
| Seed 4378 of `nights` | **It no longer reached its race:** it passed with the old bug planted. A script now holds a vote for a second checkpoint back until the next run is over, and fails with that bug. |
| A leader's allowance | As strict. With the charge cut to a thousandth it fails, with 19 blocks of 13. |
| The record of nights in `upgrade.rs` | `<= VERSION` allowed two values. It demands 1 again. That test needs a second build, and was not run here. |
| The bad sector | The same as root, and empty otherwise. A unit test still covers it for all. |
| `UnknownFirm`, the notices, corrected addresses, the three worlds | As strict or stricter. |
| The cost of takeovers | Stricter in that it demands one count. It now trusts `Run::resume` for what a takeover costs, which `clearing` tests apart. |
| The verdicts of until-balanced | As strict. Both kinds of verdict now come from four economies of their own. |

Our first two scripts for seed 4378 passed with the bug planted. By the time that a run had two checkpoints, the books had expired. All parts were then empty and so one file, which the newest part pinned.

## The ports of the firms' scenes

We compared the names of all 1,240 old tests with the new ones, and read the old `twice.rs`, `accounts.rs`, `folders.rs` and `suppliers.rs` of the command's and the client's tests beside their ports.
Of the old `watching.rs` and of the client's `folders.rs` and `thieves.rs` we read only the ports. Where a question is gone, the port asserts what is offered or set off, with these exceptions.

| Found | Now |
|---|---|
| Eleven unit tests of the program were dropped. No scene had an outage before a book set out, an edit of one invoice on the page, or a closed tab. | `outages.rs`, and three scenes in `page.rs`. They passed at once, also with servers that are busy until the timeout. That took minutes, so they refuse. |
| An unsaved pay day and choice could be lost if the firm was told. A credit note under another VAT id could be refused. | Both ways out are gone, and the scenes pass. |
| A stale export that is written after another computer's book was refused. Its port wrote it before. | **That is now worse than in f74d5809,** by design: a paid bill comes back. It has a test that is expected to fail. |
| A thief's dropping of a credit note was skipped where the folder is lost too. | Likewise. |

Two more cases are worse by design, and were declared: a false "booked" below the remainder is not questioned, and `watch` takes payments of just the setoffs on both sides for their booking.
