# Refunds rest on words

10 January 2027.

## The problem

[A longer search of lives](../checks/lives-of-firms.md#a-longer-search) showed two false refunds and missed three true ones, in 339 lives. The judge was right in all five, and is unchanged.

| Seeds | What happened | Cause |
|---|---|---|
| 5021 | Of 400.00, 33.33, 100.00 and 166.67 were set off and booked. The 100.00 that was left equalled one setoff. | `watch` took that for a paid remainder, and so the run for unbooked. |
| 5067 | Two runs were booked. Some rows with the same partner stood above their remainders, or at just a setoff. | The same guess. One such row made every later run unbooked, in all accounts. |
| 5091, 5137 | A true refund vanished 35 runs after the last setoff, though the list still had its credit. | The sheet kept a credit's firm only as a tag. Its id came from an invoice or a recent statement, and a refund without one was dropped. |
| 5132 | A bill was overpaid that no run had touched. | The same. |

## False refunds

[What the amounts say of a booking](what-is-booked.md) is a guess. It rightly lowered offers, but it also decided which runs were "surely" unbooked, and so explained refunds. Now a refund counts a run as unbooked only if the firm has said so, or the run is later than its export. Otherwise the firm is asked about that run.

| Option | Verdict |
|---|---|
| Drop only the sign that a remainder may have been paid | Mends 5021, and not 5067. |
| Trust only a row that stands just as before its setoff | A firm pays 100.00 of 400.00, confirms 300.00, has 100.00 set off, and books that before it enters the payment. Its row stands at 300.00, as before. |
| **The amounts have no say** | A silent firm gets a question where it got a refund that began with the same question. Its answer shows the refund. |

Reading the code gave four more ways to the same false refund, which the search had not met. Amounts overruled a firm's true word. And `send --add`, a `send` that was not asked, and a `send` that an outage had queued each counted as the word that nothing more is booked. The queued one is now read as `watch` would read it.

## Missing refunds

The sheet now keeps the ids of its lists' credits. They take no room in the shape, and leave a full backup together with the firms' names, before any mark. The sending still shows the refund then, and `status` may not.

| Option | Verdict |
|---|---|
| Keep statements' ids for longer | Misses 5132, and a second computer may lack those statements. |
| Keep the id of an account's last invoice | Misses a bill that comes and is overpaid between two lists. |
| Show the tag | Nobody can tell whom to pay. |
| **Keep the ids that the list gives** | A lone credit, such as a deposit, now shows as a refund. It already did beside a smaller invoice. |

## Afterwards

Before the mends, one of 92 further lives missed a refund, and passes now. With them, none of 316 fresh lives failed, and none of 116 more once that day's mends of payments, lists and readers were in too. These are from seeds 6500, 7000 and 8000 on, in several strands. At the earlier rate about six would have failed.

## Wrong guesses

- **That a credit without an invoice or a recent setoff is none of the cooperative's doing.** In 5137 a run had caused it, and it was still unpaid.
- **That too low an answer about what is booked is safe.** It is for offers. For refunds it is the unsafe side.
