# A charter pins the servers, and three operators enrol a firm

4 January 2027.

**The problem.** Whoever decides which key is a server's or a firm's can read books. So fewer than three operators must not be able to abuse that.

**What we chose, and why.** A public charter lists the servers' raw keys, and TLS pins them. A firm's record takes three operators' signatures, since three can pool their seeds anyway.
They sign batches, so 400,000 firms take 294 signatures and not 1.2 million. [An amendment](amending-the-charter.md) is certified by five servers, after the block that enacts it.

| What lost | Why |
|---|---|
| Web certificates; a private authority | One authority could pose as three servers, and receive all 21 seeds. |
| A registrar of firms | It could give itself any firm's key. |
| The old key signs the new | It does not help with a lost key, and hands a thief the firm. |
| A charter that never changes, which we built first | One lost key meant a new cooperative and 400,000 enrolments. |
| The proposers certify an amendment | A liar could fork a client with a proposal that was dropped. |

**Today** it stands. A client trusts a charter for 300 days, so only two operators can be replaced in a year. See [amendments](../../docs/amendments.md).

## The trials

- [Who is who: the charter, TLS keys and enrolment](identity-and-enrolment.md)
- [Amending the charter, and replacing an operator](amending-the-charter.md)
- [Replacing a firm's record, and what a signer checks](replacing-a-record.md)
- [Suspending a firm](suspending-a-firm.md)
- [A million members](a-million-members.md)
- [Defaults that lost or leaked](safer-defaults.md)
