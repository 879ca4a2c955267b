# Telling a firm why an invoice did not take part

The problem: of 16 ordinary mistakes of number and amount, 12 still leave the invoice out, and the statement shows 0.00 just as when there is no circle. But promise 5 gives a firm only its setoffs.

The join already sorts by the invoice's name and compares amounts afterwards. So "same name" and "same name and amount" are two halves of one comparison that it makes anyway. Each slot gets a secret bit of consent, and two spare bits of a statement's line carry
the answer. By count that is 3 gates and 2 permuted bits for each slot, about 15 gates an invoice or 0.02% of a night. A test holds it under 1% of the join alone.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where consent lives | A bit in each slot | A public flag of the book | Servers would see who consents, and a partner could tell "does not tell" from "not found". |
| Whose consent | The other firm's alone | Both | The one that is told gives nothing away. Requiring both costs a gate and protects nobody. |
| "Not found" | All bits zero | A code of its own | It must look like no consent, and then a statement without consent is bit for bit as before. The client prints it only for a firm that has asked for reasons. |
| A slot that has dropped out | A mark in the key | A mark beside the amount, as self-billing had | The partner would have been told that the amount differs. |
| Differing amounts | Excluded whole, as before | Setting off the smaller | That would cure all four mistakes of amount, and break promise 2. |

Padding never consents, since it takes the last partner's name, and that partner could count it. We missed that an invoice held back for a doubtful amount must not consent either: the hostile review found that its partner would have learnt of the doubt.

The 16 mistakes and a control now end as 5 matched, 4 with another amount and 8 not found, on both firms' statements (`cooperative/taking_part.rs`).
