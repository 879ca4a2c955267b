# A killed sending passed for another computer's book

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** The office's second book never reached the servers. A laptop then saved a second book with a new bill, and a third without it. The office sent an export that had the bill, and was not asked whether that is up to date. The bill was set off.

**Cause.** The office took its own failed attempt for book 2, and so believed that it had seen every book.

**Fix.** Only books that are known to be admitted count.

**The test** is `a_failed_attempt_does_not_pass_for_the_book_that_another_computer_saved_under_its_number`.
