# `verify` passed a book with an altered signature

**How it showed.** Found by the check of the promises at `15c3f5e`, which flipped single bits in a firm's folder. `verify` passed a change to any of the 64 bytes of a book's signature. Nothing that a firm sees depends on them.

**Cause.** A book's name covers all of it but the signature. That cannot simply be verified, since it may be by an earlier key.

**Fix.** The file ends with a digest of the signature. That finds damage, and not somebody who changes both.

**Test.** `offline_verification_finds_an_altered_signature_of_a_book`.
