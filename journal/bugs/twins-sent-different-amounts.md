# Two firms that should look alike sent different numbers of bytes

**Explained, and no leak.** Found by the check of the promises, on real servers at `8dbce6d`, with 14 scenes at a time.

**How it showed.** The scene `two-economies-look-alike` compares what servers receive from a firm with setoffs and from one without. The latter sent two servers 87 bytes more. At `640f95c` they were equal, and so they are at `c01a30e` on quiet cores. [The record](../../docs/promise-list.md).

**The cause.** 87 bytes are one `Question::Account` in its frame: the firm's tag and a signature. Honest servers differ while one is behind, so `hear_account` asks each again 100 to 200 ms after its answer, until five agree.
The scene leaves only five up. If one of them is that much slower than the others, some of those are asked twice. Which of them is a matter of the client's random pauses.

**It depends on no secret.** The client reads none of its invoices or setoffs between those questions, and the account that it is told holds none.
We showed that at `c01a30e`, with both of the scene's economies and a proxy that noted each TLS record and held back one server's answers. The firm fetched its statement 20 times in each, from the same copy of its folder:

| That server's delay | Times | Further questions to each of the others, with setoffs | Without |
|---|---|---|---|
| none | 12 | 0 | 0 |
| 80 ms, in the handshake too | 4 | 0 or 1 | 0 or 1 |
| 300 ms | 4 | 2 | 2 |

Each had 87 bytes, came before the first other question, and got an answer as long as the first. Seven rounds of `watch` in each economy behaved alike, and one of them sent two servers just the 14,162 bytes of the failure.
The failed playing kept only totals, so its own bytes cannot be read again.

**Nothing was changed.** The scene is as strict as it was, and can fail in this way again on crowded cores. The client's [pauses](notify-command-stopped-watch.md) are another matter, and still open.

**Test.** Only that scene, which CI does not run.
