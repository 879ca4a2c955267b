# Telling payments apart

10 January 2027.

## The problem

[A check of the rule](../checks/check-of-the-rule.md#what-is-left) and [a reading of its tests](../checks/reading-the-changed-tests.md#what-was-wrong) left three ways in which a paid bill stayed on offer. In each the program knew less than the firm's files had told it. The tests are in `scenes/entries.rs`, and nine of them failed before.

## Equal payments

Two entries with one day, amount and text were one, unless their statements came together. Now the sheet keeps, for each payment, how each kind of message has called it: by the bank's reference, or else by the id and page of its statement. The firm's own account is part of what must be equal.

| A second entry that looks like the first | It is |
|---|---|
| From another account | Another |
| In the same kind of message, with the same reference | The same |
| In the same kind, with another reference, or without one in another statement | Another |
| In another kind, such as a camt.053 after a camt.054, or booked after it was pending | The same, once. A second from that kind is another. |

| Option | Verdict |
|---|---|
| The reference in every id | A camt.054 and its statement would stop the account for each payment. |
| A hash for each sighting, and a count for each source | The backup forgets old hashes. If it lost a count and kept the payment, a second payment would pass for the first. One record is forgotten as a whole. |
| Two statements whose periods cover the day have the same entries | A guess that explains: a bank may give each of a day's statements the whole day. So overlapping statements without any references now stop the account. |

Credit notes had the same fault, and a worse one that the new test found. Their id had no party, so the note `G1` over 200.00 of a second supplier passed for that of the first, if neither named a bill. The id now has the date and both parties as the note writes them. Within one format, a note's reference is its whole text without white space. The file's bytes lost, since a PDF that is downloaded again may have others.

**What has no fix.** A camt.054 tells of one payment, and a statement of that account has one equal entry under another reference. That is the usual history of a single payment. It is also that of two, if the bank sends several statements a day and the one with the first is never given. The files are the same, so a stop would hit every payment of such a firm. A `known bug:` test has it. Gaps in the statements' numbers could show that one is missing, but we do not follow those.

## Invoices that come later

A payment that fitted bill 20003 and also quoted 20004 did not stop that, if its e-invoice came after the statement had gone.

| Option | Verdict |
|---|---|
| A mark for each unknown word, as for a note's numbers | Dates and customers' numbers would fill the backup with marks. It also misses `RE 2027 8`, which is three words. |
| Stop all later e-invoices after a text with any other digits | Most real texts have some. |
| Keep each run of words | About 300 for a text of 140 characters, [by calculation](evidence-only-stops.md#options-that-lost). |
| Keep the groups of digits, and hold back a number that has no others | Chosen. It is linear in the text, and what recurs is kept once. |

The last group of each invoice that was named is not kept, so a plain text costs nothing. The amount is kept too, unless it is just that of those invoices. Each is a hash of four bytes with its day, for 180 days. A text with over 32 stops its account's later e-invoices instead, and what a full backup forgets stops its side's. The shape does not count them.

The invoice only waits, since a date in a text may spell a short number. We have no real statements by which to count that. It is still missed if the text has only its payment reference, or its number has no digit.

## Remainders

The reader guessed by the remainders that its computer had fetched. It cannot wait for the fetch, since servers could then time the reading. So the reader now knows no setoff at all. It hands on each entry's amount, also of those that it passes over, and the rule compares that with the remainders when the book is saved. That is one pass over the rows, like the rule's other steps.

We expected one case, the mistyped number. The same fault hid a remainder that went to a payment service, and one that was netted.

The reader still compares amounts as issued, which the rule now does too. Its own tests judge those guesses, so they were left there.

## What it costs

We played [the firms' lives](../checks/lives-of-firms.md) before and after, with `FIRMS=30 SEEDS=1..3`. The firms answer each wait weekly. For the first row we changed that measurement's habit to `Files::Bank`.

| Cleared of the ideal, in two economies | Before | After | Confirmations, both times |
|---|---|---|---|
| E-invoices and bank statements | 87.6%, 95.1% | 87.6%, 95.1% | 1,149 and 965 |
| E-invoices alone | 93.2%, 95.2% | 93.2%, 95.2% | 779 and 610 |

Their entries have references, and no digits but an invoice's number. So this shows no harm to plain histories, and says nothing of the false waits that real texts cause.
