# The join, and clearing accounts rather than invoices

## The problem

Each invoice is in two books. The servers must find the pairs on which both firms agree, and end with a
secret permutation between them, without learning which slots matched or how many.

Evaluating a keyed hash on shares and opening it would be cheap, but shows the number of matches. A sorting network on
26 million records makes about 160 compare-and-swaps for each. Shuffling first and then sorting by *opened* comparisons makes about
26 comparisons for each, and no swaps. It leaks nothing as long as all keys are distinct.

## First version (commit 572fe4a): 8,034 ANDs an invoice

The name of an invoice is 192 bits. We sort on a random linear hash of it, which costs no gates, drawn by a coin after the
books are fixed. The key was 80 bits of hash and 25 of position, to make duplicates and padding distinct.
The solver ran on invoices.

## Second version: accounts

A pair of firms has about 2.5 invoices in our economies. Clearing their sum is the same problem with fewer edges, so the circuit now
merges each firm's slots by counterparty, solves on those *accounts*, and spreads each account's setoff over its invoices at the end.

| market, 4,000 firms, same solver | join | solver | ending | in all |
|---|---|---|---|---|
| on invoices (`baseline`) | 8,118 | 225,700 | 436 | 234,254 |
| on accounts (9b0cdbe) | 8,150 | 117,086 | 2,231 | 127,468 |

The price is one more public number for each side of a book: its count of partners, rounded up. A firm that minds can
claim an account for every slot (`gridlock firm padding --hide-partners`).

The join grew by the merging and shrank by as much, because of one rule: **each side of a book must be strictly
ascending** by counterparty and reference. The circuit checks that, and ignores a side that fails. The rule buys three things:

- Keys are distinct without the position, so the sort compares 73 bits and not 105. A malformed side gets its slots' numbers hashed in.
- A counterparty has one account, so the accounts' links are one to one whatever a hostile firm sends.
- Both firms list an account's confirmed invoices in the same order. Each can spread the setoff for itself, and no
  permutation between invoices is ever set up (about 900 ANDs an invoice saved).

What we gave up for the last: "oldest first" would need both firms to agree on dates. A reference's tag
begins with its digits instead, so the lowest invoice number goes first. And the final check tests bounds and
balance for every slot, but that both sides hold the same figure now follows from the construction and is tested, not checked
in the circuit.

[Since then](../offers/longest-overdue-first.md) the creditor's due dates decide, and the debtor is told where each flow ended.

## Smaller choices

| Choice | Alternative | Why (estimates, in ANDs an invoice) |
|---|---|---|
| Sort a sample, split at its medians | Plain quicksort | About 26 comparisons a record against 31, and half the levels. Each level costs a verification. |
| 72-bit keys | 80 | A collision, once in 20,000 years of nights, delays one invoice by a night. 48 more bits, not sorted on, rule out a false match. |
| A compaction network within each book | Two more secret routes | 1,600 against 2,100, and no 26-million-row permutations to set up |
| Pair off unlinked accounts in order | One involution on both sides | Most exchanges go one way, and would cost double |
| Sort invoices | Sort accounts, then merge within each | Where a debtor's receivables begin is secret, so the merge is no cheaper |

## Night after night

A statement holds each slot's open amount and setoff, so it *is* the state that is carried forward. A
standing book takes its amounts from its last statement. A new book that ignores published runs meets
each statement that it missed in one more sort, by the same routine as the join, and the setoffs found are subtracted. That sort
covers only the firms that are behind, which is public. [It has since become cheaper](around-the-solver.md), as have the join and the ending.
