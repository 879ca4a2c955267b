# A column counts by its whole header, and all marks are one question

2027-01-10. Inputs and reviews here are a model's.

## The problem

Made-up exports in the layouts of thirteen ledgers showed eleven kinds of misreading at `3c86571f`. Most had one cause: a listed word was looked for anywhere within a header, and could then *excuse* its column.

| Header | Word found | What happened |
|---|---|---|
| `S/H Saldo` | `SALDO` | A credit was sent as a debt. A run set off 1,071.95 where 833.95 was owed. |
| `Fällig ohne Skonto` | `SKONTO` | The due dates were dropped, so no bill ever dropped out. |
| `Imposta (totale in euro)` | `STATO`, across the gap | Each VAT amount was an unknown status, so each new bill stopped the sending. |

And each value of each doubtful column was a question of its own: up to 14 for ten rows.

## The rule

- **To be passed over, or read as due dates, all of a header must be understood** (`table/headers.rs`). It must split into listed words, which may run together and have endings.
- **One word within a header can only raise a question.** It no longer matches across a gap, unless it begins a word.
- **An answer that a value is no debt is obeyed under any header.**
- **All unanswered marks of one side are one question** (`table/questions.rs`). The firm names those that mark a paid, void or credit row, and calls the rest debts. The answer is stored as one more `meaning`, so the settings' format is unchanged and old answers keep their meaning.
- **Of several columns of dates, only the likeliest is asked about.** After a "no", another is only if its header or its days look the part.

As a question now costs little, a label that all rows of one firm have is asked about too. That was a known way for a paid row to be missed.

## Options

| Option | Why not |
|---|---|
| Ask nothing about unchosen columns, and delete the lists | About 800 lines fewer. But a row with `Paid: Yes` is then sent in silence unless somebody maps that column, and stored mappings have not. |
| Ask about every unchosen column once, and delete the lists that excuse | Never silent, but every stored layout would stop once under `watch`, and an export with only a town and a memo would get a question. |
| Ask nothing where the amount is the open one | That rules out paid rows, but not credits without a sign. `príkazom`, `inkasom` and `Lasku`, `Hyvitys` have the same form. |
| One answer for a column, whatever it comes to hold | A ledger's first credit note would go out as a debt. So this holds only for a column of words whose header names no type or status, where the firm has seen two values and called all debts. |
| Put the sign into the same question | One question fewer, but a careless "the rest are debts" would turn every bill into a credit and the reverse. |

So the lists stayed, merged by what they mean, and this change added lines where we had hoped to delete them.

## What else was mended

- **Sums** are found by their amounts: a row with no number or day of its own that equals the rows since a heading, a sum or another firm. A row that speaks of a payment is never one, since a payment for all of a firm's bills has that form too.
- **Signs are turned for every row,** not only for bills. A blocked bill in a ledger with negative bills had kept its sign, and became a refund of 2,743.90.
- **`1,890.40 Cr`** is read as a mark. Taking `Cr` for a minus would have sent a list of only advances as debts.
- **`Partially paid`** is a debt without a question only where the amount's header says that it is what is open.
- **An unknown type that is no debt lowers its account** also where another row has a sign. Each row says whether it was read by a guess, so that such an account shows no refund.

## Wrong guesses

- Letting short links and endings stand anywhere made `Due` into `du` and `e`, so `Due date (no discount)` was "understood" as a discount's date. Links must now be whole words, and endings follow a word.
- Letting a balance stand beside a tax excused `Balance incl. VAT`. An older test caught it.
- Calling a known credit "no debt" had always lost it. That only showed once one question invited the firm to name credits.

## What remains

- A sentence in a note is read only by its listed words, and [so is a row's number](rows-that-may-be-anything.md#what-remains).
- Titles, the sign, due dates and the order of dates keep their own questions. A list with all of them in doubt gets more than two.
- A lone column of past days headed "date", and an unlisted unit among headings that are towns, have the same bytes as ordinary files that must be read without a question. The rule does not reach them.

The tests are in `crates/bookkeeping/tests/ledgers.rs`.
