# Matching and importing

An invoice is cleared only if two books, kept by different people in different programs, hash to the same tags and
amount. The circuit forgives nothing, and by design nobody learns that a match failed. So every harmless difference must
be removed by each firm alone, and every doubt must be raised before sending, since there is no later chance.

## One spelling for a number

Fuzzy matching inside the circuit would multiply the join's cost, and was not built. The choice is of a normal form.
`tools/number-rules.py` retypes six made-up numbering schemes (5,760 numbers) in seven ways. The figures show what a rule
can forgive, not how often people do these things: we had no pairs of real ledgers.

| Rule | case | other separator | no separator | label added | label dropped | first zeros dropped | inner zeros dropped | numbers that collide |
|---|---|---|---|---|---|---|---|---|
| exact | 0% | 0% | 0% | 0% | 0% | 0% | 0% | 0 of 5760 |
| letters and digits | 100% | 100% | 100% | 0% | 0% | 0% | 0% | 72 of 5760 |
| parts, each without zeros | 100% | 100% | 40% | 67% | 100% | 100% | 100% | 0 of 5760 |
| parts, and a label before letters too | 100% | 100% | 40% | 100% | 100% | 100% | 100% | 0 of 5760 |
| joined, then without zeros | 100% | 100% | 100% | 67% | 100% | 100% | 0% | 72 of 5760 |
| digits only | 100% | 100% | 100% | 100% | 100% | 100% | 0% | 1032 of 5760 |

**Chosen: parts, and a label before letters too** (`gridlock_book::normalise_number`). No rule can forgive both
`2026-0012` = `20260012` and `2026-0012` = `2026-12` without making `1-1-11` and `1-11-1` one, so it is one or the other.

We first chose "joined, then without zeros", guessing that separators are dropped more often than inner zeros, and that the importer would report a collision.
A trial by the guide showed that to be wrong twice. `1-1-11` and `1-11-1`, of one amount and date, were "counted once", and with two amounts they stopped the sending,
which the firm could not put right, since the numbers are its supplier's. And the guide promised that zeros do not matter, while `2026-905` missed `2026/0905`.
A miss costs one setoff, and the firm can mend it by typing the number as it is printed. A collision loses an invoice or blocks a book. So now `20260911` misses `2026/0911`, and the guide says so.

We also weighed keeping the zeros out but the groups joined (`1`, `11` and `11`, `1` still collide), and sending each invoice under both forms (twice the slots, and it could be set off twice).
"Digits only" forgives most, but merges whole series such as `A-1` and `B-1`. A label is dropped only as whole words, so `NOV12` stays whole. What the guide calls one number is one:
a supplier with both an `INV-1` and a `BILL-1`, or an `S-1` and an `Š-1`, still gets a finding. A property test spells numbers in every way that the guide allows, and
checks that the normal form is the number that was meant.

Dropping inner zeros would have put `2027/1` before `2026/999` in the order in which setoffs are spread, so the tag pads the groups again for that.

Forgiving is safe for the other firm because a false match also needs the same two firms and the same amount, and then both have
confirmed that debt. The rule is part of the protocol, so test vectors pin it. Firm ids keep their zeros, and lose only
case, punctuation and national variants (`GR` for `EL`, Swiss and Norwegian suffixes, the old Belgian length). A mistyped
id cannot be detected, because asking a server whether it is enrolled would show who trades with whom. VAT check digits
would catch most such slips, and are not checked yet.

## Amounts: refuse rather than guess

Amounts go from text to whole cents with no float and no rounding. `1,250` is out by a thousand if misread. Three options:
take the machine's locale (the file may come from elsewhere), ask every time, or let the file prove its mark. We do the
last. One `19,99` settles it; with no proof or with conflicting proofs, the ambiguous rows are errors. `12.345` proves
nothing, though it cannot be cents with a point: it may be a price with three decimals. Xero writes four decimals, so
trailing zeros are allowed. Excel files are not read, partly because their readers hand over floats.

## Nothing is dropped silently

Readers turn files into records and judge nothing. One review applies the same rules to all formats. Every line ends as an
invoice, a finding, or a listed heading or total, and a property test damages the reports at random and checks that count.
Traps that shaped the reader:

- A stray quotation mark makes a CSV parser swallow the following rows into one cell, which then looks like a heading. An
  unquoted `1,234.50` reads as 1. Both are errors now, by counting quotation marks and cells.
- A supplier may be called "Total Energy". A row is a sum only if it also lacks a number and dates.
- A report's grand total is compared with its rows, which catches a cut file and most misreadings of ours.
- Xero's export repeats an invoice on each of its items. In QuickBooks, "Amount" is the original and "Open Balance" is what
  counts. In Xero, "Total" is the open amount in the aged report and the original elsewhere, so that layout needs its title.
- The side is never remembered with a column mapping. Payables and receivables often have the same headers.

The layouts' fixtures are our own, written from public descriptions and from memory. **No export from a live Xero or
QuickBooks account has been tried.** A layout that differs falls back on the user's mapping.

## Credit notes

Netting an unallocated credit against some invoice needs both firms to choose the same invoice, or neither matches. So
credits are left out and reported. In a folder of e-invoices that is not enough: both firms hold the same cancelled invoice,
it matches, and it is set off. So an invoice that a credit note or a correction names is left out too.

## Types, statuses and signs are never guessed

A row used to be an invoice unless its type or status held one of a few English words. Of 15 layouts that were tried, five went wrong with no finding: `dobropis`, Sage's `PC`
and DATEV's `S` were sent as debts, so was a voided row in a layout whose status we did not read, and of Odoo's signed amounts the bills were left out and the refund was sent.

More words would only move the fault to the next language, so the default is turned round (`ledgers/src/meaning.rs`). A row is a debt only if its whole type and its whole status are known to mean that,
or the firm has said so. Anything else is left out, and asked once, like a contact. Columns headed "Type" or "Status" are read even where the firm did not choose them.
An e-invoice's type code follows the same rule, so a pro forma invoice is no longer sent.

- An answer holds for one side, since `S` (debit) is a debt among receivables and a credit among payables. That is also why no short codes are built in.
- For signs we thought of following the majority of the rows. A small firm's file may well be one bill and two refunds. So in the firm's own columns a single negative invoice leaves
  that whole side out until it is answered, as does a header with "signed" in it. The built-in layouts write debts as positive.
- What remains: a credit that is positive, and is marked only in a column that was not chosen, looks like an invoice. It is set off only if the other firm sends it as a debt too.

## What real e-invoices showed

We read six invoices of the public XRechnung test suite, each in UBL and CII. Both syntaxes gave the same outcome for all
six: four usable, one payable to a third party, one whose seller has no VAT id. None gives its
buyer's VAT id, so e-invoices need the contact mapping as much as CSV does. A national tax number stands in the same element as the
VAT id, and only the scheme tells them apart. The invoice with another payee is left out, since a factored claim is not the
seller's to set off.

## Has the setoff been booked?

An export may or may not show last night's setoffs. If both firms resend stale amounts as current, they match, and the same
cents are set off twice.

Our first idea was to ask nothing, and send the smaller of the exported amount and the last remainder. It is wrong. Of 100,
let 30 be set off and not booked, and the other 70 be paid. Both ledgers show 30, which is under the remainder, and a debt
that no longer exists is cleared. No rule on amounts can tell this from a booked setoff and a payment of 40.

So the user says up to which run the files are booked, with no default, whenever a past setoff touches an invoice in them.
The answer is checked as far as it can be: an amount above the remainder refutes "booked", and nothing is sent. The
opposite error subtracts twice and only clears too little. E-invoices never show a setoff, whatever the answer.
`crates/gridlock/tests/firm.rs` plays this case against seven servers.

That check [later proved too strict on one side and too lax on the other](../offers/absences-and-wrong-answers.md).

Two gaps remain. If both firms falsely answer "booked" in just that case, nothing can notice. And a standing book knows
nothing of payments, so an invoice paid by bank is still set off unless one of its firms sends again. The page, the statement
and the guide all say so.

## Size

A CSV of 500,000 invoices (43 MB) took 3.0 s to check and 8.2 s to read, split and save with five receipts: one run each,
development build, seven servers on the same heavily loaded machine.
