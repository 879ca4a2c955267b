# What is booked, when nobody says

## The problem

An export does not say which setoffs it shows. A person says it with `--booked-through`, but `watch` has nobody to ask. Too low an answer is safe, and costs dearly: each setoff that is taken as unbooked keeps as much again out of its account.
An earlier `watch` [guessed](../bugs/watch-guessed-what-was-booked.md) by the fewest doubts, and took a payment for a booking at both firms.

The firm can put the answer in its ledger, as a row numbered `Gridlock run N`. That is exact, and clears just what sending by hand does. But a firm that does nothing new should not lose 70%.

## The options

Statements are booked whole and in order, and each has lines on both sides. So if a run is not booked and yet no line of its statement stands above its remainder, every one of those invoices was settled a second time. The options differ in how much of that they take for a booking.
A line is *shown* if it stands at just its remainder, unless paying that remainder would give the same amount.

The figures are what is cleared against sending by hand, for three seeds of `bin/gridlock-firm/tests/month.rs`: 25 firms, 20 nights, and 28% of invoices paid or credited each day.

| A run is booked if no line contradicts it, and | Cleared | What passes for a booking |
|---|---|---|
| Never | 28 to 29% | Nothing |
| Two lines are shown | 75 to 78% | Two payments of just their setoffs |
| One is shown | 98.1 to 99.4% | Between two firms, one payment in full and one instalment of the same amount. `f74d5809` held that back. |
| One is shown among three lines, or two are | 98.0 to 99.0% | |
| One is shown among four lines, or two are | 96.6 to 96.9% | |
| One is shown, or there are four lines | 99.9 to 100% | Also a ledger in which all numbers have changed |
| Lines and shown lines add up to four | 99.0 to 100.1% | The same |
| **That, and some line is still open** | **99.1 to 99.9%** | See below |

Two changes followed. A line that stands as it would after paying only its remainder now contradicts the run. That gave 98.0 to 99.8% on four new seeds. The loss is that of small firms: once one's accounts are blocked it gets no larger statement.
So the lines of later statements now count for an earlier run too, which is sound, since they are booked in order. The worst seed rose from 98.0 to 98.8%, and four further ones, which nothing was tuned to, gave 98.9 to 99.9%.

On seven real servers, with 25 such firms and five nights, `watch` cleared 99.9% of what sending by hand did. At `f74d5809` it cleared 41%. It held back 13 rows in all, and told of 15 refunds that
would have been due had a run not been booked. Those are false alarms, and say on which run they rest.

## Remainders wait for the firm's word

Amounts cannot tell a booking from payments that give the same amounts. So `watch` took a run for booked that was not, if every invoice of its statement was also paid by bank. If the partner erred alike, a paid remainder was set off. A model found that in its review of this design.

No threshold mends it, since any ring of firms can err alike. But the 71% above is mostly lost on *other* invoices of those accounts, which are true debts in both histories. So the amounts still free those, and only the remainders wait until the firm says that the run is booked.
That clears 84.4%, [where it was 99.75%](../reading-files/asking-once.md#the-cost). In the false history the refund shows once the firm says what it has booked. The tests are `watch_does_not_take_payments_of_just_the_setoffs_on_both_sides_for_their_booking` and `only_the_remainders_wait_while_nobody_says_that_their_run_is_booked`.

## A false answer

The same evidence checks what is said. An invoice that stands at just what it was before a run denies that run. If that is so on both sides, or no other invoice shows that run or a later one, the run is taken as unbooked.
Otherwise one invoice may have been raised by just its setoff, and only the other changed rows of that run sit out.

We also tried to let an invoice question a run if it stands as it would after paying only its remainder, until a person says that the files are up to date. That catches the likeliest false answer below the remainder.
But honest ledgers give that amount too. Ten of the search's scenes then showed a false refund or held back true accounts, so it was undone.

Now the run stays booked, and only the row [waits for an answer](../reading-files/asking-once.md). That is any row below its remainder when its run is first said to be booked, unless another stands at just its remainder or the ledger has its own row `Gridlock run N`.
It costs firms that send by hand and never answer 0.47%. The test is `a_bill_whose_remainder_was_paid_questions_what_is_said_to_be_booked`.

## No rule on amounts is safe

One might believe an export in which every line of a statement has fallen by just its setoff, since both firms of an invoice would have to err. But let the firms of a circle pay each other what their statements list, and book only those payments. Every export is then the same, byte for byte, as if all had booked. So the two firms' evidence is not independent, and a rule that frees a remainder in one history sets off a paid amount in the other.

Only the remainder less its setoffs once more is owed in both. To offer that is safe, but the statement would show a false open amount, and it would not match a partner who has said what is booked.
