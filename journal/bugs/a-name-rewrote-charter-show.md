# An operator's name rewrote what `charter show` said

**Found by** a model that tested the operators' tools at `aeb6ae80`.

**How it showed.** A name with line breaks and a terminal's code made `show` print "There is no auditor", and conceal the true one.

**Cause.** The charter's texts were printed as they are.

**Fix.** Each line is kept to one line without control characters, as a supplier's text is. So are the names in `gridlock status`.

**Test.** The last assertion of `an_operator_is_shown_every_limit_…` in `bin/gridlock/src/charter/founding.rs`, and `status_keeps_a_charters_names_to_one_line`.

**Cost.** None.
