# The default padding took some full-size nights over eight hours

Found by a review of the solver, by calculation. No night of this length has been run.

**How it showed.** A full-size night must fit in eight hours between far servers. We generated economies of 400,000 firms and 12 million invoices, and gave their books the shapes that clients do.
The table has the forecast of `dfa1408` for those, by [the formula](../../docs/size-a-server.md). *Near* is 2 ms and 300 MB/s, and *far* is 20 ms and 1 Gbit/s. With equal shares the usual shape had 12 slots a side.

| Economy | Millions of accounts | GB sent | Hours near | **Far** | Far, `until-balanced` | Far, with no usual shape | With 8 slots a side | With 32 |
|---|---|---|---|---|---|---|---|---|
| `regions` | 5.4 | 1,490 | 3.2 | **5.9** | 2.6 | 5.5 | | |
| `market` | 6.2 | 1,650 | 3.6 | **6.5** | 2.7 | 6.0 | 6.2 | 7.6 |
| `uniform` | 12.6 | 2,080 | 4.5 | **7.7** | 2.7 | 7.7 | | |
| `spot` | 13.2 | 2,160 | 4.6 | **8.0** | 2.8 | 7.8 | 7.9 | 10.8 |
| `payments` | 14.1 | 2,320 | 5.0 | **8.6** | 2.9 | 7.3 | 7.9 | 12.6 |

In `payments`, 76,000 firms have no invoice, and here they send an empty book. Without those it takes 7.9 hours. `spot` is within a minute of the limit, and the formula [is a little low for splitting](dense-bands.md#what-it-takes).
Earlier pages scaled up smaller economies, which have fewer pairs for their invoices, so their figures are lower.

**The cause.** The heaviest schedule was cut to fit 12.85 million accounts, which is one for each invoice. The usual shape came later, and a padded account costs as much as a real one. The tests of the estimate did not pad.

**What was considered.** With 24 + 16 rounds of splitting in place of 28 + 20, `payments` is calculated at 7.8 hours and `spot` at 7.3. We did not build it: splitting is what saves a night from colluders, who could bring the shorter one about by their own padding,
and we had no time to attack it.

**The fix.** The usual shape is now a seventh of the quota and not a fifth, which is 8 slots a side at full size. So the table's column for 8 is the default: 7.9 hours at most, and for `market` 6.2 far, 3.4 near and 2.6 far under `until-balanced`. [Peeling](long-and-giant-circles.md#a-ring-between-many-bands) has since made those three 6.5, 3.5 and 2.9.
That leaves next to nothing to spare, and an economy with more partners still takes longer. `gridlock status` warns before the cutoff.

**What it cost.** Servers see the rough size of more books, wherever quotas are under 224.

**The tests** are `so_they_are_if_most_books_are_nearly_all_padding` and `so_they_are_with_the_usual_padding`, in `crates/clearing/tests/clearing/estimates.rs`.
