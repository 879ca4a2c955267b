# Reserved quotas refused honest firms while the run had room

**How it showed.** In the review of [reserved quotas](books-that-do-not-fit.md), which brought it. Firms that were enrolled without a quota shared all the room equally, 180 slots each among 400,000.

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

## How many hostile firms it takes

10 January 2027. We modelled the rule on generated economies of the full size, with 400,000 firms and each book counted as the client pads it. Honest books came in the worst order, the largest last.

**The reserve was no reserve.** Its threshold applied to what a book adds to the firm's *last* one, so one firm could take a 256th again with each sending, and all of it in a day. Six firms therefore shut out any book above its share, and not only those
over 17,000 slots as we wrote above. Choudhury and Hahne bound a queue's whole length. And a hostile book could have 8.4 million slots, by leaving out its backup, while no honest one of over 2.65 million can be sent.

From version 4 on, the threshold applies to all that a firm adds to its book of the last closed run, and no book above its quota is longer than a request holds. Hostile firms that shut out a new book in one day:

| Beside | Rule | 1,000 slots | 10,000 | 100,000 | 1,000,000 |
|---|---|--:|--:|--:|--:|
| No other books | Before | 6 | 6 | 6 | 6 |
| | Only the shorter books | 19 | 19 | 17 | 17 |
| | **Both** | 766 | 163 | 17 | 17 |
| `market`, 12 million invoices | Before | 5 | 5 | 4 | 4 |
| | **Both** | 762 | 159 | 13 | 12 |
| `market`, 30 million | Before | 1 | 1 | 1 | 0 |
| | **Both** | 750 | 147 | 1 | 0 |

We also let a book take only a part of the spare room *above* the reserve:

| That part | Hostile firms for 100,000 slots, beside no books | For 1,000,000 | Honest books refused at 30 million invoices | With a hub of 1,048,576 slots |
|---|--:|--:|--:|--:|
| **All** | 17 | 17 | 0 | 0 |
| A half | 20 | 16 | 0 | 1 |
| A quarter | 24 | 16 | 0 | 1 |
| An eighth | 33 | 16 | 2 | 1 |
| A sixteenth | 52 | 16 | 4 | 3 |

Even a half refuses the honest hub, to gain three firms. No rule gets beyond 48 for a million slots, since so many honest ones fill the spare room. None of these refused a book of `market`, `spot` or `payments` at 12 million.

| Also considered | |
|---|---|
| Demand a quota at enrolment | It ends the matter, but breaks every documented enrolment without one, and an operator who does not know a firm's size would type the share. |
| Put out the longest book when a shorter finds no room | It is fair to newcomers, but 48 hostile firms could then put out a hub's *saved* book, which is safe today. |
| Bound all that a firm has beyond its share | Patience would gain hostile firms nothing. But no book over 17,000 slots could grow in a full cooperative. We chose growth: each firm gets a 256th of the reserve for each run, so ten firms do in 15 runs what 150 do in one. |
| Let a firm take back the room of any book that is still kept | Firms would take turns to earn that right, and 19 of them could then empty the reserve. |
| Reserve that room, or a margin for growth | A month end has 7% to spare. And there is little need: a book keeps its room for the 30 runs that it stands, and the client keeps the shape of its last 90 days. |

What remains is a limit. `gridlock status` now says when a newcomer cannot get the longest book, and the refusal tells the firm to ask for a quota, which fits even then, since shares give way.

**The log.** The new bounds go by the version in force, so they begin at the entry that enacts version 4. Under earlier versions the verdict is the same as before, term for term. They refuse only books above the firm's quota, which includes the book that stands, so no
withdrawal is refused and no book is ended. **Privacy.** `Request::Room` gives anybody one number, which follows from the sum of the books' public shapes. A firm could already learn it by trying, and the forecast in every status follows from the same shapes.

**The tests,** in `crates/rules/src/state/tests/room.rs`: `firms_of_very_different_sizes_need_no_quotas_of_their_own`, `shares_leave_room_to_catch_up_…`, `a_hundred_firms_shrink_no_share_…` and `firms_that_take_the_spare_room_in_turn_…`. For version 4, `it_takes_so_many_hostile_firms_…`, `under_version_3_a_few_are_enough` and `hostile_firms_stop_neither_…`.
