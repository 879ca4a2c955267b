# Rows that lower an account were dropped, and void ones counted

**Found by** a model, in a test of the firm's side on real servers.

**How it showed.** A bill was set off on an account whose balance was nothing. Its credit was answered as no debt (`PC`, `S`), had a status such as `Unapplied`, stood in the other of two columns, had a contact without an id, or had a damaged number or date. A draft credit note, or a cleared payment beside its paid bill, showed a false refund.

**Cause.** Only listed types were credits, a type overruled any status, and a row that was left out anyway was not looked at further.

**Fix.** In `table/lowering.rs` a row that is no debt lowers its account, unless it is known not to: it is an order or the like, it is void, or the file writes credits with a sign. Those that are marked as settled do not if they come to just that firm's bills with the same mark. At first any such bill used them up, and a model's check found that an old one then hid an advance.
The other side of `Debit` and `Credit` is read. A credit's unknown contact is asked about, if its side has invoices. A damaged credit is an error and still counts.

**Test.** `credit_rows.rs`, and `a_credit_counts_although_its_number_or_its_date_is_damaged`.

**Cost.** An order under an unlisted type, in a file without signs, now holds back bills and can show a refund: "no debt" cannot say which it is. A contact with nothing but a credit needs an answer.
