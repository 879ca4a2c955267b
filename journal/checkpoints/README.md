# Sealed checkpoints, and publication through the log

4 January 2027.

**The problem.** After a failure, five other servers must go on, of which two have computed nothing. At the end, every firm must be able to fetch its result, or none.

**What we chose, and why.** A checkpoint is [sealed as a book is](../sealing/README.md). It has one bit for each secret bit and is the same everywhere, so a stand-by only downloads it.
A result has a second mask, whose seeds [go into the log](atomic-publication.md) once the result is fixed. That costs one more commit, and then one server is enough for a firm.

| What lost | Why |
|---|---|
| Storing each member's shares | Three times the size, and a protocol to hand them over |
| Each server sends the firm its share | Five answers with two lies cannot be decoded. |
| No second mask | A member could leak a result that is never committed. |
| A checkpoint every 2 s | 36.0 GB in a full-size solve by count, where [intervals of up to 15 s](paying-for-checkpoints.md) take 18.8. With those, a crash costs about 5 s more. |

**Today** it stands. Two liars can still show a firm its final result just before it is published, and we see no way to close that. See [runs](../../docs/runs.md).

## The trials

- [Checkpoints](checkpoints.md)
- [Atomic publication](atomic-publication.md)
- [Checkpoints in the background](background-checks.md)
- [An interval pays for its checkpoint](paying-for-checkpoints.md)
- [Abandoning a run](abandoning-a-run.md)
- [Bounding what runs cost](bounding-the-runner.md)
- [A run that cannot fit is refused](runs-that-cannot-fit.md)
