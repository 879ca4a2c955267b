# One flipped bit in the stored charter disabled a server

**Found** by a model that checked histories of aeb6ae80 under faults.

**How it showed.** A bit flipped in an address in `data/charter.toml`. The server then listened on the wrong port, without a word, and also after `server recover`.

**Cause.** Signatures leave addresses out, so that operators can correct their copies. The server read its own stored copy in the same way.

**Fix.** That copy ends with a checksum, in a comment that earlier releases pass over. If it is wrong, the charter is learnt again from the peers, as after any other damage.
`recover` still keeps an intact copy, since that may be all that the server knows of replaced keys.

**Limit.** A copy that an earlier release stored has no checksum until the next amendment.

**Test.** `a_stored_charter_with_a_wrong_bit_in_an_address_is_damaged`.
