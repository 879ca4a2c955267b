# Saves through one shared client blocked each other after a fault

**How it showed.** Found by a review of the core, on real servers at `640f95c`. Firms saved through one client, 100 a second, and three servers were down
for 5 s. Then all seven served again, but only 30 of 500 books were saved. Firms with clients of their own were not hit, and nothing confirmed was lost.

**Cause.** A new connection has 8 places for calls, and reads no more until one is free. A save kept its place until five servers had that same book, or for 20 s.
Retries reach each server in another order, so each held another 8 books, and none reached five. The end of those 20 s would have widened the connection, but
[a short call ended it first](a-short-call-cut-a-long-upload.md), and the next began at 8 again.

**Fix.** A save gives its place back once the firm has been charged and the book has been checked (`give_back_place` in `net/src/listener.rs`). From there the firm's
own limits and the listener's memory bound it. Only adding a place for each waiting save would not do, since unpaid calls take such places away again.

With the other fix alone, the 500 books were saved, but half of them took over 25 s.

**Test.** `books_that_wait_for_other_servers_do_not_block_their_connection` in `cooperative/hostile_requests.rs` sends 16 books to one real server alone, and
must get answers to further calls while they wait. Without the fix it gets none until a save has timed out.
