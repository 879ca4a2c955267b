# After a new key, one reason hid another

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** A credited e-invoice held back a new bill, and nothing asked for the undo that ends this. And `withdraw --undo --all` for `missing_marks` also answered a question that had not been shown.

**Cause.** A row shows one reason, and an undo lifted all.

**Fix.** `missing_marks` is shown before `credited`. An undo for many leaves the questions of such a row for the next.

**Test.** `a_new_key_asks_about_a_credited_einvoice_that_holds_back_a_new_bill` and `putting_the_rest_back_after_a_new_key_answers_no_question_that_was_not_shown`.

**Cost.** A second undo. Whoever repeats the first without looking still answers them.
