# Paid bills that the readers still miss

**Found.** A model found these, in a check of the fixes to the readers. [The rest is mended since](marks-in-unlisted-words.md). In each, a paid bill is sent and may be set off.

## Paid rows of a table

| What was missed | Cause, in `table/marks.rs` |
|---|---|
| `Payment`, `Payment date` or `Amount received` beside `Amount due` | `is_amount_open` takes that amount to be without payments |
| `Payée`, `Payée le`, `Bezahlt abzgl. Skonto`, and "Paid" under `Days overdue` | A part of the header is in `OTHER_MATTERS` |
| `Soldée` | It has `SOLDE`, so "Oui" means open |
| A balance that is blank or `€ -`, or is headed `Balance at 08.01.2027` | A balance needs digits or a bare dash, and a header without digits |
| "per Lastschrift bezahlt" | Only a note's first two words count |
| Struck runs of rich text | The workbook's reader gives only a cell's own style |

**Fix.** A header that begins with a word for "paid" counts whatever follows. A cell that speaks of a payment counts under any header and at any place, unless the word before it denies that. `Amount due` no longer shows that payments are deducted, and a blank balance is zero. A struck run is marked while the workbook is unpacked, since the library gives no styles within a cell. `Paid to`, over names, is no longer asked about.
It costs one question for a payment beside `Amount due` without a total.

A model's check of that fix wrote some 130 further columns. About 40 open rows got new questions, and an answer about "we haven't paid yet" silenced a later "paid". Over 50 paid rows were still missed. A second fix took most of the first kind, and some of the second. **Lists of words cannot end this.** What is left to try is to ask about any unread column that repeats the amount in only some rows, whatever its header.

A lower `Balance` or `Outstanding` beside `Amount due` is asked about: `a_balance_below_the_amount_due_is_asked_about`. It costs one question if a running balance is below a row's amount.

**Tests,** in `unchosen_columns.rs`: `a_payment_beside_the_amount_due_is_asked_about` and `a_paid_row_waits_whatever_else_its_header_says`. Rich text has `nor_is_one_with_a_struck_run_of_text`.

## Paid e-invoices

| What was missed | Cause | Test in `unclear_payments.rs` |
|---|---|---|
| A payment service, answered as no member, pays a firm whose name is one word | `doubt_the_party` drops such names, and returns at `Party::Other` | `a_payment_service_may_pay_a_firm_whose_name_is_one_word` |
| An advance over the sum of two later invoices | It is compared with each alone | `an_advance_may_pay_several_invoices` |
| A batch without `Btch`, to `SAMMELUEBERWEISUNG` | `lists_all` accepts an unmarked entry before it looks at names | `a_payees_name_may_be_all_that_marks_a_batch` |

**Fix.** A name of one word counts if a number or an amount bears it out. A payment to a known firm is compared with each run of that firm's invoices, in their order of issue. Any subset would fit too often. A payee without an account, whose name says nothing but "batch", marks a batch. Each holds back and asks.
