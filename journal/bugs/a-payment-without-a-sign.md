# A payment or a credit without a minus sign left its invoice in the book

**Fixed.** Found by a review of the fix for [paid rows](a-paid-row-left-its-invoice-in.md), on real servers at `cb91d9b`.

**How it showed.** A list had a bill of 1,000.00, and under its number a row of the type Payment or Credit Note, also with 1,000.00. The bill was set off. With -1,000.00 it was left out.

**Cause.** Only a negative row counted as a deduction.

**Fix.** A row whose type says so counts with either sign.

**The test** is `a_payment_or_a_credit_under_an_invoices_number_counts_with_either_sign`.
