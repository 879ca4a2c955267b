# A hostile review of the protocol

**Problem.** The committee's protocol is put together from published parts in our own way, has been optimised hard, and
has no proof. Its authors' tests all passed. So somebody who wrote none of it read it as two colluding servers with any
number of firms. That found **two real breaks**, both present at the tag `baseline` and closed in `b6419b9`.

## Break 1: two liars could pass the exchange check

The check reshared its sum and opened it at once. A reshare is a direct sum, in which a liar can answer each honest member
at a time of its choosing:

1. The liars spoil an exchange, which makes the sum some unknown v.
2. One of them keeps its part back from one honest member. The other two go on, and open their shares.
3. The liars now know v. They add it to the part that the third is waiting for, and fit their own shares to match.

The value moves by λ·v, where λ is the victim's Lagrange weight among the honest three. In GF(8) that is 1 exactly when
their three numbers XOR to zero, which holds for 2 of the 10 pairs of liars in every committee. The verdict is then zero.

A later comparison of transcripts could notice, but too late: a narrow opening has none, and a wide one announces its bits
first. So liars could have a tampered route opened, and read a slot's mate from the destination that is missing. In a small
cooperative, whose result is a narrow opening, they could have had a wrong one published.

`tests/rushing.rs` plays this in all 21 committees. Honest members opened the tampered table **42 times of 42**, and now 0.
The earlier tests missed it because their liars altered a message when it was due, and never waited.

| Fix | Verdict |
|---|---|
| Compare after the opening | Catches it, but the verdict would then rest on a sharing that may not be well formed. |
| **Compare before the opening** | One more one-way trip for each verdict. The gates' check already did this. |

`Party::open_checked` now refuses to run while a comparison is owed, so the mistake cannot come back quietly.

## Break 2: a member and a stand-by could read sealed values, without lying

The argument took two corrupt *members* as the worst case. They can compute any opened polynomial from its value, so it
tells them nothing. One member m cannot, and learns something new from it. That would be harmless if our polynomials were
uniform, but they are sums of ten fixed ones with coefficients 0 and 1.

Take a stand-by s, who holds the seeds of checkpoints and so has a sixth point on the mask. When a product p is sealed, m sees
all of p + mask, and together they get p(s). Less what m's keys explain,

    p(x) = (1 + x/m) · Σ_j c_j · (1 + x/j)        over the other four members j, and the secret is Σ_j c_j

So p(s) gives Σ c_j·(1/s + 1/j). If 1/m = 1/s + 1/s′, where s′ is the other stand-by, the four 1/j are the complement of a plane through zero
that holds 1/s, and one linear form of p(s) is the secret. Every committee has one such m, and so two such pairs.

They could read every part of up to 131,072 bits that came out of gates: all of a small cooperative's state, and the audit of any.
By the same algebra a wide seal gave away 64 linear combinations, and so did other openings that mix inputs with products; we did not build those attacks.

We found it on paper, by asking what "the worst case" left out. The distinguisher, which knows nothing of the algebra, then
read 1,024 bits of 1,024 for servers 7 and 1. In the real circuit it scored 14 to 49 standard deviations at openings for three such pairs.

| Fix | Verdict |
|---|---|
| Keep seeds from stand-bys | They must be able to take over, and they hold the books' seeds anyway. |
| Draw random sharings from all of GF(8) | Three times the keystream for every gate, and the higher planes need a correction that is one bit no longer. |
| **Blind each opening with a uniform sharing of zero** | Five more keys, one for each quartet. Twelve bits of keystream for each bit opened narrowly, and no traffic. |

## The privacy test

"All that their keys let them compute" is the hard part. A mask that the coalition knows looks just as random as one that it does not.

| Design | Verdict |
|---|---|
| Statistics on the raw messages | Blind to a dropped zero sharing, and to break 2. |
| Recompute the coalition's keystreams in the test | Copies the protocol, with its mistakes. |
| **Run again with the coalition's keys fixed and all others redrawn, and compare** | Whatever their keys explain cancels, however it is used. A leak is planted by fixing one more kind of key, so the code under test needs no switches. |

Four firms have either no invoices or full books, in 128 slots. Three committees in turn shuffle, seal, sort, join, start the solver,
seal, finish and seal the result. The quick version works out the middle of the solver in the clear, and hands it over as a checkpoint.
A score is the best, in standard deviations, of all XORs of the bit-planes of one move. Above 8 it counts as proof.

| Coalition | Best score | Right guesses |
|---|---|---|
| Each of the 21 pairs | 5.0 | 13 of 21 |
| Each pair in each committee, on bare gates and seals (ignored test) | 4.3 | 221 of 441 |
| Each pair, whole nights on shares (ignored test) | 4.7 | 10 of 21 |
| Three servers: messages; blobs | 362; 107 | |
| A pair, with the seed that it lacks | 107 | |
| A pair, with the mask of reshares dropped | 362 | |
| A pair, with the zero sharings and the hops' pads dropped | 18.5 | |
| A pair, with the honest hop skipped | 13.4 | |
| A member and a stand-by, with the blinding dropped | over 8, for all 42 | |

Every member's steps and lengths are also identical in all runs. The table is small enough for the sort to take one level. Larger
sorts have random lengths, and `clearing/tests/oblivious.rs` covers them.

**A wrong turn.** The first version also counted XORs of the coalition's *own* messages, and raised alarms of up to 50 at gates and
of about ±9 at hops. Those messages follow from what the coalition has already seen, and where one wire is copied to thousands of
positions, a single coin toss is counted thousands of times. An XOR must now include a message from an honest server. With that and the
blinding the alarms went, while every planted leak kept its score to the digit. No threshold, workload or seed was changed.

**Limits.** It looks within one move of one member, needs a leak of at least 65 bits there, and plays honest-but-curious servers only.
It chooses the keys itself, so it does not test how they are agreed, or the runner's labels. Those were read.

## Attacks that failed

Unless a test is named, these were tried on paper against the code.

| Attack | Why it fails |
|---|---|
| Break 1 on the coins of the gates' check | The liars do learn a coin early, but a different answer to the waiting member fails the last comparison, before anything is opened. |
| Break 1 on a wide opening | Comparison, coin and opening come in that order. |
| A two-faced king, where only two honest members can see it | A coin follows every such comparison, and needs all five. |
| An ill-formed sharing carried into another lane, or between gates and exchanges | All lanes and couriers compare before either verdict. A lane's transcripts go with every batch. |
| Keeping an answer back from a trio until the weights are known | The comparison is a barrier. |
| Cancelling errors across merged claims, or in the diagonal of a shrink | The error stays a nonzero polynomial in the next coin. |
| Reading data from a failed verdict | `tests/verdicts.rs`: with all keys fixed, each lie in gates, their check or a data pass opens the *same word* for three different inputs. |
| A right guess of a mate, in data, tags or probe | The error meets the honest hop's offset on the way in. |
| Wrong tags, to put the data into a claim | The tags' own claim is then uniform, and is only ever opened in one sum with it. |
| Learning tags from many verdicts | One that passes is a known zero, and the first that fails ends the attempt. |
| Errors after the fused public permutation | They meet the permuted output tags. Offsets sit before each hop, and are not affected. |
| Two routes, or two passes, sharing keys | Hop keys take a serial number, and each pass draws new seeds. A half-made route is used up by its one opening. |
| The unmasked bits past the last row of a pass | Both permuting kernels write zeros there. |
| The same error in two columns of a batch, or in two batches | Columns are distinct bits of a field element, and batches have their own weights. |
| Keystream reuse across lanes, checkers and couriers | Each has its channel's number in its label, and cannot rewind. |
| Mask reuse across checkpoints, attempts, runs or statements | Checkpoint seeds are dealt for each attempt. A statement's label holds the attempt id, with honest nonces that are never stored. A book's seeds hash its contents. |
| Dealing bad sealing seeds | The seed that two liars lack has only honest holders. Commitments are compared among all five. |
| Lying in a seal | The liars get the blob, which is public anyway, and the attempt ends. |
| Inconsistent inputs | Commitments fix the seeds. A hash fixes the blob. |
| Copying another firm's blob | It takes the one seed that the liars lack. |
| Books that make the sort tie | The servers supply the owner. A side that is not strictly ascending gets serial numbers. The fingerprint is drawn after the books are fixed. |
| Books that make a route no permutation | An account has one counterparty, so links are symmetric, and the rest are paired off in order. Too many accounts void the side. |
| Matching an honest firm's padding | It can be done, and sets off zero. |
| Redoing a sort under another committee | From a checkpoint it opens the same outcomes again. From before the shuffle it opens independent ones. |
| A message that panics or allocates | Receivers size every buffer from the circuit, and unread bytes are capped. |

## Found and left open

Nothing limits the *sum* of all books. With the default quota of 2²⁰ slots, 1,366 firms make an input that `Job::is_valid` refuses,
and far fewer make one that does not fit in memory. A run cannot be abandoned, so that would stop all later runs too. This is from reading,
not from a test. It is in [the threat model](../docs/threat-model.md).

## Three corrected tests, checked

Three tests of `aa0bb06` were corrected by their author before they landed. We read them, and then broke the protocol to see each fail.

| Test | Breaks that it caught |
|---|---|
| `inconsistent_inputs_are_never_opened_as_if_they_were_right` | 3 of 3: the fourth share unchecked; the fifth unchecked; the error of a wide opening set to zero |
| `an_error_that_the_secrets_would_wipe_out_still_aborts` | 1 of 1: squarings, which include the spoilt layer, not logged |
| `a_two_faced_king_is_caught_before_any_verdict` | 5 of 5: the batch's comparison left out, or ignored; the last one left out; the wide opening's ignored; a lane's transcripts not adopted |

They are as strict as they claim. One caveat: the first shows that no wrong value is *returned*. The damaged shares are sent all the same.
