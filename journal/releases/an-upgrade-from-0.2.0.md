# An upgrade from 0.2.0, on real servers

10 January 2027.

**The problem.** The rolling upgrade in CI goes from today's tree to an imaginary next release, and the tests of stored data open stopped servers. Nobody had run 0.2.0 beside today's code, which has another circuit, another rule for firms and version 4 of the charter.

`tools/upgrade-from-release` builds `3c86571f` and this tree, and plays two scenes of the check of the promises. They follow [the guide](../../docs/upgrade.md). We played them with seed 6201 against `52956807`, in release builds on two to four crowded cores.

## Across a run

0.2.0 clears a night of 20 firms, and begins one of 200. Each server is then stopped with SIGTERM and started upgraded. During each restart 80 more firms send their only book for run 3, and all 20 fetch run 1. Half of them use each release's program.

| | |
|---|---|
| Saves during the restarts | All 560 succeeded. The slowest took 0.73 s. |
| The run that 0.2.0 began | It had reached 20%, waited while three or four were upgraded, and began anew with the fifth. |
| Runs 1, 2 and 3, the last under version 4 | Each equalled its rehearsal, and OR-Tools' optimum to the cent. Both programs fetched the same. A lost book would have changed run 3. |

## Firms' folders

Six firms trade for four nights with true ledgers, by `send` and `watch`. Five servers of 0.2.0 compute the second night beside two upgraded ones, of which one then goes back. The other six restarts come during the third night, and the fourth has version 4.
Two firms upgrade after the second night, two after the third, and two keep 0.2.0. Then all seven disks are lost, and a backup is restored.

Every statement stayed as it was first shown, in the old folders and on new computers, before the restore and after it. Each notice of 0.2.0 verified, and could be written again. The night after the restore set off a new circle in full.

## What it found

- **`server backup` failed beside a running server whose folder had a long path,** and said to stop the server. A socket's address holds 107 bytes. Both sides now name the socket through a descriptor of the folder. The test is `a_running_server_is_reached_however_long_the_path_of_its_folder_is`. The second scene first passed that step under a shorter path.
- **The tree still called itself 0.2.0,** so `status` could not show who had upgraded.
- **A restore locks out firms' programs of 0.2.0,** with `upgrade_needed`. The guides did not say so.
- The guide had each operator wait for seven that serve. But once five are upgraded, the other two say `paused`.
- The second scene's judge called four waits groundless. Each invoice had the amount of an earlier, paid one, which both releases hold back. The judge now knows that ground.

**Not played:** workers, liars, faults beside the restarts, the auditor, browsers and systemd.

## Again, on 0.3.0

We repeated both scenes with the same seed on a release build of `969ef761`. They shared eight cores with builds and the CI's tests, and the host withheld about half of the processor time.

| | |
|---|---|
| Across a run | Kept, in 768 s. All 560 saves during the restarts succeeded, and the slowest took 1.1 s. Each of the three runs equalled its rehearsal and the optimum. |
| Firms' folders, with the restore | Kept, in 734 s. After the restore each firm gave `confirm --all`. |
| `tools/upgrade-from-release` | It built 0.2.0, found this tree's build up to date, and started both scenes. We stopped it there for lack of time. The two results above come from its last command, given by hand, with an earlier build of `3c86571f`. |
| The Debian package | Packed from the release programs and the CI's page, and unpacked outside the checkout, it cleared the night of `tools/check-installation`. Its `gridlock demo` reached the optimum. |
| Earlier bugs in reading files | All 18 cases passed. |
| Earlier ways to pay twice | Of 22 scripts, five passed. Four gave no verdict, as their night was not published within 240 s at that load. The other 13 were not run to their end. |
| 33 other scripts for earlier bugs | Five passed: four of the six on large books and slow disks or links, and the one on who can read statements. One, on the disk that replaced books keep, was stopped unfinished. The other 27 were not run. |

**Not run on 0.3.0:** `cargo run -- demo` in a clean clone, installing the package with `dpkg --install`, and the whole of `tools/check-installation`. We stopped that tool during `cargo install`.
Those 27 scripts are on connectors (12), the operators' report (5), firms' folders of `f74d5809` (4), operators' commands and cutoffs (4), far servers, and many large uploads from one address.
