# A term needs its unit

2027-01-10. This replaces [the first reading of terms](../bugs/a-due-date-in-words.md). Inputs here are a model's.

**The problem.** Without a due date, any figure from 1 to 180 in an e-invoice's terms counted as days, and the largest won. "14 days" beside an IBAN became 130, a French fee of 40 euros became 40 days, and "4 Wochen" four. Terms without a figure meant "at once". An invoice that said "paid by PayPal" was sent.

A wrong day is unsafe in both directions. If it is too late, the bill is on offer while it is paid. If it is too early, the bill may be overdue when it is first sent, and then never drops out.

| Option | Verdict |
|---|---|
| Take the smallest figure | Too early for every invoice with a discount. |
| Never read terms | Six of ten published samples have only terms, and would all be left out. |
| Work out "end of month" forms | "30 jours fin de mois" has two lawful readings in France alone. |
| Stop the sending with an error | Any supplier's wording could stop a firm's `watch`. |
| **Read only what is understood, and leave the rest out with a question** | Chosen. |

**The rule** (`terms.rs`). A day is a date, a count with its unit, `net 30`, or a word for "at once". What follows a word about paying late is cut off. Of several days the last counts only beside a word for "net" or a discount. A month that nothing counts makes the terms unclear.

Notes and terms that say "paid" go through the same words as a table's notes, unless the invoice has a prepaid amount. Cash, a card or an online service as the only means counts too, unless the invoice is due later.

**The cost.** Terms in an unlisted language, or that say nothing of time, now leave the invoice out until one answer for that wording. A note that says "paid" in an unlisted language is still missed.

**National formats.** e-SLOG, ISDOC and ebInterface have the root `Invoice` too, and ISDOC has UBL's names below it. A root in another namespace is refused, with that namespace in the message.
