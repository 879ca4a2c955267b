# `charter update` replaced a symbolic link

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** The link became a file, and the charter that it had led to stayed old.

**Cause.** The new text was renamed onto the name that was given.

**Fix.** It is renamed onto the file that the name leads to.

**Test.** `a_copy_is_brought_up_to_date_through_a_link`.

**Cost.** None.
