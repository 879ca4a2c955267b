# An answer about "Paid: 0.00" held for "Paid: 1000.00"

Found by a model, testing 63808975.

**How it showed.** After the firm had called one invoice with the note `Paid: 0.00 EUR` open, another seller's `Paid: 1000.00 EUR` was offered.

**Cause.** The question kept only the words up to "paid", named no seller, and only an invoice's first such note was asked about.

**Fix.** It has the whole sentence and the seller's id. A sentence that is cut gets a hash of all of it. Each sentence needs its own answer.

**Test.** `an_answer_holds_for_its_seller_and_its_whole_sentence`.

**Cost.** Stored answers about words stay in the file and no longer apply, since they name no seller.
