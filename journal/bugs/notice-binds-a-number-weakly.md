# The giver of a notice could change a number's letters

**How it showed.** A notice still verified with another number that had the same tag. Firms, amounts and dates could not be changed.

**Cause.** The servers know a number only by its tag, which had 24 bits of its digits and 39 of hash. Finding a second number took minutes on a graphics card.

**Fix, in part.** The digits were there to order an account, and [the client now does that alone](order-beyond-64-invoices.md). So all 63 bits are a hash. A second text for a given number takes 2⁶³ tries, or years on a
graphics card, divided by the number of invoices of which any would do. Numbers beyond 2²⁴ no longer wrap round in the order, either.

**Two prepared numbers.** Whoever issues an invoice can first look for two numbers with one tag, issue one, and name the other. That takes 2³² tries, and took us five minutes of a processor.

**Fixed for the firm that gets the notice.** `verify-notice` and the page compare its numbers with that firm's own statement, and call the notice not genuine if one differs. Everybody else is told that the issuer's numbers are its own word (`numbers_confirmed`).
Nothing is sent, and the words and proof of a notice stay as they were. It costs one reading of a statement. Another model reviewed it.

**No number can be proved to a stranger.** With the charter alone, such a notice verified, number and all. We worked through these:

| Option | |
|---|---|
| Bind the full text in the giver's book | The giver lists the false number from the start. Only the debtor knows the true one, and only the tag passes between their books. |
| Prove only short numbers | The creditor issues a long one and names a short one. Any two sets with 2⁶³ pairs will do, and ordinary numbers are that many. |
| The seven spare bits of a slot | 2³⁵ tries in place of 2³². |
| A slow or salted hash | No book of an earlier release would match any more. |
| A fourth word in each slot | It is the only full fix. It must pass through the join, and changes books, statements, backups and the keys of a firm's folder. Earlier programs send none, so a creditor would pose as one until those are shut out. It is not built. |

**So a check states only what is proved** (10 January 2027). `Notice::verify` gives each line's reference, which is its tag, and no number. Whoever checks a notice is shown the line under that, with the number as its giver's word, and in JSON `number` is null until
the reader's own statement has it. That holds on both sides: we had spared the giver's bills, but a debtor chooses the number under self-billing. Nothing more is opened, since the reference was always in the proof.

| Also considered | |
|---|---|
| New words in the file | The file's words are compared with those that the proof gives, so 3c86571f would call every new notice forged. And stored notices must verify, so a forger would keep the old words. Only the check's own output can be relied on. |
| Words that follow the charter's version | Firms upgrade when they please, so earlier programs would write notices that later ones refuse. |
| Notices without numbers | The stranger then hashes the number on the paper invoice that the giver shows, which may be the prepared one. |
| Tags that spell out short numbers | They would bind 12 letters and digits fully at no cost to the join, but no book of an earlier release would match. |

**Tests.** `the_giver_of_a_notice_cannot_change_a_numbers_letters`, `a_number_that_its_giver_has_prepared_changes_nothing_that_a_notice_proves` and `the_other_firm_refuses_a_notice_with_a_second_number_that_the_creditor_has_prepared`.
