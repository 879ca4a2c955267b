# A series, a reference and an old bill

10 January 2027. Three known issues let a debt be settled twice. In each a guess had been left out because it might be wrong, although it could only have stopped an offer. The scenes for the references and the old bill failed before their fixes, and the readers' cases were known bugs.

## What a row's number or note says

| Row | Now |
|---|---|
| In the series `CN`, `CRN`, `CM`, `GS`, `NC`, `KG` or `DG`, in a list without types | Lowers its account by a guess, with a warning. `meaning payables series GS debt` ends that, and `no-debt` adds any other series. |
| A note that begins with a means of payment and has a digit, or says that money has moved | Is asked about once, by its words without the number |
| A filled cell under `Cheque no` | Likewise |

| Option | Verdict |
|---|---|
| A third answer, "credit", for all questions | Not needed. For a series, "no debt" can only mean a credit, so the stored answers stay as they are. |
| An error until the firm has answered | A supplier could stop all unattended sending by the choice of a number. |
| Only where its account has another series too | A lone credit note would be offered. |
| Stop every series that is rare in its account | `Miete 01/2027` beside numbered bills would wait each month. |

A test had asserted that `GS-7` is a debt, since those may be a supplier's initials. It now asserts the stop, and the answer that ends it. **What remains** is a series or a word that neither we nor the firm have listed.

## A payment's reference

The rule kept the groups of digits of a payment's text, and compared only later invoices' numbers with them. Now it also gets the references that e-invoices ask for. One waits if kept groups spell its reference in any grouping, with or without the check digits of ISO 11649.

Some suppliers ask for one reference on all their invoices. Each payment would then have stopped the next invoice. So the reader takes the references of known invoices out of the text first, and passes on no reference that several invoices ask for.

A number without a digit cannot be found among groups of digits. It now waits after any payment to its account whose text had a letter. That costs one more hash for each account.

## A paid bill that returns after a month

Its bar was an ordinary one, which `withdraw --undo --all` lifts, and `pay` believed any amount for it. Such bills now have bars of their own, with the day on which the files last had them. One that returns counts as paid, gets no figure, and needs a word on its own number.

| When those have no room | Verdict |
|---|---|
| Stop every later bill without a later date, as for unsent bills | [It starves firms with undated exports](what-later-files-take-back.md#paid-bills-that-had-no-room). |
| Stop bills that were issued before the day of the loss | Bills come days after their issue, so each loss would catch some honest ones. |
| **Forget the older half by their days, and stop bills that were issued no later** | Chosen. It costs about two bytes a bar. |

**What has no fix.** A backup of fixed length cannot hold all bills. One without a date of issue whose bar has gone waits for `confirm`, and `--all` lifts that. `pay` takes it for a bill that was never sent.
