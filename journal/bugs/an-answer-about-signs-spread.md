# An answer about negative amounts turned the signs of other layouts

**How it showed.** Found by a review of the clients, on real servers at `15c3f5e`. A firm had said that its own export writes bills as negative under the header "Amount". From then on a file in Gridlock's layout had its bills left out, and its credits sent as debts, without an error.

**Cause.** The answer was kept under the header alone, and applied to every layout with that header.

**Fix.** Built-in layouts ignore it. Where several of a firm's own share the header, the question names the other headers too, and is asked again for each.

A review of that fix found, on the real program at `1b02ddb`, that naming one more column changed the question, and so lost the answer. An export with nothing but a refund was then read as a debt, without a word.
Now any answer that debts are negative under that header has the question asked again.

**Tests.** `an_answer_about_signs_holds_only_for_the_layout_that_it_was_given_for` and `a_refund_does_not_become_a_debt_because_one_more_column_is_named`.
