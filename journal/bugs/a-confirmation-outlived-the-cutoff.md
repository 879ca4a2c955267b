# A confirmed amount covers a debt that is merged into it at the cutoff

Found by a review of [the fix for lists that were never sent](an-unsent-list-hid-a-merged-debt.md), on real servers at `9b488d8`. It is older than that fix.

**How it shows.** Invoice 41 is saved and not yet set off. Both firms merge it into invoice 42, whose amount is in doubt, and confirm that amount. Both sendings are paused or killed before their books are admitted, and go on after the cutoff.
Nothing is held back, and 2,500.00 were set off on a debt of 1,500.00. If the cutoff comes before the confirmation, 42 is held back.

**Cause.** No run had closed when the firm was asked, so there was no question whether the debt is new. A row had one flag for all confirmations, and the later book took it as the answer to that question too.

**Fix.** Four earlier patches each tried to foresee, at the time of the answer, what the book would ask. That is gone, and one rule stands in its place:

> An invoice goes ahead only if each doubt that its sending finds has been shown to the firm and confirmed: that question, about that amount and date, and about setoffs up to that run.

A row keeps the doubts that were confirmed (`Answers`), and each book is judged anew against them. `--as-stated` and the page's tick confirm only what a saved sending or a refusal has named, and that now goes for amounts too. The tick does not cover what `watch` or the command line has named since.
The answer that a debt is new lapses when its row grows. A confirmed amount still speaks for its basis, so that one answer does not raise the next doubt. This also mends [the mirror image](a-new-debt-hid-an-unbooked-amount.md).

The doubts about an amount all ask one thing, whether it shows just the setoffs of its basis, so one answer serves while amount, date and basis stay. An unreadable run is one question about all invoices, whose amounts the firm is told to correct before it answers.
The command line took what `watch` had named as shown, which [was a bug](a-confirmation-covered-what-watch-named.md).

**Tests.** `an_amount_that_is_confirmed_before_the_cutoff_does_not_say_that_its_debt_is_new`, `a_tick_confirms_only_what_the_page_has_named`, and `a_firm_that_answers_truly_what_it_is_asked_offers_no_cent_twice`.
The last draws histories in which debts are added, raised, merged and renumbered, with cutoffs, bookings and failed sendings at any point, and compares each run's offers with the true debts. It fails with either bug put back.
