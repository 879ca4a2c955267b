# A hostile review of the protocol

**Problem.** The committee's protocol is put together from published parts in our own way, has been optimised hard, and
has no proof. Its authors' tests all passed. So a model that wrote none of it read it as two colluding servers with any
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
not from a test. The charter's `max_run_slots` has since closed it, as far as [the threat model](../../docs/threat-model.md) says.

## Three corrected tests, checked

Three tests of `aa0bb06` were corrected by their author before they landed. We read them, and then broke the protocol to see each fail.

| Test | Breaks that it caught |
|---|---|
| `inconsistent_inputs_are_never_opened_as_if_they_were_right` | 3 of 3: the fourth share unchecked; the fifth unchecked; the error of a wide opening set to zero |
| `an_error_that_the_secrets_would_wipe_out_still_aborts` | 1 of 1: squarings, which include the spoilt layer, not logged |
| `a_two_faced_king_is_caught_before_any_verdict` | 5 of 5: the batch's comparison left out, or ignored; the last one left out; the wide opening's ignored; a lane's transcripts not adopted |

They are as strict as they claim. One caveat: the first shows that no wrong value is *returned*. The damaged shares are sent all the same.

# The second review

Yet another model, which also wrote none of it, read what the first review had not seen: every speed-up since `b6419b9`, all of
`clearing`, and the runner's, the server's and the network's handling of strangers and secrets. The last commit read was `7cb373a`.
Left unread were the consensus library, and the firm's page and importers.

It found no way to a wrong result or to a secret. It found these, each first shown by a failing test:

| Finding | Shown by | Fix |
|---|---|---|
| **A liar could exhaust an honest server's memory.** A peer's answer may have 512 MB, and a list was decoded before its length was looked at. | A 1 MB answer to a repair took 294 MB to hold. | A list longer than was asked for is not read, nor a long report. |
| A lying server could do the same to a firm, with 24 bytes for each one sent. | A status with four million empty strings was accepted. | Only a book or a statement may be longer than 2 MB. |
| **The cap on a run could be passed tenfold**, and a run that does not fit stops all later ones. Catching up lays the whole new book beside each old one, but it was counted once. So: stand a tiny book for ten nights, then send a huge one that accounts for none. | 216 records were admitted under a cap of 100. | A book counts once for each run that it missed. |
| A committee could seal a checkpoint before its first step. With segments of length zero, a change at every checkpoint then never ended. | The ignored test of exactly that. It had been thought to time out under load, but it had logged 2,526 checkpoints at 0%. | The step comes first. The test is unchanged, and passes in 114 s. |
| An account above the fixed schedule's limit lost the rest without a word to the auditor. | 17 of the largest invoices each way. | The audit's flag is set. |

The threat model also claimed too much for erasure, and left out what a stranger can ask.

## Left open: two firms can spoil everybody's night

This has [since been narrowed](../former-solvers/giants.md). The largest account sets the descent's first scale, which falls by 3 bits an epoch. Two firms that confirm 2⁴⁴ cents each way keep
it too coarse to the end. This is the share of their own optimum that the *other* firms then clear, with seed 1 and 30 invoices a firm:

| Economy | As it is | Falling 4 bits an epoch |
|---|---|---|
| Market, 9,000 firms, and such a pair | 99.55% | 99.998% |
| Nightly, 9,000, and such a pair | 99.34% | 99.997% |
| Tiers, 1,000, and such a pair | **0%** | 99.999% |
| Nightly, 1,000, with 30 honest giants and no pair | 99.9996% | **0%** |
| Tiers, 1,000, with 300 honest giants and no pair | 99.9998% | **1.8%** |

We first tried the faster fall on the market alone, and nearly adopted it. It trades an attack for a failure on honest data. Taking the
scale from the mainland would not help, since one invoice ties the pair in. What would is a limit on amounts in the charter, or more epochs.

## Attacks that failed

| Attack | Why it fails |
|---|---|
| Learn a long opening's weights while one herald still waits | The coin follows the comparison on every piece, and each is a barrier. |
| Errors that cancel across strides or pieces | Each stride seeks to its own weights. No test covered that, and one does now; it fails if the seek is dropped. |
| Stale gates in a batch that was blended in place | Every word is overwritten, or padded with zeros, before it is read. The streaming stores are fenced. |
| Old memory on the wire, from buffers that are no longer zeroed | Each kernel writes all that it claims. Transposes still zero the tail, and columns clear theirs. |
| A keystream repeated by the vectorised counter, or by more passes | Same counters at every level; each pass draws its own seeds. Tags still go as eight passes of one byte. |
| Reordering or a deadlock across a channel's connections | Both ends count turns. No test had more than one connection, and one does now. |
| A book that overflows an account number or a running sum | Only a malformed side can, and it matches nothing, so its capacities and links are zero. |
| Ties in the catch-up's sort | The turn and the side are in the key, and a malformed old book has serial numbers too. |
| Overflowing a `within` in the solver | It can cost value. Flows are clamped to their windows, and bounds and balance are checked again at full width. |
| A false certificate | The verdict is worked out afresh from the true capacities, and saturation keeps every sign. The flow that it judges is balanced by exact floods. |
| A bound below the optimum | Any levels give a true bound, and tightening removes no valid flow. |
| A shape that panics the circuit, which would stop all runs | `tests/shapes.rs`: unrounded counts, odd histories, more lanes than firms. 200 cases passed. The widest numbers stay under 2¹¹⁰ on paper. |
| Secrets in logs, status or errors | Every logging call in the server and the runner was read. Seeds cannot be printed, and columns print their length. |

## Changed tests, checked

| Change | Verdict |
|---|---|
| Gate counts were no longer compared with the rehearsal's | **Weaker; restored.** Step by step, two runs differ only in the sort and by one set-up of the graph for each takeover (`oblivious.rs`). Every run on shares with a one-level sort must again match in gates and layers, plus a whole number of set-ups. |
| `any_bits_in_a_book` damaged up to 7 bytes, not 29 | **Weaker; restored.** It now checks after both. |
| `sums_of_the_largest_amounts_do_not_overflow` expects the limit of 2⁴⁴ | **Weaker, and the old assertion cannot hold.** Lifting the limit passes it for 0.6% more gates, but lets its two firms cost all others 4.4%, not 0.4%. The fixed schedule must now clear the same invoices exactly when they are spread over accounts within the limit. |
| The distinguisher ignores XORs of the coalition's own messages | Right, since their scores are not binomial, but it dropped a check that is sound: their *sign* must be chance. **Restored**: 9 of 21, and 222 of 441 in the long version. |
| The rebuild test waits for the rebuild | Stricter within the promise: no stand-by can cover for the two rebuilt servers. The old order, which is four faults, is kept as a test of its own. |
| Five steps in the exchange check, not four | Stricter: every lie is told in the new step too. |
| Both liars sit in the first committee | Stricter. Before, they might never have sat. |
| The nonce test | Stricter. Before, the roll call overwrote the nonce under test. |
| The throughput floor's test | The same rates and verdicts on a harder schedule. It now also shows that channels side by side do not add up. |
| All other edits of fault tests in the history | No limit, timing, workload or seed was relaxed, except the two in [the faults' journal](../bugs/bugs-found-by-faults.md). |

## A tampering test that failed once

`every_lie_in_the_check_is_caught` failed during this review with "the abort depends on the secrets". Two liars each pass off the last
word that somebody else sent, and now and then each takes the other's. That swaps two terms of a sum, and so changes nothing. We played the
case 6,000 times: 277 were swaps and none of those aborted, and all 5,723 others did. So the test was wrong, and the protocol right. The second
liar now never copies the first, here and in the gates' test. Every other copy can still happen, and the cases and assertions are the same.

# The third review

A third model, which wrote none of it, took the last speed-ups and the new rules of the log, from `2e59a66` to `e47de67`. Left unread
were the consensus library, the kernels, the simulator and the test tools. The new arithmetic was read, and not fuzzed.

It found no way for servers to a secret, and none to a wrong run. It found one leak to firms, which is left open, and two faults, each first shown by a failing test. Both faults came from a change
that was right where it was made, and took away something that other code had quietly relied on.

**Liars could stall a run for ever.** Timeouts used to double at each refill. When they were given to committees instead, the roll call
was left with a fixed 5 s. Take a liar, a dead server, and an honest one that needs 30 s longer than the others to get ready. The five quick ones
hold the liar, so they fail, wait 5 s, refill and sit again. The slow one starts anew in each round and is never seated. The search
of the worst case could not see this, as it assumes that honest servers answer in time.

| Fix | Verdict |
|---|---|
| Double the wait at each refill, as before | With two servers dead every hiccup is a refill, and the eighth would cost five minutes. |
| **Double it while refills bring no checkpoint** | A run always moves on. Liars who let one checkpoint through keep the wait short, but pay with progress. |

**After an abandoned run, a firm could offer a cent twice.** The ledger lets a book stand one run longer. The firm's program still worked
out the book's last run from its receipt, saw that it had that statement, and took its totals for complete. If the true last statement
had been erased meanwhile, it sent the old amounts. With both firms doing so, 120 cents were set off against an invoice of 100. The page
also called a book expired that was still in force. An account now lists the abandoned runs, and both use `Limits::expiry`.

**Left open: the solver's scale can be read, and giants share one fate.** Three firms that trade only with each other book four invoices
of the largest amount, whose bulks do not balance. What they get back is a tip, and a tip is set by everybody's typical account: 2²⁵ − 1 cents,
or 2²⁹ − 1 when the others' amounts are sixteen times as large. The same three make the solver give up *all* bulks, so a market with one honest pair of giants
cleared 0.8% of what it did without them. Any scale that all firms share shows in a result that is not exact, so we listed the leak in the threat
model and pinned both in `clearing/tests/quality.rs`. Giving up bulks island by island would take another flood, and the colluders need only one invoice to join an island.

Two statements were corrected. A batch can now overshoot 2²⁴ by one sum of products, which takes a sixth shrink, and batches fill with
products and not with gates: the bound is (2B + 15) / 2⁶⁴. And a request to abandon a run that has not begun is refused, but stays valid.

## Attacks that failed

All on paper, against the code.

| Attack | Why it fails |
|---|---|
| Errors that cancel under the repeated weights | A weight repeats over the products of one gate. The error is in its one output, and no two outputs of a row share a weight. |
| A gate left in a tray, or a parcel in flight, at an opening | `settle` empties every tray, and a batch takes the lane's whole transcript so far. `carry` returns only when all passes are in a ledger. |
| A proxy or two that read their outsiders' parts | Each honest part has the pads of two other honest members, wherever it is sent. |
| An outsider's coin share, sent before its trio has its answer | It first needs the hash of every member, and an honest one sends that only with the whole batch. |
| False words of progress | They carry no data, and change no message. |
| Wrong tags with the table right behind the probe | The table's claim then depends on the data, but is only opened in one sum with the tags' claim, which is uniform. |
| A split vote on the tuning | Members compare conclusions, and the tuning is hashed into the keys. |
| Learning from the catch-up's opened groups, or making it tie | Each group's size is public and its order shuffled. Within a group a party is one side of one book, ascending or spoilt. |
| Mates that are no permutation, by way of the base-4 compaction | Positions of different accounts never meet, whatever the ends are. A malformed side has no link. |
| A flow over its capacity, so that two firms' statements differ | The final check does not compare the two sides, so this matters. But the settlement starts from a clamped flow, an account's two rooms keep their sum, and bulk and tip add up to the capacity. |
| Read a result, and then have it abandoned | The seed of the release pad that two liars lack is handed in only once the log has fixed the result, and from then on abandoning is void. |
| Halt a server with a stamp | It believes only its own signature, and signs no stamp beyond its disk, except the first of a new record. |
| `Far`, `Volunteer` and false timings | Two cannot make a server far or move a median. An offer that is not kept costs one change, and counts against that committee. |

## Changed tests, read

| Change | Verdict |
|---|---|
| `drippers` accepts relief as well as the throughput floor | Weaker alone, but as strict with `drippers_who_never_vouch`, which demands the floor. Load, patience and the limit on strikes are the same. |
| The quick privacy test goes on to the descent's first window, and resumes at the distribution | Stricter: more steps run on shares. |

# The fourth review

A fourth model, which wrote none of it, read the computation on shares whole at `c4b40b9`, and then the changes to it up to `64ebb77`, but for most renames and moves: `sharing`, `committee`, `circuit`,
`clearing`, `book`, `kernels` and the runner. Left unread were their test harnesses, examples and counters of cost, and most of their tests.
The solver was read for what it opens and for its bounds, and not for how well it clears. Nobody measured timing.

It found no way for two servers to a secret or to a wrong run. It found two faults at the edges, each first shown by a failing test, and a gap in the tests.

**A hostile firm could confirm an invoice that the other side had listed twice.** `Book::lay_out` gave repeats a tag that "no honest book has", and kept their amounts.
But the tags are predictable, and a hostile firm writes its own bytes. So a debt of 100, listed twice, could be set off for 200. Our client refuses a repeat before it gets there,
so only other users of the library were exposed. A repeat now has amount zero, like padding. Refusing such tags in the circuit would do as well, but would change the circuit to mend a book.

**Seeds could be left on disk.** Only the keeper's sweep overwrote a file of seeds. A damaged file, in which 14 seeds may be sound, and an unfinished one were merely unlinked.

**The tests could not see a mask that repeats in a long table.** The tests of an exchange's privacy and soundness had tables of one block, 65,536 rows at most, and a pad that repeats
still gives the right result. The code was right, but we broke it on purpose to see who would notice:

| Planted mistake | What it would do | The older tests that we ran | Now caught by |
|---|---|---|---|
| All blocks of rows use one keystream | A member reads the XOR of any two blocks, and errors in them cancel | All passed: the unit tests, `exchange`, `lying_about_exchanges`, `side_by_side`, `verdicts` | All three of `long_tables.rs` |
| ρ and σ are the same vector | The argument for the tags no longer holds | Passed: the unit tests, `lying_about_exchanges` | A unit test of `pads.rs` |
| All blocks draw the same buckets | Rows that are a block apart stay together | The same | `buckets_leave_no_trace` |

There are now also tests of the masks of long checkpoints, of the statements' labels, and (ignored) of a lie beyond 2²³ rows, where the tags go in halves as they do in a full-size join.

Two statements were corrected. Copies of seeds in network buffers are not zeroed. And no segment ends while the log is stalled, so the gates' bound is then 2⁻⁵¹.

## Attacks that failed

All on paper, against the code.

| Attack | Why it fails |
|---|---|
| Send a public column, such as the positions, through a first hop that is the honest one | Its XOR shares are known, but each that leaves has a pad of two honest members. |
| A king and one holder of the last hop, who know the pad | The third's part carries the honest trio's summand of the output's mask. |
| Copy an honest dealer's commitment, to cancel the seed that two liars lack | Every seed has an honest holder in the committee, who works out the commitment from the seed and its pair. |
| Ask a peer for the release seeds of a result that is not fixed | It gives each caller only those that the caller should hold, so the pair's own seed stays out of reach. |
| Have a server erase good seeds, by asking for them under another purpose | A file's name hashes purpose and commitments together. |
| Give a server another server's 15 seeds, which match the commitments | A deposit is checked against the number of the server that takes it. |
| Garbage past the last row of a reshare, an opening or a pass | A gate's and an opening's spare bits are checked with the rest. A pass clears them. |
| Fill one connection of a channel while another is awaited | Unread bytes are capped for each peer, and the watchdog ends the wait. |

## Late changes, checked

| Change | Verdict |
|---|---|
| The input is cut into parts in the first step | Local copies at public indices. Nothing new is opened. |
| All lanes empty their trays before any hands in its last batch | Every gate and transcript still reaches a checker before the verdict, and each channel's messages are the same. |
| `no_lane_waits_for_the_check_of_another` holds a checker up, where it used to cause an abort and race with it | Stricter: the same lanes and gates, but every member must overlap its checks, and the run must succeed. With the old single loop put back, it fails. |

## Around the computation

Another model, which also wrote none of it, read `net`, `charter`, `server`, `runner`, `firm` and `ledgers` whole at `c4b40b9`, with the firm's page and the commands
of firms and signers, and then the changes to them up to `817b96f`. Left unread were the simulator's checker, the lying server, most tests, `demo`, `simulate`, `local`,
the assembling of a charter, and all libraries: consensus, TLS, the store, CSV and XML. Nothing was fuzzed.

It found no way to a second result, a cent set off twice, or a seed that somebody must lack. The best attacks came from a side that no earlier review had
taken: **a supplier writes part of its customer's input**, by sending an e-invoice. Each fix has a test that we saw fail without it.

| Finding | Fix |
|---|---|
| **A supplier and a server could test guesses at a book.** The annex was compressed, and doubled if it did not fit. A long name on one e-invoice takes it to the brink, and a guess in that name, such as another supplier's id, compresses if it is right. We showed the doubling, and did not build the oracle. | Names that do not fit are left out, the longest first. A number or id over 64 bytes is not imported. Not compressing would take 80 bytes a slot, not 64. |
| **An e-invoice could rewrite the address book.** The page tried each dropped file as a list of contacts first, and found one in an XML comment or a PDF. Debts to the mill then went into the book under the supplier's id. | Only a table can be such a list. |
| `recover` learnt contacts from the names in the book, so a supplier could take another's name, or redirect its id. | Only names that mean one firm are learnt. |
| **Two liars could slip a new key past one honest operator**, and read that firm's books. `charter sign` signed and submitted a proposal before it said what was in it. | The signer must name the firm and the key. |
| **A firm could be locked out, with a thief's book in force.** Five accounts must be alike, and each held the book's signature. A thief can give each server another valid one, and after a change of key a liar can slip any into a repair. | An account holds the header alone. |
| **Liars could displace a saved book with an older one.** Let two sendings reach only three honest servers, and the firm then lose its computer and save a book under a lower number. The liars add their words later. | Admitting a book voids all that its firm has pending. |
| **One liar with a few addresses could stop the log**, by holding all the memory or connections of the peer port. Shares were by address. | A peer that has proved its key has one share. |
| Two liars could have 24 of their friend's books read at once. By calculation the largest takes a gigabyte. | Each peer has one large book read at a time. |
| Core dumps were off only under our systemd unit. | The server switches them off. |

**Left open.** Each of a server's threads for firms, eight at most, can still be reading such a book. A supplier who sends a large part of a firm's invoices, all with long random
numbers, can still double its annex. A plain text file among dropped e-invoices can still pass for a list of contacts, though the page says so. And `recover`
believes a supplier's false name if the true bearer is not in the book.

| Attack that failed, on paper | Why |
|---|---|
| Get a receipt from a server that has erased the book | A book is pinned until the log has its word, and kept while that word counts. |
| Replay a readmission, to halt a server as its own twin | No life signs a number before it has seen the one below it committed. |
| Bring a cutoff forward, or skip the next | Three honest clocks must have passed it, and the next follows from the median. |
| Make an abandoned or waiting run miss a book's earlier setoffs | The roster works them out when the run begins, and those runs are kept until then. |
| Reach the firm's page from a web site, or by rebinding a name | It takes the token, our `Host`, and our `Origin` for any change. Text reaches the page only as text. |
| Fill the run port with calls that have ended | They hold no socket, and are the first to be displaced. |

## A review of the fixes

A model that wrote none of them then read the fixes that bound requests and the log.

| Finding | Fix |
|---|---|
| **Suspensions need not converge.** A leader could suspend itself. Three honest servers that skip a view and two liars nullify it at once, so that only liars might lead, with empty blocks, for 600 s. | No server suspends itself, and one whose oldest entry has waited 5 s ends all its suspensions. With two others down, a suspended leader's view cannot be skipped without its own vote, so a suspension also ends when two such views in a row have timed out. |
| A clock set back prolonged a suspension. | Its age is the sum of the views' durations. |
| **`Request::Member` told anybody a firm's key and quota.** | It needs one operator's signature. `replace-key` needs `--key`, and `charter sign` without one shows the proposal but not the record that it replaces. |
| An archived statement was charged by its own size, though a part of up to 256 KiB is read. | It is charged as a whole part. The list of parts is read too, and is not charged. |
| A statement that was to be archived and could not be found was left out silently. | Writing the result fails. |
| The tests of connections, of the budget and of memory had become weaker. | They again show that a connection within the limit survives, that a place comes back, and that the total holds, also past the grace. |

**Left open: the elector is not deterministic**, though the library says that it must be. A server that skips a view names itself as its leader and proposes nothing. It then
casts only votes that Simplex allows in any view, so we see no danger to safety, but a new version of the library must be checked for this. We found no permitted means that
also keeps a stalling leader cheap. These were weighed on paper only.

| Option | Why not |
|---|---|
| Refuse a suspended leader's proposal | The library asks only once there is one. A liar that votes but never proposes would cost 1.2 s in every round of turns. |
| Drop its messages, so that the library takes it for silent | That takes 3 s, and loses votes that are needed if it is honest. |
| Sign the vote to skip outside the library | The library would not know of it, and might vote to finalise the same view. |

The clean fix is a call in the library that expires the current view.

# The fifth review

While the solver, the engine and the charter were being rebuilt, one model that wrote none of it took every change to a protocol, and everything newly opened,
before it was merged. Each was read as code, by two rushing servers with any firms and former operators. Unless a test is named, an attack was made on paper.

## Findings

| Change | Attack | Fix |
|---|---|---|
| Replacing a server | **A break.** The former operator and two liars are "three peers that list a snapshot". They give a server that slept through the change a true position, with the firms' keys swapped for theirs. It then hands them its seeds of every new book. | Before it restores a snapshot, a server asks afresh, and needs four peers in its own epoch. |
| | A server that has applied the change, but not yet restarted, serves the former operator new seeds. | It gives peers no seeds in that state. |
| | A lying leader logs a readmission signed under the old charter, so that a laggard seems to know of the change. | Entries name their epoch. |
| | In the design: nobody could see when a former operator stops counting as one of the two; its votes outlived it; two keys of one seat made two receipts; a longer retention admitted a book whose missed run was erased. | All were closed before the code was written. |
| Refreshing the seeds | **A break.** Erased seeds are zeros. A firm deals zeros as its seeds, every server takes its book for erased, and no run begins again. | A deposit with any seed of zero is refused. |
| | A server that has erased is broken into, and asks one that lags for the old seeds, as if to repair them. | None. Every server counts against the old seeds until all seven have erased. |
| One connection for each peer | A liar grants endless credit and stops reading. Our queue for it then grows without bound. | Credit for what has not left is not believed. |
| The timetable | One late night of the honest five never expired. Liars could then have `status` name two honest servers for good, and keep that committee out. | Only lies name a server, and a committee that finishes on time is forgiven. |
| | A complaint that accuses nobody counted against a whole committee, and expired. So liars could spoil 20 committees again every 30 runs. | It counts against the complainant. |
| | Liars load the honest servers while those measure their links, or merely send them nothing, and so loosen the timetable. | **Open.** It costs time only. |
| The firm in a browser | A book was sent before the browser had stored it. After a crash, the forgotten book could overtake the next. | It is stored first. |
| | One caller floods an operator's web server, whose address all browsers share. A WebSocket's buffers are outside the budget. | **Open**, and documented, with limits for that web server. |
| Older books checked in the background | The first start on an older store took every seed for an orphan, and overwrote it. | Such a store is refused. |

## Found sound

| Change | What was tried, and why it fails |
|---|---|
| A forest's Euler tour, opened under random names | Parents that form a cycle, by a wrong solver. A guard keeps a parent only if it is strictly higher, so the tour is one cycle on every input. |
| `Partition::by_label` | Equal labels, to make the sort tie. Each row ends in its own number. |
| Routes that run backward | Errors in the tags alone or in the probe alone, and errors on the far side of the folded permutation. Each meets the other vector, and σ₁₀, u₁₀ and w₁₀ all move with P. |
| A coin and a comparison in one trip | Learn the coin from one member while another still waits. The first one's hash left before its share, and all three then abort. |
| Both verdicts in one trip | Use wrong outputs of one check to put data into the other. Each needs only that its inputs are well formed, and all comparisons come first. |
| Long openings from three shares | A lone king, with a stand-by. Its two senders share a pad. |
| The solver's coins, pooled from the books' seeds | Grind one's own seeds; make two pairs' seeds equal; abort and draw again. One honest book fixes the seed that the two lack. |
| Rings by pointer jumping | Priorities or books that make a route no permutation. Marks are a partial matching for any priorities, and a link needs a mark at both ends. |
| Netting between pairs | Books out of order, to break the merge. Such a side matches nothing. |
| Opening whether a night is balanced | Abort after the verdict, to have it drawn again. It follows from the books and the coins' seed alone, and must stay so. |
| The auditor's tighter bound; two routes to complete a permutation | Values that steer a route. Destinations still come from bits alone, and the way back opens nothing. |
| Suspending a firm | Set off twice after readmission; hide a new key in a suspension. The book is still caught up, and signers check for the exact successor. |
| Older books checked in the background | Have a book erased between its write and its admission, or a seed's record used twice. Both are ordered by one lock, and a record names its book. |

**A wrong finding.** We reported that anybody could learn of a suspension, on the word of a page that called a firm's record public. The code had long asked for an operator's signature.

# The sixth review

The last changes came quickly: some 130 commits after `5f20a97`. One model that wrote none of them read them as two rushing servers with any firms, as a supplier who
writes part of its customer's files, and as another page on the firm's disk. It also read the firm's page and its client whole.

It found no break of the computation, the log or the stored seeds. **Every finding was in the firm's client**, and four of them touched a promise or a firm's key.

## Findings

| Finding | Fix | Test |
|---|---|---|
| **Any other HTML file on the disk could take a firm's key, or plant a firm.** Chromium gives all such pages one IndexedDB, and our password was optional. | A password of 12 characters is required, and no plain record is read. Setting up clears the store. | `from-disk.js` |
| **A firm that joined compared only the charter's id.** That is the hash of the founding terms. So an old copy passed, and so would a history forged with five former operators' keys, whose servers would be sent all 21 seeds. Renewing a charter already compared more. | `init` and the page show the digest of the whole history, which operators publish after each amendment. | `cooperative/amendments.rs`, `from-disk.js` |
| **After a failed sending, the page showed the changed list under "Saved".** A firm could withdraw a bill, pay it, and have it set off too. That is against promise 1. | A mark is written before any change and cleared after five receipts. The page warns until it is sent again, and `status` uses the same mark. | `client/nights.rs`, `from-disk.js` |
| **`watch` showed the servers whether its firm had had a setoff**, against promise 5. It ran the firm's mail command only then, and waited for it before its next request. | It sends and hangs up before it tells, and its rounds begin at fixed times. Our first fix only changed the order. A second model found the seven connections still open during the command, so that the hang-up told as much. | `cooperative/taking_part.rs`, for the order and the connections |
| Recovery dropped a firm's padding, without a word on the page. Its next book showed its true size. | The padding is in the book's backup. | `client/nights.rs` |
| A supplier whose name or number held the line that precedes a notice's proof made the page refuse the whole export, as a false notice. Paid invoices then stayed in the book. | A notice is known by its first words. | `notice.rs` |
| With four servers up, the page said that none answered, since all four were paused. We saw that in a screenshot. | Paused servers count. | `from-disk.js` |

Two first plans were dropped. Taking the padding from the newest book's shape needs no new field, but a shape does not show a floor that the firm is above. Comparing the list with the
last saved book, as `status` did, misses changed pay days and choices, and has nothing to compare with after a recovery.

**Left open.** Another local page can guess at the password offline, and can delete or put back single files, such as an old charter. The firm's own habits, and the time that its client
computes between requests, [can tell servers something](../../docs/threat-model.md#to-any-one-or-two-servers). A PDF that is compressed once can still grow a thousandfold.

## Attacks that failed

On paper, against the code, unless a test is named.

| Change | What was tried, and why it fails |
|---|---|
| The debtor is told only where a flow ended | Hostile orders, and one name under several priorities, to make two statements differ or void the night. Only one copy matches, and ranks within a book differ by less than their bits hold. A new test in `clearing/options.rs` passed 400 seeds, and keeps 20. |
| Reasons | Be told without consent, through padding, a dropped slot or a malformed side. Padding never consents, and the others have keys of their own. |
| Notices | Count a setoff twice by repeating a name; mix slots; read other lines with two servers' seeds. Each run's setoff meets one slot, leaves name their slot, and a salt takes a seed that the two lack. |
| The list of members | Two liars add or hide a member. Three answers must be alike, so they can at most join an honest server that lags. |
| Rows returned to each lane's trio | A word shared by two portions; a pad used twice; a two-faced king. Other rows are cleared after padding, each portion has its own keystream, and the trio's transcripts cover the answer. |
| Beneš networks | Stale bits of the reused window. They stay beyond the last row, which `collect` clears. |
| Checkpoints in a few openings | Open before the check; unmasked bits between parts; a mask used twice. Each opening verifies first, tails are zero, and a label names part and sealing. |
| More batches waiting for a checker | A verdict before a batch is checked. The claim comes from the same queue, behind all of them. |
| The tour with one route fewer | The solver's arguments, to make the places no permutation. The guard is unchanged, and the new carry has room for a whole group. |
| The solver's new stages | A new opening. There is none: the solver cannot open, and `Leak::Settled` replaces `Leak::Balance` under the same count. |
| Seeds stored apart from books | A write that races a refresh and keeps its seeds. The state's lock is held while it is queued, and the scrub waits for the queue. |
| Versions | Split old and new servers by a command or a snapshot. All decode only up to the version in force, which changes between blocks. |
| The log's pace, and its messages without answers | Stall an idle log; gain places on a connection. Two liars' empty blocks cost about a second each, and each message returns only the place that it took. |
| The timetable, the pacer and the forecast | They read only the public shape and clocks, and decide only time. |

**Not read:** the arithmetic of the solver, whose result the last check does not trust; how Beneš networks are routed; the scheduler and fusion of `circuit`; the link probe and the rules for
slow committees; the Python module; the simulator, the models and most tests; and all libraries. What changed between `3c8cc55` and `5f20a97` outside the firm's client was left to the fifth review.

**On the final code,** `d13684a`, two checkouts in different folders of one machine built the same page, with the SHA-256 `531c921d…27c9d925`. `tools/browser-test` passed at its first run: 12 steps through `firm ui`
in Chromium, and 14 from disk in each of Chromium and Firefox, with no serious finding by axe. We also read the last changes to the connecting of a committee and to the ending of bans, which decide only time.
