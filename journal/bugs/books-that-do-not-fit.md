# Books could overfill a run for good, and shut out honest ones

**How it showed.**

- One firm padded a book until servers ran out of memory. The operators abandoned the run, suspended the firm and cut its quota and the cap, and every later run died too.
- A book with an account for every slot took 556 bytes of live heap a slot, where a market's took about 200 (measured on `07b5525`, with 2 million slots). The cap and the forecast counted slots alone, and a run could reach twice the cap.
- After 257 of 4,000 firms had saved padding, an honest book of 199 invoices was refused, although its quota was a million.
- An expired book of a suspended firm went on filling `max_kept_megabytes`.

**The cause.** Quotas promised far more than there was, and the room went to whoever came first. Nothing but its own firm could take a book out of the runs, since each abandoned run prolonged it.

**The fix** is in `crates/rules/src/state/room.rs`.

- Every quota is reserved, in memory and on the disk. Enrolments and amendments are refused for want of room, and books within their quotas are not.
- A firm without a quota of its own gets an equal share of a part of the rest, and [more while room is spare](default-quotas-refused-honest-firms.md). Shares shrink only by the operators' acts, and never below a standing book, since that is saved.
- A book counts as `SLOTS_AN_ACCOUNT` slots for each account of its larger side, if that is more than its slots. The weight is the ratio of the two figures above, rounded up.
- One missed run adds nothing unless the old book is larger, and each further one adds the mean of the two books. [A second night](../join/a-second-night.md) measured the first, and calculated half of the second.
- A quota or `max_book_slots` that is cut below a book ends it from the open run on. The firm's account lists such books, so that its client does not miss their statements. A suspension still ends no book.

The 28 GiB of the default cap are the forecast's formula, which was fitted to a market. No run of hostile books was measured at full size.
By calculation from generated economies of 400,000 firms and 12 million invoices, a `market` counts for 27 million slots, and a `spot`, with one invoice a pair, for 54 million. In the first, 19,000 firms need more than 180.

**What remained,** until [the catch-up read from the disk](a-firm-left-the-waiting-runs.md). No reservation covers a queue of any length. Behind two or more unpublished runs, a book may need more than its quota for its catch-up: behind two, if it fills over half. It then needs spare room, and is refused if there is none.
Room runs out if books with their catch-up fill the run, or if the operators have promised it all as quotas. `a_book_within_its_quota_is_taken_however_many_closed_runs_wait` was expected to fail.
A firm may have had another book in each waiting run, and each holds setoffs that the new book needs, so no rule of admission can bound that. A catch-up that read one old book at a time from the disk would.
That changes how a run takes and checks its input, and was not built at first. The catch-up's own tables are in batches already, so it is the input that grows.
We tried admitting such books regardless. `whatever_happens_the_sums_are_right_and_a_run_fits` then found runs over the cap, which is the first bug of this page, and worse than a refusal.
Reserving twice each quota would cover two waiting runs and no more, and by calculation a month end would then not fit. Until the runs are published or abandoned, a refused firm's earlier book stands, unless the operators [end it](../../docs/enrol-a-firm.md#end-a-firms-book).

**Why no rule of the log mends it.** Behind *k* closed runs, a firm may have had *k* books with no invoice in common, and its new book may list any of those. Servers cannot see which, so the run must read all *k*.
Admitting the book and leaving it out of a full run does not help, since it needs the same *k* in every later run.

What would mend it is a catch-up from the last book alone, whose statement would have to give all that was set off since the run that the firm accounts for. The client would then have to hold back, always, any invoice that an earlier waiting book had and the last one lacks.
That changes the circuit, the client and the charter's version together, and a mistake in it settles a debt twice. It is not built.

`max_run_slots` counts for 400 million at most, since the circuit numbers the words of its input in 32 bits: `max_run_slots_counts_only_as_far_as_the_circuit_can_number_its_input`.

**The tests** are in `crates/rules/src/state/tests/room.rs`, and `a_cut_quota_ends_a_book_and_its_firm_can_come_back` uses real processes. They replace those of the earlier rule, most of which asserted that books within their quotas are refused.
