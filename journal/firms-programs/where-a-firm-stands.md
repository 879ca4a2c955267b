# Where a firm stands

**The problem.** Models that tested `aeb6ae80` found a dozen ways in which one command said what another denied. `status`, `clients`, `watch` and each sending gathered their own facts, and each lacked some.

**The choice.** `Standing::of` in `bin/gridlock-firm/src/standing.rs` gathers all of them from the folder and one account of five servers. Commands only choose how to print it. It applies the queue once more after each sending. We did not time that.

| Question | Options | Chosen, and why |
|---|---|---|
| When is a warning shown, so that it may go? | Any command that prints it; only a sending that succeeds; a new command to acknowledge it | The second. A script may poll `status` or read only an error's code, and a new command would make firms with two computers acknowledge each book. |
| How is it stored? | One list; a file for each | A file for each. `status` and `watch` hold no lock while they tell. |
| Are the files sent? | Compare times; note the inbox at each sending by hand; compare fingerprints | Fingerprints. Times miss a file that has gone or was moved in, and the second calls files saved that nobody sent. |
| Did a queued change count? | Ask the sheet for its time; try it beforehand; a note that goes with its rejection | The note. A change can pass here and be rejected against a newer book, by another command, days later. |
| When does `watch` try rejected files again? | Each round; never; once a preview passes | The preview. Each try is a book, and 25 of them would delay the next good export by an hour. Files over the quota are also tried hourly. |

**A wrong guess.** We first put withdrawn invoices into a partner's list, since the accounts still have them. Two older tests disagreed, and they are right: such a bill may be paid or disputed, and a list would acknowledge it.
