# Design journal

Each entry records a problem, the options with their measurements, and the decision. Figures are from the time of the
entry; [performance](../docs/performance.md) has the current ones.

## Privacy and answers

- [Scan rounds](scan-rounds.md), and [why they hide one patient's time](scan-rounds-argument.md)
- [Balanced rounds](balanced-rounds.md)
- [One bound on timing evidence for each dataset](timing-evidence.md)
- [What one patient's time includes](patient-time.md)
- [Regression in noised rounds](model-fits.md)
- [Declared life tables and rates](declared-analyses.md)
- [Strata by hospital and delayed entry in a Cox model](strata-and-entry.md)
- [Cells within their noise count together toward extremes and distinct counts](rare-values.md)
- [Adjusted comparisons and heterogeneity](comparisons.md)
- [Intervals in Table 1, and stopping a hopeless fit](table-one-and-early-stops.md)
- [An independent measurement of the intervals' coverage](model-coverage.md)
- [Catalogs and the library](catalog.md)
- [The Year benchmark](year.md)
- [Reuse, refinement and takeover](reuse.md)
- [Pacing, and the committed day](pacing.md)
- [Ballots: nobody pays for a run that cannot be complete](ballots.md)
- [Composition](composition.md)
- [Bias that a result did not show](cut-off-counts.md)
- [Intervals that cover what a row limit cuts off](row-limit-intervals.md)
- [No fact about the dataset in one patient's evaluation](engine-neighbours.md)
- [A failure that revealed one patient](failure-as-a-leak.md)
- [Noise intervals](intervals.md)
- [The rows that count against a join limit](join-limit.md)
- [A bound on a run's memory](memory-bound.md)
- [Sealed memory and preferred replicas](sealed-memory.md)
- [The default capacity, and data beyond it](memory-capacity.md)
- [Huge pages, and the load after a restart](huge-pages.md)
- [Tiles](tiles.md)
- [A layout for each plan](filtered-layouts.md)
- [The fixed time of heavy tiles](heavy-tiles.md)
- [Workers for a hospital that divides its segments](divided-hospital-workers.md)
- [The fixed cost of a job](job-fixed-cost.md)
- [Noise](noise.md)
- [Empty cells](empty-cells.md)
- [Ranges that the SQL implies](implied-ranges.md)
- [Gaussian noise and partials of several draws](gaussian-noise.md)
- [Paying the least for a margin](accuracy-first.md)
- [Proposed row bounds and L2 clipping](l2-clipping.md)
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
- [The escrow window](escrow-window.md)
- [Early debits](early-debits.md)
- [Counts beside large results](fair-holds.md)
- [A hospital's CPU time per partial](leader-cost.md)
- [First-use and per-result costs](result-cost.md)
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
- [Faults in the middle of Burst, in 0.6](faults-0.6.md)
- [A proof of the disk at an orderly shutdown](shutdown-proofs.md)
- [Handing over from a slow leader](slow-leaders.md)
- [Firewalls, proxies, host names, full logs and narrow links](hospital-networks.md)
- [Timeouts that follow the link](measured-timeouts.md)
- [The cost of a wake-up in a replica](keepalives.md)
- [One handshake per new client](one-handshake.md)
- [Revocation at clients](revocation-list.md)
- [Round trips between a submission and its result](round-trips.md)
- [Why a 2 s fsync deposed the leader](slow-syncs.md)
- [TLS](tls.md)

## The hub

- [Blobs that grow](appended-blobs.md)
- [The hub's batch period](hub-batching.md)
- [The hub's CPU time per run](hub-cost-per-run.md)
- [Admission by cost](admission-by-cost.md)
- [Deadlines stop while the hub has no quorum](deadlines-during-outages.md)
- [The hub's packed run path](packed-run-path.md)
- [A run's time outside the workers](run-latency.md)
- [Thousand on 0.6](thousand.md)
- [A year of history at the hub](hub-history.md)
- [The hub's followers, verification and admissions](hub-followers.md)
- [Scaling the hub out](hub-scale-out.md)
- [Provisional results](provisional-results.md)
- [Refusing runs under overload](overload.md)
- [Scale: one hub, with gateways](scale.md)

## SQL and the engine

- [Shared identifiers, their order, and ties](identifiers.md)
- [Patterns that no stored code can match](unmatched-patterns.md)
- [Derived tables](derived-tables.md)
- [The worst constructs of the dialect](engine-cliffs.md)
- [The engine's second pass: the cost in a burst](engine-cost-in-a-burst.md)
- [Compiled scans](compiled-scans.md), [the time that one patient adds to them](compiled-patient-time.md), and [making them the default](compiled-default.md), and [deleting the interpreter](deleting-the-interpreter.md), with [buckets of patients in DuckDB](duckdb-buckets.md)
- [Executing plans](engine-execution.md)
- [Kernels and operators within patients](engine-kernels.md)
- [Snapshot layout, and the order of a patient's rows](engine-layout.md)
- [Cliffs, shared work and less C](engine-less-work.md)
- [Reading half the bytes](engine-narrow-columns.md)
- [The engine's third pass: the end of the pipeline, and the interpreter](engine-pipeline-end.md)
- [The cost of a scan, fourth pass](engine-scan-cost.md)
- [Joins without pairs](engine-searched-joins.md)
- [The cost of a scan, fifth pass](scan-cost-in-batches.md)
- [Removing work from scans and from a worker's first run](engine-removed-work.md)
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
- [Code lists and cohorts](cohorts.md)
- [The price of a study, and the example](example-study.md)
- [A client without Linux or a compiler](portable-client.md)
- [Patients who opt out](opt-outs.md)
- [Study reviews, comments and notifications](comments-and-notifications.md)
- [Loads from PostgreSQL, data dates and reuse across imports](database-loads.md)
- [Single sign-on](single-sign-on.md)
- [Storing a dataset of several tables](several-tables-storage.md)
- [Synthetic data](synthetic-data.md)

## Hospital nodes

- [Every node below 100 MB at full size](allocator.md)
- [A hospital's cost per partial, and the spacing of its batches](hospital-batches.md)
- [Spreading hospitals over the gateways](gateway-balance.md)
- [A hospital's and a client's time per run](hospital-run-cost.md)
- [What a hospital stores per partial](hospital-storage.md)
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
- [Calls of several runs in the console, and a budget that keeps its split](console-calls.md)
- [Certificates and backups](deployment-certificates-and-backups.md)
- [The local cluster and the command line](deployment-local-cluster.md)
- [Caveats in exports](export-caveats.md)
- [Views below the client](views-layer.md)

## Reviews and checks

- [The time of CI](ci-time.md)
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
- [The changed tests of charges and of the simulator](independent-check-of-charge-tests.md)
- [Leads from recorded histories under faults](leads-from-histories-of-reservations.md)
- [Testing the manuals](manual-tests.md)
- [Simulating the whole network](network-simulation.md)
- [Review of answers, from the imported file to the export](review-of-answers.md)
- [Review of privacy](review-of-privacy.md)
- [An independent check of the promises](review-of-promises.md)
- [Second review of privacy](second-review-of-privacy.md)

## Benchmarks

- [Where the time goes in release 0.5](time-table-0.5.md)
- [Where the time goes on separate machines, early in 0.6](time-table-0.6.md)
- [Where the time goes on separate machines, with compiled scans and rounds](time-table-0.6-compiled.md)
- [Where the time goes on separate machines, with filtered layouts](time-table-0.6-filtered.md)
- [The baselines, and how the benchmarks measure](baseline.md)
- [The traffic of Burst](burst-workload.md)
- [Comparing with 0.1 on separate machines](comparison-on-separate-machines.md)
- [Measuring on separate machines](deployment-at-scale.md)
- [The waits of a run between sites](run-phases.md)
- [Why the gains of Burst did not generalize](unseen-burst.md)

## Bugs

[Bugs](bugs/README.md) have one file each, except that those found while 0.4 was built are in the entry of the design that they concern.
A file from before 0.4 can name tests that are no longer in the tree, most of them of strict release and of the earlier recovery, which 0.4 deleted.

## Corrections

- [What the corrections of release 0.5 cost](cost-of-corrections.md)
- [Promises that are weaker than in 0.3 or than first intended](weaker-promises.md)
- [Figures of earlier releases](earlier-figures.md)
- [Declared keys that the key never has](unmatched-keys.md)
