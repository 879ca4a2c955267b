# Five servers store a book, and then the log admits it

4 January 2027.

**The problem.** A receipt must mean that a book survives any two disks, and that it is in the run which the receipt names. A night brings 400,000 books, in a rush.

**What we chose, and why.** Each server logs what it has stored, and the fifth such word admits the book. Only then does anybody sign a receipt. The firm needs one round trip, and a server checks one signature for up to 4,096 books.
[The store](the-store.md) is fjall, which took 115,000 to 150,000 records a second. Seeds lie in a flat file, where they can be overwritten.

| What lost | Why |
|---|---|
| A receipt right after the sync | A leader can keep the book out of the log until the run has closed. |
| The firm gathers five signatures | Two round trips, and 2 million checks for each server |
| SQLite; redb | 25,000 and 36,000 records a second. That is enough for the rush, and slower for a rebuild. |
| [Saving in one round](the-floor-of-a-save.md), which we built | A median of 0.32 s against 0.56 in the simulator, but a firm with two liars could decide after the cutoff. |

**Today** it stands. The protocol's floor is 345 ms a save between servers that are 20 ms apart, by calculation. See [the server](../../docs/service.md).

## The trials

- [Saving in two steps](saving-in-two-steps.md)
- [The store](the-store.md)
- [The floor of a save](the-floor-of-a-save.md)
- [Five of five](five-of-five.md)
- [Making night 40 like night 1](night-forty.md)
- [Bounding what a request can spend](bounding-requests.md)
- [One listener](one-listener.md)
- [Warning a day before the disk fills](a-day-of-disk.md)
- [Three things that our libraries and the container do otherwise than we assumed](three-mismatches-with-our-libraries.md)
- [Four things that operators and managers were told wrongly](what-operators-were-told-wrongly.md)

Code and data: [`saves-in-one-round.patch`](saves-in-one-round.patch).
