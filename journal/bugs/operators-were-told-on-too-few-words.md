# Two of the operators' commands said something false on too few servers' word

**Fixed.** Found by a review of the operator's tools, on real servers at `c01a30e`.

**How it showed.** With no server in reach and a copy of the charter that was one amendment behind, `charter amend` succeeded with "These terms are in force already", although they had been replaced.
And with one honest server cut off, `gridlock status` said that the open run had three books, where six servers said six. A liar could have chosen that number, or the words for a run's phase.

**Cause.** `amend` went by its own copy if nobody answered. `status` took all from one of the servers that agree on what the log has decided, and neither the number of books nor the phase is part of that agreement.

**Fix.** `amend` says so only if three servers have answered, and fails otherwise. `status` gives the third highest number of books, and a phase that three servers name.

**The tests** are `terms_are_not_called_in_force_on_the_word_of_an_old_copy` and `nor_the_number_of_books_or_the_phase`.

A review tried both commands with seven, three and two real servers, and `status` with five during a run. They held. What liars can do was only read.
