# An old program on another computer undid withdrawals

**Found by** a model that read the changelog's upgrade steps.

**How it showed.** A firm withdrew a bill. The program of `f74d5809`, in a folder of its own, then sent its list, and the bill was set off.

**Cause.** That program takes a backup that it cannot read for an empty one, and servers admitted its book.

**Fix.** Under a charter of version 3, servers refuse a book of release 0.1.0 once the firm's newest comes from a later one. They tell the two apart by the backup's public length, which is now one byte less.
A new field in the header would have kept the old program from fetching statements too. A mark in the salt is not in the log.

**Test.** `a_withdrawal_outlasts_a_book_of_the_old_program`.

**Cost.** That computer saves nothing until it is upgraded, not even a withdrawal, and says so. Servers learn which release a firm runs. Under an earlier charter the bug remains.
