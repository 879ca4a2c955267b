# Can the tests fail?

A review planted eleven mistakes, each of a line or two and each fatal to a promise. Five passed every test, and two more failed only
tests of whole servers, far from their crates. The five had two things in common.

- **Honest runs and blind lies do not need a check to be sound.** Our liars flip bits without aiming, so a fixed challenge or fingerprint
  catches them as well as a random one. No liar forged an entry, since each ran our own code for proposing blocks.
- **Killing a process is not a power cut.** The kernel still writes all that it was given. The simulator does drop unsynced writes, but from a store of its own.

## What each test asks

| Mistake | The test | Why so |
|---|---|---|
| Challenges ignore their coin | With all keys fixed, one bit of one step's coin is flipped for all five members. The messages that follow must change. | Comparing two attempts shows nothing, as their masks differ anyway. Mounting the attack would need a new one for each of six challenges. |
| The join's fingerprint ignores its coin | Each byte of the coin must change 120 columns of the table, each in its own way. | That also fails if the columns share one hash function. |
| Entries are not verified | In the simulator a leader proposes six kinds of forgery, before and after a genuine entry. Their supposed authors are down, so nothing of theirs may be applied. | A last, genuine block shows that the leader's blocks do count. |
| A peer gets all of a run's seeds | Each of six peers asks a running server over TLS, for each kind of seed. | It must get exactly the ten that both hold. |
| The audit needs no signature | Every kind of question is signed by every kind of key, and replayed across servers, connections and questions. | The old test's charter named no auditor, so the request was refused before its signature mattered. |
| A store or a run's files are not synced | All seven real servers lose their unsynced writes at once. | Below. |

We first asked that all 32 bytes of a check's coin matter. Only 24 do, as AES-128's key and nonce, which is enough.

## A power cut without root

| Option | |
|---|---|
| Virtual machines, `dm-log-writes`, a FUSE file system such as LazyFS | Closest to the truth, but they need root or an installation, and so would not run in `cargo test`. |
| A trait for the file system | fjall and the consensus journal take none, and they are what we want to test. |
| Trace and replay every write, rename and removal | Needs `ptrace`, since some libraries rename without libc, and a model of each call. |
| **Preload a library that copies what is synced** | Chosen. Four calls are intercepted: `fsync`, `fdatasync`, `syncfs`, and `pwritev2` with `RWF_DSYNC`. |

Syncing a file copies its bytes, and syncing a directory copies its names, both by inode. The cut kills the servers and rebuilds their
directories from the copies. That is the least that POSIX allows to survive. A sync that the library missed would count as none, so it
can fail a test and never pass one. The servers run the operators' binary, unchanged.

A quorum hides much: six servers mend a seventh that has lost a write. So all seven are cut together, only five take the books and two of those then lose their
disks, and no other server may log that it found anything old or damaged.

## What it found

**On its first run, with no mistake planted, every server lost every book.** fjall 3.1 syncs `keyspaces/` before it makes a keyspace's directory there, and never after.
Without that name it opens as an empty store, silently. We now sync those directories when a store is opened. On ext4 or XFS a later sync should have carried the name along, which would be why
cuts on real machines never showed it.

Reading on, we saw one more of the kind, and [fixed it only later](../bugs/power-cut-after-a-flush.md). When fjall flushes, after 64 MiB, it syncs the new file of large values but not that file's directory,
and then commits a list that names it. That happens on its own thread, so a sync of ours could only narrow the gap. Giving up the separation of values would close it, at the price of
rewriting every book at each compaction. We asked instead for a file system on which syncing a new file saves its name, as ext4, XFS and Btrfs do.

## What it does not show

- The servers' stores stay below 64 MiB, so fjall never flushes or compacts. A later test does that to one store alone.
- Unsynced writes are lost whole. None is torn, and no later one survives an earlier.
- What is on the disk when a server starts counts as synced, so founding is not tested.
- There are three cuts, at the moments when a promise has just been made and in mid-run, and not one at every sync.

## Keeping the mistakes

Patches rot with the first rename, and a mutation tool such as `cargo-mutants` would rebuild and test for thousands of changes, none of which is "ignore this coin". So
`tools/planted-mistakes.toml` gives each mistake as a regular expression that must match once anywhere in the sources, with the name of the test that must catch it.
The tool wants that test to pass without the mistake, and to build and fail with it. `--check` says in seconds which expressions have gone stale.
