# Suspending a firm

**The problem.** A trial of the guides as a cooperative's manager found no way to remove an insolvent firm or a mistyped id, short of replacing its key,
which also reads its books. A setoff with an insolvent firm may be void in law, so this is not a nicety.

## Where the firm is left out

| Option | Verdict |
|---|---|
| Drop it from the roster | Saves its slots. But a standing book starts from *the last run's* statement, a new book catches up on every run in which its predecessor stood, and both the archive and the client work out a book's last run from its first. Each would need to know of gaps, and a mistake in any sets a cent off twice. |
| Give the circuit a blank book in its place | Needs no change to the circuit, and was our first idea. It is wrong: a new book catches up on missed runs by its invoices' names, so its statement would show the old amounts, and the run after its readmission would start from those. |
| **Keep it in the run, and let nothing of it match** | Chosen. |

The join already makes a malformed side match nothing, and a side with more accounts than its shape allows is malformed. A suspended firm is allowed none.
That costs no gate, comes after the catching up, and leaves every rule about histories as it was. The price is that the firm's slots stay in the run until its book expires.

## How it is decided

A suspension is a field of the firm's record, which is already a hash chain that three operators extend. So it needed no new command in the log, no request and
no protection against replay. Three signatures are enough, since three can already take the firm's key.

The price here is that one kind of signature does both. An operator who is shown "suspend" must not be signing a new key, nor the reverse, and `charter sign`
compares the proposal with the record in force to be sure.

A run notes who is suspended as it closes. Reading the records when its roster is made would be wrong: a server that joins later would compute another circuit.
