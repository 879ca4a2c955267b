# Where we relied on more than a library promises

A review compared our calls with the libraries' own documents and sources.

| We assumed | It promises | Now |
|---|---|---|
| Any unlisted error of fjall means damage | A later version is such an error | The marker is read first: see [what a release stored](../releases/what-a-release-stored.md). |
| fjall's hidden functions and files stay | Nothing | It is pinned exactly. |
| `RLIMIT_CORE` of 0 means no dump | Not for a dump that is piped to a collector (core(5)) | The server also clears `PR_SET_DUMPABLE`. |
| A block may be refused while its leader's bucket is empty | Honest servers must agree, so `false` is for what is invalid for good | The server waits for the bucket. |
| A WebSocket carries only data | Pings and pongs may come at any time (RFC 6455, 5.5) | Two a second are borne, after a burst of 16. |
| rustls uses ML-KEM | It prefers it | No other exchange is offered or taken. f74d5809's programs and page offer it. |
| The consensus library asks no peer that we have muted | Only if we publish the set | We do, when a peer is muted and when that ends. |
| postcard reads only what it writes | It takes numbers with needless bytes | No change: see below. |

## Waiting for a leader's bucket

The blocks that a server votes for are the same as before or more, and each is valid, so safety is untouched. It is charged before any signature is checked and before the block is stored, so a leader can make it spend no more than before.
A wait ends with the view, when the library drops the question. A leader over its allowance can so use up its view's timeout, which it could already by silence.

## Why postcard's other spellings stay

The proposal was to encode each value again and compare. Seeds cannot be encoded without naming their recipient, so that fails for deposits. And it would do harm: the log is applied again at each start and by both releases,
so a liar's overlong command that f74d5809 has applied must go on being applied.

It gains nothing either. Every signature and id is over `Digest::of` a decoded value, which has one spelling. Bytes are hashed as they came only where the bytes are the thing: an entry's payload, a block, a snapshot, a blob.
A second spelling of those is another entry or block, which its author could make by any other change. `decode` now says what it does.
