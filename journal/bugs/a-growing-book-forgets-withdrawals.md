# A book that outgrew its share forgot its withdrawals

**Found by.** A model, testing the operators' tools on seven real servers at `aeb6ae80`.

**How it showed.** Servers took a larger book from spare room. It had lost a withdrawal without a word, and the bill was set off once the rest was put back.

**Cause.** The layout forgot withdrawals to fit the quota before any refusal, even where that could not help.

**Fix.** They are forgotten only after servers have refused the book and no invoice is left in it, and the firm is told.

**Tests.** `a_book_that_outgrows_its_quota_keeps_its_withdrawals`.

**Cost.** Files that fit only without the old withdrawals are refused.
