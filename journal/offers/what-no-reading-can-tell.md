# What no reading can tell

10 January 2027. We went through the ways that remain to settle a debt twice. For each we looked for a sign in the files that could stop the offer, as [in the others](paying-once.md). These verdicts are argued, and nothing here was built.

## No program could

| Case | Why |
|---|---|
| [A debt is billed anew](../bugs/debt-billed-anew.md) without a credit note, at another amount, a month later, or after the paid one has left | Both firms state a new debt, in the very files of new trade. Only a question for each new invoice would stop it. |
| Under a charter before version 3, [a withdrawal is refused](../bugs/servers-refused-a-withdrawal.md) or undone | Released servers and programs do that. A later server that judged otherwise under the same charter would split the log. The amendment is the fix. |
| [Tryton without our module](../bugs/stock-tryton-books-some-imports-wrongly.md) books a statement twice | None of our code runs there, and it checks no reference. The manual offers no such import. |
| [A paid bill without a date returns](three-ways-to-settle-twice.md#a-paid-bill-that-returns-after-a-month) after its bar had no room | A backup of fixed length cannot hold all bills. It waits, and gets no figure, until a person confirms it. |
| After a restore, a firm confirms a bill that a lost run had set off, or both partners missed that run | No copy has the run. The firm is [stopped and told first](paying-once.md#a-restore). |
| A ledger proposes a non-member's debt again with another amount and other numbers, or a month later without any | So does one with a new debt, or with rent. |

## Only a question to nearly every firm could

An ordinary file has the same form as each of these. So a question would go to firms that have no such fault, and stop the stored layouts of those that send unattended. That is a choice, and no proof, so they stay among the open bugs.

| Case | The question would be about |
|---|---|
| Two new invoices of one amount come together | Each such pair. [A patch](../bugs/debt-billed-anew.md#two-that-come-together) has it. Both firms must list both numbers. |
| [A sentence in unlisted words](../reading-files/whole-headers-and-one-question.md#what-remains) says that a row is paid | Each new wording of a memo |
| [A scale in an unlisted language](../bugs/a-titles-own-words-are-not-understood.md) is one of several headings | Each heading, so each supplier's name |
| [Past due dates are headed "date"](../bugs/unlisted-due-dates-and-instalments.md#what-remains) | Each layout with one column of dates |
| [A credit has an unlisted series](three-ways-to-settle-twice.md) and no sign | Each supplier's series |
