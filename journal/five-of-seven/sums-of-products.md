# Sums of products

**The problem.** A run waits for its links, and a member uses two or three of its eight cores. What an AND sends is not the
product but the *reshare* that follows it. XOR sharings add without talking, so x₁y₁ + … + x_k·y_k could cost the traffic of one gate.

**A wrong guess.** We had seen this before and put it aside as small. It *is* small on a circuit that was written for plain ANDs: when we switched it
on, 4,000 firms went from 62,252 gates an invoice to 61,930. The gain came from writing the circuit for it. A one-hot multiplexer, a clamp or the
read of one slot in eight now costs only its outputs, which is most of how [the descent](../former-solvers/cheaper-descent.md) lost a third of its gates and
[the settlement](../former-solvers/a-cheaper-settlement.md) two fifths. The processor pays for every product, so `gridlock rehearse` prints both counts.

## How to check one

The [check of the gates](the-and-check.md) reads a batch as 64 rows, gives each column a random weight, and pins each row's weighted sum to what the gates claim.
The products of one gate must get the same weight, and no two gates of a row may. We built only the last of these.

| Where a gate's products lie | Verdict |
|---|---|
| In neighbouring rows, with any number of products in one batch | **Unsound.** A group of rows is then pinned only in total, and the liar picks the rest after it knows the weights. Groups of different sizes chain together, until errors in two plain gates of one column cancel. |
| The same, with a batch for each number of products | Sound. But five open batches in each of 20 lanes are about 1.5 GB more, and three products would be padded to four. |
| **In one row, in consecutive tiles that repeat their weights** | No new message and no new argument. Any mix of gates shares a batch. |

A tile is 32,768 gates. To pad each layer to whole tiles would have cost a small run, by our estimate, 16 s for nothing. So what does not fill
a tile waits in a *tray*, one for each number of products, and trays are emptied before any verdict.

## How a circuit asks for one

It does not. The compiler merges ANDs that are only ever XORed together, up to 32 (`circuit/src/fusion.rs`). The solver's source stays in terms of `&` and `^`,
and the clear backend counts the same gates. The price is that a handle which is still alive keeps its AND apart, so a stray variable can cost gates. It can never
change a result, and all members run the same code, so they agree.
