# Opening what an earlier release stored

**The problem.** No test opened a server's or a firm's folder that another build had written. The upgrade test built both releases from one tree, so an accidental change of a format changed both.
And a server mends what it cannot read by setting it aside. Given a later version in the store's marker, all seven did that at once, and paused with empty stores.

## The fixtures

`testing/stored` has one archive of 3.0 MB, which f74d5809 wrote. Its tests must pass in any year and on any ports.

| Question | Options | Chosen |
|---|---|---|
| Dates | Shift the clock of every test back, or write the fixtures long ago | Long ago, by 19 months. A test then meets an expired charter today as in ten years, and takes the same path. Pay days are in 2099, and runs close on request. |
| Ports | Fixed ones in a network namespace, which needs root, or corrected addresses | Corrected in each copy, as operators may. Firms get them with the fresh charter that they need anyway. |
| Snapshots | None, or 32,000 idle firms to make the log long | The idle firms. Without them the state's own format, with a run in progress, would not be in the archive. Seven servers after one night took 1.4 MB without. |
| The browser's database | Chromium's profile, or its records | The records. A profile belongs to one version of one browser. CI decrypts them and runs the program on the files. |
| A result that is fixed and not published | | The script kills all seven as the first says so, and tries again if any had published. Our first check started four servers and read the run's phase, but a server that is not readmitted shows none. |

## Versions on a server

Postcard records have a version each. The books' seeds, a result's index, tree and slices, and the libraries' files had none that we checked.

- **A header in each file** was dropped. It needs a migration of files that are named by their hash in the log, and it cannot be told from rot: one wrong bit makes version 1 into 3.
- **One file with a number** has the same fault. With a checksum, a damaged later version passes for damage.
- **One empty file, `data/format-1`,** has no contents to rot. A later release makes `format-2` before it writes anything new. f74d5809 ignores it, so a server can go back.

fjall's own marker is read too, before its journals are mended. A later version there stops the server, unless it is one bit away from ours. That is damage, and is mended as before.
A stored charter, a snapshot or a list of snapshots of a later version stops it too. The record of how long nights took has no checksum, and no decision rests on it. So a later version there is logged as an error and left alone, and the server goes on.

**Tests.** `bin/gridlock/tests/cooperative/stored.rs`.

## Sarafu across the upgrade

`f74d5809` founded a cooperative and saved the books of Sarafu's 37,677 members. Its seven servers were then replaced by `2fae09a3`, which closed the run and cleared it. Every firm fetched its statement, and the file equalled the rehearsal's.
The machine was overloaded, so its 26 minutes and 8 repeated intervals say nothing of speed. Storing the roots for notices took each server 2 s.
