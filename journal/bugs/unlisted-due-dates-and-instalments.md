# Due dates under unlisted headers, and instalments that look like sums

[A review](../checks/review-of-forgotten-bills-and-units.md#still-misread) left two silent misreads. With a firm's own columns, due dates under `Vto.` were lost, so a bill stayed on offer while it was being paid. And a second instalment without firm or number passed for the sum of the first.

## Due dates

| Option | Verdict |
|---|---|
| List more headers | The next language is silent again, and `Payment date` can mean two things. |
| Take the latest column of dates | It may be a reminder's. |
| Warn, as Gridlock's own CSV does | The bill is still sent, and the warning never ends for a harmless column. |
| **Ask once for each header** | Chosen. The answer is one more meaning, so no stored format changes. |

The question is put only for payables in a firm's own layout where no due dates are read. It is not put for a column whose header names another day, or whose dates all lie before those of issue.
A spreadsheet's day numbers count only under a header that speaks of dates or of being due, since 46400 is also a postcode. They count only from 2015 to 2036, since 40127 may be 04.01.27 without its zero.

## Instalments

A row with an amount alone was already an error unless it equalled the rows above it. So the silent case is mostly an equal part after one row. That row is now an entry, and so an error, if another of its cells differs from the one above, or if the file's last rows have no sum. Neither counts where the file has such a sum of several rows. A cell that counts on (`2/2` after `1/2`) counts anywhere.

The first try also made an entry of a bare -4.00. That replaced `wrong_total` by the question whether negative amounts are debts, which invites a worse mistake. Comparing the old and new programs on 359 made-up files showed it.

## What remains

The first fix left these two:

- `Valuta` without a date of issue beside it is taken for a German value date, as `a_column_that_nobody_chose_does_not_leave_good_invoices_out` demands. In Slovene or Croatian books it may be the due date, and `columns --due` reads it. The same holds for a header that says only "date".
- One invoice, and below it a last row with the same amount and nothing else, is also just what a spreadsheet's button for sums leaves. It is read as a sum, so too little may be sent.

A model that read the known issues pointed out that both can be asked about. Now a lone `Valuta` is, and a header that says only "date" if one of its days lies ahead. So is a bare equal amount below a file's only invoice, for that number alone. Each costs one answer, and two tests that demanded the silence were changed. The new ones are `dates_that_may_be_due_dates_are_asked_about_under_any_header` and `an_equal_amount_below_the_only_invoice_may_be_its_second_half`.

If all days under "date" have passed, they are still taken for days of issue: to ask would stop nearly every export without due dates. `past_due_dates_under_a_header_that_says_only_date_are_asked_about` is expected to fail.
