# Checks

These are the checks of [the promises](../../docs/promise-list.md), the reviews and the attacks. Each is a model's, and of the commit at the time.

## The promises

- [Checks of the promises](checks-of-the-promises.md)
- [Long histories](long-histories.md)
- [A night under abuse](a-night-under-abuse.md)
- [Results on the list of promises, from 07b5525 to 0471bbe3](results-on-the-list-of-promises.md)
- [The check of the promises with workers](check-of-the-promises-with-workers.md)
- [The check of the promises on the new design](check-of-the-promises-on-the-new-design.md)
- [The check of the promises with carriers](check-of-the-promises-with-carriers.md)
- [The check of the promises at c9880de4](the-last-check-of-the-promises.md)
- [Fresh tests of aeb6ae80, and checks of the first fixes](checks-before-0.2.0.md)
- [The promises since 0.2.0](the-promises-since-0.2.0.md)

## A firm's rules

- [Searching a firm's rules](searching-a-firms-rules.md)
- [A second check of the firm's side](check-of-the-firms-side.md)
- [A review of forgotten e-invoices, refunds in doubt and units](review-of-forgotten-bills-and-units.md)
- [A check of the firm's rule](check-of-the-rule.md)
- [Lives of firms](lives-of-firms.md)
- [A check of payment runs and national e-invoices](a-check-of-payment-runs.md)
- [A check of cash, and of paying once](a-check-of-cash-and-of-paying-once.md)
- [The last search of firms](the-last-search-of-firms.md)

## Privacy and the protocol

- [A hostile review of the protocol](protocol-review.md)
- [A review of the rule for committees, the log and the ported tests](review-of-committees-and-the-log.md)
- [A hostile review of marks, shards and the long shuffle](review-of-marks-and-shards.md)
- [A review of the fixes, the workers' seeds and the firm's ported tests](review-of-the-fixes.md)
- [A review of the interior-point solver's privacy](review-of-the-interior-point-solver.md)
- [A review of the changes to seeds, checks and the log since f74d5809](review-of-the-safety-changes.md)
- [Ranks, schedules and models](checks-instead-of-argument.md)
- [The view of whole servers](the-view-of-whole-servers.md)
- [A hostile review of carriers, the vault and common operands](review-of-carriers-and-the-vault.md)
- [A review of the upgrade, books in pieces, takeovers and lasting withdrawals](review-of-upgrades-takeovers-and-withdrawals.md)
- [A review of the calls to workers, the sums of reports and the planned routes](review-of-the-last-changes-to-servers.md)
- [The privacy games on the longer circuit](the-privacy-games-on-the-longer-circuit.md)

## The solver

- [Attacks on the finished solver](attacks-on-the-solver.md)
- [Attacks on the tolls](more-attacks.md)
- [Attacks on the interior-point solver](attacks-on-the-interior-point-solver.md)
- [New economies and attacks against the shorter descent](attacks-on-the-shorter-descent.md)

## Tests and libraries

- [Can the tests fail?](planted-mistakes.md)
- [Fuzzing and mutants](fuzzing-and-mutants.md)
- [Where we relied on more than a library promises](what-our-libraries-promise.md)
- [Eased tests, restored](eased-tests-restored.md)
- [Reading the tests that the new rule changed](reading-the-changed-tests.md)
