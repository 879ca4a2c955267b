# `clients` hid the questions about a bank statement

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** A payment to an unknown party needed no attention, and its bill stayed on offer.

**Cause.** Only the command that read the files had its warnings.

**Fix.** The first is kept in the folder, and is part of where the firm stands, as `bank_question`.

**Test.** `a_question_about_a_bank_statement_needs_attention_until_it_is_answered`.

**Cost.** None.
