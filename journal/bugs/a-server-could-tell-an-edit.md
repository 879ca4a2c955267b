# A server could tell an edit from another sending

**Fixed.** A review of the clients showed it on real processes at `c01a30e`. The fix for [expired books](an-edit-revives-an-expired-list.md) had caused it.

**How it showed.** A relay before one server counted 1,753 bytes before the book of a withdrawal or a pay day, and 1,645 before that of a list which was sent unchanged. So a server learnt when a firm had edited an invoice.

**Cause.** Only an edit asked for the firm's account once more, to see whether its book had expired.

**Fix.** That question is gone. The edit is judged by the account that every sending fetches (`Firm::send_if`). An edit that is refused sends no book.

**The test** is `an_edit_asks_the_servers_nothing_before_its_sending`. It shows that no question comes first, and counts no bytes.

Another review saw it fail with the question put back, and counted again at a relay on real processes: a withdrawal and an unchanged list both had 1,645 bytes before the book, or now and then 1,537.
