# A new operator's signature was called false

**Fixed.** Found by a model, in the check of the core.

**How it showed.** For a second after a replacement, a `close` or `refresh` that the newcomer had signed failed with "a signature does not verify".

**Cause.** A server checked those, `abandon` and `reschedule` against the charter with which its process had started. The log itself went by the amended one.

**Fix.** It checks them against the enacted charter.

**Test.** `a_newcomers_signature_counts_before_the_servers_have_restarted`, in the simulator.

**Cost.** None.
