# Firms that stay away, and firms that are wrong about what they booked

Playing many nights in a row, by the bookkeeper's guide, showed three faults.

1. **1,600.00 was set off on an invoice of 1,000.00.** Run 1 set off 600.00, and both firms stayed away until its statement
   was erased. Later statements of the same book showed 400.00 open and no setoff. The firms booked those, said so, and sent 1,000.00.
   The client knew the total, but had never shown it to anybody, and "booked through run 30" was taken to include it.
2. **A statement said that 400.00 was owed where 700.00 was.** The firm had booked 300.00, and followed our advice to name
   the earlier run when unsure. We had called that safe, because it clears too little. But a statement is also read as an account.
3. **A fee of 50.00 stopped a whole book.** Any amount between a remainder and the old amount was taken as proof of an unbooked setoff.

## Showing what erased statements held

| Option | Verdict |
|---|---|
| Add the sum to the next statement's setoff | The two firms' statements of one run would differ, and a firm that recovers its folder would book old setoffs again. |
| A new field beside the setoff | Every round that is already written ignores it, and the fault stays. |
| **A statement of its own, numbered as the last erased run** | Chosen. It is listed, booked and named in `--booked-through` like any other. |

That needs one statement of the book. After 65 runs there was none, and the firm was told to agree its amounts with every partner.

| Option | Verdict |
|---|---|
| Keep a run while it is some firm's last | Ten lines. But with 400,000 firms every run is, so 450 MB a night would stay for ever. |
| Put the statements in the ledger | One can be 16 MB, and the ledger is in every snapshot. |
| Each server copies them aside as it erases | The log would not know their hash, so an empty disk needs a second kind of repair. |
| **An archive that each result names** | Chosen. The five vouch for it with the result, and the keeper copies and erases it by its one rule. |

A statement stays until a later book that accounts for it has been *in a run*, not merely admitted, since a roster must not change
while its run goes on. Keeping only a firm's very last statement would not do: a book sent during a run may leave out an invoice
that this run sets off. The price is that a firm that leaves has its last book kept, seeds included, unless it sends an empty one.
We have not measured the archive at full size.

## Checking the answer

We wanted to infer the basis: 700.00 is just the remainder, so it must be booked. But a firm that has paid 300.00 and booked nothing
shows 700.00 too, as does its partner, who got the payment. Inferring would clear 700.00 of a debt of 400.00. Likewise 1,000.00 is an
unbooked setoff or a payment that bounced. Whichever of two readings is guessed, the other gets a false statement.

So amounts only ever raise a doubt, and a doubted invoice keeps its slot, offers nothing and is left off the statement. That is never
false and never stops the book. The command line and the page refuse the whole list only where the wrong *run* seems to be named,
since that would make other amounts wrong unnoticed.

A changed amount is the hard case, since it fits either answer. At first we believed the answer unless other invoices spoke against it.
[Sixty nights](../checks/long-histories.md) broke that five times, and a part payment could hide an unbooked setoff in the same way. Always asking would
hold back every fee and part payment. So the answer is now believed only if something speaks *for* it and nothing against. Statements are booked whole and
in order, so any invoice that only setoffs have changed bounds the last booked run, from below, from above or both.

Reading the code for this found a fourth fault. A book's annex held the total set off, but not how much of it the listed amount
showed. After `recover`, with the older statements erased, booked setoffs were taken off again. It now holds both.

**Undecidable from amounts:** a wrong answer together with a payment or raise of exactly the setoff, which includes paying an invoice that was
set off in full. That invoice looks just as it would after a right answer, and vouches for the others unless one contradicts it. Only asking about
every invoice with a setoff, every night, would close that.
