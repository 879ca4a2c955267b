# Servers see a larger book's rough numbers of invoices and partners

**Fixed for books that fit the usual shape, and open for larger ones.**

**How it showed.** A book's shape is its numbers of payables, receivables and partners on each side, rounded up by an eighth at most. Every server sees it, and the circuit follows it. The promise is that what two servers see does not change with other firms' inputs.

**The cause.** Padding costs time, so by default there was little.

**The fix.** A client now gives every book the *usual shape* if it fits in that: as many slots on both sides, and an account for each. Their number follows only from what is public. It is a seventh of the firm's quota, rounded down,
and at most the charter's `usual_slots_a_side`, which is 32 by default. A slot with an account counts for three, and the rest lets the book catch up on three closed runs. So this padding takes no room that was not reserved.
A firm can choose more padding, and only the operators less. Among 400,000 firms with equal shares, the usual shape has 8 slots a side.

**Why no more.** These figures are calculated from generated economies of a tenth the size. Hours are for servers 20 ms apart with 1 Gbit/s, on the line through the two that the README then gave, by accounts. [Later figures](padded-nights-over-eight-hours.md) are higher, and with 12 one kind of night does not fit. A night may take eight, and the room is 72 million slots.

| 400,000 firms, with so many slots a side | None | 12 | 20 | 32 | 60 |
|---|---|---|---|---|---|
| `market`, 12 million invoices: firms that fit | | 23% | 44% | 65% | 85% |
| Millions of accounts | 5.5 | 6.1 | 8.0 | 12.0 | 23.0 |
| Hours | 5.1 | 5.3 | 6.0 | 7.5 | 11.6 |
| `spot`, 12 million: millions of accounts | 12.8 | 13.1 | 14.4 | 17.5 | 27.2 |
| Hours | 7.8 | 7.9 | 8.4 | 9.5 | 13.1 |
| `market`, 30 million: millions of slots reserved | 66.5 | 66.5 | 66.5 | 69.9 | 90.4 |

So we first took 12, [which turned out not to fit](padded-nights-over-eight-hours.md). A month end has little room left for coarser rounding of larger books. The largest firm of that market has 17,000 invoices on a side. One shape for all would make 7 billion accounts.

**What remains.** A book that does not fit shows that, and its own shape as before. No padding that fits in a night can mend that at full size.
A smaller cooperative could hide more than the default does, and its operators can raise `usual_slots_a_side`. We did not make that the default, since shares are then so large that ten firms would compute for hours.
`gridlock simulate` and `demo` still lay out books without the usual shape, and so do all our figures of speed. `rehearse` [pads if it is asked to](rehearsals-did-not-pad.md).

**The tests.** `servers_see_the_same_shape_whatever_a_firm_lists_within_the_charters_usual_one`, in `crates/client/tests/client/main.rs`, and `the_usual_shape_needs_no_spare_room_behind_three_closed_runs`, in `crates/rules/src/state/tests/room.rs`.
`by_default_servers_see_the_same_shape_whatever_a_firm_lists` lists 200 partners, and is expected to fail.

**A second look** built nothing. A shape that does not depend on a book must hold the largest book that its firm may send, so it is the quota with an account for each slot. By the table above no night has time for that, and coarser rounding still shows a class of size.
