# Reserved quotas refused honest firms while the run had room

**How it showed.** In the review of [reserved quotas](bug-books-that-do-not-fit.md), which brought it. Firms that were enrolled without a quota shared all the room equally, 180 slots each among 400,000.

- Every larger firm was refused, although `07b5525` served it. The refusal did not say what quota it needed.
- Nothing was spare. So behind two unpublished runs, a firm that filled over half of its quota could not even withdraw a paid invoice, however empty the run was.

These figures are calculated from generated economies of a tenth the size. The cap is 72 million slots.

| 400,000 firms | Firms over 180 slots | Millions of slots in books | With 60 reserved for each firm | 90 | 180 |
|---|---|---|---|---|---|
| `market`, 12 million invoices | 5% | 26 | 35 | 45 | 78 |
| `spot`, 12 million | 14% | 53 | 57 | 63 | 90 |
| `market`, 30 million | 19% | 64 | 66 | 71 | 96 |

**The cause.** Firms differ in size by orders of magnitude, and equal shares reserved most of the room for those who would never use it.

**The fix** is in `crates/rules/src/state/room.rs`. Shares take a third of the room, and the rest is spare. A firm without a quota of its own may use spare room, and so may any book's catch-up.

- Shares follow only from the operators' acts, so firms that take spare room cannot shrink them.
- The last sixteenth of the room is given out in 256ths of what is left, much as before quotas were reserved. So it takes hundreds of firms to shut out a middling book. Six can shut out a new large one, whose firm then needs a quota.
- A firm's last books are kept while it stays away. What they take beyond its share is no longer spare on the disk, or firms could fill that in turn.
- The refusal says what the book counts for.

**What remains.** At `07b5525` a firm's default quota was 1,048,576 slots, and we promised that hostile firms could not shut out a book within it. That promise now covers only the share, and what the firm's standing book takes.
By calculation for 400,000 firms, six hostile ones leave room for a new book of about 17,000 slots, and two thousand for little beyond the share. No rule can keep the old promise. Servers cannot tell padding from invoices, 69 such books fill the run,
and a saved book cannot be put out again. Handing out all spare room in 256ths would take more hostile firms, but would refuse the largest honest books every night. `a_few_firms_cannot_shut_out_the_large_book_of_a_firm_without_a_quota` is expected to fail.

**Why no default mends it.** Before it sends, a firm without a quota is to the servers like any other. So whatever books honest firms may save on some night, hostile firms may save in the same order, and nothing can tell the nights apart.
A default that takes a month end, with 64 of the 72 million slots, therefore lets a fifth of the firms take most of the room. What is then left for each of the others is all that can be promised, and it is never above 180.
The table shows the price of more than 60: at 90 a month end has 1% to spare, and at 180 an ordinary night does not fit. Putting out the largest saved book instead would break its receipt. Only knowledge of the firms breaks the tie, and that is what a quota is.

A check of the changed tests found that one of `07b5525` had come back looser. It had a hundred hostile firms leave room for forty equal shares among 40,000 firms, and its successor had 400,000. What they leave is about a 6,000th of the room,
which is forty shares only from about 240,000 firms on (calculated). A reserve that is large enough for 40,000 would be over a quarter of the room, and the month end above would not fit beside it. So
`nor_can_a_hundred_firms_use_up_that_room_in_a_tenth_of_the_cooperative` is expected to fail too.

**The tests,** in `crates/rules/src/state/tests/room.rs`: `firms_of_very_different_sizes_need_no_quotas_of_their_own`, `shares_leave_room_to_catch_up_…`, `a_hundred_firms_shrink_no_share_…` and `firms_that_take_the_spare_room_in_turn_…`.
