# An invoice was held back without a word

**How it showed.** Found by a review of the clients. Two invoices had setoffs, and the firm had said of one that the run was booked. After part payments of both it sent the whole list. `send` said that both were saved, but one had no amount in the book, and was in no run until some later sending.

**Cause.** What was held back was worked out anew after the book was stored. That book was then part of the history, and the new amount of one invoice in it settled the doubt about the other.

**Fix.** The command line, `watch` and the page name the rows that the saved book holds back (`Firm::held_back`). One whose doubt has gone has the code `was_in_doubt`. `open_invoices` leaves those rows out too.

**Test.** `a_sending_names_all_that_its_book_holds_back`.
