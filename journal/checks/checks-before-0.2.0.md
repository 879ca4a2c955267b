# Fresh tests of aeb6ae80, and checks of the first fixes

Each was made by a model that wrote none of the code, on real processes.

## Of `aeb6ae80`

| Part | What was played | New bugs |
|---|---|---|
| The core | Five recorded histories, seeds 910903 to 910907: 64 runs published, 3,468 books saved, and 249 faults, with power cuts, full and old disks, flipped bits and liars | Four, all of service or repair. No saved book was lost, and no setoff was wrong |
| Guards and operators' tools | Four histories of 91 runs with amendments, refreshes and the upgrade, and 24 cooperatives with two replacements each | Six. The worst erased the withdrawals of a book that outgrew its share |
| The pages and files | Chromium and Firefox, a proxy, new keys, 400,000 invoices, workbooks | Ten. Six had a bill set off that was meant to stay out |

The histories' checker found all 15 planted violations. It was eased twice after alarms, and nobody else has checked that: it accepts an exit with 1 while a disk is full, and `old_files` after another computer's pay day.

## Leads

All but the moved page have been followed since, and were bugs.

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

## Of `7eb82344`

Three further models had an hour each.

| Part | What was played | New bugs |
|---|---|---|
| The firm's side and the connectors | Nine random campaigns, with about 430 accounts, 33 runs and 400 kills | 25. Twenty could set off a settled or withdrawn debt |
| The pages | Chromium and Firefox, with about 70 checked rounds of random clicks | 16. The worst saved the old choice and said "Kept" |
| The core and operators' tools | Eight recorded histories with 45 runs, 4,155 books and 289 faults; 87 runs of operators' acts; two upgrades; 36 damaged disks | Four, none a loss or a wrong setoff |

Of 274 promises, 120 held, 7 were broken and 147 were not checked. "Held" means at a small size, and often for part of a row. The checker caught 29 of 30 planted violations, and missed one in an outage, which it exempts. It was eased once, for the documented refusal of a refresh. Three runs with workers missed its time limits on crowded cores.

Leads that nobody has followed:

- Going from exports back to e-invoices closes open bills and shows false refunds. A credit note in both an export and a file counts twice. `--despite-errors` drops a credit with a damaged number.
- The page cannot mark a refund as paid, and its bar's "may have set off" stays after the publication.
- A clock that is ahead probably extends a charter's 300 days. Two stuck disks cost 30 s, and the status blames nobody. `simulate` fails firms during a replacement.

## Of the fixes to those

Each group had a new model, with a quarter to half an hour in which to run anything, so most finds ran once.

- **Readers and connectors:** about ten faults that the fixes had caused, which are mended, and many inputs of the same kinds that they miss.
- **The firm's rules:** 16 finds and leads. Recurring bills may be asked about repeatedly. It found tests less strict: `month.rs` allows 83% for firms that never answer, `credit_notes` has lost a case, three files avoid identical exports, and the search excuses three more reasons.
- **The servers:** four finds, of which two were in the restart after a refresh. An upgrade from `aeb6ae80` under load, with the amendment in mid-run, lost nothing. A recovered folder once said `incomplete` after its firm had left runs. No test on real servers covers version 2's cap now, and the promises' checker passes over members that are hidden.
- **The pages:** three new finds, one of them caused by a fix, and one earlier find that is not mended. All are among the known issues.
- **The solver** was only read. Nothing is newly opened. The descent's test that it "leaves nothing but its results" does not look into the vault, where forests now are. `SHIFT_BITS` was not widened with the gains, which may cost quality.

## Of `1861d63b`

Three further models had an hour each.

| Part | What was played | New bugs |
|---|---|---|
| The firm's side and the connectors | Seven kinds of firm over 38 nights, about 160 stories and files, and the page in Chromium and Firefox | 21, most in credits and payments. About half left a settled debt on offer |
| The core | Seven recorded histories, seeds 770001 to 770006 and 770009, with 33 published runs, 1,299 books and 139 faults; 53 power cuts | Three. The worst kept a firm on a thin line from saving |
| Operators' tools | 302 nights with refreshes and upgrades, 60 amendments, and 321 kinds of damage | Eight, none a loss or a wrong setoff |

Of 274 promises, 137 held, 29 were broken and 108 were not checked. "Held" often means one small case. The checker caught all 15 planted violations. It was eased four times after alarms, and nobody else has checked that: for the code `billed_anew`, an exit with 1 under a disk error, the refusal of a second refresh, and a charter without `audits_matching`.

All 22 reproductions of the servers' bugs of `aeb6ae80` passed, and 39 of the 41 older ones. The other two could not set their scenes, and pass with `private_networks` and `--booked-through`, as the changelog prescribes.

## Of the latest fixes

Each group had a new model. The mends that followed had none, and most of these finds' scripts were not run again.

- **The firm's rules and the pages:** 22 finds, 19 of them caused by the fixes. Twelve were mended, and so was a slow clock that aged a charter. Two fixes were undone, since they let a settled bill be set off: [a credit note beside an export](../bugs/a-credit-note-counted-twice.md), and an e-invoice that took the place of a row whose export had gone. The rest are known issues.
- **Readers and connectors:** seven, all caused by the fixes. Five were mended, among them three that set off what was not owed. Tryton was only read.
- **Servers and solver:** none, in two scenes. Those were a catch-up behind waiting runs with workers and kills, and an upgrade from `aeb6ae80` under load.

Leads:

- "4 Wochen" may be read as four days, and Tryton may take a partly cancelled import for booked. An undo by number of `missing_marks` answers questions that were never shown.
- `least_limit` was not rescaled with the prices, and the 370 bytes a slot were not measured again. In the model, `two-bands` ends up to 4e-4 out of balance. `near_ties.rs` may no longer guard the size of large pairs.
- Two servers could restart together after a refresh on stale answers. With three servers down, a sending of 20 MB takes 24 minutes to fail, by calculation.
- The ignored `forgers_pass_off_last_nights_result` had 21 aborts on crowded cores, where 20 are allowed. Of the other 22 ignored tests of liars, 14 passed and 8 did not end.

Two sets of fixes were kept as patches, since their tests had not all run. That of the servers has been applied since. The other is `../bugs/two-together.patch`.
