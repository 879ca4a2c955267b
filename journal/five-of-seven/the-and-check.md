# Checking the AND gates

The protocol is in [docs/protocol.md](../../docs/protocol.md), section 5. This is how it came to be that one.

## The problem

With two liars among five, a product has no redundancy: a liar can flip any gate and the result is a
perfectly good sharing. The check must add almost no traffic, since links are the limit; about a nanosecond a gate;
memory that does not grow over 10¹² gates; and no round trips that a lane has to wait for.

## What kind of check

| | Extra traffic | Verdict |
|---|---|---|
| Sacrifice triples, with cut-and-choose | 6 or more times the gates' | too much |
| Carry a MAC beside every wire | a 40-bit product for each 1-bit gate | too much |
| **A distributed proof of an inner product** (Boneh et al., 2019) | next to none | taken |

The first two rows are counts from the literature. The proof costs computation instead, because every gate
must be lifted into a large field. Doing that gate by gate would make the data 64 times larger, so the first round works on
bit-planes: all 64 × 64 products of rows, each a word-wise AND and one carry-less product.

Challenges are tossed, not hashed. At 64 bits a liar could grind a hash offline, whereas a coin gives it one try.

## The round trips

The design study checks each batch of 2²⁸ gates to the end, halving it in about 25 round trips: half a second at 20 ms.
It also keeps 300 MB of gates for each batch, and we have 20 lanes.

1. *Check in the lane.* It stalls for half a second in every batch.
2. *Check in the background.* No stall as long as a batch takes longer to fill than to check, so batches must stay
   large, or several must be checked at once. Either way it is gigabytes.
3. *Fold each batch into a running claim, and finish only before an opening.* A batch then takes 3.5 round trips whatever
   its size, so it can be small.

We built only the third. Finishing uses up to 16 parts a round in place of 2, so it takes 5 rounds and not 18.

That leaves the size of a batch. Its Gram matrix is a fixed 32 KB, so small batches cost traffic and round trips, and
large ones fall out of the cache.

| Gates in a batch | CPU, ns a gate | Bits a gate | One layer of 2²² gates, 20 ms round trip | Memory for a lane |
|---|---|---|---|---|
| 2²¹ | 1.49 | 1.406 | | 8 MB |
| 2²² | 1.52 | 1.303 | 89 ms | 16 MB |
| 2²³ | 1.45 | 1.252 | | 31 MB |
| **2²⁴** | **1.36** | **1.226** | **38 ms** | 63 MB |
| 2²⁶ | 1.72 | 1.207 | 41 ms | 252 MB |

(`BATCH_WORDS=… gates 4 20000 600` and `gates 2 65536 100 20`, the example in `crates/committee`. Memory is computed.) We first guessed that a committee with few lanes would
need larger batches to hide the round trips, and wrote it so. The last row shows no gain, so there is one size.
By arithmetic it limits a lane to about 200 million gates a second at 20 ms, and 20 lanes to twice what a 300 MB/s link carries.

## What it costs

These figures are from before [the passes over memory were cut](../measurements/engine-speed.md), which took off a fifth of the time and of the memory.

For each server, with all five in one process, so **without TLS or sockets**. The machine (a 2.3 GHz Xeon) was running three
to five times as many threads as it has cores, which inflates CPU times and makes rates meaningless.

| | Command | |
|---|---|---|
| AVX-512 | `gates 1 40000 2000` | 1.45 ns, 1.226 bits |
| AVX-512, 20 lanes | `gates 20 13000 300` | 1.58 ns; 1.27 GB a server |
| AVX2 | `GRIDLOCK_SIMD=avx2 gates 1 40000 1000` | 1.83 ns (AES still uses VAES) |
| Portable | `GRIDLOCK_SIMD=portable gates 1 40000 20` | 25 ns |
| Memory, 5·10⁸ and 5·10⁹ gates | `gates 1 40000 200`, `… 2000` | 334 and 333 MB for all five |
| An opening after gates, 20 ms round trip | `gates 1 100 200 20`, `gates 2 65536 100 20` | 0.20 to 0.34 s |

The portable path is slow because it has no carry-less multiplication. It is there to be correct, and as the twin in tests.
On aarch64 the kernels use PMULL. Their tests pass under emulation, and nobody has timed them.

The kernels alone, in ns a gate, on one batch:

| | Gram matrix | Blending rows | Merging | Ten keystreams |
|---|---|---|---|---|
| AVX-512, first version | 0.17 | 0.27 | 0.11 | 0.17 |
| AVX-512 | 0.17 | 0.15 | 0.09 | 0.10 |
| AVX2 | 0.59 | 0.23 | 0.12 | 0.09 |

- Blending multiplies two 64 × 64 bit matrices. The usual tables would be indexed by shares, and GFNI would need a second
  implementation. We XOR rows under *public* indices and transpose afterwards, so one generic kernel serves every instruction
  set in constant time. Its first version lost half its time in a transpose that the compiler had not unrolled, and waiting for memory.
- The kernels add up to a third of the total. The profile puts most of the rest in copying and XORing planes and in waiting for memory, so more arithmetic tricks would gain little.

## Does anything test the check?

Tampering with messages from outside has a weakness: the liar's own, honest, copy of the protocol may notice and
hang up, which looks like success. So we broke the protocol on purpose in 14 ways, and looked for a failing test each time.

| Sabotage | Caught by |
|---|---|
| All weights γ equal to one | errors built to cancel |
| Hashes compared but ignored; a lane's hashes never passed on | the two-faced king |
| The fifth share unchecked | two liars steering an opening |
| A wide opening unchecked | a wrong announcement that all agree on |
| Keys unconfirmed | inconsistent contributions |
| The same keystreams on all channels; no random sharing in a gate | no mask is used twice |
| Earlier batches dropped | errors built to cancel |
| Later batches dropped; only the first lane tested; a partial batch left out | a wrong gate in any batch of any lane, **added for this** |
| The last claim not blinded | **added for this** |
| No sharing of zero | **survived**, until a test was added |

The campaign of lies found no bug in the protocol, including its long form, which tells eleven lies in every single message
(`cargo test -p gridlock-committee --test lying_about_gates -- --ignored`, five minutes). Three tests failed when first written, by their own
fault: two took the members to be servers 1 to 5 where they are 3 to 7, and one indexed past a short message. They were corrected with their assertions unchanged.
Later the campaign's guard that it covers every step failed, when the exchange's steps were put in the middle of the list.
The list was reordered. That failure had also made a first round of sabotage look better than it was, so the round was repeated with a control.

## Doubts

- Soundness is about 2⁻⁵⁴ an attempt, and not 2⁻⁶⁴, because every merge is another chance for a false claim to turn true. A liar who tried
  in every one of 200 attempts a night would succeed once in about 10¹¹ years.
- The order of comparisons and verdicts across lanes and exchanges is the subtlest part, and is argued, not proved.
- A test without keys cannot tell a sound mask from one that two members could remove together. That needs the distinguisher.

## A speed-up that three tampering tests refused

To fill the links, acda734 opened a long column in pieces, each on a lane's own channel and with a verdict of its own. Three tests in `lying_about_gates.rs`
failed. One piece could open its verdict while a two-faced king was being caught on another; the first fault reported was a closed link rather than the lie; and a message
repeated on a lane surfaced only after an earlier opening. We saw no way to a leak in any of them, but they are the orderings that the argument rests on, so the
tests stayed as they were. The pieces now travel on channels of their own, all transcripts are compared first, and one coin and one verdict cover the whole column.
