# A check of payment runs and national e-invoices

10 January 2027. A model that had not written them read the guides and the code, and played about 30 histories.

## What was wrong

Each was reproduced first, and has a test.

| Find | Rule now |
|---|---|
| A proposal paid 1,000 less a credit of 25. A changed proposal took the 25 off another bill, and `--due-by` off a third. | A transfer that lists credits is left out if another run has one of its bills. `--due-by` takes no credit off while a listed bill of that supplier is in a run with an amount that the firm gave. |
| That run's report said 1,000, and its file paid 975. | The report has the file's amounts. |
| `--due-by` paid by an export of 40 days before, which `send` would refuse. | Those bills are left out. |
| It paid a bill that had left the watched folder, and ignored a newer export that was given with it. | It fails until those are sent. |
| An office that repeated an earlier day got that file in `to-bank` again. So it did for a run that was made by hand. | The folder notes each request before it is made, and writes only those. |
| A run that was refused its file, since a night had closed, was never written or named if the next request had another day. | It needs attention until it is written. |
| FatturaPA: tax was taken off a total that was net already, but for a fee. An example of `invopop/gobl.fatturapa` that asks for 1,728.08 was read as 1,456.28. | A total below the sum of its rates is net, if payments bear that out. |
| A deposit by card beside two transfers counted as owed, in another of its examples. | Such an invoice is asked about, also in Facturae. |
| Notes such as `Račun je že plačan`, `Opłacona` and `Fattura quietanzata` did not count as saying that a bill is paid. | They do. `Cobrada` [came later](../offers/paying-once.md). |

We first thought of writing an office's file only in the call that makes its run. That loses the file of a run which is made while a night has closed.

## What remained

All three are [mended since](../offers/paying-once.md).

- **A bill's second half.** The last export has 100, half is then paid outside, and a run pays the other 50. An export with 50 passes for the rest of a part payment. A true part payment has the same files.
- **A second computer that was first used after a backup.** The restore loses its payment run. The first folder has never seen it, and sends the paid bills again.

A credit is also taken twice if a later proposal lists it without the bills of the first. The book does not keep a proposal's credits.

## What held

- On seven real servers: a proposal of `sepaxml`, with `pay` killed while it waited for the night, was lowered by just the setoffs. A second computer wrote the same file as the first, and put none of its bills into another.
- Names and numbers with formulas and markup stayed text, and that pain.001 was valid by ISO's schema.
- Against the in-process cooperative: two computers at once, an old copy of a folder, a new key, `confirm --all`, `withdraw --undo --all`, an e-invoice that stayed for 140 days, and a restore from before the folder's own run.
- On seven real servers, restored from a backup that lacked a payment run and a withdrawal: both stayed in force, and the run gave the same file.

No example of e-SLOG from outside was tried.
