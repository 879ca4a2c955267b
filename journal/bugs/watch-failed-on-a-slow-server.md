# `watch` failed if the fifth server was slow

**How it showed.** With three servers frozen for six seconds, `watch --once` ended with `servers_unreachable`, though all seven were about to answer. A slow link or a busy machine could do the same, on every round.

**Cause.** A fetch waits two seconds after the first answer for five alike, and then makes do with what it has, since one server is enough for a statement. The [fix for gaps](gap-in-the-statements.md) made that outcome a problem for `watch`, and left the two seconds.

**Fix.** `watch` waits for five as long as for any other request, which is a minute. Other commands still go on after two seconds, and none fails for that alone.

**Test.** `watching::watch_waits_for_a_fifth_server_that_is_slow` in `bin/gridlock/tests/cooperative`.
