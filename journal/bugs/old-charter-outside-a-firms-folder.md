# Outside a firm's folder, a charter of any age was trusted

**How it showed.** A firm's folder stops after 300 days without five servers' confirmation. The operators' commands, `verify-notice` and users of the library's `Client` had no such limit. If three operators of an old copy
had been replaced and had kept their keys, they could pose as the cooperative to whoever still used it.

**Cause.** Only a firm's folder recorded when its charter was last confirmed.

**Fix.** `Charter::load` refuses a file that was last modified over 300 days ago. `gridlock status`, `report`, `charter update` and the commands that ask the servers before signing renew that date when five servers answer and the file
is current. Amendments that fewer servers tell of leave the date as it was. Servers, `charter show`, `init` and `renew-charter` read a file of any age.

A review of that fix found that `verify-notice` without `--charter` still took the copy in a firm's folder, however long that had lain, and that a manager who ran only `report` was stopped after 300 days of daily use. Both are mended.

**What it rested on.** A copy that was newly made counted as newly had from the operators. The date is [now inside it](../charter/safer-defaults.md). A program that keeps a charter elsewhere than in a file, or
in a `Client` that it leaves unused for 300 days, must keep the date itself.

**Test.** `an_operators_command_refuses_a_charter_that_has_lain_for_a_year`.
