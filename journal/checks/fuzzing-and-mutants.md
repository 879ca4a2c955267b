# Fuzzing and mutants

**The problem.** Our decoders had met only random bytes, which rarely get past a first field. And [planted mistakes](planted-mistakes.md) show only
that the tests catch what somebody thought of.

## Fuzzing

`tools/fuzz` runs 29 targets under libFuzzer. `cargo fuzz` wants a nightly compiler for its sanitizers, but coverage needs only flags that the stable one passes
to LLVM. So there is no AddressSanitizer, and the targets check other things: no panic or overflow, a bound on memory in proportion to the input, and that what is
decoded survives being written again.

A fuzzer cannot forge a signature, so bare decoders would stop at the first one. Most targets therefore play a part that has keys.

| Targets | The input is |
|---|---|
| `request`, `response`, `notice`, `charter`, `book`, `snapshot` | One message or file |
| `commands` | What two liars log, between the steps of five honest servers |
| `server`, `restart` | What a running server hears from a stranger or a liar; a starting server's disk, and its peers' answers |
| `handshake`, `calls`, `answers`, `run-port`, `committee` | Bytes on a real socket: before TLS, with HTTP and WebSockets, or inside it |
| `run-files`, `manifests`, `firm` | A runner's files; a firm's, and a book and statement with any contents, sealed and certified |
| `table`, `einvoice`, `workbook`, `sheet`, `pdf`, `partner-list` | What a bookkeeper imports |
| `page`, `firm-list` | The page's requests to its program, with a notice as a file; the list from which an operator enrols firms |

**Two campaigns of 20 minutes a target found nothing.** The second went on from the first's inputs, on b8883c4, and ran 148 million. The targets are
far from equal: `request` had 27 million inputs, `commands` 140,000, and `committee`, which makes twelve TLS connections for each, 12,000. `notice` was only in the second,
and in the first two targets died of our own mistake with SIGPIPE.
`firm-list`, `manifests` and `page` were added afterwards, and found nothing in 20 minutes each on a busy machine (a9e0bd0; 3.6 million, 540,000 and 320,000 inputs).
Late changes then outdated the seeds of `firm` and `page`, and left `committee` unable to connect. All three still compiled, so no test said so. Mended, they had 20 minutes more (23f37c3).
On d13684a every target had only one further minute, and most began again from their seeds. Nothing was found.

**What did find something was reading the libraries, and writing large inputs ourselves.** A fuzzer keeps its inputs to a few kilobytes, and does not invent compression.

| A supplier's file | Took | Now |
|---|---|---|
| A PDF of 1.9 kB whose table of objects is compressed twice | 1.6 GB | Refused |
| An e-invoice with 60,000 attributes on one element, or 20,000 namespaces | Over 15 s, and up to 1.1 GB | Refused beyond 256 and 64 |
| A PDF of 0.9 MB, or a workbook of 1.2 MB, compressed once | 2 GB; over 0.5 GB and 15 s | **Not fixed** |

Neither library takes a limit on what it inflates. `lopdf` has one for each stream, but opens all of them. Such a file can stop one firm's import, and reaches no server.

No target covers the parts of an archive or of a refresh, which are checked by their hash first, nor the HTTP in front of `firm ui`, nor the small notes that programs keep for themselves, such as that of `watch`.
`page` has no servers, so it follows a request only until that would wait for one.

### After f74d5809

**Two new formats had no target that reached them.** Nothing spoke to a worker. Cursors had a decoder in `run-files`, but no valid input to start from.
`worker` now plays a server to a real worker, and `checkpoint` starts from the cursors and parts of a real run. Each failed within 20 s.

| Found | How | Now |
|---|---|---|
| An order that claims more bytes than it has made a shard panic | `worker`, at its 46th input | Refused |
| A cursor whose rows do not divide its part made the run panic | `checkpoint`, after 31,080 inputs | A bad checkpoint |
| A piece could claim any length, or name a shard that does not exist. An assignment could do likewise. | By reading, after the first | Refused. A message gets room for at most 128 times what has come of it. The cost of growing it was not measured. |

None is open to a liar: each takes the operator's own key, or bytes with the hash that the log names.
We also added seeds for the log's queries about snapshots, for states in mid-run, and for the votes of f74d5809.

**The campaign was short.** Each of the 29 targets had 150 or 200 s, on four cores that tests kept busy, with the decoders of a90c7f3c. Nothing else was found.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `request`, `response` | 1.1 and 1.2 million | `firm-queue` | 26,000 |
| `checkpoint`, once mended | 442,000 | `server` | 12,000 |
| `snapshot` | 349,000 | `commands` | 6,200 |
| `charter` | 337,000 | `worker`, once mended | 3,600 |
| `bank-statement` | 161,000 | `firm`, which has the book's private part | 2,900, and then 4,800 more |
| `restart` | 37,000 | `committee` | 319 |

A few thousand inputs show little. `worker` decodes orders but carries none out, since its committee has no other member.
`workbook` at first broke its bound of 5.2 s by the clock on one of its own seeds, which takes 1.3 s of a processor: it ran at a low priority there.
At the usual priority, and with the same bound, it took 18,000 inputs.

## Mutants

`tools/mutants` takes the mutants of `cargo-mutants` for the functions in `tools/mutants.toml`: the checks, signatures, quorums and syncs of the trusted core, and the
quorums of the replicated state. We run them ourselves, for two reasons. That tool never removes a statement, and most checks and syncs are one. And it has one test
command, whereas a mutant should meet the cheapest tests first and stop at the first failure. A mutant of `mpc` that meets all its tests costs about five minutes of one core.

Only tests near a mutant count. Many survivors would have failed a test of whole servers, but at a minute or more of several cores each we could not ask.

| Of 1,169 mutants | |
|---|---|
| Do not compile | 181 |
| Fail a test | 848 |
| Make a test hang | 89 |
| Survive, and are explained | 51 |

These add up several passes over a changing tree, in which what had been caught was not run again. They took 60 core-hours, much of it on survivors and false starts.
No single pass has been made over all of the final code. On d13684a we repeated the 428 mutants of `book`, `sharing`, `protocol` and `net`: 96 do not compile, 326 fail, 2 hang, and the 4 survivors are explained.
Five of the 848 were tried one by one. Four of the 51 were only reasoned about, since their tests were not run to the end.

About 200 survived at first and now fail a test. The worst were:

- **No test gave the circuit's last check anything to refuse.** It could have let through setoffs above an invoice's amount, since the real solver never proposes any.
- A client that believed an operator's command on no confirmation, took another firm's statement or another run's audit, or sent its seeds without five servers confirming the charter.
- A book's header whose signature was not verified, and a firm's record that followed any other.
- A notice whose second line nobody had signed.
- Constants in place of `random_bytes` and of a key's derived secrets.
- Every sync of seeds, keys and a firm's files. `testing/syncs` now tells a unit test what a power cut would leave.

The survivors that are left are explained in `tools/mutants.toml`. Its patterns match 61 mutants, so they would excuse ten more than now survive. Most change only a wait or an unused keystream. Three things among them matter, and no test that runs by default
reaches them: the cap on the verdicts that a wrong solver could have opened, the bound on a lane's unchecked batches, and the check of tables beyond 2²³ rows, for which there are ignored tests.
