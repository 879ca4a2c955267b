# Servers see each book's rough numbers of invoices and partners

**Open.** No fix was tried.

**How it shows.** A book's shape is its numbers of payables, receivables and partners on each side, rounded up by an eighth at most. Every server sees it, and the circuit follows it. The promise is that what two servers see does not change with other firms' inputs.

**The cause.** Padding costs time, so by default there is little. `gridlock-firm padding` lets a firm choose more.

**What would fix it.** Pad by default to a shape that follows from the firm's quota alone. Quotas are now [reserved](bug-books-that-do-not-fit.md), so such a run would fit in memory. But every run would be as long as the largest,
even in a cooperative of ten firms, whose equal shares are millions of slots. And one shape for a quota must allow for all invoices on either side, each with a partner of its own, which holds far fewer than the quota does now.

**The test** is expected to fail: `by_default_servers_see_the_same_shape_whatever_a_firm_lists`, in `crates/client/tests/client/main.rs`.
