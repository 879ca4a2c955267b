# A worker that no other operator could call counted as ready

**Found by** a model, in the check of the promises with workers.

**How it showed.** A firewall let only its own server through. The status said that it was ready, until a run left it out.

**Cause.** Between runs nobody but its own server called it.

**Fix.** Every 15 s a server asks each of the other six to call each of its workers. A worker is ready if three say that they did, and fewer than three that they could not.
A server without workers declines, as one of aeb6ae80 does by hanging up, and that counts in the worker's favour. This only informs the status and the forecast. Each committee still tries for itself.

**Tests.** `a_worker_that_only_its_server_reaches_is_not_ready`, and those in `shards/witness.rs`.

**Cost.** Twelve handshakes a worker every 15 s. A worker that starts is ready up to half a second later. Between runs too, a liar can now have each server with workers begin one handshake a second, at an address that [it allows](../../docs/shards.md#private-networks).
