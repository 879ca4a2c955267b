# When a reader cannot tell whether a bill is paid

## The problem

Models that tested the readers found over twenty files in which a paid or cancelled bill was read as open, mostly without a word. The cause was the same: a reader had two answers, and gave "no payment" for whatever it did not understand.

## What the third answer does

| Option | Verdict |
|---|---|
| An error, as an unlisted batch was | `send` then sends nothing, so the last book stands, with the paid bills in it. And wages stopped all sending. |
| Count the invoices as paid | Safe, but each needs an undo when the camt.054 comes an hour later. |
| Warn, and send | The bill is set off. |
| **Hold back the invoices concerned, and ask** | Chosen. They return by themselves with the missing file or the answer. |

Answers are meanings and contacts, so no stored format changed. For an export a question stays an error, since a row that is missing from an export counts as paid.

Each payment's evidence is now collected first (`bank/evidence.rs`) and judged in one place (`bank/weighing.rs`). Before, the first hint ended the search, so a like name hid an account, and a year hid an amount.

## A payment that matches nothing

It may be for any earlier invoice, and so may every power bill. The firm is asked once about each such party. The question was what to hold back until then.

These are open invoices that were sent, from made-up folders with log-normal amounts. No stranger's payment was for an invoice.

| Held back | 100 invoices, 10 strangers | 6,000 unpaid of 10,000, and 1,000 strangers |
|---|---|---|
| Nothing, as before | 100 | 5,969 |
| All that it would pay with up to 10% off | 79 | 27 |
| **All that it pays to the cent with 1, 2, 3, 5 or 10% off** | 100 | 5,689 |

The second was the first guess. It passed every test, since none had more than six invoices. Both also hold back for a like name, a short number, or the sum of a firm's invoices.
So a stranger's part payment leaves its invoice on offer until the answer. To hold back all that it may be for would be worse than the second row.

## Other wrong guesses

- A batch's sum took out an invoice of that amount, as a single payment does. That invoice then stayed closed whatever the firm answered.
- `ART`, for the German word for a kind, is also in `Part`. Words within a header must be long enough not to be there by chance.

## Published statements

41 sample files from three open-source parsers were tried beside one bill and one sale: `genkgo/camt`, `OCA/bank-statement-import` and `svapnil/iso20022.js`. The last has samples under the names of ABN AMRO, ING, Rabobank, Nordea and Goldman Sachs. None is in the repository.

| Files | Outcome |
|---|---|
| 21 | Read, and nothing is held back. ABN AMRO's had been refused for a batch of wages, and for one that it lists in another entry. |
| 11 | A batch is not listed, or an entry says nothing of its party or purpose |
| 7 | They say that they are page 2, and page 1 is missing |
| 2 | Refused: version 1, and a file without a statement |

They have no matching invoices, so they test the reading and not the weighing.

## Cost

`check` of the larger folder, with 5,000 payments, took 2.6, 3.3 and 2.1 s of processor time in a development build. In turn with that, the last release took 0.40, 0.42 and 0.39 s. The builds differ and the machine was busy, so that is an upper bound. A stranger's payment is now compared with every invoice. A hostile text takes 10 s a megabyte, since it is no longer cut.

An entry with no party and no text holds back all earlier e-invoices on its side, unless one has its amount.
