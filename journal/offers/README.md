# A firm offers only what it has said is open

10 January 2027.

**The problem.** No paid bill may be set off, and Gridlock does not see the bank. Our rules had grown to 4,602 lines by guessing which bill a payment was for, and models still found 22 new ways to fool them.

**What we chose, and why.** An invoice takes part only on its firm's word, for 30 days. All else can stop an offer, and never raises or explains one. In 5,000 modelled lives no refund was false, and too much matched only after a false or missing word from both firms.
A firm's whole state is [in its newest book](a-book-without-a-list.md). A bill [drops out 7 days before it is due](paying-twice.md), which took double payments from 8.22% of all setoffs to none in a model, for 2% less setoff.

| What lost | Why |
|---|---|
| A list in the firm's folder, merged with its files | It was a cause in 70 of 94 pages of bugs. |
| Mending the 22 cases | The last such fixes had caused 26 new finds. |
| Only lists, and no e-invoices | The smallest firms have no list. |
| Books that stand for 7 days | Double payments stayed at 8.22%. |

**Today** it stands. In [made-up economies](../checks/lives-of-firms.md), firms clear 93 to 98% of the ideal, but 54 to 70% if they have only e-invoices and answer only with `confirm --all`.
A debt that both firms state falsely, or pay without [`pay`](../../docs/paying.md), can still be settled twice.

## The trials

- [A guess may only stop an offer](a-guess-may-only-stop-an-offer.md)
- [A firm's state is in its newest book](a-book-without-a-list.md)
- [The firm's client: what to believe, and what to send](the-firms-client.md)
- [Firms that stay away, and firms that are wrong about what they booked](absences-and-wrong-answers.md)
- [What is booked, when nobody says](what-is-booked.md)
- [Paying twice](paying-twice.md)
- [Longest overdue first](longest-overdue-first.md)
- [Telling a firm why an invoice did not take part](reasons.md)
- [A notice of one line](a-notice-of-one-line.md)
- [What lingers](what-lingers.md)
- [Marks outside the shape](marks-outside-the-shape.md)
- [A bank entry is evidence, and explains nothing](evidence-only-stops.md)
- [Paying through one step](paying.md)
- [A payment run](a-payment-run.md)
- [Paying once](paying-once.md)
- [Cash through a fund](cash.md)
- [What no reading can tell](what-no-reading-can-tell.md)
- [Telling payments apart](telling-payments-apart.md)
- [Three things that were forgotten too soon, or kept too long](what-later-files-take-back.md)
- [Refunds rest on words](refunds-rest-on-words.md)
- [A series, a reference and an old bill](three-ways-to-settle-twice.md)
- [One verdict for each bill](one-verdict.md)
- [A proposal must add up](a-proposal-must-add-up.md)
- [The record of payments](the-record.md)
- [A final check before every payment file](a-final-check.md)

Code and data: [`firms-model.patch`](firms-model.patch).
