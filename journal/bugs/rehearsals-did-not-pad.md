# A rehearsal could not repeat a run on firms' own books

Found by a review of the solver.

**How it showed.** The published seed is said to repeat a run in the clear, and the sizing guide sends operators to `rehearse` for its gates. Both held only for `demo` and `simulate`.
A firm's own program gives its book [the usual shape](shape-shows-the-size-of-a-book.md), and `rehearse` had no way to do so. With the solver of `640f95c` and one seed, a `plane` of 200 firms and 1,500 invoices
got other setoffs on 433 invoices when padded to 32 slots a side, with the same total, and took 2.7 times the gates. Fifteen economies of 6 to 40 firms got the same setoffs, and those that we counted took 3.5 to 5 times the gates.

**The cause.** The circuit and its schedule follow the books' shapes. The usual shape was added to the client alone.

**The fix.** `rehearse --usual-slots N` pads as a client does. It is off by default, since `demo` and `simulate` still do not pad. It cannot repeat a run in which firms pad differently from one another.

**What else was checked.** Fewer firms have larger shares, and so more padding: 12 slots a side up to 285,714 firms, and 16 up to 214,285. These are calculated from generated economies, for the solver of `640f95c` and servers 20 ms apart with 1 Gbit/s.
Memory is the forecast's, and was not measured.

| Economy | Firms | Invoices | Hours without padding, and with | Polishes | GiB |
|---|---|---|---|---|---|
| `payments` | 375,000 | 11.25 million | 7.0, 7.5 | 0, 0 | 18.3, 19.4 |
| `payments` | 285,714 | 12 million | 6.6, 7.5 | 0, 0 | 18.1, 19.8 |
| `payments` | 214,285 | 12 million | 6.0, 6.9 | 0, 0 | 17.0, 18.8 |
| `spot` | 285,714 | 8.6 million | 5.8, 5.9 | 0, 0 | 16.5, 16.6 |
| `market` | 400,000 | 12 million | 6.0, 6.2 | 0, 0 | 12.4, 12.6 |
| `market` | 285,714 | 8.6 million | 6.3, 5.1 | 1, **0** | 9.7, 10.2 |
| `market` | 214,285 | 6.4 million | 4.9, 5.6 | 1, 1 | 8.1, 8.8 |

So none takes longer than the 7.9 hours of 400,000 firms, or more than the guide's 32 GiB. But a padded night can get a lighter schedule than its unpadded rehearsal.
In a rehearsal of 100,000 invoices of `spot`, the peak of memory did not rise in the polishes. That was not measured on shares.
The one padded economy that we measured beyond 8,192 firms [lost as much as without padding](../measurements/quality-before-the-interior-point-solver.md#the-solver-of-640f95c). No real run on firms' own books has been compared with a padded rehearsal.

**The tests** are `a_rehearsal_can_pad_books_as_firms_do` in `bin/gridlock/tests/cooperative/commands.rs`, and `so_they_are_among_fewer_firms_with_more_padding` in `crates/clearing/tests/clearing/estimates.rs`.
