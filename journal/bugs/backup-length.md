# The length of a backup told of a book's numbers

**How it showed.** By reading: a supplier who sends many long numbers could bring a firm's backup to the brink of doubling, put a guess at another invoice among them, and have a server tell whether it compressed.

**Cause.** Names could no longer change the length, but numbers could, by their compressed size.

**First fix.** The length went by the bytes of numbers and ids before compression. A server still saw whether their sum was above the usual length, so a supplier could learn about how much text the rest of the book had.

**Fix.** Every backup has 128 bytes a slot, which quotas already paid for, and an invoice is imported only if its number and id together have at most 96. That rule looks at one invoice alone. So no imported book has
another length. Only a caller of the library that lists longer ones can still double its own.

**Tests.** `the_length_of_the_backup_does_not_tell_how_well_numbers_compress`, `the_length_of_the_backup_does_not_tell_how_long_numbers_are` and `a_full_book_of_random_rows_fits_the_usual_length`.
