# The last search of firms

10 January 2027, on `969ef761`, after [the changes for paying once](../offers/paying-once.md) and cash.
The machine was crowded: a load of 400 to 780 on 32 cores, with up to 56% of their time stolen. All of this shared about one core, so much was cut short.

## Wrong answers

| Search | Played | Found |
|---|---|---|
| [Lives](lives-of-firms.md) | 14 new ones: seeds 81000–81003, 82000–82004 and 83000–83004 | Nothing. That is weak evidence: an earlier search failed in 5 of 339. |
| [Histories](searching-a-firms-rules.md) | 20,000 of each scene, which is twice what CI plays | One fault, below. The other 18 scenes pass. |

**Open: an old export can change more when it is repeated, after an upgrade from the first release.** Seed 16284 of `ledger_of_the_first_release` fails with `ChangedByRepeating`, so taking the last change again alters a slot or a refund.
The shortened history still has 34 steps. It ends with the upgrade, three sendings of the oldest export, and one of a newer old export. We did not trace it, so we do not know which way the offer changes, or whether the model's old backup is at fault. The history ends there, with no run after it. That scene's later seeds were not played. A test pins it.

## Honest firms' shares

Not measured again. Six economies of 30 firms were stopped after about a third of the time that they need. The [figures of record](lives-of-firms.md#are-honest-firms-starved) are from before these changes.

## A firm with 100,000 invoices

These are the release build and seven real servers on the same cores, once each. The firm has 99,999 bills with ten suppliers and one sale, and a night set off 25,000.00 on each side.

| Command, in this order | Its processor time | On the clock |
|---|--:|--:|
| `clients --send`, the first book | 4.4 s | 11.5 s |
| `statement`, with its fetching | 2.8 s | 10.3 s |
| `statement --out`; `--month` | 1.0 s; 0.5 s | 4.2 s; 4.3 s |
| `clients --send --booked-through` | 5.8 s | 21.6 s |
| `send` | 4.8 s | 17.7 s |
| `confirm --all`, of 10,000; of one | 2.6 s; 2.8 s | 12.1 s; 16.9 s |
| `pay` of a proposal with 10,000 transfers | 3.8 s | 13.9 s |
| `cash` | 0.4 s | 4.5 s |
| `cash join`, `pay-in`, `pay-out`, `leave` | 5.2 to 5.5 s | 57.6 to 60.9 s |
| `clients --send --booked-through --pay-due-by`, with 21,250 bills | **13.2 s** | 123.9 s |
| `pay --due-by`, with 66,259 bills | 6.1 s | 61.7 s |

Our aim is 10 s beside waits for servers. By processor time, the office's pay day misses it. The clock shows mostly the crowd, and no quiet run was made.

From the seventh book on, each command that sends took a minute, and the office's pay day two. That fits [the servers' limit](../../crates/server/README.md) of 256 KiB/s of one firm's books after a burst, if a book is about 15 MB. We inferred that, and did not trace it.

The three payment files had each of the 97,509 open bills once, and their sum was what was open, to the cent.

## The month

`tools/month.py --seed 703 --short-terms` played two nights, with two commands a day, and was stopped in the third. It reached no pay day, so neither its new answer for part payments nor its closing figures were run.
