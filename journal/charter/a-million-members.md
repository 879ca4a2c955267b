# A million members

**The problem.** At `f74d5809` enrolment was quadratic, a firm's first sending fetched the list of members three times, and the default charter had no room for a million firms with 60 million invoices.

**Enrolment.** Each batch of 4,096 divided the room anew, with two visits to every firm and a sort. The state now keeps a *census*: the sums of the firms that have quotas, and how many of the others use how many slots.
The share follows from that. Only if it changes are firms visited, and only those with books. The census is not stored, and is taken again at each close.

We could have divided the room only when the firms had grown by a hundredth. That is simpler, but gives other shares, so a stored log could replay to other admissions and lose a saved book. The census gives the same shares.

**The list of members.** Three servers now send the hashes of its stretches, and one sends each stretch. No question names another firm. Two liars can make a firm fetch about three sevenths more.
We first asked for one hash at a time. With the client's pauses between requests, a million members then took 6.8 s. One question now covers a million, and four stretches are fetched at once.

We did not sort and compress the list. That would take 13.5 bits a member instead of 32, by calculation, but a firm could no longer fetch only the list's end. So above about 1.1 million members a first sending still fetches over 5 MB.

**The charter.** Raising the defaults would let a run exceed the 32 GiB that the sizing guide asks for. `charter assemble --firms N` scales them instead.

[Saves at full rate](../measurements/saves-at-full-rate.md) has later figures.

**Measured** once each, with seven servers and the clients on six cores, and firms without books. The cores were shared with other work for the figures of now. Bytes are all that crossed the loopback link, the idle log's too.

| Members | 400,000 | 1 million | 2 million |
|---|---|---|---|
| Enrolled a second, before | 23,200 | 8,700 | 4,800 |
| Now | 36,600 | 31,100 | 26,300 |
| A server's processor for each, now | 10 µs | 12 µs | 15 µs |
| One more firm, before | 0.2 s | 0.6 s | 1.4 s |
| Now | 0.1 s | 0.1 s | 0.1 s |
| A first sending, before | 5 MB | 13 MB | 33 MB |
| Now | 2.0 MB, 0.8 s | 4.5 MB, 1.2 s | not run |
