# Replacing a firm's record, and what a signer checks

Three operators enrol a firm or replace its key, and two may lie. So one honest signer is all that protects a firm, and it must be able
to check everything that it signs. A review and a trial by the guides showed that it could not.

- A record carried a generation, chosen by the proposer, and the higher one won. `charter sign` neither showed nor checked it. Two liars could
  get a wanted key change signed at 2³² − 1 and keep the file. After that key had been stolen and replaced they could submit it, and no
  record could ever follow.
- The quota was not checked either.
- Of a long enrolment the signer saw 20 firms, and signed all.
- `replace-key` with a mistyped id enrolled that id, said "Done", and left the stolen key in force.

## Which record wins

| Option | Why not |
|---|---|
| Keep generations, and have the signer compare one with its clock | A kept proposal a little ahead of the clock still beats a replacement made meanwhile. |
| The generation must be the present one plus 1 | Sound if the signer looks it up. But it binds the signature to a number, and not to the key and quota that the signer was shown. |
| A proposal expires | It needs a clock in the ledger, and leaves a window. |
| **A record names the hash of the one that it replaces** | Chosen. It is a compare-and-swap: a proposal dies with the record that it names, and every record can be replaced. |

The hash covers the record's own link, so going back to an earlier key revives no proposal. The ledger still counts generations, to tell
which key signed a book, but nobody chooses them. A replacement for an id that is not enrolled names a record that is not there, and does nothing.

The price is that proposer and signer must learn the record in force, so `Request::Member` gives it, and they wait for five alike. The signer
has to ask for itself: a liar could otherwise name a record that it expects to be in force later. The request needs no signature, since a proposal
can be made and read without a key. It makes a firm's public key and quota public. Whether an id is enrolled already was, by the refusals.
Only these two commands use it, because a firm that looked up its partners would show a server whom it trades with.

## What a signer checks

Showing all 400,000 lines lets nobody check them, and a prompt would be answered with yes. So the signer states what it means to sign, in the same way as
the proposer did (`--firms`, or `--id` and `--firm-key`, and `--max-slots`), and the tool signs only if every record is one that it would have made from that.
One signature covers up to 4,096 records, so a proposal with one bad record is refused whole. There is no flag to sign unchecked.

Nothing can stop a signer from using the proposer's file as its own. A proposal to close or abandon a run is one line, which `sign` without `--key` shows, and is
not compared with anything. It is refused if the signer has named firms.

`crates/gridlock/tests/cooperative/founding.rs` plays all four faults.
