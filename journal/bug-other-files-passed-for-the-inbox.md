# A client was called saved although other files had replaced its inbox

**Found by** a model, in the check of the firm's rules.

**How it showed.** After `send other.csv`, `clients` said "Saved", and `clients --send` sent nothing.

**Cause.** The inbox was compared with what `watch` had last sent, and not with what the book had last taken.

**Fix.** A person's whole files replace that fingerprint. `clients --send` then gives the inbox again, and is refused if its export is the older.

**Test.** `a_client_is_not_saved_while_other_files_have_taken_the_place_of_its_inbox`.

**Cost.** One more sending.
