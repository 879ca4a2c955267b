# Paid bills that came back

## The problem

After [the firm's rules were replaced](../offers/a-book-without-a-list.md), nine scenes still ended with a paid or credited bill on offer, and `f74d5809` had got two of them right. Each broke one of the five invariants.
Several have a true history with the very same inputs. There the bill now waits for a person, since a wrong wait costs a night's setoff and a wrong offer costs a refund.

| Scene | Its true twin | Invariant | The rule now |
|---|---|---|---|
| An old export is copied, and so gets a new time | A payment bounces | Time runs forward | An amount that has fallen rises only by a person's word (`came_back`). |
| Monday's export stays beside Tuesday's, and shares no invoice | Two ledgers | Time runs forward | In a folder, only the exports of the last hour count on each side. A file that is named is meant. |
| An export of a minute ago shares an invoice with a newer one | Overlapping reports | Time runs forward | The older is left out. The slack of five minutes is gone. |
| Two such exports have the very same time. Only the check on real servers found that, since no two files of a scene share a second. | Either order | Ignorance offers nothing | Only what both have counts. |
| The credits of a left-out export lingered for 30 days | The newer lists no credits | Time runs forward | They end with it. If its account's invoices have not fallen by as much, those count as paid by it. |
| An older export right after the upgrade | The usual `export; send` | Ignorance offers nothing | One from the day of the last listing may only restrict. Its new and raised rows wait for the next. |
| A bill that is not sent yet could not be withdrawn | A mistyped number | Marks outlast files | The mark is saved, and the command still fails with `no_such_invoice`. |
| An e-invoice with a pay day is credited and issued anew | It was not paid after all | Marks outlast files | Whatever may have been paid takes up no credit, whether it is withdrawn, has a pay day or had dropped out. |
| A thief dropped a credit note, a withdrawal or a pay day, and the folder is lost | The key was only lost | Ignorance offers nothing | If any book is not accounted for, older invoices wait for one undo (`missing_marks`). |

## A copied export

| Option | Verdict |
|---|---|
| Remember the hashes of past exports | It misses a copy of an export that was never sent. |
| Keep a mark for each bill that has left | Four marks take a slot. With bills that are open for 40 days, that is 19% more slots in a night (calculated), and the shape would follow payments. |
| Refuse an export in which a bill has come back | After one bounced payment `watch` would send nothing, and the old book would stand with its paid bills. |
| **Keep six bytes of each number that has left, and the lowest amount in each row** | It takes no slot: the latest two for each slot, and 64 more, lie in the backup's padding. With 200,000 rows and 400,000 traces, one new bill in about 700 million is held back by chance. |

A first version forgot traces after 90 days. The search at once played a copy that was older, so they now end only for lack of room. A number that a supplier uses again is held back once.
The search also found that marks which a fresh start inherits escaped the doubt about lost books. It has two new oracles, `CameBack` and a `MarkLost` that no longer excuses a lost folder, and finds a fault if either rule is blinded.

The month of 25 unattended firms still loses under 2%.

## What has no fix

We argued that five more cases had none, since a true history gives the same bytes: a copy with a bill that no export has shown as paid, an earlier export beside a newer one, payments that look like a booking, a correction that names another invoice, and a paid row under another id and name.
That was wrong. [The firm can be asked](../reading-files/asking-once.md).

## What servers see

A retry used to be the very same book if nothing had changed, since its seeds came from its contents alone. They now come from a random nonce too. Servers keep a firm's last two books that are not admitted, and a third displaces the oldest, so nothing is refused.
The price is that a large retry counts against the firm's limit on writing.

The pauses between requests are still only rounded. A length that never depends on setoffs must hold the longest history that the shape allows, on the slowest computer: 35 runs of 200,000 lines for a large book, at every pause.

## Size and speed

Measured with the seven servers and the client on five cores of a machine that was busy with other work. Each export paid 2% of the invoices, and had as many new ones.

| | Before | Now |
|---|---|---|
| A first book of 200,000 invoices | 4.6 and 5.0 s | 3.5, 4.2 and 5.4 s |
| The second | 5.5 and 5.8 s | 5.3, 5.4 and 5.9 s |
| A withdrawal right after it | 1.9 s | 2.1 to 2.4 s |
| Its folder | 31 MB | 7.8 MB |
| The file of a book of 1,000 invoices | 158 kB | 39 kB, and 52 kB once its traces are full |
| The 2nd sending of that, and the 250th, by turns | | 0.30 to 0.33 s, and 0.30 to 0.32 s |
| Its folder after 150 and 250 sendings | | 95 kB both times |

The earlier times are from another run, on other rows. In a first run here the last five sendings took 0.46 to 1.35 s while a compiler ran beside them, so it was repeated by turns with new firms.

The files shrank since a folder now keeps a book without its backup's padding, which it can make again from the seeds.
A folder still gains a book and a statement for each run. They are the firm's only proof of its setoffs once servers have erased theirs, and a notice is made from all their slots. So nothing deletes them.
