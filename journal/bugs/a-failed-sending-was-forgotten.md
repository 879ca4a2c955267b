# A sending that reached no server was forgotten

**How it showed.** Found by a review of the firm's programs. A paid bill had left the file, and `send FILE` failed for lack of a connection. Back online, `status` said that the servers held the book, and a bare `send` saved the old list, paid bill included. The page did the same with files, withdrawals and pay days.

**Cause.** Both first fetch statements, and gave up if no server answered. The list was not changed, and so not marked as unsaved.

**Fix.** They change the list first, as they always did when too few servers answered, and then report the failure. The sending that follows fetches what is missing, and checks the list against it.

**Tests.** `files_that_reach_no_server_…` and `a_withdrawal_that_reaches_no_server_…` in `bin/gridlock-firm`.
