# A lying server could make a firm read 512 MiB for any answer

**How it showed.** By reading: the limit on an answer went by the kind that the answer claimed to be, and was applied once it had been read.

**Fix.** The limit goes by the question, and a link hangs up at the head of a longer answer. It is 2 MiB, except for a book or a statement. Those keep 512 MiB, since a firm does not know an old book's size before it has it, and it asks for each only until it has it.

**Test.** `a_long_answer_to_a_plain_request_is_not_read`.
