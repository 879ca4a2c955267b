# Each value is stored in the lowest version that holds it

5 January 2027.

**The problem.** A change of any format would have had seven servers and 400,000 firms switch at one moment. Snapshots must have the same bytes on all servers, and old signatures must still verify.

**What we chose, and why.** Each field has a range of versions, and a value's version follows from its contents, so no caller changed. An amendment of the charter starts a new version. The price is that a field can never be removed.
Tests open [what earlier releases really stored](what-a-release-stored.md). [A new circuit](changing-the-circuit.md) begins an unfinished run anew, which costs one run's work and no change to the log.

| What lost | Why |
|---|---|
| An encoding that skips unknown fields | An old server would drop one, and hash other bytes. |
| Converting all data at a start | Signed values must keep their form, and 12 million books do not fit into a restart of 30 s. |
| Raising the version once all servers report it | One liar could hold it back for ever. |
| Tying the circuit to the charter's version | No run could finish until five operators had signed. |

**Today** it stands. Runs wait while no five servers have the same circuit. See [upgrade](../../docs/upgrade.md).

## The trials

- [Formats and upgrades](formats-and-upgrades.md)
- [Opening what an earlier release stored](what-a-release-stored.md)
- [Changing the circuit without keeping the old one](changing-the-circuit.md)
- [What the code for old releases is for](what-old-code-is-for.md)
- [An upgrade from 0.2.0, on real servers](an-upgrade-from-0.2.0.md)
- [Packages, alerts and the manager's page](packages-and-monitoring.md)
- [Changes before the first release](changes-before-the-first-release.md)
