# The connectors guess nothing, and lose nothing

2027-01-10

## A payment on no invoice

**Problem.** A payment that is entered in GnuCash's register has no partner. [An earlier fix](../bugs/gnucash-missed-a-registers-payment.md) weighed each against the open invoices: by number, by a word of the name, by an amount within 3%, and by whether anything else explained it. Three scripts on real servers then had paid bills set off.

| Story | What explained the payment away | Set off | Truly open |
|---|---|---|---|
| One transfer for two bills, beside an opening balance | The account's loose entries summed to a debt | 1,800 | 0 |
| The same, with the text "Online transfer" | Another vendor is called Online Office Supplies | 1,800 | 0 |
| A deposit three days before the posting | It was older than the bill | 1,000 | 600 |

| Option | Verdict |
|---|---|
| Three more cases | Each of the three was itself a case that an earlier fix had added. |
| Hold back only bills up to the payment's date | The deposit is before its bill. |
| Any loose payment stops its side | An opening balance that was paid off years ago would stop it for ever. |
| **The same, unless the account's loose entries sum to zero** | Chosen. It deletes `unassigned.py`, whose 61 lines are at `3c86571f`. |

A split in a lot without an owner was on no invoice either, and had been passed over. It counts now.

**Cost.** A firm that keeps other debts on its payables account, by the register, offers no bill until it assigns those payments or moves them. A loose debt and a payment of the very same sum still pass for a pair, although the payment may be for a bill.

## The ledger's backup

GnuCash leaves a dated backup at each save. The connector lets it save a copy in a scratch folder, so that backup was deleted with the folder, and the ledger replaced without one. A model found that by reading GnuCash's source.

The connector now puts a synced copy beside the ledger first, under GnuCash's own pattern of names, so that GnuCash clears it away in time. A hard link would be cheaper, but FAT and some network drives have none. The name is that of the second before, since GnuCash refuses to save in a second whose name is taken. Two bookings in one second wait for the next.

## Tryton's lock

On PostgreSQL, Tryton takes its table lock with `NOWAIT`, so a booking failed with `in_use` whenever anybody had an uncommitted move. SQLite ignores that lock, and all tests ran on SQLite. Tryton's scheduler tries five times within a fraction of a second, which a long posting outlasts. The connector tries ten times a second for a minute. `test_postgresql.py` starts a real server, holds the lock that a posting holds, and lets go when the connector first waits.
