# A new key waited for what a thief had spent

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** A thief sent three padded books. After `replace-key`, the firm's own sending hung for 165 s, and longer after larger books. The thief's book stood meanwhile.

**Cause.** A server's rate limits went by the firm.

**Fix.** Those on requests, writes, reads and pauses go by the firm and the generation of its key.

**Test.** `a_new_key_does_not_wait_for_what_a_thief_has_spent`, in the simulator.

**Cost.** Each new key, which takes three operators, brings a fresh allowance.
