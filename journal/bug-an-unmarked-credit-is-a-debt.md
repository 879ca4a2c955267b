# A credit that only an unknown column marks is read as a debt

**Open, and argued to have no fix.**

**How it shows.** A firm's export writes credits as positive amounts, and marks them by a code in a column of its own. The firm chooses its columns and leaves that one out. The credit is sent as a debt, without a question.

**The cause.** In the chosen columns the row is exactly that of an invoice, and nothing says what the other column means. To ask about every column that is not chosen would only move the mistake into the answer.

**What was tried.** [Signs, types and statuses are asked about](matching-and-importing.md#credit-notes), and the guide says to choose those columns. The row is set off only if the other firm sends the same number and amount as a debt too.

**The test** is `a_credit_is_never_read_as_a_debt` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail.
