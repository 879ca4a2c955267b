# A flood pushes out a call from its own address, and a test of stalled callers met one by chance

**The test is replaced, and a call that has been read now outlasts a flood.** Found by the model that wrote [the fix for slow uploads](a-short-call-cut-a-long-upload.md), while repeating the network's tests. It is older than that fix.

**How it showed.** `stalled_uploads_unread_answers_and_waiting_calls_give_way_to_others_at_their_address` has sixteen hostile connections fill one address's memory, and then makes one honest call from there.
That call was sometimes answered `Busy`, or lost its connection. With eight copies on two cores, at `c01a30e`, that happened in 59 of about 1,660 runs.

**Why the test failed.** It meant to call once the hostile connections only held on, but did not wait for that. In its second case each of them sends 640 bytes just after the handshake.
Its own kernel held those back for about 40 ms, waiting for an acknowledgement that the other side delayed (Nagle's algorithm). On idle cores the listener had seen none of the 1,024 hostile calls when the honest one ended, so that case tested nothing.
On busy cores they came while it was under way, as they did in all 59 failures. An earlier attempt made 128 round trips first, which only moved that moment, and still failed once in 900 runs.

**Its replacement** has the same name, limits, calls and assertion, and waits until the listener has read the hostile calls. A burst of unread answers pushes out its own connection and then holds nothing,
so a fourth case leaves one answer unread on each connection, with sockets too small to take it. With a listener that pushes nothing out for the honest call, the three cases that hold on each fail.

**What was left open.** Memory goes to the newcomer, and whatever has held most for longest gives way. So a flood that arrives while an honest call from the same address is under way can push it out, and its firm must try again, as the client does. Nothing is lost.
We changed nothing here. Until a request has been read and checked, the listener cannot tell it from hostile ones of the same size and address, so some must give way. Refusing the newcomer instead would let an attacker shut the address out just by holding on. [The other options](../saving/bounding-requests.md#callers-who-have-proved-nothing) were weighed before.

**The later fix.** A short request that has been read waits for the server, and not for its caller. It now gives way only if such requests hold over half of the memory that long messages leave (`net/src/budget.rs`).
Strangers' requests are answered within a moment, so stalled uploads and unread answers no longer displace it. Sparing them always would let firms whose calls do wait displace every upload. It costs two more passes over the charges at each push-out.
A short request that is still arriving, or its answer, can be pushed out as before, for the reason above.

**Test.** `a_call_under_way_outlasts_a_flood_from_its_address`, which was expected to fail until then.

A review that did not write the replacement checked it against the listener's code, and agrees that the old test did not wait and that the new one is as strict. It and the new test each gave the same result in 200 runs, eight at a time on one busy core.
