# Bounding what a request can spend

**The problem.** A review showed that firms alone could fill all seven disks: eight firms left 268 MiB of books that never reached five servers, still there
40 runs later. It also showed that a small firm had no ration, that three abandoned runs took a run to 2.75 times its cap, and that a peer could copy books
without end. These are of one kind, so we went through every request. The resulting bounds are in [requests](../../crates/server/README.md).

Reading found more than the review had:

- Every limit of the listener refused the *newcomer*. So 2,048 silent connections, or 512 MiB of stalled uploads, shut out everybody at that address for nothing.
- One connection could queue 4,096 forged signatures ahead of honest calls.
- An `Account` read and hashed the firm's whole book, on one of the API's eight threads. A large write held up all small ones in the store's one queue.
- Whoever had seen a fresh enrolment could have each server put it into the log again and again.
- Nothing capped the sum of the books of 35 kept runs, and a hundred firms could leave all others only an equal share of a run, 180 slots.

## Callers who have proved nothing

| Option | Why not, or why |
|---|---|
| Lower limits for each address | Firms behind one address, such as an accountant's, still shut each other out |
| A least rate for uploads | It must admit a link of 100 kB/s, at which a few thousand connections hold the memory for minutes |
| Authenticate a book by its first bytes, and charge the firm | Every server has the signed header, so a liar could spend an honest firm's share |
| The firm's key in the TLS handshake | Clean, but one connection could no longer carry many firms, as `simulate` and any agent's software need |
| **Push-out**, as in a switch's shared buffer | Holding on gains nothing. To displace a call, an attacker must take more memory while that call lasts, [which can be done](../bugs/a-busy-flood-pushes-out-a-larger-call.md) |

The victim is the largest product of size and age, at the address that holds most. Age alone would end an honest 6 kB book that waits for the log before a
younger upload of 300 MB. Push-out needs a save that can be dropped at any point, so the write and the word to the log became a task of their own.

For the processor we borrowed TCP's slow start: a connection has 8 calls at once, and earns one more with each that a firm's ration pays for. Bulk load
reaches 4,096 in nine round trips, and a forger stays at 8.

A wrong guess: we first gave a connection a head start of 2 s in age once its handshake was done. At a busy honest address that makes the connections
still in their handshake the oldest of all. A finished handshake now makes a connection age more slowly.

## Firms and peers

One token bucket, which the log and the runner use too, replaces the ration of large books, and serves for requests, bytes written, bytes read, a peer's copies and the operators' messages.
A bucket within its burst grants any amount, so no book is too large to pass. Bytes written and read are counted apart, or a hub would wait minutes for
its statement after sending its book. The rates are chosen, not measured: a hundred firms at their limit should cost less than the rush before a cutoff.

## Books that are not admitted

| Option | Why not, or why |
|---|---|
| Each server refuses beyond a budget | Hostile firms fill it once, and honest hubs are refused until the close |
| An equal share of it for each firm | 1 GiB among 400,000 is 2.7 kB |
| Expiry by the clock | Needs a new log entry, since a server must take back its word before it erases |
| **The ledger drops a server's oldest words** beyond 1 GiB of large books | No new entry, and an honest book needs its word only for a second or so |

Small books are exempt, so nobody can displace them, and each close voids whatever is left. A book that is on its way at the close gets `NotYet`, and its client sends it again.

## Room in a run, and on the disk

A firm now counts with the most that it could bring whichever undecided runs are abandoned: its catch-up until a run with that book is published, and an
expired book that abandoning would revive. A book that lowers the sum is always taken. Between the cap and the equal shares there is a new tier, by
Choudhury and Hahne's dynamic threshold, in which a book may take 1/256 of what is left. The price: if thousands of firms use that tier, the last tier holds an equal share
for only half of all firms. The same rule caps the bytes of all kept books.

## A book that could not be repaired

A firm that sent one book before and after a change of key left three servers with the old signature, and a repair demanded the new one. The id in the log already
fixes the header, so a repair no longer looks at the signature (`a_book_admitted_across_a_change_of_key_can_be_repaired`).

## Measured

`cooperative/floods.rs`, on real processes: 100 hostile and 200 honest firms at one address, two servers down, and three of the other five attacked. One run each, dev profile,
files in memory, while other work kept the load average of 32 cores between 130 and 340. Each run was published, and every firm fetched.

| Flood | Account and save, median | 99% | Fetch, 99% |
|---|---|---|---|
| None | 0.23 s | 0.42 s | 0.01 s |
| 9,000 silent connections, to one server | 0.10 s | 0.26 s | 0.01 s |
| 3,100 stalled uploads to each | 0.06 s | 0.12 s | 0.09 s |
| Books of 2 MB that never reach five | 0.13 s | 0.28 s | 0.05 s |
| Forged questions on 800 connections to each | 1.21 s | **2.87 s** | 0.11 s |

The last missed the target of 2 s. Those connections could still have some 5,000 signatures a second checked, each twice, so a forgery now counts as eight unpaid calls.
The table is from before that change, and from before the change to the age of connections. These are from after both, at a load average of about 170, which is lower
than that of the miss, so the change may not be all of the gain:

| Flood | Account and save, median | 99% | Fetch, 99% |
|---|---|---|---|
| Forged questions | 0.07 s | 0.16 s | 0.01 s |
| Valid questions, 800 at once from each firm | 0.09 s | 0.57 s | 0.01 s |

Honest bulk load: `simulate` saved 99,717 books with annexes (3 million invoices) in 31 s. An earlier try with 398,955 firms, at a load average over 300, had saved
264,464 when we stopped it after 235 s. We have no run of the old code under the same load to compare with.
