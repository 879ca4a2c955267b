# One verdict for each bill

10 January 2027. The finds and the trials are a model's.

## The problem

Offers, figures and payment runs each had their own list of doubts. Testers found eleven ways in plain use to pay twice or to drop a due bill, and each was a reason that one list had and another lacked. A setoff has a partner's book to catch a slip, and a payment has none.

## What an amount may answer

`rules/verdict.rs` now gives what is left of a bill, the weightiest thing against it, and the least *word* that answers all of them. A doubt that is added later stops tables and runs unless it says otherwise.

| Option | Verdict |
|---|---|
| Any hold of an offer stops a payment | No. A bill drops out a week before it is due, which is just when it is paid. |
| Any other hold does | Tried. An export with a part payment beside an unbooked setoff got no figure, although it is true, and two scenes failed. So the word on what is booked answers those. |
| Any amount answers, as before | No. A ledger that has not entered a payment proposes the whole bill. |
| **A ledger's amount answers only doubts about the age of the files. A person's amount for one bill answers those about its account. If this very bill may be settled, it must be lower than the files' own. A mark needs `confirm`.** | Chosen |
| An amount above the files is lowered to them | No. Either may be the stale one, so there is no figure. |

## Credits

| Option | Verdict |
|---|---|
| Pool them, less the runs' own payments | No. A setoff or a payment by hand on account looks just like a credit note. |
| Pay all but enough bills to cover the credit | It never overpays the account, but may pay the very bill that the credit has paid. |
| **Leave out that supplier, unless a transfer or an e-invoice says from which bill** | Chosen |

## Wrong guesses

- We first made `pay` fail before it took anything out while files were unsent. Seed 3003 of the firms' lives then had a bill on offer that its firm took for out. Now it takes them out, and gives no figure.
- We first asked for an amount after any smaller payment in an account. That also reached bills beside a payment that named another. Now the payment must name none.
- We first counted an e-invoice's age from its issue, as offers do. No bill with 60 days' terms would have been paid.

## What it has not done

The rules have grown by about 350 lines, although the pool and two lists are gone. The kept figures and the taken credits are still there, since released promises rest on them. Honest firms' shares were not measured again.
