# Fresh tests of aeb6ae80, and checks of the first fixes

Each was made by a model that wrote none of the code, on real processes.

## Of `aeb6ae80`

| Part | What was played | New bugs |
|---|---|---|
| The core | Five recorded histories, seeds 910903 to 910907: 64 runs published, 3,468 books saved, and 249 faults, with power cuts, full and old disks, flipped bits and liars | Four, all of service or repair. No saved book was lost, and no setoff was wrong |
| Guards and operators' tools | Four histories of 91 runs with amendments, refreshes and the upgrade, and 24 cooperatives with two replacements each | Six. The worst erased the withdrawals of a book that outgrew its share |
| The pages and files | Chromium and Firefox, a proxy, new keys, 400,000 invoices, workbooks | Ten. Six had a bill set off that was meant to stay out |

The histories' checker found all 15 planted violations. It was eased twice after alarms, and nobody else has checked that: it accepts an exit with 1 while a disk is full, and `old_files` after another computer's pay day.

## Leads that nobody has followed

- Stores are read through only at a start, so rot on three servers could surface in one joint restart. `runs/roots` has no checksum.
- `Request::Member` is not bound to its connection. `padding --at-least` is not checked against the quota.
- CII test invoices, and those with a note of factoring, are read as debts. In Firefox a moved `gridlock.html` has no firm.
- The voter's limit on failing also counts time after an old journal, so one later failure can end a server. The runner's count of panics never falls.
- Operators that share a host with a public address refuse each other's workers, unless that address is listed.

## Of the fixes

The check of the connectors and readers found eight bugs, three of them caused by the fixes. Those of the firm's rules and of the servers had only about a quarter of an hour each, and still found eight and three.
Seven servers with workers were upgraded one by one three times, under load and faults, and lost nothing. The fixes to the pages had no such check.

Another model read the changed tests. It found the restored checkers stricter, and the replaced fault tests as strict. A fuzz invariant had become weaker, and is restored. No browser test presses "Send them again" any more.
It also read the privacy arguments, and found two ways in which a book's shape had come to depend on setoffs.
