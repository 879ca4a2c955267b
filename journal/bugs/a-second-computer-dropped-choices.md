# A choice on a second computer dropped the first one's other choices

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. One computer saved that bills drop out before they are due. Another chose how long a book stands, and sent all its files anew. The first choice was gone without a word, and a bill was set off two days before it was due.

**Cause.** A newer book's choices were taken over all or none.

**Fix.** Each is taken over unless that very one was changed here.

**Test.** `a_choice_on_a_second_computer_keeps_the_newer_books_other_choices`.
