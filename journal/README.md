# The journal

The journal has the project's [decisions](#decisions), [measurements](#measurements), [checks](#checks) and [bugs](#bugs). A page's figures are those of the commit at the time, and [the manual](../README.md#the-manual) describes today's product.
Models wrote the project, and made every review and check. None is a person's.

## Decisions

Each has the problem, the options with their numbers, and what we got wrong.

**The cooperative**

- [Seven store, five compute](five-compute-out-of-seven.md)
- [Sealed values: a public blob and 21 seeds](sealed-values.md)
- [One way out for seeds](one-way-out-for-seeds.md)
- [Who is who: the charter, TLS keys and enrolment](identity-and-enrolment.md)
- [Replacing a firm's record, and what a signer checks](replacing-a-record.md)
- [Suspending a firm](suspending-a-firm.md)
- [A million members](a-million-members.md)
- [Amending the charter, and replacing an operator](amending-the-charter.md)
- [Refreshing the seeds](refreshing-the-seeds.md)
- [Defaults that lost or leaked](safer-defaults.md)

**The circuit around the solver**

- [How the circuit is written](circuit-as-a-graph.md)
- [The join, and clearing accounts rather than invoices](join.md)
- [Cheaper and shorter steps around the solver](around-the-solver.md)
- [Short steps in the join and the final check](short-steps-in-the-join.md)
- [The memory of a second night](a-second-night.md)
- [Padding, and the cost outside the solver](padding.md)
- [The same night for fewer gates and layers](fewer-gates.md)
- [The solver's boundary](the-solvers-boundary.md)
- [The solver's coins](the-solvers-coins.md)

**The solver**

- [One method in place of ten](the-interior-point-solver.md)
- [An interior-point solver on a spanning tree](interior-point-model/README.md), with [an audit of its cost](interior-point-model/audit.md) and [mending a secret forest](interior-point-model/tour.md)
- [The interior-point descent as a circuit](the-descent.md)
- [A shorter descent that clears long bands](a-shorter-descent.md)
- [The spanning tree as a circuit](the-spanning-tree.md)
- [Balancing the interior-point method's flow](balancing.md)
- [Splitting in blocks, and choices by component](a-cheaper-splitting.md)
- [Sweeps in place of push-relabel](sweeps.md)
- [A floor under every night](the-floor.md)
- [Long rings](long-rings.md)
- [A bound that tells a good night from a bad one](the-auditors-bound.md)
- [Stopping when the night is balanced](until-balanced.md)
- [Choosing and capping a mode](choosing-and-capping-a-mode.md)
- [A narrower descent in short stages](a-narrower-descent.md)
- [A slower opening](a-slower-opening.md)
- [Mirrored lines, and a table that colluders cannot steer](mirrored-lines.md)
- [A longer descent, with wider prices](a-longer-descent.md)
- [Longer steps for prices, and a lower floor under the slacks](longer-steps-and-a-lower-floor.md)
- [Perturbed gains for debts of a few cents](perturbed-gains.md)
- [A cap on what one account sets off in a night](a-cap-on-accounts.md)
- [A descent in fewer steps](a-descent-in-fewer-steps.md)
- [A hesitant mend](a-hesitant-mend.md)
- [Shorter small nights](shorter-small-nights.md)
- [Cheaper insurance, and one sort](cheaper-insurance.md)

**Former solvers**

- [The clearing computation of `f74d5809`](the-former-solver.md)
- [The solver, as a circuit](solver.md)
- [The search for a cheaper solver](solver-search.md)
- [Giants, and sparse economies](giants.md)
- [A cheaper descent](cheaper-descent.md)
- [A step for each account, and a scale that waits](adaptive-steps.md)
- [A cheaper settlement](a-cheaper-settlement.md)
- [Failures stay local](failures-stay-local.md)
- [Finding the cells](clustering.md)
- [The cells as they were released](cells-as-they-were.md)
- [Tolls in place of cuts](tolls.md)
- [The schedule: two cuts, and where the minutes go](the-schedule.md)
- [Small cooperatives that lost most of a night](small-cooperatives.md)
- [When the schedule is too short](when-the-schedule-is-too-short.md)
- [Trimming the solver](trimmed-solver/README.md), with results [before](trimmed-solver/results-today.md) and [after](trimmed-solver/results-patched.md)

**The protocol and its engine**

- [Checking the AND gates](the-and-check.md)
- [Sums of products](sums-of-products.md)
- [The path of an exchange, and keeping the links busy](exchange-path.md)
- [Checking an exchange without leaking it](exchange-check.md)
- [Permuting millions of rows](permuting-rows.md)
- [Fewer trips to open](fewer-trips-to-open.md)
- [Checkpoints in the background](background-checks.md)
- [Layers at the speed of the links](layers.md)
- [What a narrow layer costs](replaying-programs.md), and [the spinning that lost](spinning.patch)
- [Exchanges beside the gates](overlap.md)
- [The committee's transport](committee-transport.md)
- [One send queue for each peer](one-send-queue.md)
- [Shards: an operator as several machines](shards.md)
- [Dealing a pass's columns to the shards](dealing-columns.md)
- [Keeping links and cores busy together](keeping-the-links-busy.md)
- [What a member does between its layers](between-the-layers.md)
- [Shards that every member can hold](shards-that-fit.md)
- [Counting trips](counting-trips.md)
- [Told gates, and two layers in a trip](told-gates.md)
- [Passes of three trips](passes-of-three-trips.md)
- [Tours in 33 trips](tours-in-33-trips.md)
- [Shallow sums for short vectors](shallow-sums.md)
- [Pacing every link](pacing-every-link.md)

**Runs**

- [The committee that has wasted least sits](least-waste.md)
- [Committees and strikes](committees-and-strikes.md)
- [Twenty committees](twenty-committees.md)
- [The timetable](the-timetable.md)
- [Nominal time](nominal-time.md)
- [Checkpoints](checkpoints.md)
- [Atomic publication](atomic-publication.md)
- [Abandoning a run](abandoning-a-run.md)
- [Bounding what runs cost](bounding-the-runner.md)
- [A takeover must be cheap](cheap-takeovers.md)
- [Why two liars halved a first night's pace](why-liars-halved-the-pace.md)
- [A floor under every run](a-floor-under-every-run.md)
- [A run that cannot fit is refused](runs-that-cannot-fit.md)
- [An interval pays for its checkpoint](paying-for-checkpoints.md)
- [Committees are chosen by their slowest link](the-slowest-link.md)

**The server and the log**

- [The log, and why Simplex from commonware](the-log.md)
- [The pacemaker](the-pacemaker.md)
- [A cheaper log](a-cheaper-log.md)
- [Bounding the log](bounding-the-log.md)
- [Amnesia](amnesia.md)
- [Saving in two steps](saving-in-two-steps.md)
- [Cutoffs](cutoffs.md)
- [The store](the-store.md)
- [Making night 40 like night 1](night-forty.md)
- [Bounding what a request can spend](bounding-requests.md)
- [One platform under the servers](one-platform.md)
- [One listener](one-listener.md)
- [Deadlines and evictions in the log, the store and the listener](deadlines.md)
- [Two changes to the selection, from version 3](selections-from-version-3.md)
- [A restore of all servers gave a run two results, and no firm was warned](a-restore-of-all-servers.md)
- [Backups without seeds](backups-without-seeds.md), which is unbuilt and unreviewed
- [Warning a day before the disk fills](a-day-of-disk.md)
- [Three things that our libraries and the container do otherwise than we assumed](three-mismatches-with-our-libraries.md)
- [Four things that operators and managers were told wrongly](what-operators-were-told-wrongly.md)

**Releases**

- [Formats and upgrades](formats-and-upgrades.md)
- [Opening what an earlier release stored](what-a-release-stored.md)
- [Changing the circuit without keeping the old one](changing-the-circuit.md)
- [Packages, alerts and the manager's page](packages-and-monitoring.md)
- [Changes before the first release](changes-before-the-first-release.md)

**A firm's rules**

- [A firm's state is in its newest book](a-book-without-a-list.md)
- [The firm's client: what to believe, and what to send](the-firms-client.md)
- [Firms that stay away, and firms that are wrong about what they booked](absences-and-wrong-answers.md)
- [What is booked, when nobody says](what-is-booked.md)
- [Paying twice](paying-twice.md)
- [Longest overdue first](longest-overdue-first.md)
- [Telling a firm why an invoice did not take part](reasons.md)
- [A notice of one line](a-notice-of-one-line.md)
- [What lingers](what-lingers.md)
- [A guess may only stop an offer](a-guess-may-only-stop-an-offer.md)
- [A bank entry is evidence, and explains nothing](evidence-only-stops.md)
- [Paying through one step](paying.md)
- [Telling payments apart](telling-payments-apart.md)
- [Three things that were forgotten too soon, or kept too long](what-later-files-take-back.md)
- [Refunds rest on words](refunds-rest-on-words.md)

**A firm's programs**

- [Matching and importing](matching-and-importing.md)
- [Reading a file by the evidence that it holds](evidence-in-a-file.md)
- [Catching a firm's mistakes early](catching-mistakes-early.md)
- [Setoffs that book themselves](ledgers.md)
- [A program for firms alone](a-program-for-firms.md)
- [The firm's page](the-firms-page.md)
- [A client in the browser](a-client-in-the-browser.md)
- [The page says only what is so](the-page-says-what-is-so.md)
- [The page at real sizes](the-page-at-size.md)
- [Where a firm stands](where-a-firm-stands.md)
- [The page shows the folder](the-page-shows-the-folder.md)
- [When a reader cannot tell whether a bill is paid](cannot-tell.md)
- [Asking once](asking-once.md)
- [Marks outside the shape](marks-outside-the-shape.md)
- [A column counts by its whole header, and all marks are one question](whole-headers-and-one-question.md)
- [A row that is not understood stops what it might lower](rows-that-may-be-anything.md)
- [A term needs its unit](terms-need-their-unit.md)
- [The connectors guess nothing, and lose nothing](connectors-guess-nothing.md)
- [The pages show one view](the-pages-show-one-view.md)

**Test tools**

- [Economies, and who says what the optimum is](economies.md)
- [The demo as an instrument](demo.md)
- [The simulator](the-simulator.md)
- [The runner under the simulator](the-runner-under-the-simulator.md)
- [Workers in the simulator](workers-in-the-simulator.md)
- [The promise checker](the-promise-checker.md)
- [Adversaries from outside](adversaries-from-outside.md)
- [Tests side by side](tests-side-by-side.md)
- [One harness and one judge on real processes](one-harness.md)

## Measurements

**Whole nights**

- [The baseline, and what was gained on it](baseline.md)
- [Measurements, commit by commit](measurements.md)
- [The first runs at full scale](full-scale.md)
- [A first full-size night on workers](a-first-night-on-workers.md)
- [The nights of d13684a](nights-of-d13684a.md)
- [Ten times larger](ten-times-larger.md)
- [What the fixes cost](cost-of-fixes.md)
- [Figures that the manual once had](figures-from-the-manual.md)
- [A full-size night of 1d011711](a-night-of-1d011711.md)
- [Full-size nights after the mirrored splitting](nights-on-the-mirrored-splitting.md)
- [Padded nights, a month end and a country](the-last-nights.md)
- [Old against new, at 2,000 and 40,000 firms](old-against-new.md)
- [A pilot between cities in 13 minutes](a-pilot-in-13-minutes.md)
- [Saves at full rate](saves-at-full-rate.md)

**The engine**

- [The CPU that a server spends on a run](engine-speed.md)
- [A member's processor time](a-members-processor-time.md)
- [The pages of idle workers](the-pages-of-idle-workers.md)
- [Why the links were idle](idle-links.md)
- [The floor of a night, and what keeps us from it](the-floor-of-a-night.md)

**The solver**

- [How much the solver of `f74d5809` cleared](quality-before-the-interior-point-solver.md)

**The build**

- [The time that a first build takes](build-time.md)

## Checks

**The promises**

- [The check of the promises with workers](check-of-the-promises-with-workers.md)
- [The check of the promises on the new design](check-of-the-promises-on-the-new-design.md)
- [Results on the list of promises, from 07b5525 to 0471bbe3](results-on-the-list-of-promises.md)
- [Checks of the promises](checks-of-the-promises.md)
- [Long histories](long-histories.md)
- [Searching a firm's rules](searching-a-firms-rules.md)
- [A night under abuse](a-night-under-abuse.md)
- [The check of the promises with carriers](check-of-the-promises-with-carriers.md)
- [The check of the promises at c9880de4](the-last-check-of-the-promises.md)
- [Fresh tests of aeb6ae80, and checks of the first fixes](checks-before-0.2.0.md)
- [A check of the firm's rule](check-of-the-rule.md)
- [Lives of firms](lives-of-firms.md)
- [Reading the tests that the new rule changed](reading-the-changed-tests.md)
- [What the fixes since aeb6ae80 cost](what-the-fixes-cost.md)
- [The privacy games on the longer circuit](the-privacy-games-on-the-longer-circuit.md)

**Privacy and the protocol**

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
- [A review of forgotten e-invoices, refunds in doubt and units](review-of-forgotten-bills-and-units.md)

**The solver**

- [Attacks on the interior-point solver](attacks-on-the-interior-point-solver.md)
- [New economies and attacks against the shorter descent](attacks-on-the-shorter-descent.md)
- [Attacks on the finished solver](attacks-on-the-solver.md)
- [Attacks on the tolls](more-attacks.md)

**Tests and libraries**

- [Can the tests fail?](planted-mistakes.md)
- [Fuzzing and mutants](fuzzing-and-mutants.md)
- [Where we relied on more than a library promises](what-our-libraries-promise.md)
- [A second check of the firm's side](check-of-the-firms-side.md)
- [Eased tests, restored](eased-tests-restored.md)

## Bugs

[The index of bugs](bugs.md) has a page for each, by area: [servers](bugs.md#servers), [firms](bugs.md#firms), [clearing](bugs.md#clearing) and [tests](bugs.md#tests). These pages hold several:

- [Bugs found by the fault schedules](bugs-found-by-faults.md)
- [Bugs found by liars](bugs-found-by-liars.md)
- [Two stalls of about ten seconds](two-stalls.md)
- [Paid bills that came back](paid-bills-that-came-back.md)
- [What a book forgets](what-a-book-forgets.md)
- [Due dates under unlisted headers, and instalments that look like sums](unlisted-due-dates-and-instalments.md)
