# A client was called saved although other files had replaced its inbox

**Found by** a model, in the check of the firm's rules.

**How it showed.** After `send other.csv`, `clients` said "Saved", and `clients --send` sent nothing.

**Cause.** The inbox was compared with what `watch` had last sent, and not with what the book had last taken.

**Fix.** A person's whole files replace that fingerprint. The client is "not saved" until its inbox changes or is sent by hand.
At first `clients --send` gave the unchanged inbox again. A model that checked this showed that it dropped a payment in the newer files.

**Test.** `a_client_is_not_saved_while_other_files_have_taken_the_place_of_its_inbox`.

**Cost.** None.
