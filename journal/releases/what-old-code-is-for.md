# What the code for old releases is for

10 January 2027.

**The problem.** A model's review of 0.2.0 counted about 1,000 lines that serve old programs and old versions of the charter, and asked for one set of live rules.
We meant to delete all that only lets the programs of f74d5809 or aeb6ae80 run. Three things had to stay true: servers are upgraded one by one from 0.2.0, its firms' programs go on working, and [what all three releases stored](what-a-release-stored.md) opens.

**We deleted nothing.** Each piece turned out to serve stored data or 0.2.0, or to keep an old program from doing harm. This is from reading the code. We tried no deletion.

| Code | Without it |
|---|---|
| `rules/src/run/former`, 756 lines | A log or snapshot of f74d5809 does not open. Nor does a later snapshot from before a first run, which has the same bytes. It is frozen, and counts nothing once today's votes do. |
| The tests of the charter's version in `rules` | Each start applies the log again, and would reach another state. They are live too, until a cooperative amends its charter: 0.2.0 founds them with version 3. |
| Those in `client/src/firm/clock.rs` and `Lookup::new` | Under an older charter they would send requests of version 3, which today's servers then refuse. |
| Gathering `Upgraded`, in `server/src/circuits.rs` | A cooperative of f74d5809 would open, and compute nothing until five operators had amended its charter. The command must stay for old logs, so that would save about 50 lines. |
| Telling 0.1.0 by its padding, in `rules/src/state/firm.rs` | An old program on a firm's second computer could undo a withdrawal. It is also a verdict of the log. |
| The old cases of `watch`, `clients` and partners' lists | They read what aeb6ae80 left in a firm's folder or gave a partner. |
| `client/src/migrate`, 836 lines | Old folders, queues and backups do not open. It keeps none of their rules. |
| Taking a hang-up for an answer, in `runner/src/shards` | In an upgrade, a server of 0.2.0 would count as down when shards are sized. |

**Wrong guess: a least version of the client can replace the padding.** No released program states its version in a book. So a least version would shut out 0.2.0 too, whose books a server can tell from those of 0.1.0 only by one byte of padding.

**What would let it go.** A release that opens only a snapshot taken under version 4, and says so of older data. Operators would pass through this release first, and amend the charter. That would end the promise that each release reads all that earlier ones wrote, so we did not do it.
