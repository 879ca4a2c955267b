# Colluders' long books shortened the splitting's table

**Fixed.** A model found it while it [tried to prove the table long enough](../settlement/mirrored-lines.md#why-there-is-no-proof).

**How it showed.** 2,700 honest firms owe each other at random, beside 300 colluders with long books. With the table of a large night, splitting lost most of the honest circles.

**Cause.** The table shrank sooner if a tenth of the firms had over a fifth of the accounts, since arcs cancel soon among hubs. But a long book need not be a hub's.

**Fix.** The table no longer reads the books' lengths. It always has room for a tangle of all firms, or for any sparser one, which stays whole for longer. So no further firm or account can shorten it.

**Tests.** `nor_do_colluders_with_long_books_beside_an_honest_tangle` and `no_further_firm_or_payable_shortens_the_table`.

**Cost.** Over all rounds, a full-size `market` has 73 million rows where it had 30 million. By calculation that is 0.3e12 more gates, or a tenth of its night.
