# A short list of amendments is taken for the whole

**How it showed.** Only by reading the code. An operator's command can go on with a stale charter, and be refused, if three servers have enacted an amendment but do not yet hold its certificate.

**The cause.** `follow_amendments_of` stops at an answer that is not full. Asking again until an answer adds nothing should mend it.

**Open.** No fix was tried, and there is no test yet.
