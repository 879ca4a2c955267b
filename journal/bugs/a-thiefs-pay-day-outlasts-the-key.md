# A thief's pay day outlasts the stolen key

**How it showed.** Found by a review of [the fix that carries pay days in a book](a-bad-file-costs-a-pay-day.md), and shown by a review on real servers at `89e6fe9`.
A thief moved a bill's pay day 200 days on. The firm sent its own files over that book, had its key replaced, and sent them again from the same folder. Nothing was held back, and the bill was set off on its true pay day.
It is the same whether or not the bill was on the thief's list. If the key is replaced first, the firm's own day holds.

**Cause.** While the stolen key is in force, its book passes for that of a second computer, whose pay days a whole export takes over. The differences that the firm is shown name no pay days. After that the day is in the firm's own books, which a new key trusts.

A thief could loosen the firm's choices of days in the same way, turn on the telling of partners, or bring back what a second computer had withdrawn.
And an old folder that was given the new key took the newest book for a thief's and asked nothing, although it may have been a second computer's, with a pay day.

**Fix.** A folder notes the key under which it takes a book over, and the choices that it had before. Once servers answer to another key, it doubts all that, [as a new folder does](thief-locked-a-firm-out.md):

- Each invoice that is not dated later is held back until a person has checked and confirmed it (`earlier_key`). That it went ahead under the earlier key no longer counts.
- There may have been a credit note with each partner on the list (`may_replace`). One confirmation answers both.
- The stricter choices come back, unless a person has changed them in this folder since. `status` says that the list must be sent.

A folder that replaces a newer book under an earlier key asks the same two questions. One that has sent every book itself asks nothing.
A withdrawal that a thief has added stays. `watch` names that invoice whenever it leaves it out, and a person's sending ends that.

Letting the earlier day hold would not have done: a day that is long past stops no invoice either, and a second computer could no longer put a payment off.
Until the key is replaced, nothing tells a thief from a second computer. The firm is told that a book came from elsewhere, and to have the key replaced if that was none of its own.
The question has [limits](a-bad-file-costs-a-pay-day.md).

**Tests.** `a_pay_day_that_a_thief_has_moved_does_not_outlast_the_stolen_key`, on real servers. In the client's `thieves.rs`, `what_was_taken_over_under_a_stolen_key_is_doubted_under_the_next`,
`a_stale_folder_that_is_given_a_new_key_asks_about_what_it_has_missed` and `a_folder_that_has_sent_every_book_asks_nothing_under_a_new_key`.

A review attacked the fix on real servers with two thefts in a row, an early confirmation, `watch` and loosened choices. It held, but a stale folder [missed another computer's stricter choices](a-takeover-dropped-three-things.md), which is fixed.
