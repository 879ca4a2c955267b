# A liar had honest servers call private addresses

**Found** by a model, in [a review of the servers](../checks/review-of-the-last-changes-to-servers.md). It was then documented, and not fixed.

**How it showed.** One operator lists its worker as `127.0.0.1:7555`. Each other member then calls that port on its own loopback, every 50 ms for 1.5 s, in every attempt. Any address would do, and the time that the calls took told the liar what was there.

**Cause.** A worker's address was checked for its spelling alone. The same held for a name in the charter, which its operator's name server can point anywhere.

**Fix.** `crates/net/src/destination.rs` judges each address after the look-up, and the dialler calls only what was judged. That covers workers, run ports and the log's links. [The rule](../../docs/shards.md#private-networks) is in the manual.
A worker may not be at the caller's own public address either, nor at the charter's ports for firms or for the log, whose limits on failed handshakes would be charged to the honest caller. Calls to another operator's worker are repeated after a pause that doubles.

| Option for the default | Verdict |
|---|---|
| No private address without the setting | Every trial, and every cooperative with private numbers in its charter, would stop at the upgrade. Operators have agreed to those numbers. |
| All private addresses, if our own name is private | A machine's own name often stands for loopback, or for its address behind NAT. |
| A private range in which four other servers' names lie | It needs no upgrade step, but opens all of 10/8 to a liar. |
| **The charter's numbers, and a worker in the subnet of its own server's number** | Chosen. To name a worker, a liar must first answer at that number, so it is in that subnet already. |

**Tests.** `a_private_address_is_called_as_our_own_worker_but_not_as_another_operators`, and `crates/net/src/destination/tests.rs`. On real servers, listeners of ours on four members' loopback got 120 calls in one attempt before, and none after.

**Two flaws of that fix** were found by a model that checked it. A server that could not bind its port asked for amendments with the firms' client, which has no guard. It now uses the server's setting, and no other caller in a server or worker lacks it.
And operators that share a host with a public address refused each other's workers. That is now allowed where the charter shows the sharing, by a number or by one name for both.
The tests are `a_server_that_cannot_listen_asks_for_amendments_only_where_it_may_call` and `a_worker_may_be_at_the_callers_public_address_only_if_…`.

**Cost.** A cooperative whose names stand for private addresses must set `private_networks` as it upgrades. A flooded worker gets 5 calls in the test of reach, where it had 30. Firms' programs and operators' commands still call whatever the charter's names stand for.
