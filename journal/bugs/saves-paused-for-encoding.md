# Saves paused while the state was encoded

10 January 2027. Found by a model, which had [built the restore points](../sealing/backups-without-seeds.md#what-it-costs).

**How it showed.** All seven servers stopped applying the log at each publication, new key and suspension, to encode a restore point. They did the same for the fingerprint at each close, and for each snapshot of the log, which is likeliest in the rush.

**The cause.** The state was encoded under its lock, because a copy took nearly as long.

**The fix.** Each firm is behind an `Arc`, and is copied only when it changes while a clone shares it. `Machine::snapshot` takes such a clone, and another thread encodes it. No byte changes. Two things had needed the result at once:

- The next snapshot of the log is due after as many bytes as this one has. The log now counts down the least, 4 MiB, and asks for the size only then (`spacing.rs`). So it takes snapshots after the same blocks as 0.3.0.
- A server stops when four contradict its fingerprint. It waits for its own once four have been logged, so it stops at the same block as before.

`cargo bench -p gridlock-server --bench pauses`, with 400,000 firms that send each night, once each on a busy machine:

| The state stands still for | Night 1, before | After | Night 35 (789 MB), before | After |
|---|--:|--:|--:|--:|
| A suspension or a new key | 0.45 s | 0.03 s | 3 s | 0.06 s |
| A snapshot of the log | 0.41 s | 0.03 s | 4 s | 0.05 s |
| A close | 1 s | 0.6 s | 8 s | 4 s |
| A publication | 0.8 s | 0.5 s | 5 s | 2 s |

**What is left** of a close and a publication is no encoding. They visit every kept book, to divide the room and to end retention.
[A patch](a-close-skips-ended-books.patch) that spares five of a close's six passes over them still took 4 s, once on a busy machine, so we left it out. The next step is a profile.

**Beside 0.3.0.** Four servers of that release and three of this one took 29,270 books from firms of that release. All seven stored snapshots of 4.3, 6.2 and 7.0 MB, of the same sizes after the same blocks.

**A bug of the fix,** which a model found in review: a new key is now confirmed before its point is encoded, so a backup that was made at once could have passed for the newest.
A server that is encoding a point now names one that nobody has, and the backup tries again.

**What it costs.** A pointer and two counters for each firm. Up to three encodings can be under way at once, and a publication or an amendment during one copies all firms, so memory may briefly hold the state twice. We did not measure that peak.
A snapshot of the log can now reach the disk before an earlier restore point. If five servers stop in those seconds, that point's change is in no backup until the next.

**Rejected.** A persistent map would make the clone free, but copies dozens of firms with each write, and is a further dependency. Encoding firm by firm as they change would keep a second copy for good.

**Tests.** `the_log_goes_on_before_the_state_is_encoded_and_that_is_the_state_of_then`, `a_clone_stays_as_it_was_and_shares_all_firms_but_those_that_change`, `a_server_that_is_encoding_a_later_point_refutes_a_backup_of_the_last`, and those in `spacing.rs` and `fingerprints.rs`.
