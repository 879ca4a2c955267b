# Formats and upgrades

**The problem.** Every record began with a version byte that had to be 1. A release that changed any format would have had all seven servers and 400,000 firms switch at one moment, and an old server took new data for damage.
[The rules](../../docs/upgrade.md) are the outcome.

Three things make this harder than in most services. Snapshots must have the same bytes on all honest servers, since three equal hashes attest to one. Hashes and signatures cover the encoding, and old receipts must still verify.
And a liar may send a new kind of command while half of the servers cannot read it, which would split the state.

| Option | Verdict |
|---|---|
| A self-describing encoding that skips unknown fields, such as protobuf | An old server would drop a field, and hash other bytes. Two servers would apply one command differently. |
| A copy of each type for each version, converted at a start | The usual way for a database. Here a signed value must be kept in its old form anyway, and a change deep in the state copies every type above it. Converting 12 million books would also break the 30 s of a restart. |
| Fields with a range of versions, and the version as an argument of `encode`, as in Kafka | Every place that encodes or hashes would have to know the right version, which for an old receipt is not the one in force. |
| **Such fields, with each value in the lowest version that holds it** | Chosen. The version follows from the value, so no caller changed. A field can never be removed, and a value with a new field is encoded twice. |

Only the last was built. Who decides when a version starts was easier. etcd raises it by itself once all members report it, but then one liar could hold it back for ever, and with a quorum instead nobody could go back.
The charter already had a version and a way to change, which clients follow.

## What we nearly missed

- The state refused an amendment whose version it did not know. An old server would have gone on under the old terms, beside upgraded peers. It now enacts it, and stops before that block is complete, so that it takes no snapshot there.
- Our first rule for a new variant was that it holds one new field, and means nothing if that is empty. A review broke it: a liar labels such a variant as version 1, so that new servers decode it and old ones do not,
  and inside a vote or a list no variant means nothing. A variant now has a wrapper of its own, with which both refuse it.
- Bytes of two versions can be equal, so a hash includes the version, except for the first.
- A mistyped version would stop all seven for good. Each signer's program asks the servers what they read.

## Measured

There is no earlier release, so the test's second build is this tree with a patch: a new command in the log, and new fields in the snapshot and in the record of nights. `tools/rolling-upgrade` plays five runs with 60 firms, of which two
have both releases in the committee. It passed at the first try, in 107 s. It does not change the circuit, which no test has yet done across releases.

## A fault of the test

On `c9407af` the rolling upgrade failed three times of three: the wiped server caught up from blocks, where the test demands a snapshot. The server was right, as its peers had only one snapshot and so still held every block.
The test enrolled 32,000 firms to cause two, which is enough only if the first comes almost as soon as it is due, at 4.2 MB. It came at 5.0, at the end of a large block, and the second is due only after as much again.
The test now enrols 64,000, which suffices wherever the blocks end. Its assertions are unchanged, and another model checked the change.
