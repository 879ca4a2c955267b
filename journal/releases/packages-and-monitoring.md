# Packages, alerts and the manager's page

The problem: an operator had a unit file in a guide, which had never been run and which `systemd-analyze security` rated 8.8, "exposed". The metrics had nothing on the disk,
refusals or latency. The manager had two counts, and one total a night.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to build the package | `dpkg-deb` on a tree of six files | `cargo-deb`; debhelper | Both would be one more tool to install for 40 lines of shell. |
| Should an upgrade restart the server? | No | Debian's habit | Three operators with unattended upgrades could pause the cooperative, or restart a committee. |
| The image's base | None: the program and four C libraries, 13 MB | Debian; a static build | It needs no registry, and the C library still resolves names. |
| The page | A file that a command writes | A page that each server serves | One server's page is one server's word, and the auditor's key must not go to a server. |
| Where the history of nights lives | With each server, outside the log; the page takes medians | In the replicated state | The state reads no clock, so minutes would need a new kind of entry. No decision rests on the history. |
| The charts | 80 lines of SVG | A charting library | The page may hold the auditor's figures, so it runs no script. |

A server's record is the number of failed committees that it sat in. We did not show who complained of whom, since two liars choose that.

## What was tried

Server 1 ran from the package, under its unit, in a Debian 12 tree booted with `systemd-nspawn`. Server 2 ran from the files of the image, as its user, under
`systemd-nspawn` too. With servers 6 and 7 dead, both had to sit in the committee, and six nights of 180 to 330 firms were published. **The image has not been run by Docker or Podman.**
The unit is rated 1.6. Prometheus 2.42 scraped server 1 with the rules from the package: `GridlockNoServerToSpare` fired for the two dead servers, and
`GridlockNotTakingPart` after a third was killed. `promtool test rules` makes each of the twelve fire, and none on a healthy night.
