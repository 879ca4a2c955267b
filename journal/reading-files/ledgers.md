# Setoffs that book themselves

**Problem.** In a trial, 25 firms had 1,416 payments to enter by hand in five nights. And a paid e-invoice stayed in the book until somebody removed its file. [The guide](../../docs/ledgers.md) has what was built.

## Booking exactly once

| Where to record what is booked | Verdict |
|---|---|
| In the firm's folder | A crash between the ledger's commit and the note books twice. A ledger from a backup never catches up. |
| In the ledger, a reference on each payment | It would suit ledgers without transactions. But a half-booked run must be finished before sending, which takes time only if there was a setoff, and servers must not see that. Not built. |
| **In the ledger, one record a run, in the payments' transaction** | Chosen. The interface has two methods. |

For the same reason a connector sends first and books last. The rules subtract what is not booked yet. An invoice that was also paid in part is held back until the next call, so the guide says to call twice a day.

The ledger cannot tell whether runs before the connector's first call were booked by hand. So a connector that is new to a folder asks once, if there are setoffs of which the ledger has no record.

An empty ledger was at first handled by `withdraw --all`. That showed the servers other requests than a sending does, and kept a reopened invoice out. Now the export always has the row `Gridlock run N`, which makes an empty one count.

**Tryton.** Its payment wizard commits each payment by itself, and refuses a paid invoice. So the connector posts one move, which balances without a clearing account.
The first version failed on a journal's first move: Tryton asks for a lock by raising an error, and expects the transaction to be started again.

**GnuCash.** A killed session leaves its lock, which looks like a person's. So GnuCash only opens a copy, which then replaces the file. The connector takes GnuCash's lock with a mark of its own in it.
That cannot work for its databases, which are refused. Its bindings do not give the owner of an unallocated payment, so that is asked of its library directly.

Tryton read 200 invoices in 0.2 s and booked 200 setoffs in 5.8 s, or 7.5 s with each line saved by itself. GnuCash read 2,000 in 0.4 s and booked 200 in 2.1 s. (Processor time, single runs on a busy machine.)

**Tests.** A night of two firms on seven debug servers takes over a minute of processor time, so the month runs against the cooperative without sockets, and one night against real servers.
Each connector is killed at every line of its booking. In the month it is killed at a later line each day, which reaches the sending too.

## Writing bank statements

Version 2 of camt.053 was chosen as the oldest in common use. OFX 1.0.3 can declare UTF-8 in its header. A line's reference is the run and the line's place in the order of side, firm and number, so it needs no state.
Stock Tryton 7.0 does not check references, and looks an id up among both its own numbers and its suppliers'. No file can mend either.

The ledger's ids are in a file of the folder. In the sealed book they would survive `recover`, but every slot's backup would grow by up to 64 bytes for all firms.

## Reading bank statements

These rules were compared by examples, which are in `bookkeeping/tests/bank.rs`. No real bank's file was at hand.

| A payment takes out | Fails when |
|---|---|
| The invoice with its number and amount | The remainder is paid after a setoff, which is the usual case |
| Any invoice with two of number, name and amount | A lump sum names nothing, or its text is cut short |
| Also all of that firm's, unless one has just that amount | The rest of one invoice equals another |
| **All of that firm's earlier ones, unless those that it names cover it** | Chosen. It loses setoffs when payments name no invoice. |

A date in the text looks like short invoice numbers. So a match within a longer run of digits takes its invoice out, but accounts for nothing.
Payments pointed at groups of invoices, so the work was linear: 5,000 payments and 10,000 e-invoices are read and matched in 0.5 s. A hostile text took 4 s a megabyte. [That has changed since](cannot-tell.md).

## The importer had become slower

Seconds of user time to import 100,000 rows, three runs each in turn on a busy machine. The three builds came from the same compiler and settings.

| | Eight columns, names with accents | Four columns |
|---|---|---|
| f74d5809 | 0.85, 0.91, 0.95 | 0.40, 0.41, 0.41 |
| e52517d6, with the ledger's ids | 1.54, 1.50, 1.33 | 0.70, 0.60, 0.51 |
| Now | 0.97, 0.94, 0.94 | 0.41, 0.47, 0.39 |

The new checks of currencies were suspected, and hardly showed in the profile. The time went into indexes that were filled for every row, and into normalising each name seven times.
In a series of their own, the changes to the indexes of namesakes and strangers gained a tenth on the first file and nothing on the second. The rest was not timed apart: the indexes for credit notes, sorting by dates instead of texts, and reserving room.
