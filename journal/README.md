# Design journal

Each entry records a problem, the options with their measurements, and the decision. Figures are from the time of the
entry; [performance](../docs/performance.md) has the current ones.

## Privacy and answers

- [One bound on timing evidence for each dataset](timing-evidence.md)
- [What one patient's time includes](patient-time.md)
- [Composition](composition.md)
- [Bias that a result did not show](cut-off-counts.md)
- [No fact about the dataset in one patient's evaluation](engine-neighbours.md)
- [A failure that revealed one patient](failure-as-a-leak.md)
- [Noise intervals](intervals.md)
- [The rows that count against a join limit](join-limit.md)
- [A bound on a run's memory](memory-bound.md)
- [Noise](noise.md)
- [Padding by noised overruns](noised-overruns.md)
- [Aggregates of the cells that noise selects](noised-selection.md)
- [Overflow is refused from the public ranges](overflow-check.md)
- [A limit on one patient's pairs](pair-limit.md)
- [Bins for skewed values](quantile-bins.md)
- [Repeatable noise](repeatable-noise.md)
- [The sampler's cost for few values](sampler-cost.md)
- [Which aggregates share a sample](shared-samples.md)
- [Moving to zCDP in the middle of a year](zcdp-move.md)

## Release and restores

- [Recovery by signed records](recovery-by-signed-records.md)
- [One ledger in two copies](one-ledger-two-copies.md)
- [One release protocol](one-release-protocol.md)
- [Which exceptions remain, and why](unavoidable-exceptions.md)
- [Old logs replay in frozen code, up to one Migrate entry](state-migrations.md)
- [Audit exports](audit.md)
- [Claims in flight during a restore](claims-in-flight.md)
- [What a possibly restored hospital may compute and show](earlier-runs.md)
- [Escrow or strict release as the default](escrow-or-strict.md)
- [Declines and decisions that a restored hub has lost](lost-declines-and-decisions.md)
- [Runs that a restored hub has lost](lost-runs.md)
- [Verdicts that a restored hub has lost](lost-verdicts.md)
- [Caps for named researchers](named-caps.md)
- [The release protocol](release-protocol.md)
- [Charges after a restore of a whole hospital](restored-charges.md)
- [A hub that loses its log](restored-hub.md)
- [What a restore may undo](restores.md)
- [Envelopes that never left](unsent-envelopes.md)

## Consensus and transport

- [Files that are stored while the members change](files-during-membership-changes.md)
- [Revocation by a counter, and restored authorities](revocation-counter.md)
- [Limits in bytes on what a server buffers](buffer-limits.md)
- [Consensus: the fixed cost of a commit](consensus-commit-cost.md)
- [Consensus storage: snapshots without copies](consensus-storage.md)
- [Consensus: the core, recovery and failure detection](consensus.md)
- [Deleting deferred applies and the private TLS handles](deferred-applies-and-tls-handles.md)
- [Failover from a silent machine](failover.md)
- [The cost of a wake-up in a replica](keepalives.md)
- [One handshake per new client](one-handshake.md)
- [Revocation at clients](revocation-list.md)
- [Round trips between a submission and its result](round-trips.md)
- [Why a 2 s fsync deposed the leader](slow-syncs.md)
- [TLS](tls.md)

## The hub

- [Blobs that grow](appended-blobs.md)
- [The hub's batch period](hub-batching.md)
- [The hub's followers, verification and admissions](hub-followers.md)
- [Scaling the hub out](hub-scale-out.md)
- [Refusing runs under overload](overload.md)
- [Scale: one hub, with gateways](scale.md)

## SQL and the engine

- [Shared identifiers, their order, and ties](identifiers.md)
- [Patterns that no stored code can match](unmatched-patterns.md)
- [Derived tables](derived-tables.md)
- [The worst constructs of the dialect](engine-cliffs.md)
- [The engine's second pass: the cost in a burst](engine-cost-in-a-burst.md)
- [Executing plans](engine-execution.md)
- [Kernels and operators within patients](engine-kernels.md)
- [Snapshot layout, and the order of a patient's rows](engine-layout.md)
- [Cliffs, shared work and less C](engine-less-work.md)
- [Reading half the bytes](engine-narrow-columns.md)
- [The engine's third pass: the end of the pipeline, and the interpreter](engine-pipeline-end.md)
- [The cost of a scan, fourth pass](engine-scan-cost.md)
- [Joins without pairs](engine-searched-joins.md)
- [The cost of a scan, fifth pass](scan-cost-in-batches.md)
- [The cost of several tables](several-tables-cost.md)
- [Sharing a scan](shared-scans.md)
- [What the runs of a batch share](sharing-in-batches.md)
- [SQL over several tables](sql-over-several-tables.md)
- [From SQL to a checked plan](sql-plan.md)
- [The DuckDB reference executor](sql-reference.md)
- [Version 3 of statistics](statistic-version-3.md)

## Import and storage

- [Snapshots of importers that misread values](earlier-snapshots.md)
- [Guarding and showing the replacement of rows](replacing-rows.md)
- [Exports with two readings](import-ambiguity.md)
- [An import on every core](import-speed.md)
- [Import and the snapshot writer](import.md)
- [Storing a dataset of several tables](several-tables-storage.md)
- [Synthetic data](synthetic-data.md)

## Hospital nodes

- [Every node below 100 MB at full size](allocator.md)
- [Batches on one machine](batches-on-one-machine.md)
- [The control plane](control-plane.md)
- [What each deleted mechanism of 0.1 gained](deletions.md)
- [A replica was healthy too early](early-health.md)
- [Command times, idle memory and a month of history](footprint.md)
- [The return of a restarted hospital](hospital-restart.md)
- [What a partial costs a hospital's replicas](owner-commits.md)
- [The size of the hospital's code](owner-size.md)
- [Wake-ups of the owner's replicas](owner-wake-ups.md)
- [One scheduler, with padded slots](scheduler.md)
- [The order of work in bursts of many mixes](worker-order.md)
- [Workers that share cores](worker-time-slices.md)
- [Workers](workers.md)

## Interfaces and deployment

- [Backups](backups.md)
- [A command's imports](command-imports.md)
- [Commands on large inputs](commands-large-inputs.md)
- [Importing NumPy in a child process](commands-numpy-fork.md)
- [The time of a command](commands.md)
- [A console that states outcomes and costs](console-outcomes.md)
- [The console](console.md)
- [Certificates and backups](deployment-certificates-and-backups.md)
- [The local cluster and the command line](deployment-local-cluster.md)
- [Caveats in exports](export-caveats.md)
- [Views below the client](views-layer.md)

## Reviews and checks

- [A review of appended blobs](appended-blobs-review.md)
- [Design review before 0.2](design-review-of-0.2.md)
- [Design review of the engine](design-review-of-the-engine.md)
- [Design review](design-review.md)
- [Checking the promises on real processes](fault-checks.md)
- [First use](first-use.md)
- [Fuzzers](fuzzers.md)
- [Histories under Burst](histories-under-burst.md)
- [Histories under Mixed](histories-under-mixed.md)
- [Independent checks](independent-checks.md)
- [Testing the manuals](manual-tests.md)
- [Simulating the whole network](network-simulation.md)
- [Review of answers, from the imported file to the export](review-of-answers.md)
- [Review of privacy](review-of-privacy.md)
- [An independent check of the promises](review-of-promises.md)
- [Second review of privacy](second-review-of-privacy.md)

## Benchmarks

- [The baselines, and how the benchmarks measure](baseline.md)
- [The traffic of Burst](burst-workload.md)
- [Comparing with 0.1 on separate machines](comparison-on-separate-machines.md)
- [Measuring on separate machines](deployment-at-scale.md)
- [The waits of a run between sites](run-phases.md)
- [Why the gains of Burst did not generalize](unseen-burst.md)

## Bugs

- [A newer backup repeated a lost change over an acknowledged one](bug-abandoned-change-is-repeated.md)
- [Abandoning a contributor turned a `complete` result into `incomplete`](bug-abandonment-changes-result.md)
- [After a reboot of the whole hub, an absent hospital blocked work even once it was removed](bug-absent-hospital-after-hub-reboot.md)
- [After a hub restore, an absent hospital let a result change, a removed member take part and `max_runs` be passed](bug-absent-hospital-after-hub-restore.md)
- [The slow clock of an absent hub replica closed a run early](bug-absent-slow-clock-closes-run.md)
- [An added identifier changed which tied row is first](bug-added-identifier-changes-ties.md)
- [A hub that had just grown to 4 voters lost results with 2 disks](bug-added-voter-lacks-blobs.md)
- [Changing all addresses stranded a learner](bug-address-change-strands-learner.md)
- [The hub refused runs for a silent hospital, and counted open runs twice](bug-admission-refuses-runs-that-fit.md)
- [On contended cores, answer time reveals a covered patient](bug-answer-time-contended-cores.md)
- [Answer time reveals a patient whom an import admits](bug-answer-time-large-patient.md)
- [A restored hub computed a run whose admission its backup held uncommitted, and passed `max_runs`](bug-backup-commits-refused-admission.md)
- [A restored hub served a delivery that its backup held uncommitted and its history had refused](bug-backup-commits-refused-delivery.md)
- [A hub backup from during a removal turned `rejected` into `integrated`](bug-backup-during-removal-reverses-outcome.md)
- [A hub backup could keep a refused envelope](bug-backup-keeps-refused-envelope.md)
- [A hub backup of an abandoned history turned a result that was read into `failed`](bug-backup-of-abandoned-history.md)
- [A backup from a lost history loses a later result (open)](bug-backup-of-lost-admission.md)
- [At an epsilon above 50, noise alone could make a result say "biased"](bug-bias-claim-at-small-scales.md)
- [Rows cut off from a few patients move a total beyond its interval (open)](bug-bias-outside-intervals.md)
- [The blocking client was not thread-safe, and a callback could deadlock it](bug-blocking-client-threads.md)
- [A bounded mean across patients was refused as an overflow](bug-bounded-mean-refused.md)
- [The simulator reported an integration "after an acknowledged rejection"](bug-checker-repeats-outcome-check.md)
- [The checkers excused every result of a restored hospital](bug-checkers-excuse-restored-hospitals.md)
- [A clock that jumped a year for seconds gave a second budget](bug-clock-jump-renews-budget.md)
- [Long code lists missed every deadline, and an 8 GB node refused short ones](bug-code-list-regressions.md)
- [A colluding hub and researcher got epsilon 11 on a budget of 10](bug-collusion-exceeds-budget.md)
- [Reading a large subquery over cells stopped the whole client](bug-combination-blocks-client.md)
- [Concurrent backups to one path overwrote each other](bug-concurrent-backups-overwrite.md)
- [1,650 connected researchers stopped the hub](bug-connections-exhaust-descriptors.md)
- [The console charged again after Back, and stated untrue things](bug-console-repeated-charge-and-messages.md)
- [After Back, ticks moved to other requests](bug-console-selection-after-back.md)
- [A stale tab, Back or "Send it again" undid a newer policy](bug-console-stale-policy.md)
- [The bound on memory omitted the lookup tables of each constant row](bug-constant-join-table-memory.md)
- [Correcting a slow hub clock across a restart of the whole hub closed open runs early](bug-corrected-clock-closes-run-early.md)
- [Padding excluded an idle hospital from costly runs](bug-costly-runs-exclude-hospital.md)
- [A count of the cells in a subquery was refused as too large](bug-count-of-cells-refused.md)
- [Damaged copies of a blob counted as good, and were never repaired or dropped](bug-damaged-blob-copies.md)
- [One running replica's damaged snapshot gave wrong, charged results](bug-damaged-snapshot.md)
- [Damage in a running replica's database or WAL was read, and spread](bug-damaged-state-pages.md)
- [Any exception that depended on the data was a free, exact bit](bug-data-dependent-errors.md)
- [A data frame as a list parameter paid for its column names](bug-data-frame-as-list.md)
- [A data frame merged 17-digit keys beside a NULL key](bug-data-frame-rounds-keys.md)
- [A hub restore lost a result that listed a hospital as `restored`](bug-decline-restored-loses-result.md)
- [Reading a paid result raised RecursionError](bug-deep-output-plan.md)
- [A default dataset turned strict, and its pause stalled runs past their deadline](bug-default-dataset-turns-strict.md)
- [A paused replica undid a later `group add` or `group remove`](bug-delayed-group-change.md)
- [A paused hub replica undid an acknowledged removal or admission](bug-delayed-membership-change.md)
- [Keys with a step of 0.2 dropped whole bins](bug-double-key-step.md)
- [An honest result export of 0.1 failed `audit verify`](bug-earlier-result-export-fails.md)
- [A request of 0.2 kept a wrong answer, and its result did not say so](bug-earlier-rules-without-notice.md)
- [An edited interval in an export of 0.1 or 0.2 passed verification](bug-edited-interval-of-earlier-export.md)
- [Averages and windows over cells read empty public cells as 0](bug-empty-cells-in-aggregates.md)
- [An empty record crashed the list of members and every revocation of a group](bug-empty-certificate-record.md)
- [An envelope left before any receipt recorded its debit](bug-envelope-without-receipt.md)
- [The console misstated the default escrow allowance](bug-escrow-hint.md)
- [`escrow_voided` overflowed, and no replica of the hospital started again](bug-escrow-voided-overflow.md)
- [What restores and strict release can still lose](bug-exceptions-of-strict-release-and-restores.md)
- [A hub restore ignored the witnessed exclusion of a hospital that was absent since a reboot](bug-exclusion-of-unsynced-hospital-is-lost.md)
- [Accepted SQL hung the compiler or a worker](bug-exponential-sql.md)
- [An honest ledger export failed verification if a strict debit was refunded meanwhile](bug-export-races-strict-refund.md)
- [`EXTRACT(DOW FROM ...)` was refused](bug-extract-day-of-week.md)
- [A blob whose fsync had failed counted as a verified copy](bug-failed-blob-sync-counts-as-copy.md)
- [After a failed fsync, the next reboot lost the log or the database](bug-failed-fsync-leaves-hole.md)
- [A hub restore turns a failed run into `ConflictError` (open)](bug-failed-run-is-lost.md)
- [Noise alone made results state that they were biased](bug-false-bias-notice.md)
- [A lost admission from a fast clock undid a removal after a restore and a reboot](bug-fast-clock-undoes-removal.md)
- [A restored hospital's fetch of its partials was late to show, and delayed runs](bug-fetch-of-partials.md)
- [A hub that was restored from a backup of 0.1 awaited no absent hospital](bug-first-release-backup-awaits-nobody.md)
- [One follower's clock jump made its hospital decline valid runs](bug-follower-error-declines-runs.md)
- [A start on a full disk reported damaged storage](bug-full-disk-counts-as-damage.md)
- [COALESCE of patient ids after two full joins lost patients](bug-full-join-coalesce.md)
- [Below a FULL JOIN of cells, LIMIT and DISTINCT ON picked empty cells](bug-full-join-fills-empty-cells.md)
- [One row decided whether a run with a global replacement missed its deadline](bug-global-replacement-time.md)
- [`group remove` shrank a group to two replicas](bug-group-shrinks-to-two.md)
- [`group wait` passed while a replica's disk hung](bug-group-wait-ignores-hung-disk.md)
- [`group wait` could pass while a resumed hub replica lacked blobs](bug-group-wait-passes-without-blobs.md)
- [A grown group re-formed from its earlier members, and lost data](bug-grown-group-refounds-itself.md)
- [A hedge that timed out could reveal whether a scan had finished by its deadline](bug-hedge-at-deadline.md)
- [A debit that was held in a hospital's backup lost its result at a later hub restore](bug-held-debit-in-backup-loses-result.md)
- [A hub leader that reached no other blob store stalled all runs](bug-hub-leader-without-blob-links.md)
- [After restarts of hub replicas, a run closed early or late](bug-hub-replicas-disagree-on-deadlines.md)
- [After a hub restore, results, reasons, decisions and `max_runs` changed](bug-hub-restore-changes-results.md)
- [A restored hub forgot hospital removals and certificate revocations](bug-hub-restore-forgets-removals.md)
- [A hub restore lost acknowledged requests and results, and their debits stayed](bug-hub-restore-loses-paid-results.md)
- [One hub restore suspended 11 checker rules for a whole history](bug-hub-restore-suspends-checker.md)
- [After a hub restore, an outcome that was never shown replaced the final one](bug-ignored-outcome-returns.md)
- [A constant local 22:00 moved the dates of one season](bug-import-constant-time-in-both-seasons.md)
- [A backup beside visits.csv doubled every row](bug-import-copy-doubles-rows.md)
- [A date in `null_values` missed the same date in a timestamp](bug-import-date-marker.md)
- [Imported dates were a day, months or a century off](bug-import-dates.md)
- [An import without --schema could switch to the default schema](bug-import-default-schema.md)
- [Values depended on how rows were divided into files or chunks](bug-import-division-changes-values.md)
- [A Parquet duration was stored as a count of its storage unit](bug-import-duration-unit.md)
- [An encrypted ZIP file ended an import with a traceback](bug-import-encrypted-zip.md)
- [A CSV float that had lost digits became another code](bug-import-float-digits.md)
- [A float with `,0` or `.000000` became another code](bug-import-float-fraction.md)
- [Identifiers that two tables read differently split patients or emptied joins](bug-import-identifier-spellings.md)
- [Open text with 1000.0, 100.0 and 2.5 was refused](bug-import-laboratory-results-refused.md)
- [Rows were lost with exit code 0](bug-import-lost-rows.md)
- [Mapping options were ignored or erased data](bug-import-mapping-options.md)
- [A frequent placeholder hid local midnights stored as UTC](bug-import-placeholder-hides-midnights.md)
- [One repeated timestamp moved the dates of other rows](bug-import-repeated-timestamp.md)
- [An import stranded the runs that were still queued when the old snapshot was deleted](bug-import-strands-runs.md)
- [A spreadsheet's subtotal rows were imported as patients](bug-import-subtotal-rows.md)
- [The synthea schema refused Synthea's own exports](bug-import-synthea-amounts.md)
- [A skipped text decided the decimal separator](bug-import-text-proves-separator.md)
- [An unclosed quote merged two patients' rows, and valid values of several lines were refused](bug-import-unclosed-quote.md)
- [Three values were stored in one of two readings](bug-import-unproven-readings.md)
- [The date marker `00000000` made every number 0 NULL](bug-import-zero-marker.md)
- [DATE 'infinity' was NULL, which emptied a cohort](bug-infinite-literal.md)
- [One ordinary burst inflated a statistic's padding for the year](bug-inflated-padding.md)
- [A request that only removed hospitals had approved could not be read](bug-integration-without-witness.md)
- [Ctrl-C at a prompt exited with 1, not 130](bug-interrupt-at-prompt.md)
- [The interval of a small group's mean was printed as 0 to 0](bug-interval-printed-without-width.md)
- [A mistyped date literal was NULL, so a charged run counted 0](bug-invalid-date-literal.md)
- [The interval of a row joined on a noised maximum missed its count](bug-join-on-maximum-interval.md)
- [Reading an aggregate over a large join took over 3 GiB](bug-join-result-memory.md)
- [`revoke --keep-newest-key` revoked the new key](bug-keep-newest-key.md)
- [A killed `node backup` left an empty backup, and copies of secrets](bug-killed-backup-leaves-empty-file.md)
- [A killed `certificate init-ca` or `certificate request` could not be repeated](bug-killed-certificate-commands.md)
- [Keys of 17 or 18 digits came back as other numbers](bug-large-keys-rounded.md)
- [One researcher's valid runs or requests made the hub unavailable](bug-large-submissions-stall-hub.md)
- [After a hub restore, an approval without effect was shown](bug-late-approval-after-restore.md)
- [The late-claim tests failed in about a quarter of their runs](bug-late-claim-tests-depend-on-chance.md)
- [One late run reserved a default dataset's whole budget](bug-late-run-reserves-whole-budget.md)
- [A lagging hub replica's timer extended a deadline when the others restarted](bug-late-timer-outlives-restarts.md)
- ["The latest matching visit" returned the wrong row, and one patient switched that on for all](bug-latest-match.md)
- [A hospital whose leader alone could not reach the hub was excluded without limit](bug-leader-cut-off-from-hub.md)
- [Results were lost when only learners lost their disks](bug-learners-hold-only-copies.md)
- [A ledger entry showed the author's aliases to the data owner](bug-ledger-entry-aliases.md)
- [A left join treated a match that only noise selected as certain](bug-left-join-uncertain-match.md)
- [LIKE counted 0, without a warning, at a hospital with another spelling](bug-like-across-spellings.md)
- [Two new limits stopped requests that 0.1 or 0.2 had approved](bug-limits-stop-approved-requests.md)
- [`E11.9 I10` ran as one code, and was paid for](bug-list-parameter-separators.md)
- [A command could ignore Ctrl-C or SIGTERM](bug-lost-signal.md)
- [With over 8,192 codes, blocks shrank to one patient](bug-many-codes-shrink-blocks.md)
- [A median of decimal sums crashed the compiler, and hid a paid result of 0.2](bug-median-of-unbounded-decimals.md)
- [A failed write of `NAME.membership` was neither retried nor reported](bug-membership-write-not-retried.md)
- [Running out of memory was a free, exact bit about one patient](bug-memory-failure-reveals-patient.md)
- [A replica's status stated what it did not know](bug-misleading-replica-status.md)
- [One follower's missing snapshot file failed up to half of a hospital's runs](bug-missing-snapshot-file.md)
- [The warning of a text that a column never has was missing above a group](bug-missing-text-warnings.md)
- [A restored hub did not await a witness that had joined after its backup](bug-new-witness-not-awaited.md)
- [A hospital that was down at New Year declined runs as `budget_exhausted`](bug-new-year-declines-queued-runs.md)
- [`node check` passed although the node could not write its state](bug-node-check-misses-unwritable-directory.md)
- [Intervals ignored that noise chose the ranks, partitions and neighbors of cells](bug-noised-order-intervals.md)
- [Intervals of extremes, deviations and clamped curves over cells almost never covered](bug-nonlinear-intervals.md)
- [A NULL in a subtotal lost its key's type](bug-null-loses-type.md)
- [A file's NULL marker became a code in its text columns](bug-null-marker-case.md)
- [R's NA was stored as text in the verbatim columns of the shipped schemas](bug-null-marker-in-verbatim-column.md)
- [A NULL option of a regular expression failed a run exactly when a row matched](bug-null-regex-option.md)
- [A NULL that inference had excluded skipped the clamp](bug-null-skips-clamp.md)
- [A refusal for differing schemas gave advice that did not work](bug-nullable-column-refusal.md)
- [One replica's clock jump refused callers as expired, without failover](bug-one-clock-refuses-callers.md)
- [One row of one patient could make a run miss its deadline](bug-one-row-misses-deadline.md)
- [Six kinds of ordering were dropped or misbound](bug-orderings.md)
- [A hospital that declined every run after a restore was healthy](bug-outdated-dataset-is-healthy.md)
- [SQL that mixed patients through an outer or ASOF join was answered as other SQL](bug-outer-join-links.md)
- [After a hub restore, a request that was submitted again changed from `integrated` to `rejected`](bug-outside-integration-is-dropped.md)
- [After a hub power loss, an absent hospital that was not in a run kept it open](bug-outside-witness-stalls-run.md)
- [In a network of four or more, an exclusion had no record if two other hospitals were down](bug-outside-witnesses-are-down.md)
- [An overflow in BETWEEN and other implicit casts silently gave NULL](bug-overflow-in-implicit-casts.md)
- [Overlapping `certificate revoke` commands lost confirmed revocations](bug-overlapping-certificate-revocations.md)
- [A key in parentheses became NULL in a grouping set that has it](bug-parenthesized-grouping-key.md)
- [A scan of under a second was padded to 29 s, and padding never recovered](bug-parts-multiply-setup-time.md)
- [A pasted parameter with a trailing space was paid for, and counted nobody](bug-pasted-parameter-has-space.md)
- [A patient's mean of 6.4, 6.4 and 6.4 was less than 6.4](bug-patient-mean-of-decimals.md)
- [Answer time revealed any patient whose row caused a pattern to be compiled](bug-pattern-compilation-time.md)
- [With the hub down, the revocation of a pending request recorded nothing](bug-pending-revocation-needs-hub.md)
- [After a hub restore, a late query gave an exclusion a second reason](bug-query-overtakes-witnessed-removal.md)
- [A query on a full disk rolled back the applied state](bug-query-rolls-back-state.md)
- [A quoted fraction in arithmetic was rounded to an integer](bug-quoted-fraction.md)
- [The random checks missed kinds of fault, and three deliberate bugs](bug-random-checks-miss-fault-kinds.md)
- [A rank by a ratio was inverted](bug-rank-by-ratio.md)
- [One rare category made all empty cells count again](bug-rare-category-fills-empty-cells.md)
- [A ratio of two separately bounded counts was biased](bug-ratio-of-separate-counts.md)
- [Three spellings of a ratio kept different rows](bug-ratio-spellings.md)
- [One read error at a start hid that a disk was old](bug-read-error-hides-old-disk.md)
- [A rebooted majority waits while one replica is down](bug-rebooted-majority-waits.md)
- [A rebuilt result lost a contributor, or gave another reason](bug-rebuilt-result-guesses-exclusions.md)
- [A rebuilt result included a partial whose debit was voided](bug-rebuilt-result-has-voided-partial.md)
- [On a slow hub, the receipts of expired runs starved every new hold](bug-receipts-starve-holds.md)
- [Recovered policies and removals of data owners never reached a restored hub](bug-recovered-changes-not-resent.md)
- [A recovery dropped half of a policy change, or left a budget below what was spent](bug-recovery-drops-half-of-a-change.md)
- [After a recovery, the next import published a withheld column](bug-recovery-keeps-wrong-schema.md)
- [An approval that was refused applied when a paused follower resumed](bug-refused-approval-applies-later.md)
- [Runs that got a definite refusal were executed and charged](bug-refused-runs-are-charged.md)
- [A hub restore lost the results that a removal had ended while they were `delivering`](bug-removal-during-delivery-loses-result.md)
- [A removal just after a deadline gave an exclusion two records](bug-removal-during-expiry.md)
- [After a hub restore, a removal or a power loss refunded a partial that had been read](bug-removal-refunds-released-partial.md)
- [`group remove` could take away the only copies of a dataset](bug-removal-takes-snapshot-copies.md)
- [A removal that preceded every answer of a run had no witness](bug-removal-without-witness.md)
- [After a restore, a removed data owner could export the ledger](bug-removed-data-owner-exports-after-restore.md)
- [A removed hospital's approval integrates a request (not a bug)](bug-removed-hospital-approval.md)
- [A removed hospital's import failed after 30 s](bug-removed-hospital-cannot-import.md)
- [A restored hub refused a removed hospital's sync, and that hospital's next restore lost its debits](bug-removed-hospital-cannot-sync.md)
- [After a hub restore, a status omits a removed hospital's revocation (open)](bug-removed-hospital-decision-after-restore.md)
- [The recovery of a removed hospital stopped the hub for 7 to 18 s](bug-removed-hospital-recovery-stalls-hub.md)
- [A removed hospital that rebooted showed no budget until it was admitted](bug-removed-hospital-shows-no-budget.md)
- [After a rollback, a removed hospital's proof and partials were dropped, and a paid result was lost](bug-removed-hospital-shows-rollback.md)
- [After a renewal, every run failed once the hub's old certificates expired](bug-renewed-hub-certificate-unused.md)
- [A change that was in force was refused if its hospital was restored during the call](bug-repeated-change-refused-after-restore.md)
- [ORDER BY took an earlier column in place of an alias with its name](bug-repeated-output-name.md)
- [Revoking again left a renewed certificate valid](bug-repeated-revocation-omits-key.md)
- [A hospital's restore refunded a partial that was read before a restore of the hub](bug-repeated-run-drops-verdict.md)
- [A replayed change of 0.2 made replicas diverge, or stopped the hospital](bug-replay-of-earlier-change-diverges.md)
- [A restored hub replayed a removal that had been undone, and excluded the hospital from runs](bug-replayed-removal-excludes-hospital.md)
- [A restore charged a refunded strict debit again, and refunded a settled one](bug-restore-changes-strict-debits.md)
- [After a hub restore, a hospital was excluded from a run whose strict debit it had settled](bug-restore-forgets-strict-acceptance.md)
- [A restore kept amounts in the other accountant's units](bug-restore-mixes-accountant-units.md)
- [A restore without a reboot freed the reserve of an envelope that had left](bug-restore-refunds-sent-envelope.md)
- [A restore on two of three hub machines reopened an expired run](bug-restore-reopens-expired-run.md)
- [A restore reused the terms of the history that it lost](bug-restore-reuses-term.md)
- [A restore revived the undone change of a revoked data owner](bug-restore-revives-undone-change.md)
- [A restore undid an import, and runs used the replaced rows and schema](bug-restore-undoes-import.md)
- [A removal left a restored strict claim charged although its envelope never left](bug-restored-claim-stays-charged.md)
- [A hub restore lost a result that excluded a hospital as `restored`](bug-restored-exclusion-has-no-record.md)
- [A restored hospital kept the changes of a revoked certificate](bug-restored-hospital-accepts-revoked-certificate.md)
- [Before its recovery, a restored hospital listed the wrong data owners and refused a removal](bug-restored-listing-is-stale.md)
- [Printing a paid result ended in a traceback](bug-result-output-tracebacks.md)
- [After an abandonment, a healthy hospital could not integrate a returned request](bug-returned-request-lacks-approval.md)
- [A review described another release than the request's](bug-review-of-changed-release.md)
- [Clock skew and a revocation made earlier results unreadable](bug-revocation-clock-skew.md)
- [A list from a restored authority had no effect, or undid a revocation](bug-revocation-list-replaced.md)
- [A client with a diverged revocation list never learned the hub's](bug-revocation-lists-compared-by-count.md)
- [After a hub restore, a revocation failed with `NotFoundError` and had taken effect](bug-revocation-of-lost-request-not-found.md)
- [A restored authority's revocation spared a key that it had no record of](bug-revocation-spares-unrecorded-key.md)
- [A restored hub kept what a revoked admin changed before the revocation returned](bug-revoked-admin-after-hub-restore.md)
- [Queued runs of a revoked key were computed and charged](bug-revoked-key-is-charged.md)
- [A revoked member could read requests from a restored hub](bug-revoked-member-reads-during-recovery.md)
- [Queued runs of a revoked request kept executing](bug-revoked-runs-execute.md)
- [Two checks saw only a revocation's serial numbers](bug-revoked-signer-compared-by-serial.md)
- [On a slow link, revoking a signer made a large earlier result unreadable](bug-revoked-signer-on-slow-link.md)
- [With the hub down, revoking several requests left some releasing](bug-revoking-several-without-hub.md)
- [A rolling restart failed a lone costly run](bug-rolling-restart-long-job.md)
- [round(double, n) put apparent ties in another group than DuckDB](bug-round-of-double.md)
- [A self-join under ROW_NUMBER() lost its later rows](bug-row-number-join-rewrite.md)
- [ORDER BY (a, b) DESC kept another row if an item was NULL](bug-row-value-order.md)
- [One `list_runs` crashed every gateway in a loop](bug-run-list-crashes-gateways.md)
- [`run submit` called a repetition safe without its key, and `--reuse` overrode a key](bug-run-submit-advice.md)
- [A hub that is short of CPU time refuses runs that would fit (open)](bug-saturated-hub-refuses-runs.md)
- [Fixes of the scheduler made other runs miss their deadlines](bug-scheduler-regressions.md)
- [The same file became a second request after a change of schema](bug-schema-change-duplicates-request.md)
- [With many wide schemas, a hospital never answered after a change of leader](bug-schemas-block-hub-session.md)
- [A second restore reset a dataset's budget to the default](bug-second-restore-resets-budget.md)
- [The interval of the largest cell missed its count](bug-selected-row-intervals.md)
- [One wide run made most of a later burst fail, for the year](bug-setup-time-never-recovers.md)
- [Totals shared their simulated noise](bug-shared-replicates.md)
- [A shared scan revealed whether it had finished by its deadline](bug-shared-scan-interrupt.md)
- [A data owner could see the value of a strict debit that was then refunded](bug-shown-strict-value-is-refunded.md)
- [One seed of the network campaign never ended](bug-simulated-restores-never-end.md)
- [A patient's slope of eGFR was refused as too complex](bug-slope-too-complex.md)
- [With slow hub disks, one finished run blocked its hospital until that run's deadline](bug-slow-hub-repeats-envelope.md)
- [A slow link reserved the budget, run after run](bug-slow-link-reserves-budget.md)
- [On a slow link, pulls, reports and results were repeated without end](bug-slow-links-repeat-transfers.md)
- [Three small faults of lists, charts and LAG](bug-small-faults-of-lists-charts-and-lag.md)
- [The difference of two small groups' means had the interval (0, 0)](bug-small-group-intervals.md)
- [At epsilon 7, the interval of a total over many cells covered 25% of the time](bug-small-noise-interval.md)
- [A stream of small runs kept a larger one from being sent](bug-small-runs-starve-large-run.md)
- [An import that was repeated after a failed fsync was acknowledged without its rows on disk](bug-snapshot-sync-failure.md)
- [A snapshot's `verify` missed faults that give wrong results](bug-snapshot-verify-gaps.md)
- [The estimate of sorts crashed the compiler, and limited distinct visits](bug-sort-estimate-errors.md)
- [The interval of a quantile of sparse values covered in half of the runs](bug-sparse-quantile-interval.md)
- [Two checker rules reported correct histories](bug-stale-supersession-and-budget-checks.md)
- [A start under disk faults ended in a traceback](bug-start-ends-in-traceback.md)
- [After a restore, `group status` advised starting a removed machine](bug-status-advises-removed-machine.md)
- [A restored hospital gave up an accepted strict claim before its rows were imported again](bug-strict-claim-lost-before-import.md)
- [A restore and a removal refunded a strict envelope that had left](bug-strict-envelope-precedes-receipt.md)
- [A subquery over noised cells made every interval infinite](bug-subquery-infinite-intervals.md)
- [A subquery over cells was charged, and its result could not be read](bug-subquery-over-cells-unreadable.md)
- [A sum of no values counted as 0 in aggregates over cells](bug-sum-of-no-values.md)
- [After the loss of every disk, a hospital forgot its datasets while every check passed](bug-total-loss-hides-datasets.md)
- [A call outlasted `timeout_seconds` while its connection was transferring](bug-transfer-outlasts-timeout.md)
- [IN over a series used only its first 2,001 terms](bug-truncated-series.md)
- [TRY_CAST kept values that do not fit its type](bug-try-cast-keeps-large-values.md)
- [A hospital's restore, and later the hub's, lost a paid result](bug-two-restores-lose-result.md)
- [Types and functions differed from DuckDB](bug-types-and-functions.md)
- [Uncommitted entries hid a disk from before a growth](bug-uncommitted-entries-hide-old-disk.md)
- [A hub restore lost a strict result whose hospital still had the envelope](bug-unconfirmed-strict-delivery.md)
- [The undo of a revoked certificate's changes left grants, and raised a budget](bug-undo-of-revoked-changes-grants.md)
- [The undo of a revoked operator's change repeated the change that it had replaced](bug-undo-repeats-replaced-change.md)
- [The undo brought back a named cap that a revoked data owner had removed](bug-undo-restores-named-cap.md)
- [The hub listed the schema of an import that had been undone](bug-undone-import-is-listed.md)
- [Stacking two counts with UNION ALL made them share the row bound](bug-union-shares-sample.md)
- [An unquoted "Last, First" shifted the columns of a CSV file](bug-unquoted-name-shifts-columns.md)
- [One added or reordered column excluded a hospital from every request](bug-unread-column.md)
- [One unreadable blob ended a hub node at every start](bug-unreadable-blob-stops-node.md)
- [An unreadable database ended a node at every start](bug-unreadable-database-stops-node.md)
- [An import ignored a second file that it could not read](bug-unreadable-part-ignored.md)
- [A hospital passed `group wait` before a restored hub had its receipts](bug-unsynced-hospital-is-healthy.md)
- [Runs that were open at the upgrade of a 0.1 hub never ended while a hospital ran 0.1](bug-upgrade-leaves-runs-open.md)
- [A patient's only value was above her own mean](bug-value-above-own-mean.md)
- [Results of requests from 0.1 claimed a precision that they lacked](bug-version-1-precision.md)
- [A vouched majority waited forever for a failed voter](bug-vouch-awaits-failed-voter.md)
- [A vouch discarded the newest backup, and overwrote the only copy of lost data](bug-vouch-discards-newer-data.md)
- [`node vouch` did not wait for the added replicas of a grown group](bug-vouch-ignores-added-replicas.md)
- [Vouches elected an empty log although the intact replica answered again](bug-vouch-passes-over-resumed-voter.md)
- [Every replica refused a vouch that `group status` asked for](bug-vouch-refused-for-added-replica.md)
- [Warnings used only the first hospital's schema](bug-warnings-of-one-schema.md)
- [One patient's sum overflowed to NULL, and a tiny variance lost its digits](bug-wide-sums-and-tiny-variances.md)
- [A request that was withdrawn after its hospitals' removal was integrated after a hub restore](bug-withdrawal-without-witness.md)
- [A reboot left the sender's witness corrupt](bug-witness-not-truncated.md)
- [More memory could give a node fewer workers](bug-worker-count-falls-with-memory.md)
- [Costly runs, large results or one approval took every worker](bug-workers-all-taken.md)
- [A budget year opened up to 5 s late](bug-year-opens-late.md)
- [Under zCDP, a budget change rescaled past spending and reopened an exhausted cap](bug-zcdp-budget-change-rescales-spending.md)
- [After a move to zCDP, a refund and a lower budget admitted a loss of 3.6 under a budget of 2](bug-zcdp-refund-exceeds-lowered-budget.md)
