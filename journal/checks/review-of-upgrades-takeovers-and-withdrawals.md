# A review of the upgrade, books in pieces, takeovers and lasting withdrawals

A model that wrote none of this code read these changes as an attacker would. No person has checked them. The last commit covered is 4044bceb.

| Area | Commits | How |
|---|---|---|
| The upgrade, the log's backoff, books in pieces, the gate, intake | 386e82fd, cbdad355, 4d543bb0, 6f3c4879, b8169432, 6a6b41ee to 038a8501, 726ea77b | Reading only |
| Committees and takeovers | 278290cd, 35509bca, 42263110 to 35a2709c, 43db7c96 | Reading, and three attacks on the real rules |
| The firm's side | 5df8d607 to 5c62de97 | Reading, seven scenes in process, 31 made-up headings and titles, and two nights of two firms on seven real servers |
| The ported scenes | 7f9d7445, 928420e1 | Reading each old assertion against the new ones |

## The service

No way was found to part honest states, lose a book, fill a disk, or get a receipt for unchecked bytes. These were tried on paper:

- A liar withholds its signature while a result is being released, when no amendment can be enacted. Releasing does not wait for the upgrade, so that ends.
- A book just under 2 MiB has a record just over it, and is copied neither way. Its summary counts 1,536 bytes for a shorter head, so there is no such book.
- A liar's pieces overwrite a firm's, or a checked copy. Each piece is queued under the lock that sees the other pin.

| Finding | State |
|---|---|
| One late witness lifts the backoff's ceiling to 2 minutes, so the stated bound after a stall was false. | The bound is corrected. The cost stays. |
| A liar had 15 s for each piece, and so 35 minutes for a book of 300 MB. | Fixed: 3 s a MiB, as before. It has no test. |
| Large books are not copied between `f74d5809` and later releases. | The guide says so. |

## Committees

| Finding | Shown by | State |
|---|---|---|
| **A bottleneck could be swapped out without end.** Two liars report as stand-bys and never come. The honest five beat the timetable, so they pay off each change, and no absence is charged. | 57 handovers, and 1,825 s of waiting beside 1,600 s of work | Fixed: once for each server. `stand_bys_who_never_come_do_not_keep_unseating_a_bottleneck` |
| **Two liars who claim to be idle put sound members under suspicion for 30 runs,** if one honest machine is much quicker. The honest five then get no turn to set the pace. | Two suspicions against the honest five | Fixed: it counts for one night. `two_who_claim_to_be_idle_leave_no_sound_server_under_suspicion` |
| **A copy could take seven times its link time, and the selection allowed three.** Each liar sends just fast enough not to be raced, and spoils the last byte. | The liars' pace became 2.28 at 100 Mbit/s and 1.38 at 200 | Fixed: the selection allows seven, and such a peer is demoted. The demotion has no test. The wait itself is a known issue. |

## The firm's side

On real servers, a withdrawn bill stayed out, and one that was paid under another name left the book. Nothing was set off twice.

| Finding | State |
|---|---|
| An account in one firm's e-invoice turned off matching by amount. So a payment to another firm through the same service was missed, where it had been found before. | Fixed: `an_account_that_one_einvoice_names_hides_no_payment_of_another_firms_amount` |
| A withdrawal from `f74d5809` lapsed after 30 days if its number had a label. | Fixed: `a_number_stays_barred_when_it_is_read_without_its_label` |
| Of 31 everyday titles and headings, 14 drew a question, such as "Vendor Balance Detail" and "noch nicht fällig". | Eleven more words are plain: `everyday_titles_and_headings_need_no_question`. Others, such as a ledger account's name as the only heading, are still asked about once. |
| A paid e-invoice that a person sends again after 30 days is offered in full, even after a pay day. A recovered folder also offered 100 of which 60 had been set off 80 days before. | [Fixed later](../bugs/what-a-book-forgets.md), and older than these changes: `a_settled_einvoice_stays_settled_however_long_it_was_away`. Barring every paid number would end it, at 50 slots for each 1,000. |
| The shape now counts all withdrawals and credit notes ever, so in time a small book leaves the usual shape and shows its counts. By reading, a supplier's credit notes can hasten that, and push older withdrawals out of a book at its quota. | The threat model says what the shape shows. |

## Are the replaced tests as strict?

| Test | Verdict |
|---|---|
| The two on votes before an upgrade, and that on the last old vote | Stricter: five voters, and equal states throughout |
| A panic in a handshake | As strict |
| A trickle of 25 and of 5 messages a second | As strict. It passes because a small first night has become 2.5 times as patient. |
| A member that is merely slow | The same body. It passed in one run on crowded cores. |
| A pauser, with intervals of 40 s | As strict on who is selected. A complaint names the pauser, since the old vote is gone. |
| One interval of 90 s | The same body. But members give such an interval up 3 s past the reserve, so only this test reaches most of what the log lets off. |
| Stand-bys that fetch for minutes | Weaker at first, which hid the third finding above. It now has the worst copy at three rates, 190 s among them. |
| Ten nights | Stricter. Each old assertion has a promise, and the rehearsal and the floor are new. |
| Nights by the clock, odd machines, power cuts | As strict. Each server still gets its own clock's error, and one that ends stays down. |
