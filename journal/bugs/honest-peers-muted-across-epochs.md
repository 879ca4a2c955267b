# Honest servers are muted and named as liars when an operator is replaced

**How it showed.** During a replacement, servers logged `a server broke the rules of the log` of honest peers, and ignored their certificates for 5 s.

**The cause.** Servers change to the new epoch one by one, and the consensus library takes any message of another epoch for a broken rule.

**The fix.** The library's messages now travel with their sender's epoch, and those of another are dropped unread. Looking inside them would not do, since a request for a certificate does not name its epoch.

**The test.** `no_honest_server_is_taken_for_a_liar_when_an_operator_is_replaced` in the simulator.
