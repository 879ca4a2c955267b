# A full book forgot which credits were taken

**Found by** a model, testing 63808975.

**How it showed.** After a proposal with 400 credit notes in a small book, one was taken off a second bill.

**Cause.** The last step in making room dropped them, and left no sign.

**Fix.** It merges them into one entry for their account, and then one for all. No credit there is taken for the rest of the 90 days.

**Tests.** `credits_that_had_no_room_are_all_taken`.

**Cost.** Such a book leaves out transfers that list credits.
