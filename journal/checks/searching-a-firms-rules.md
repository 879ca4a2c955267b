# Searching a firm's rules

**Decision.** A firm's side is checked in two ways that need no server. A seeded search drives the real `apply` and `offer`, and the scenes of old bugs run the real program against a cooperative in the test's own process. Real servers keep one test of each command.

## The search

`crates/client/tests/search` models a debtor and a creditor with one account and four numbers, their ledgers or e-invoices, two computers, a thief, and servers that keep two statements. A model day is 30 real ones. A run sets off any part of what matches.
Each of 19 scenes plays every history of three steps and 10,000 seeded ones of 60. A fault is shrunk to a short history.

```sh
GRIDLOCK_HISTORIES=1000000 cargo test --workspace --test search
```

The oracles know the true debt, and the rules are shown none of it. To show that they have teeth, one test keeps each fact from the rules in turn, and requires a fault.

| The oracles excuse | Why |
|---|---|
| A firm that says "booked" falsely, or gives an old export a new time. Even then no number is set off beyond what was billed, while its statements are kept and no thief's book has had it. | The files are then false. |
| A payment without the routine, or while the key is stolen | Gridlock does not see the bank. The refund must still be shown. |
| A setoff on an e-invoice that was thrown away | The folder is then no true account. |
| An invoice that is raised by just its booked setoff need not be offered whole | It looks unbooked, which is safe. |
| Marks and corrections that no book at hand has, once a person has ended the doubt after a theft | They exist nowhere. |
| A bill that has come back need not be offered until a person says that the export is up to date | It may be a copy. |

It does not play an undo of a corrected e-invoice, a payment of the receivable that stands beside the account, an upgrade of a folder with credits, or a paid e-invoice that is kept beside a ledger which never had it.

It found six faults in the first version of the rules, and the ported scenes found eight more:

- A credit note was swallowed if its invoice's file went in the same sending.
- A newer export of receivables made an older one of payables pass for booked.
- A second correction with the same unknown number closed nothing.
- A refund was hidden after a fresh start.
- An e-invoice was offered beside a ledger that an erased statement may have overdrawn.
- An e-invoice whose old statement was erased hid later setoffs on its number.

One more took about 40,000 histories to find. Release f74d5809 dated a list only by its day, so after the upgrade a person could send an export that was older than the last one.
That is [mended](../bugs/paid-bills-that-came-back.md).

## The scenes

About 110 scenes each started seven servers. They test the firm's decisions, which do not depend on sockets or on the circuit. `testing/in-process` gives the client a `Host` with the real `gridlock-rules`, a clock that the test moves, and hooks that hold up or lose a request. It clears in the clear.
A scene can also dictate a night's setoffs, with a partner who agrees to any amount. That is stricter than two firms, whose mismatch would hide a wrong offer.

What this gives up is the log, TLS, real kills and the circuit. `cooperative/every_command.rs`, the other tests there and [the nights](../../docs/promises.md) cover those.
