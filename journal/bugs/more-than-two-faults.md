# Three faults at once can lose a book

**Open, and argued to have no fix.**

**How it shows.** Each of these takes three to five faulty servers, and the specification allows two.

- Five servers save a book, and three of them lose their disks before the other two have copied it. One of its seeds is gone. Three lost disks also stop the log until [their operators act](../../docs/replace-a-dead-disk.md#three-disks-at-once).
- Two liars and a lost disk can strand a run.
- With two liars and two servers cut off, [a restored disk goes unnoticed](../log/amnesia.md#what-is-guaranteed).
- Five wrong clocks move the calendar, until [the operators put it right](../../docs/cutoffs.md#putting-the-calendar-right).

**The cause.** A book must be saved while two servers are down, so only five hold it. If any two of those five could rebuild it, any two could read it. The other cases are alike: what the honest servers see also arises from two faults, in which they must go on.

**What was tried.** Servers copy a book that they missed as soon as they can, which keeps the time short.

**The servers go on.** At first no server that lacked such a book ever answered again, so with five of them it could not even be replaced. A model found that when it listed the known bugs.
A server now stops waiting for a book once it has the contents, and every peer that should hold a missing seed has answered without it. It is then like one that has missed a new book: it gives nothing of it but the header, joins no run that needs it, does not say `serving`, and keeps looking.
So a wrong verdict loses nothing. `servers_go_on_without_a_book_that_three_disks_have_taken_with_them` follows [the guide](../../docs/replace-a-dead-disk.md#three-disks-at-once).
[A refresh does without it](a-lost-book-stopped-every-refresh.md) once it is replaced.

**The test** is `a_saved_book_is_never_lost` in `bin/gridlock/tests/cooperative/no_fix.rs`, which is expected to fail. It shows the first case, and the others have no such test.
