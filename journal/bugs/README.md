# Bugs

- ["The latest matching visit" returned the wrong row, and one patient switched that on for all](latest-match.md)
- [1,650 connected researchers stopped the hub](connections-exhaust-descriptors.md)
- [A CSV float that had lost digits became another code](import-float-digits.md)
- [A Cox fit of a large cohort detected its limit only in the last round](cox-limit-detected-too-late.md)
- [A Cox model was biased with times in years, and when nearly all patients had the event (partly open)](cox-model-biased-under-noise.md)
- [A Gaussian refinement did not wait for earlier checked runs](refinement-skips-wait.md)
- [A NULL in a subtotal lost its key's type](null-loses-type.md)
- [A NULL option of a regular expression failed a run exactly when a row matched](null-regex-option.md)
- [A NULL that inference had excluded skipped the clamp](null-skips-clamp.md)
- [A Parquet duration was stored as a count of its storage unit](import-duration-unit.md)
- [A Poisson model of a capped count was biased](poisson-model-of-capped-count.md)
- [A Poisson model's dispersion was 600 on Poisson data, and too small on others](poisson-dispersion.md)
- [A `CASE` of 200 branches took seconds to submit](long-case-is-slow-to-submit.md)
- [A `FULL JOIN` of cells gave 36,000 for 18,000, and a `GROUP BY` of constants added a row](full-join-repeats-right-rows.md)
- [A `NAME.membership` counted only on the replica that had it](one-membership-file-is-ignored.md)
- [A backup beside visits.csv doubled every row](import-copy-doubles-rows.md)
- [A backup from a lost history loses a later result](backup-of-lost-admission.md)
- [A backup of an abandoned history voided a hospital's budget and approvals again](abandoned-backup-repeats-confirmation.md)
- [A blob whose fsync had failed counted as a verified copy](failed-blob-sync-counts-as-copy.md)
- [A bound key named its failed check for good](bound-key-returns-its-check.md)
- [A bounded mean across patients was refused as an overflow](bounded-mean-refused.md)
- [A browser test read the ledger before its run was debited](test-reads-ledger-before-the-run.md)
- [A budget year opened up to 5 s late](year-opens-late.md)
- [A call outlasted `timeout_seconds` while its connection was transferring](transfer-outlasts-timeout.md)
- [A cancelled call released the reservation of a concurrent call with its `fit_id`](failed-call-releases-shared-reservation.md)
- [A catalog's exact count had a wide interval, and a whole prefix an open one](catalog-intervals-too-wide.md)
- [A catalog's replaced run was shown as its published one](replaced-catalog-run-seems-published.md)
- [A change that was in force was refused if its hospital was restored during the call](repeated-change-refused-after-restore.md)
- [A chart drew an estimate at its bound as its most precise point](chart-hides-bound.md)
- [A client could not return a large result to a restored hub](large-result-cannot-be-returned.md)
- [A client with 1,000 unread runs no longer resumed its own](client-forgets-its-runs.md)
- [A client with a diverged revocation list never learned the hub's](revocation-lists-compared-by-count.md)
- [A client with a full disk forgot an admission, and its key gave a second partial](full-disk-deletes-admission.md)
- [A client's fast clock made an approval seem free, and switched off the check before a fit](fast-client-clock-hides-costs.md)
- [A client's open runs counted against the caps of other requests](open-runs-use-other-caps.md)
- [A clock that jumped a year for seconds gave a second budget](clock-jump-renews-budget.md)
- [A colluding hub and researcher got epsilon 11 on a budget of 10](collusion-exceeds-budget.md)
- [A command could ignore Ctrl-C or SIGTERM](lost-signal.md)
- [A condition on a computed text could never match, and was charged](computed-text-never-matches.md)
- [A confirmed catalog could not be queried after a restore of the hub](confirmed-catalog-lacks-closure.md)
- [A confirmed, settled debit became unresolved](settled-debit-becomes-unresolved.md)
- [A constant local 22:00 moved the dates of one season](import-constant-time-in-both-seasons.md)
- [A continued fit left out a hospital whose round had been refunded](refunded-round-is-not-retried.md)
- [A continued fit wasted rounds, and a margin could hide a paid step](continued-operations-misstate-charges.md)
- [A corrected export did not get `belongs_to_patient` back](corrected-import-keeps-lost-key.md)
- [A count of the cells in a subquery was refused as too large](count-of-cells-refused.md)
- [A data frame as a list parameter paid for its column names](data-frame-as-list.md)
- [A data frame merged 17-digit keys beside a NULL key](data-frame-rounds-keys.md)
- [A data owner could see the value of a strict debit that was then refunded](shown-strict-value-is-refunded.md)
- [A date in `null_values` missed the same date in a timestamp](import-date-marker.md)
- [A debit that was held in a hospital's backup lost its result at a later hub restore](held-debit-in-backup-loses-result.md)
- [A default dataset turned strict, and its pause stalled runs past their deadline](default-dataset-turns-strict.md)
- [A deposed leader declared a loss a second time](deposed-leader-repeats-loss.md)
- [A discarded refinement replaced a catalog](discarded-refinement-replaces-catalog.md)
- [A distant hospital on a fast link never sent a large result](padding-measures-slow-start.md)
- [A failed write of `NAME.membership` was neither retried nor reported](membership-write-not-retried.md)
- [A file's NULL marker became a code in its text columns](null-marker-case.md)
- [A fit left out a hospital that had missed one round, although it had paid](missed-round-wastes-fit.md)
- [A fit near its noise converged with less than half of the slope (partly open)](fit-near-its-noise.md)
- [A fit or margin whose run the hub had lost raised `NotFoundError`](lost-run-names-no-key.md)
- [A fit that continued after a restore of the hub left out a hospital that had paid for its earlier rounds](restored-fit-drops-hospital.md)
- [A fit was paid twice after a closed tab, or after `run resume`](unseen-fit-is-paid-twice.md)
- [A fit whose lease had expired went on without a check](expired-reservation-regains-rank.md)
- [A fit's spare epsilon omitted a run that was admitted during its check](stale-spare-epsilon.md)
- [A float with `,0` or `.000000` became another code](import-float-fraction.md)
- [A follower with an expired certificate reported itself healthy](expired-follower-is-healthy.md)
- [A formula after a semicolon or a tab reached a CSV file](csv-formula-after-separator.md)
- [A frequent placeholder hid local midnights stored as UTC](import-placeholder-hides-midnights.md)
- [A group whose founding majority had been replaced could not be restored](replaced-founders-block-restore.md)
- [A grown group re-formed from its earlier members, and lost data](grown-group-refounds-itself.md)
- [A healthy hospital waited a whole deadline for another hospital's lost approval](lost-approval-stalls-runs.md)
- [A healthy hub voter with little free space never fetched a missing blob](reserve-stops-blob-repair.md)
- [A hedge that timed out could reveal whether a scan had finished by its deadline](hedge-at-deadline.md)
- [A hospital kept its longer backup over the copy of a hub that had only lost power](longer-backup-replaces-rebooted-hub-copy.md)
- [A hospital passed `group wait` before a restored hub had its receipts](unsynced-hospital-is-healthy.md)
- [A hospital that declined every run after a restore was healthy](outdated-dataset-is-healthy.md)
- [A hospital that had left blocked a restored hub for good](departed-hospital-blocks-a-restored-hub.md)
- [A hospital that joined after a loss counted toward the half that reopens the hub](new-hospital-reopens-restored-hub.md)
- [A hospital that left under 0.1 or 0.2 got no departure](early-departure-is-not-recorded.md)
- [A hospital that was down at New Year declined runs as `budget_exhausted`](new-year-declines-queued-runs.md)
- [A hospital that was restored with the hub counted toward reopening it](restored-hospital-reopens-hub.md)
- [A hospital whose leader alone could not reach the hub was excluded without limit](leader-cut-off-from-hub.md)
- [A hospital whose round trip passed 4 s never measured it, and got no run](slow-round-trip-is-never-measured.md)
- [A hospital with an allowance of 0 admitted more runs than it could commit](zero-allowance-falls-behind.md)
- [A hospital's newest backup yielded to an ended history in the hub's disk images](disk-image-replaces-newest-backup.md)
- [A hospital's rebooted majority elected a leader that lacked committed entries](majority-election-loses-commits.md)
- [A hospital's restore forgot the year's timing evidence](restore-forgets-timing-evidence.md)
- [A hospital's restore refunded a partial that was read before a restore of the hub](repeated-run-drops-verdict.md)
- [A hospital's restore, and later the hub's, lost a paid result](two-restores-lose-result.md)
- [A hospital's restore, and later the hub's, lost a run with a reserved debit](two-restores-lose-debited-run.md)
- [A hub backup could keep a refused envelope](backup-keeps-refused-envelope.md)
- [A hub backup from during a removal turned `rejected` into `integrated`](backup-during-removal-reverses-outcome.md)
- [A hub backup of an abandoned history turned a result that was read into `failed`](backup-of-abandoned-history.md)
- [A hub leader that reached no other blob store stalled all runs](hub-leader-without-blob-links.md)
- [A hub restore ignored the witnessed exclusion of a hospital that was absent since a reboot](exclusion-of-unsynced-hospital-is-lost.md)
- [A hub restore lost a result that excluded a hospital as `restored`](restored-exclusion-has-no-record.md)
- [A hub restore lost a result that listed a hospital as `restored`](decline-restored-loses-result.md)
- [A hub restore lost a strict result whose hospital still had the envelope](unconfirmed-strict-delivery.md)
- [A hub restore lost acknowledged requests and results, and their debits stayed](hub-restore-loses-paid-results.md)
- [A hub restore lost an acknowledged request that nobody had decided](undecided-request-lost-with-hub.md)
- [A hub restore lost the results that a removal had ended while they were `delivering`](removal-during-delivery-loses-result.md)
- [A hub restore turns a failed run into `ConflictError` (open)](failed-run-is-lost.md)
- [A hub that had just grown to 4 voters lost results with 2 disks](added-voter-lacks-blobs.md)
- [A hub that is short of CPU time refuses runs that would fit](saturated-hub-refuses-runs.md)
- [A hub that was restored from a backup of 0.1 awaited no absent hospital](first-release-backup-awaits-nobody.md)
- [A hub without its data directories took revoked certificates](revocation-lost-with-data-directories.md)
- [A key in parentheses became NULL in a grouping set that has it](parenthesized-grouping-key.md)
- [A keyed margin whose refinement was refused paid for a further step when it was repeated](refused-refinement-continues.md)
- [A killed `certificate init-ca` or `certificate request` could not be repeated](killed-certificate-commands.md)
- [A killed `node backup` left an empty backup, and copies of secrets](killed-backup-leaves-empty-file.md)
- [A labeled key lost its entry of `[keys]`, and an outer column took one](labeled-key-loses-its-declaration.md)
- [A lagging hub replica's timer extended a deadline when the others restarted](late-timer-outlives-restarts.md)
- [A large dictionary could make a run exceed its memory](large-dictionary-passes-memory-bound.md)
- [A later margin took the budget of a round's retry](retry-loses-reservation.md)
- [A later plain run took the budget that a fit had reserved](plain-run-takes-budget-of-fit.md)
- [A learner that was gone kept a hub from recovering its lost blobs](absent-learner-blocks-recovery.md)
- [A ledger entry showed the author's aliases to the data owner](ledger-entry-aliases.md)
- [A left join treated a match that only noise selected as certain](left-join-uncertain-match.md)
- [A life table was limited through its event or a join, and a valid OR was refused (partly open)](life-table-limited-through-its-event.md)
- [A life table's check accepted every condition that it could not decide](life-table-check-fails-open.md)
- [A linear model's intervals covered 75% when the variance differed between groups](linear-model-assumed-one-variance.md)
- [A link that stalls made a large upload start again](stalling-link-restarts-upload.md)
- [A list from a restored authority had no effect, or undid a revocation](revocation-list-replaced.md)
- [A list of codes or a large result blocked the client](client-blocks-on-lists-and-results.md)
- [A local cluster asked for its status with a replaced key](local-cluster-keeps-replaced-key.md)
- [A local cluster of synthetic rows had no bound on answer time for real rows](local-cluster-keeps-shares-cores.md)
- [A long queue refused a key's binding, and so hid a free result or a paid one](checks-refused-as-overloaded.md)
- [A lost admission from a fast clock undid a removal after a restore and a reboot](fast-clock-undoes-removal.md)
- [A margin was missed under `LIMIT`, and a relative margin was falsely "met"](promised-margins-are-missed.md)
- [A margin was paid for and missed after a join with selected rows](margin-missed-after-a-join.md)
- [A margin was priced for a hospital that had left](margin-priced-for-removed-hospital.md)
- [A margin's last step, a fit or concurrent runs passed one hospital's limit, and the others paid](steps-pass-a-limit.md)
- [A mean's interval was too narrow with NULLs, and near a bound](mean-interval-too-narrow.md)
- [A median of decimal sums crashed the compiler, and hid a paid result of 0.2](median-of-unbounded-decimals.md)
- [A mistyped date literal was NULL, so a charged run counted 0](invalid-date-literal.md)
- [A model mixed two columns of one name, and accepted several rows per patient](model-accepts-ambiguous-rows.md)
- [A model of 0.4 with second rows was charged, and gave no estimate](earlier-model-is-charged-without-estimate.md)
- [A model's level did not match a double, and the fit was charged without an estimate](model-level-misses-double.md)
- [A newer backup repeated a lost change over an acknowledged one](abandoned-change-is-repeated.md)
- [A partial export was published without a check after empty disks](partial-import-after-empty-disks.md)
- [A pasted parameter with a trailing space was paid for, and counted nobody](pasted-parameter-has-space.md)
- [A patient's mean of 6.4, 6.4 and 6.4 was less than 6.4](patient-mean-of-decimals.md)
- [A patient's only value was above her own mean](value-above-own-mean.md)
- [A patient's slope of eGFR was refused as too complex](slope-too-complex.md)
- [A paused follower made a divided hospital miss a deadline of 1 s](paused-follower-stalls-divided-runs.md)
- [A paused hub replica undid an acknowledged removal or admission](delayed-membership-change.md)
- [A paused replica undid a later `group add` or `group remove`](delayed-group-change.md)
- [A query on a full disk rolled back the applied state](query-rolls-back-state.md)
- [A queued run could start at the exact end of another scan](urgent-run-starts-at-reply.md)
- [A quoted fraction in arithmetic was rounded to an integer](quoted-fraction.md)
- [A rank by a ratio was inverted](rank-by-ratio.md)
- [A ratio of two separately bounded counts was biased](ratio-of-separate-counts.md)
- [A reboot left the sender's witness corrupt](witness-not-truncated.md)
- [A rebooted majority waits while one replica is down](rebooted-majority-waits.md)
- [A rebuilt result included a partial whose debit was voided](rebuilt-result-has-voided-partial.md)
- [A rebuilt result lost a contributor, or gave another reason](rebuilt-result-guesses-exclusions.md)
- [A recovery dropped half of a policy change, or left a budget below what was spent](recovery-drops-half-of-a-change.md)
- [A refresh made its catalog unavailable while half of the hospitals were down](refresh-stops-its-catalog.md)
- [A rollback of the hub stops a hospital that only lost power (open)](ambiguous-rollback-stops-hospital.md)
- [A restored disk counted toward a second lost majority](restored-disk-counts-twice.md)
- [A refusal for differing schemas gave advice that did not work](nullable-column-refusal.md)
- [A refused `group add` or `group remove` applied afterwards, and a removal could not be cancelled](refused-membership-change-applies.md)
- [A refused policy value stayed in the form, and the next save applied it](refused-policy-value-stays-in-form.md)
- [A rejected request could never be read again after a hub restore](lost-rejection-stays-unreadable.md)
- [A rejection left its request pending for good](rejection-waits-for-a-removed-hospital.md)
- [A relative margin spent the last of `max_runs` on a second probe](last-run-spent-on-a-probe.md)
- [A relative margin stopped as `no_progress` although more epsilon would meet it](refinement-stops-on-a-plateau.md)
- [A relative margin with a used key paid again once a limit had risen](ended-margin-goes-on.md)
- [A removal just after a deadline gave an exclusion two records](removal-during-expiry.md)
- [A removal left a restored strict claim charged although its envelope never left](restored-claim-stays-charged.md)
- [A removal that preceded every answer of a run had no witness](removal-without-witness.md)
- [A removed hospital that rebooted showed no budget until it was admitted](removed-hospital-shows-no-budget.md)
- [A removed hospital's approval integrates a request (not a bug)](removed-hospital-approval.md)
- [A removed hospital's import failed after 30 s](removed-hospital-cannot-import.md)
- [A removed hub machine was elected after a restore, and brought back its old members](removed-machine-wins-after-restore.md)
- [A repeated fit paid again if a list parameter had another order](fit-depends-on-list-order.md)
- [A repeated plain run skipped its wait for a fit](repeated-run-skips-wait-for-fit.md)
- [A repeated relative margin planned a refinement that its own probe had made too costly](repeated-margin-forgets-probe.md)
- [A repeated relative margin that had ended as `no_progress` paid for more steps](repeated-margin-without-progress-pays.md)
- [A repeated submission computed a stored result again](stored-result-computed-again.md)
- [A repetition that the message called safe paid twice, and `catalog refresh` ran any request](advised-repetition-pays-twice.md)
- [A replacement at a dead member's address answered for that member](replacement-answers-for-dead-member.md)
- [A replayed change of 0.2 made replicas diverge, or stopped the hospital](replay-of-earlier-change-diverges.md)
- [A replica that missed an import showed whether a row had changed](missed-import-shows-changed-rows.md)
- [A replica's status stated what it did not know](misleading-replica-status.md)
- [A request of 0.2 kept a wrong answer, and its result did not say so](earlier-rules-without-notice.md)
- [A request that only removed hospitals had approved could not be read](integration-without-witness.md)
- [A request that was read as rejected became withdrawn after a restore of the hub](restored-withdrawal-reverses-rejection.md)
- [A request that was read as rejected became withdrawn](report-reorders-veto-and-rejection.md)
- [A request that was withdrawn after its hospitals' removal was integrated after a hub restore](withdrawal-without-witness.md)
- [A request was refused for a filter that every row passes](optional-filter-is-called-impossible.md)
- [A request whose undecided hospitals had left could not be withdrawn](removed-hospitals-block-withdrawal.md)
- [A reservation that could never become a debit refused the fits and margins of others](reservation-blocks-others.md)
- [A restore and a removal refunded a strict envelope that had left](strict-envelope-precedes-receipt.md)
- [A restore charged a refunded strict debit again, and refunded a settled one](restore-changes-strict-debits.md)
- [A restore kept amounts in the other accountant's units](restore-mixes-accountant-units.md)
- [A restore on two of three hub machines reopened an expired run](restore-reopens-expired-run.md)
- [A restore reused the terms of the history that it lost](restore-reuses-term.md)
- [A restore revived the undone change of a revoked data owner](restore-revives-undone-change.md)
- [A restore undid an import, and runs used the replaced rows and schema](restore-undoes-import.md)
- [A restore without a reboot freed the reserve of an envelope that had left](restore-refunds-sent-envelope.md)
- [A restored authority's revocation spared a key that it had no record of](revocation-spares-unrecorded-key.md)
- [A restored hospital gave up an accepted strict claim before its rows were imported again](strict-claim-lost-before-import.md)
- [A restored hospital kept the changes of a revoked certificate](restored-hospital-accepts-revoked-certificate.md)
- [A restored hospital's fetch of its partials was late to show, and delayed runs](fetch-of-partials.md)
- [A restored hub computed a run whose admission its backup held uncommitted, and passed `max_runs`](backup-commits-refused-admission.md)
- [A restored hub confirmed a removal without a hospital that had new keys](rekeyed-hospital-is-not-awaited.md)
- [A restored hub did not await a witness that had joined after its backup](new-witness-not-awaited.md)
- [A restored hub discarded paid results that a hospital returned before their request](runs-returned-before-their-request.md)
- [A restored hub forgot hospital removals and certificate revocations](hub-restore-forgets-removals.md)
- [A restored hub kept what a revoked admin changed before the revocation returned](revoked-admin-after-hub-restore.md)
- [A restored hub opened without an acknowledged certificate revocation](acknowledged-revocation-misses-quorum.md)
- [A restored hub refused a removed hospital's sync, and that hospital's next restore lost its debits](removed-hospital-cannot-sync.md)
- [A restored hub refused every user, and its status showed no warning](closed-hub-had-no-health-warning.md)
- [A restored hub replayed a removal that had been undone, and excluded the hospital from runs](replayed-removal-excludes-hospital.md)
- [A restored hub served a delivery that its backup held uncommitted and its history had refused](backup-commits-refused-delivery.md)
- [A resumed plain run takes the budget of a later fit (open)](resumed-run-takes-budget-of-fit.md)
- [A resumed run released a value after its request had expired, or its cap was set to 0](resumption-ignores-expiry.md)
- [A retry of excluded hospitals charged every hospital](retry-charges-every-hospital.md)
- [A returned request with invented hospitals stopped a hub that had lost nothing](invented-hospitals-stop-the-hub.md)
- [A returning hospital put an old catalog in force](returned-catalog-replaces-a-later-refresh.md)
- [A review described another release than the request's](review-of-changed-release.md)
- [A revocation after a power loss was dropped when its data owner replaced her key](key-replacement-drops-revocation.md)
- [A revocation made an integrated request rejected after a restore of the hub](revocation-rejects-integrated-request.md)
- [A revoked member could read requests from a restored hub](revoked-member-reads-during-recovery.md)
- [A revoked operator made a local cluster's nodes look unreachable](revoked-operator-blocks-local-cluster.md)
- [A revoked request's values went to another request, and a takeover excluded an approved one for the year](revoked-values-reach-other-request.md)
- [A rolling restart failed a lone costly run](rolling-restart-long-job.md)
- [A rolling restart of the hub let a later margin pass a fit](hub-restart-reorders-reservations.md)
- [A run that arrived during a fit's check took the fit's budget](run-passes-check-of-fit.md)
- [A run that was refused was admitted and charged later](refused-run-admitted-by-delayed-copy.md)
- [A scan of under a second was padded to 29 s, and padding never recovered](parts-multiply-setup-time.md)
- [A second reboot of the hub erased the evidence of its rollback](second-reboot-hides-rollback.md)
- [A second restore reset a dataset's budget to the default](second-restore-resets-budget.md)
- [A self-join under ROW_NUMBER() lost its later rows](row-number-join-rewrite.md)
- [A session's first large envelope left although it could not arrive](unmeasured-link-reserves-budget.md)
- [A shared scan revealed whether it had finished by its deadline](shared-scan-interrupt.md)
- [A silent hub voter stalled a new voter's copy of the blobs for minutes](silent-voter-stalls-blob-repair.md)
- [A skipped text decided the decimal separator](import-text-proves-separator.md)
- [A slow clock at the hub kept an expired request running](slow-hub-clock-suspends-expiry.md)
- [A slow link reserved the budget, run after run](slow-link-reserves-budget.md)
- [A snapshot's `verify` missed faults that give wrong results](snapshot-verify-gaps.md)
- [A spreadsheet's subtotal rows were imported as patients](import-subtotal-rows.md)
- [A stale tab, Back or "Send it again" undid a newer policy](console-stale-policy.md)
- [A start on a full disk reported damaged storage](full-disk-counts-as-damage.md)
- [A start under disk faults ended in a traceback](start-ends-in-traceback.md)
- [A status call showed the admin a hash of a hospital's rows](status-shows-hash-of-rows.md)
- [A status read erased a stored result, and some reads of one needed the hub](stored-result-is-lost-or-unreadable.md)
- [A stored outcome of an abandoned history made an integrated request withdrawn](stale-outcome-reverses-integration.md)
- [A stream of small runs kept a larger one from being sent](small-runs-starve-large-run.md)
- [A subquery over cells was charged, and its result could not be read](subquery-over-cells-unreadable.md)
- [A subquery over noised cells made every interval infinite](subquery-infinite-intervals.md)
- [A sum of no values counted as 0 in aggregates over cells](sum-of-no-values.md)
- [A survival curve accepted a life table that had lost times](life-table-with-lost-times.md)
- [A survival curve missed a filter on a second copy of its time](life-table-filter-on-a-copy.md)
- [A survival curve missed a limit that SQL sets through other rows](life-table-limited-through-other-rows.md)
- [A takeover charged a researcher past her daily cap](takeover-passes-pace-limits.md)
- [A test's copy of a killed leader lacked an acknowledged entry](test-backup-lacks-acknowledged-entry.md)
- [A text that import never stores was charged, and counted 0](padded-text-counts-zero.md)
- [A vouch discarded the newest backup, and overwrote the only copy of lost data](vouch-discards-newer-data.md)
- [A vouch for the first hub voter to boot voided all approvals](early-vouch-voids-approvals.md)
- [A vouched majority waited forever for a failed voter](vouch-awaits-failed-voter.md)
- [A waiting read did not name a run's other closure](waiting-read-hides-closure.md)
- [A window that drops the patient passed as censoring](life-table-window-drops-the-patient.md)
- [Abandoning a contributor turned a `complete` result into `incomplete`](abandonment-changes-result.md)
- [Accepted SQL hung the compiler or a worker](exponential-sql.md)
- [After Back, ticks moved to other requests](console-selection-after-back.md)
- [After a change of addresses, the empty replacement of a joined replica was never dialed](moved-joiner-is-never-dialed.md)
- [After a crash of the hub's replicas, a waiting margin passed a fit's last round](replayed-round-loses-rank.md)
- [After a failed fsync, the next reboot lost the log or the database](failed-fsync-leaves-hole.md)
- [After a hub power loss, an absent hospital that was not in a run kept it open](outside-witness-stalls-run.md)
- [After a hub restore, a catalog's replaced cells were served as complete](restored-hub-serves-replaced-catalog.md)
- [After a hub restore, a hospital was excluded from a run whose strict debit it had settled](restore-forgets-strict-acceptance.md)
- [After a hub restore, a late query gave an exclusion a second reason](query-overtakes-witnessed-removal.md)
- [After a hub restore, a removal or a power loss refunded a partial that had been read](removal-refunds-released-partial.md)
- [After a hub restore, a request got more runs than `max_runs`](restored-hub-passes-max-runs.md)
- [After a hub restore, a request that was submitted again changed from `integrated` to `rejected`](outside-integration-is-dropped.md)
- [After a hub restore, a resumption gave a run a second result](resumption-replaces-lost-closure.md)
- [After a hub restore, a revocation failed with `NotFoundError` and had taken effect](revocation-of-lost-request-not-found.md)
- [After a hub restore, a status omits a removed hospital's revocation](removed-hospital-decision-after-restore.md)
- [After a hub restore, a withdrawn request read as pending, or became rejected](removal-hides-lost-outcome.md)
- [After a hub restore, an absent hospital let a result change, a removed member take part and `max_runs` be passed](absent-hospital-after-hub-restore.md)
- [After a hub restore, an approval without effect was shown](late-approval-after-restore.md)
- [After a hub restore, an outcome that was never shown replaced the final one](ignored-outcome-returns.md)
- [After a hub restore, one lost run or absent hospital made catalogs and the library fail for everyone](one-loss-fails-catalog-lists.md)
- [After a hub restore, results, reasons, decisions and `max_runs` changed](hub-restore-changes-results.md)
- [After a hub restore, the debit of a partial that had been read was shown as voided](read-partial-is-voided.md)
- [After a loss at the hub, a removed hospital contributed again, and a revoked admin let a revoked researcher in](membership-lost-with-hub.md)
- [After a move to zCDP, a refund and a lower budget admitted a loss of 3.6 under a budget of 2](zcdp-refund-exceeds-lowered-budget.md)
- [After a power loss between `group add` and `group remove`, the advice named an address that was taken](advice-names-a-taken-address.md)
- [After a power loss of the hub, a partial that had been read was a plain reserve](provisional-partial-is-plain-reserve.md)
- [After a power loss, a hospital gave up receipted records for a longer backup of the hub](rebooted-ledger-adopts-ended-history.md)
- [After a reboot of the whole hub, an absent hospital blocked work even once it was removed](absent-hospital-after-hub-reboot.md)
- [After a reboot or restore of the hub, an absent hospital failed margins and fits that were paid](absent-hospital-fails-paid-steps.md)
- [After a reboot or restore of the hub, one absent hospital stopped every fit](absent-hospital-blocks-fits.md)
- [After a recovery, the next import published a withheld column](recovery-keeps-wrong-schema.md)
- [After a renewal, every run failed once the hub's old certificates expired](renewed-hub-certificate-unused.md)
- [After a replacement of a researcher's keys, her fit always failed](new-partial-key-blocks-fit.md)
- [After a researcher had replaced her key, resuming her run excluded healthy hospitals](resumption-keeps-revoked-signature.md)
- [After a restart of the hub, a down hospital's plain runs block checked runs](restart-makes-plain-runs-block.md)
- [After a restore, `group status` advised starting a removed machine](status-advises-removed-machine.md)
- [After a restore, a removed data owner could export the ledger](removed-data-owner-exports-after-restore.md)
- [After a restore, a run's exclusion showed whether an import had changed a row](exclusion-shows-unchanged-import.md)
- [After a resumption, a hospital learned only minutes later that its partial was read](kept-partial-settles-late.md)
- [After a return to 0.4, a leftover `NAME.membership` made intact disks stale at the next upgrade](second-upgrade-needs-vouch.md)
- [After a revocation, the same margin was paid again without the offer of its stored result](revocation-hides-margin-run.md)
- [After a rollback of the hub to images, a revoked admin's removal stayed](rollback-keeps-revoked-removal.md)
- [After a rollback, a removed hospital's proof and partials were dropped, and a paid result was lost](removed-hospital-shows-rollback.md)
- [After an abandonment, a healthy hospital could not integrate a returned request](returned-request-lacks-approval.md)
- [After an upgrade, `audit verify` accepted an export without a strict debit's released values](upgrade-hides-removed-values.md)
- [After one cut of a link, callers did not fail over in the next](second-cut-stops-failover.md)
- [After one failed attempt, a plain run never took the reservation that the hub asked for](failed-attempt-hides-reservation.md)
- [After restarts of hub replicas, a run closed early or late](hub-replicas-disagree-on-deadlines.md)
- [After the loss of every disk, a hospital forgot its datasets while every check passed](total-loss-hides-datasets.md)
- [After the upgrade from 0.4, a repeated relative margin paid for its refinements again](upgrade-repeats-margin-steps.md)
- [An added identifier changed which tied row is first](added-identifier-changes-ties.md)
- [An allowance of one run is as serial as 0, but limits no admission](small-allowance-has-no-admission-limit.md)
- [An approval that the hospital had refused applied after a restore](refused-approval-applies-after-restore.md)
- [An approval that was refused applied when a paused follower resumed](refused-approval-applies-later.md)
- [An approval's preview ignored open fits, the paced share, the library cap and expiry](approval-preview-is-false.md)
- [An audit export overwrote an earlier one that had the only copy of released values](export-overwrites-earlier-export.md)
- [An author with a new certificate could not return her request](renewed-author-cannot-return-a-request.md)
- [An edited interval in an export of 0.1 or 0.2 passed verification](edited-interval-of-earlier-export.md)
- [An empty record crashed the list of members and every revocation of a group](empty-certificate-record.md)
- [An encrypted ZIP file ended an import with a traceback](import-encrypted-zip.md)
- [An entry of `[keys]` dropped the rows of another column](declaration-applies-to-other-column.md)
- [An envelope left before any receipt recorded its debit](envelope-without-receipt.md)
- [An honest ledger export failed verification if a strict debit was refunded meanwhile](export-races-strict-refund.md)
- [An honest result export of 0.1 failed `audit verify`](earlier-result-export-fails.md)
- [An import gave up another dataset whose rows two replicas were still verifying](import-abandons-unverified-rows.md)
- [An import ignored PM, an offset, a directory's value or a commit log](import-ignores-context.md)
- [An import ignored a second file that it could not read](unreadable-part-ignored.md)
- [An import rewrote an ICD-9 code as one of ICD-10](icd9-code-gets-icd10-dot.md)
- [An import stranded the runs that were still queued when the old snapshot was deleted](import-strands-runs.md)
- [An import that did not fit filled every disk, and the replicas exited](import-fills-every-disk.md)
- [An import that was repeated after a failed fsync was acknowledged without its rows on disk](snapshot-sync-failure.md)
- [An import without --schema could switch to the default schema](import-default-schema.md)
- [An import's duration, and the first run after it, showed whether a row had changed](equal-import-skips-work.md)
- [An interrupted import blocked its own repetition](interrupted-import-keeps-its-space.md)
- [An interrupted refinement called a repetition safe, although none could end it](interrupted-refinement-never-ends.md)
- [An interval missed if noise moved its key between a union's branches](key-moves-between-union-branches.md)
- [An old catalog stayed in force after a fast clock, or replaced a later one after a hub restore](catalog-ranked-by-wall-clock.md)
- [An old double loss made a fit impossible to continue after a restore of the hub](old-loss-refuses-fit.md)
- [An outage between the researchers and a healthy hub let a margin pass a fit](client-outage-reorders-reservations.md)
- [An outage of the hub let a waiting margin pass a fit](outage-expires-reservations.md)
- [An overflow in BETWEEN and other implicit casts silently gave NULL](overflow-in-implicit-casts.md)
- [An unacknowledged removal lowered the quorum of a restored hub](uncertain-removal-lowers-quorum.md)
- [An unclosed quote merged two patients' rows, and valid values of several lines were refused](import-unclosed-quote.md)
- [An unquoted "Last, First" shifted the columns of a CSV file](unquoted-name-shifts-columns.md)
- [An unreadable database ended a node at every start](unreadable-database-stops-node.md)
- [An upload never left a hub machine that was cut off from its peers](upload-stays-at-refusing-gateway.md)
- [Answer time revealed any patient whose row caused a pattern to be compiled](pattern-compilation-time.md)
- [Answer time reveals a patient whom an import admits](answer-time-large-patient.md)
- [Any exception that depended on the data was a free, exact bit](data-dependent-errors.md)
- [At an allowance of 0, one researcher's backlog refused everybody else](serial-backlog-refuses-others.md)
- [At an epsilon above 50, noise alone could make a result say "biased"](bias-claim-at-small-scales.md)
- [At epsilon 7, the interval of a total over many cells covered 25% of the time](small-noise-interval.md)
- [Averages and windows over cells read empty public cells as 0](empty-cells-in-aggregates.md)
- [Backups from both sides of an earlier restore elect no leader (open)](mixed-backups-block-restore.md)
- [Before its recovery, a restored hospital listed the wrong data owners and refused a removal](restored-listing-is-stale.md)
- [Below a FULL JOIN of cells, LIMIT and DISTINCT ON picked empty cells](full-join-fills-empty-cells.md)
- [COALESCE of patient ids after two full joins lost patients](full-join-coalesce.md)
- [Changing all addresses stranded a learner](address-change-strands-learner.md)
- [Clock skew and a revocation made earlier results unreadable](revocation-clock-skew.md)
- [Closures above the command limit were dropped, and a hub restore then lost results](oversized-settlement-drops-closures.md)
- [Codes within quotes imported without a note, and counted 0](wrapped-codes-import-silently.md)
- [Concurrent backups to one path overwrote each other](concurrent-backups-overwrite.md)
- [Concurrent calls with one idempotency key used up each other's attempts](concurrent-copies-use-up-attempts.md)
- [Correcting a slow hub clock across a restart of the whole hub closed open runs early](corrected-clock-closes-run-early.md)
- [Costly runs, large results or one approval took every worker](workers-all-taken.md)
- [Ctrl-C at a prompt exited with 1, not 130](interrupt-at-prompt.md)
- [Ctrl-C during `cluster up` printed a traceback, or left a directory that the repetition refused](interrupt-during-cluster-up.md)
- [DATE 'infinity' was NULL, which emptied a cohort](infinite-literal.md)
- [Damage in a running replica's database or WAL was read, and spread](damaged-state-pages.md)
- [Damaged copies of a blob counted as good, and were never repaired or dropped](damaged-blob-copies.md)
- [During a fit, a burst of free runs queued in reservations and blocked other runs](free-runs-queue-behind-fit.md)
- [Each restart allowed more late loads](restart-resets-load-padding.md)
- [Empty founders founded a group again while its later voters still named the lost leader](suspected-leader-delays-contact.md)
- [Envelopes of medium size formed a long report on a narrow link](medium-envelopes-form-long-reports.md)
- [Envelopes waited for the hub's batch period at an allowance of 0](envelopes-waited-at-zero-allowance.md)
- [Estimators accepted selected, repeated and overlapping rows](estimators-read-selected-or-repeated-rows.md)
- [Estimators refused only after the charge, and refused valid limits and bins (partly open)](estimators-refuse-after-the-charge.md)
- [Estimators understated the noise of a sum of cells](summed-cells-understate-noise.md)
- [Every CSV import was refused under Python 3.11.2](csv-under-debian-python.md)
- [Every replica refused a vouch that `group status` asked for](vouch-refused-for-added-replica.md)
- [Fault tests with an allowance of 0 needed a fast disk](zero-allowance-tests-need-a-fast-disk.md)
- [Five reported faults of the console remained after the first fixes](console-omits-state-and-noise.md)
- [Fixes of the scheduler made other runs miss their deadlines](scheduler-regressions.md)
- [Four tests failed by chance after unrelated changes](scenarios-depend-on-drawn-policy.md)
- [Free runs were throttled to the rate of serial debits](free-runs-throttled-at-zero-allowance.md)
- [Going back to an earlier release forgot debits and revocations, and nothing asked for a confirmation](going-back-forgets-debits.md)
- [Healthy hospitals held all runs for up to 5 s at midnight](runs-stall-at-midnight.md)
- [Honest result exports of 0.1 failed `audit verify` again](honest-early-export-fails.md)
- [IN over a series used only its first 2,001 terms](truncated-series.md)
- [Identifiers that two tables read differently split patients or emptied joins](import-identifier-spellings.md)
- [Imported dates were a day, months or a century off](import-dates.md)
- [In a burst on contended cores, hedges made the largest hospitals miss the deadline](hedges-overload-contended-cores.md)
- [In a burst over imported files, one hospital missed the deadline](imported-segments-exceed-planned-memory.md)
- [In a container with systemd, every restart of the service deleted the witness](service-deletes-witness.md)
- [In a hospital grown to five, one stopped replica blocked every import](import-ignores-added-replicas.md)
- [In a network of four or more, an exclusion had no record if two other hospitals were down](outside-witnesses-are-down.md)
- [Intervals ignored that noise chose the ranks, partitions and neighbors of cells](noised-order-intervals.md)
- [Intervals of extremes, deviations and clamped curves over cells almost never covered](nonlinear-intervals.md)
- [JSON omitted a resumption, and `request resubmit` succeeded without submitting](small-false-statements-of-the-client.md)
- [Keys and conditions that can never match were charged, and counted 0](impossible-keys-and-filters.md)
- [Keys of 17 or 18 digits came back as other numbers](large-keys-rounded.md)
- [Keys with a step of 0.2 dropped whole bins](double-key-step.md)
- [LIKE counted 0, without a warning, at a hospital with another spelling](like-across-spellings.md)
- [Later paced runs lowered the limit of one run below a fit's last round](later-paced-runs-lower-limit.md)
- [Long code lists missed every deadline, and an 8 GB node refused short ones](code-list-regressions.md)
- [Mapping options were ignored or erased data](import-mapping-options.md)
- [More memory could give a node fewer workers](worker-count-falls-with-memory.md)
- [Noise alone made results state that they were biased](false-bias-notice.md)
- [Number formats, Unicode and error values split or merged patients](identifier-formats-split-patients.md)
- [ORDER BY (a, b) DESC kept another row if an item was NULL](row-value-order.md)
- [ORDER BY took an earlier column in place of an alias with its name](repeated-output-name.md)
- [On a slow hub, the receipts of expired runs starved every new hold](receipts-starve-holds.md)
- [On a slow link, pulls, reports and results were repeated without end](slow-links-repeat-transfers.md)
- [On a slow link, revoking a signer made a large earlier result unreadable](revoked-signer-on-slow-link.md)
- [On contended cores, answer time reveals a covered patient](answer-time-contended-cores.md)
- [One `list_runs` crashed every gateway in a loop](run-list-crashes-gateways.md)
- [One added or reordered column excluded a hospital from every request](unread-column.md)
- [One crash of a hospital's leader reserved up to 7 of its yearly 10](late-debits-bypass-escrow-window.md)
- [One failed write in the first start after an upgrade destroyed a replica's state](failed-write-at-upgrade-empties-disk.md)
- [One follower with a stalled disk blocked an import for 30 minutes](stalled-follower-blocks-import.md)
- [One follower's clock jump made its hospital decline valid runs](follower-error-declines-runs.md)
- [One follower's missing snapshot file failed up to half of a hospital's runs](missing-snapshot-file.md)
- [One hub restore suspended 11 checker rules for a whole history](hub-restore-suspends-checker.md)
- [One large result stopped the hub's archiving for good](archive-passes-message-limit.md)
- [One late run reserved a default dataset's whole budget](late-run-reserves-whole-budget.md)
- [One lost dataset kept the replaced rows of all others on disk](lost-dataset-keeps-replaced-rows.md)
- [One ordinary burst inflated a statistic's padding for the year](inflated-padding.md)
- [One patient could change how a segment stores a column (partly fixed)](patient-passes-storage-threshold.md)
- [One patient's integer code decided whether a whole scan used an index](one-code-decides-index-use.md)
- [One patient's sums past 64 bits, and variances of close values](wide-sums-and-tiny-variances.md)
- [One patient's value changed how an import read everybody's](one-patient-switches-reading.md)
- [One patient's value changed the time of every range test on her segment](one-value-changes-tree-search.md)
- [One rare category made all empty cells count again](rare-category-fills-empty-cells.md)
- [One read error at a start hid that a disk was old](read-error-hides-old-disk.md)
- [One repeated timestamp moved the dates of other rows](import-repeated-timestamp.md)
- [One replica's clock jump refused callers as expired, without failover](one-clock-refuses-callers.md)
- [One researcher's backlog made the hub refuse everybody else](backlog-refuses-other-researchers.md)
- [One researcher's backlog refused most of another's burst](backlog-refuses-a-burst-of-another-researcher.md)
- [One researcher's large results or parameters excluded a hospital with a narrow link from other runs](large-messages-block-narrow-link.md)
- [One researcher's valid runs or requests made the hub unavailable](large-submissions-stall-hub.md)
- [One row decided whether a run with a global replacement missed its deadline](global-replacement-time.md)
- [One row of one patient could make a run miss its deadline](one-row-misses-deadline.md)
- [One run got a second, different partial after restores of both groups](second-partial-after-double-loss.md)
- [One running replica's damaged snapshot gave wrong, charged results](damaged-snapshot.md)
- [One seed of the network campaign never ended](simulated-restores-never-end.md)
- [One slow period of a disk delayed runs for the rest of the year](slow-disk-delays-the-year.md)
- [One unreadable blob ended a hub node at every start](unreadable-blob-stops-node.md)
- [One wide run made most of a later burst fail, for the year](setup-time-never-recovers.md)
- [One withheld envelope stops the other runs of its dataset](withheld-envelope-fills-window.md)
- [Open text with 1000.0, 100.0 and 2.5 was refused](import-laboratory-results-refused.md)
- [Overlapping `certificate revoke` commands lost confirmed revocations](overlapping-certificate-revocations.md)
- [Padding excluded an idle hospital from costly runs](costly-runs-exclude-hospital.md)
- [Padding grows during a year, until runs miss their deadlines (open)](padding-grows-during-the-year.md)
- [Pages and reports stated epsilon where the budget lost another amount](stated-cost-is-not-the-charge.md)
- [Paid runs were admitted at the rate of the free runs before them](paid-runs-admitted-at-free-rate.md)
- [Parsed text overflowed silently, or depended on the machine's time zone](overflow-and-time-zone-of-parsed-text.md)
- [Printing a paid result ended in a traceback](result-output-tracebacks.md)
- [Queries of a catalog silently omitted patients and hospitals](catalog-omits-patients.md)
- [Queued runs of a revoked key were computed and charged](revoked-key-is-charged.md)
- [Queued runs of a revoked request kept executing](revoked-runs-execute.md)
- [Queued runs of many costly statistics blocked a leader's event loop](costly-backlog-blocks-leader.md)
- [R's NA was stored as text in the verbatim columns of the shipped schemas](null-marker-in-verbatim-column.md)
- [Rates and survival points whose denominator noise nearly hid missed their value (partly open)](shown-rates-missed.md)
- [Reading a large subquery over cells stopped the whole client](combination-blocks-client.md)
- [Reading a paid result raised RecursionError](deep-output-plan.md)
- [Reading an aggregate over a large join took over 3 GiB](join-result-memory.md)
- [Recovered policies and removals of data owners never reached a restored hub](recovered-changes-not-resent.md)
- [Refusals said "Nothing was charged" of a call that was charged](false-nothing-was-charged.md)
- [Release 0.4 called itself 0.3.0](release-has-previous-version.md)
- [Repeating an interrupted fit paid for it again, and a restored hub made an old fit look unfinished](repeated-fit-pays-twice.md)
- [Replaced and unpublished rows stayed on disk](unused-rows-stay-on-disk.md)
- [Replacing a dead hub voter by a machine with too small a disk stopped the hub](small-replacement-stops-hub.md)
- [Replicas with different processors charged equal shared runs again](mixed-processors-defeat-reuse.md)
- [Results of requests from 0.1 claimed a precision that they lacked](version-1-precision.md)
- [Results were lost when only learners lost their disks](learners-hold-only-copies.md)
- [Reuse paid again beside a plain run, for a reserve at another epsilon, and for a large table](reuse-pays-again.md)
- [Revoked runs kept uploading, and made an approved run late](revoked-runs-keep-uploading.md)
- [Revoking again left a renewed certificate valid](repeated-revocation-omits-key.md)
- [Rows cut off from a few patients move a total beyond its interval (open)](bias-outside-intervals.md)
- [Rows were lost with exit code 0](import-lost-rows.md)
- [Running out of memory was a free, exact bit about one patient](memory-failure-reveals-patient.md)
- [Runs of a new year that no data owner had opened were declined as `budget_exhausted`](unopened-year-is-called-exhausted.md)
- [Runs that could be paid, or were free, were refused](payable-runs-are-refused.md)
- [Runs that got a definite refusal were executed and charged](refused-runs-are-charged.md)
- [Runs that were open at the upgrade of a 0.1 hub never ended while a hospital ran 0.1](upgrade-leaves-runs-open.md)
- [SQL that mixed patients through an outer or ASOF join was answered as other SQL](outer-join-links.md)
- [Six kinds of ordering were dropped or misbound](orderings.md)
- [Stacking two counts with UNION ALL made them share the row bound](union-shares-sample.md)
- [TRY_CAST kept values that do not fit its type](try-cast-keeps-large-values.md)
- [Tests that depended on the machine's speed](tests-that-depend-on-speed.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Tests that had been loosened](loosened-tests.md)
- [The Library page omitted an approved catalog until its first run](library-omits-unpublished-catalog.md)
- [The backup of a running node never succeeded once its state was large](slow-backup-never-succeeds.md)
- [The blocking client was not thread-safe, and a callback could deadlock it](blocking-client-threads.md)
- [The bound on memory omitted the lookup tables of each constant row](constant-join-table-memory.md)
- [The check of a life table's filter depended on its spelling](time-filter-check-depends-on-spelling.md)
- [The checkers excused every result of a restored hospital](checkers-excuse-restored-hospitals.md)
- [The compiler never ended on a quotient of nested maxima](compiler-hangs-on-quotient.md)
- [The console charged again after Back, and stated untrue things](console-repeated-charge-and-messages.md)
- [The console misstated the default escrow allowance](escrow-hint.md)
- [The console offered reuse for a model, and charged in full](console-offers-reuse-for-fits.md)
- [The date marker `00000000` made every number 0 NULL](import-zero-marker.md)
- [The demo's catalog count was sometimes within its noise](demo-count-within-its-noise.md)
- [The difference of two small groups' means had the interval (0, 0)](small-group-intervals.md)
- [The estimate of sorts crashed the compiler, and limited distinct visits](sort-estimate-errors.md)
- [The fault tests did not see an envelope whose slices and key used different connections](tap-misses-upload-key.md)
- [The first checks after a restart of the hub missed each other](first-checks-after-restart.md)
- [The first import of a local cluster had public storage thresholds](first-local-import-has-public-thresholds.md)
- [The first run after an import showed whether any row had changed](equal-import-answers-faster.md)
- [The guides' new listing of a data owner widened her to every dataset](relisted-owner-gains-datasets.md)
- [The history checker dated an epoch at its fault](checker-dates-an-epoch-at-its-fault.md)
- [The history checker excused too much](history-checker-excused-too-much.md)
- [The history checker reported valid budget reads after a restore](checker-dates-first-policy-late.md)
- [The hub listed the schema of an import that had been undone](undone-import-is-listed.md)
- [The hub refused runs for a silent hospital, and counted open runs twice](admission-refuses-runs-that-fit.md)
- [The interval of a quantile of sparse values covered in half of the runs](sparse-quantile-interval.md)
- [The interval of a row joined on a noised maximum missed its count](join-on-maximum-interval.md)
- [The interval of a small group's mean was printed as 0 to 0](interval-printed-without-width.md)
- [The interval of the largest cell missed its count](selected-row-intervals.md)
- [The intervals of `MAX` over cells and of a capped square missed their values (partly open)](extreme-intervals-miss.md)
- [The keys of catalogs had no bound](catalog-keys-unbounded.md)
- [The late-claim tests failed in about a quarter of their runs](late-claim-tests-depend-on-chance.md)
- [The new import of a dataset of 0.1 kept the schema that had misread its codes](new-import-keeps-first-schema.md)
- [The random checks missed kinds of fault, and three deliberate bugs](random-checks-miss-fault-kinds.md)
- [The recovery of a removed hospital stopped the hub for 7 to 18 s](removed-hospital-recovery-stalls-hub.md)
- [The repetition of a fit paid again after a round that every hospital had missed](failed-round-starts-new-fit.md)
- [The result of a relative margin stated the charge of only its last step](margin-states-last-charge.md)
- [The retry of a catalog's replaced, incomplete run was refused](replaced-catalog-retry-refused.md)
- [The run form lost the boxes that lower its cost](run-form-loses-boxes.md)
- [The same file became a second request after a change of schema](schema-change-duplicates-request.md)
- [The simulator reported an integration "after an acknowledged rejection"](checker-repeats-outcome-check.md)
- [The slices of an upload grew until other runs missed their deadline](slices-grow-without-limit.md)
- [The slow clock of an absent hub replica closed a run early](absent-slow-clock-closes-run.md)
- [The synthea schema refused Synthea's own exports](import-synthea-amounts.md)
- [The test of 400 queued runs without an escrow window failed on an overloaded machine](serial-crash-test-under-overload.md)
- [The undo brought back a named cap that a revoked data owner had removed](undo-restores-named-cap.md)
- [The undo of a revoked certificate's changes left grants, and raised a budget](undo-of-revoked-changes-grants.md)
- [The undo of a revoked operator's change repeated the change that it had replaced](undo-repeats-replaced-change.md)
- [The warning of a text that a column never has was missing above a group](missing-text-warnings.md)
- [Three small faults of lists, charts and LAG](small-faults-of-lists-charts-and-lag.md)
- [Three spellings of a ratio kept different rows](ratio-spellings.md)
- [Three values were stored in one of two readings](import-unproven-readings.md)
- [Totals shared their simulated noise](shared-replicates.md)
- [Two checker rules reported correct histories](stale-supersession-and-budget-checks.md)
- [Two checks saw only a revocation's serial numbers](revoked-signer-compared-by-serial.md)
- [Two concurrent fits of one client each passed the check of the budgets](concurrent-fits-waste-rounds.md)
- [Two excuses of the simulator outlasted the sync, and the tap accepted a key without its upload](simulated-excuses-outlast-sync.md)
- [Two new limits stopped requests that 0.1 or 0.2 had approved](limits-stop-approved-requests.md)
- [Two refusals about catalogs named a false cause](catalog-refusals-name-false-causes.md)
- [Two removed hospitals reopened a restored hub that had lost a revocation](overlapping-removals-undo-a-revocation.md)
- [Two separately bounded columns divide to 1.0 for 0.1 (open)](separately-bounded-columns.md)
- [Two tests of the debit queue hung with an allowance of 0](debit-queue-tests-hang.md)
- [Types and functions differed from DuckDB](types-and-functions.md)
- [Uncommitted entries hid a disk from before a growth](uncommitted-entries-hide-old-disk.md)
- [Under zCDP, a budget change rescaled past spending and reopened an exhausted cap](zcdp-budget-change-rescales-spending.md)
- [Values depended on how rows were divided into files or chunks](import-division-changes-values.md)
- [Vouches elected an empty log although the intact replica answered again](vouch-passes-over-resumed-voter.md)
- [Vouching for the hub after a general power loss voided every hospital's approvals](hub-vouch-voids-approvals.md)
- [Warnings used only the first hospital's schema](warnings-of-one-schema.md)
- [What restores and strict release can still lose](exceptions-of-strict-release-and-restores.md)
- [While one hospital was down, its open runs refused every margin and fit that named it](down-hospital-blocks-checked-runs.md)
- [With `%X` in `date_format`, an import ignored the offset](locale-time-ignores-offset.md)
- [With a detected cut-off, tables showed a small rate as 0.00](small-rate-shown-as-zero.md)
- [With an allowance of 0, an overdue backlog made admitted runs late](overdue-backlog-delays-admitted-runs.md)
- [With default settings, healthy hospitals missed the deadline in up to half of a burst's runs](burst-spends-timing-evidence.md)
- [With many wide schemas, a hospital never answered after a change of leader](schemas-block-hub-session.md)
- [With over 8,192 codes, blocks shrank to one patient](many-codes-shrink-blocks.md)
- [With slim time zone files, an import applied the summer offset all year](slim-zone-files-shift-dates.md)
- [With slow hub disks, one finished run blocked its hospital until that run's deadline](slow-hub-repeats-envelope.md)
- [With the hub down, revoking several requests left some releasing](revoking-several-without-hub.md)
- [With the hub down, the revocation of a pending request recorded nothing](pending-revocation-needs-hub.md)
- [Wrong clocks renewed a spent budget](wrong-clocks-renew-budget.md)
- [`--null-value NA` erased every `Na`](null-value-erases-sodium.md)
- [`--retry-excluded` with a relative margin could charge the hospitals that had answered](retry-with-relative-margin.md)
- [`E11.9 I10` ran as one code, and was paid for](list-parameter-separators.md)
- [`EXTRACT(DOW FROM ...)` was refused](extract-day-of-week.md)
- [`ROLLUP(age >= 65)`, `GROUPING(alias)` and `<> ALL (list)` were refused with a false cause](supported-sql-is-refused.md)
- [`UNION ALL` narrowed a selected row's interval, clipped a count, and missed a margin](union-mixes-its-branches.md)
- [`WHERE 18 <= age <= 64` counted every age](foreign-syntax-drops-filter.md)
- [`cluster up --from-files` dropped the comments of a node.toml](resizing-drops-comments.md)
- [`data-owner add` accepted a revoked certificate or a misspelled dataset](mistaken-listing-removes-data-owner.md)
- [`escrow_voided` overflowed, and no replica of the hospital started again](escrow-voided-overflow.md)
- [`group remove` could take away the only copies of a dataset](removal-takes-snapshot-copies.md)
- [`group remove` did not count the copies of a dataset that the leaving replica was still hashing](removal-ignores-unverified-rows.md)
- [`group remove` shrank a group to two replicas](group-shrinks-to-two.md)
- [`group remove` stopped a group that had a healthy majority](removal-stops-healthy-majority.md)
- [`group wait` could pass while a resumed hub replica lacked blobs](group-wait-passes-without-blobs.md)
- [`group wait` passed while a replica's disk hung](group-wait-ignores-hung-disk.md)
- [`margin=100` gave 351 for a selected row without its key](margin-of-rows-without-keys.md)
- [`node backup` could take the last byte of a node's disk](backup-fills-data-disk.md)
- [`node backup` refused a file system that reports no size](backup-refuses-sizeless-file-system.md)
- [`node check` passed although the node could not write its state](node-check-misses-unwritable-directory.md)
- [`node vouch` did not wait for the added replicas of a grown group](vouch-ignores-added-replicas.md)
- [`null_values` turned NULL into a text](null-values-drops-default-markers.md)
- [`request check` understated a logistic model's cohort if the outcome was common](logistic-cohort-size-counted-events.md)
- [`revoke --keep-newest-key` revoked the new key](keep-newest-key.md)
- [`run submit --reuse` left its idempotency key unbound](reuse-leaves-key-unbound.md)
- [`run submit --reuse` with a new key charged a hospital, or lost one from the result](keyed-reuse-charges.md)
- [`run submit` called a repetition safe without its key, and `--reuse` overrode a key](run-submit-advice.md)
- [round(double, n) put apparent ties in another group than DuckDB](round-of-double.md)
