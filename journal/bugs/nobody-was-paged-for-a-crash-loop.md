# Nobody was paged while a run kept killing the servers

**Found by** a model that tested the operators' tools at `aeb6ae80`, with real Prometheus.

**How it showed.** A server died over twenty times in 330 s at a limit of memory, and only a ticket was raised. The eight hours of `GridlockRunLate` began anew every minute or two.

**Cause.** A missed scrape resets the `for` of every rule on the server's metrics, and a good one resets that of `GridlockDown`.

**Fix.** Rules that wait for hours go by the last value of 15 minutes. `GridlockKeepsFailing` pages at the third outage in half an hour.

**Test.** "a late run that keeps killing the server" in `packaging/prometheus/alerts.test.yml`.

**Cost.** An operator who restarts a server three times in half an hour may be paged.
