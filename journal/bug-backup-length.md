# The length of a backup told how well a book compresses

**How it showed.** By reading: a supplier who sends many long numbers could bring a firm's backup to the brink of doubling, put a guess at another invoice among them, and have a server tell whether it compressed.

**Cause.** Names could no longer change the length, but numbers could, by their compressed size.

**Fix, in part.** The length goes by the bytes of numbers and ids before compression, and 32 more for each row. So it says nothing of what they are.

**Still open.** A server still sees whether that sum is above the usual length. A supplier who varies its numbers over many nights can so learn about how much text the rest of the book has. One length for all would have to be
about twice the present one, or else leave invoices out of the backup. Neither was tried.

**Tests.** `the_length_of_the_backup_does_not_tell_how_well_numbers_compress`. Expected to fail: `the_length_of_the_backup_does_not_tell_how_long_numbers_are`.
