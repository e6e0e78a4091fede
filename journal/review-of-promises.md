# An independent check of the promises

## Problem

The hub, the release protocol, recovery, failover and the scheduler all changed after 0.1. This review held the result against
the promises in [guarantees.md](../docs/guarantees.md), with new seeds and with scenarios that the authors had not written.

## Faults found

Each was reproduced on a local cluster of real processes, and again after its fix.

| Fault | Fix |
|---|---|
| The hub was restored, and the only hospital that knew of a rejection was removed, as the restore procedure asks. `rejected` became `integrated`. | a026fb5 |
| After a restore of the hub, a repeated idempotency key gave a second result with other contributors, and charged an excluded hospital. | a026fb5 |
| A revocation between a hospital's restore and its recovery dropped the acknowledged approval, so the ledger had debits without one. Burst seed 810201 found it. | 41b20c6 |
| A healthy, strict hospital that was removed in a burst contributed to no run and was charged for 37. | feadb8c |
| A killed hub cost two hospitals 0.40 and 0.63 of their allowance of 1, for envelopes that never left. | feadb8c |
| During a recovery, a change of policy was refused because "10.1 of 10" was spent. | f46ff31 |
| After a recovery, 2 of an allowance of 1 showed as used. | f46ff31 |

[restored-hub.md](restored-hub.md) has what the first two fixes cost in availability.

## Scenarios that held

| Scenario | Result |
|---|---|
| 3 outcomes, 3 ages of the backup, 2 orders of reconnection and 5 losses: hub rebooted, hub vouched, two empty disks, hub with either hospital | None of 90 outcomes changed |
| 13 restores of one backup of a hospital, 6 of them with the hub | 7 envelopes, 1 value, 1 debit |
| 5 pauses of a hospital, each in a burst of 150 runs | No allowance used |
| Refused envelopes, searched for on the hub's disks | 0 of 369 found; all 60 accepted ones that served as a control were found |
| Budget reads on every replica during 3 recoveries of a spent budget | Exactly 10, or `UnavailableError` |
| Every blob store erased, and then a hospital restored | Results refused, all debits recovered |
| Revoked certificates of a hub node, a hospital's leader and a researcher | The hub node and the researcher were refused; an earlier result stayed readable, and a new run was complete |

The first search of the disks looked for commitments and found every one, because receipts hold them too. Only the ciphertext counts.

## Soaks

On 532e744, with 180 s of faults per seed, five soaks at a time on one shared machine. A fault is a kill, shutdown, pause, cut or
disk fault; power losses and lost disks count as their kill.

| Kind | Seeds | Runs | Debits | Faults | Whole restores | Violations |
|---|---|---|---|---|---|---|
| `--default-policies` | 860200 to 860204 | 18,772 | 18,174 | 1,086 | 0 | 0 |
| Plain | 860300 to 860304 | 18,982 | 27,012 | 1,115 | 0 | 0 |
| `--bursts --restores`, 8 hospitals, 300 runs per burst | 860400 to 860403 | 26,754 | 161,831 | 254 | 30 of hospitals | 0 |
| `--restores`, 4 hospitals | 860500 to 860504 | 16,166 | 40,020 | 1,552 | 77 of the hub | 0 |
| Lost hub disks | 860600 to 860604 | 19,017 | 28,032 | 1,038 | 0 | 0 |
| **All** | 24 | **99,691** | 275,069 | **5,045** | 107 | **0** |

The last kind is the plain soak with about half of the hub's faults losing a disk. It and the hub's restores ran with
`archive_run_count = 50`. The histories have 789,759 client calls, 343 pauses of workers, 543 power losses, 29 damaged blob stores,
1,605 voided debits and 35,665 exclusions for an exhausted budget.

Before that, 50 soaks on four earlier commits had 152,755 runs and 7,256 faults. Two failed: seed 810201 above, and a restore of
the hub in which a lost history had admitted a run whose caller then got `NotFoundError`. No protocol avoids that debit, so
`checker/hub_restores.py` now allows it for a submission that a restore interrupted. Five more were stopped early to free the machine.

## The checker

- It skipped every budget read of a restored hospital from the start of the history until the recovery, so it could not have seen
  the wrong totals of 0.1. `budget_reads_cover_releases` and `budget_reads_stay_within_budget` now cover all reads.
- It would have refunded an envelope twice, and checked `max_runs` only at the hub. Two further rules close those gaps.
- No soak paused a worker, damaged blobs alone, kept the default policies or restored the hub. Each now does.
- A history with a restored hub suspends 12 rules on reads and on the hub's own log. Outcomes, results, debits and budgets stay checked.
- Only the simulator checks that no envelope leaves after its run has closed, since a cut delays what the tap sees.

## Changes to tests

No limit, timing or range of seeds was reduced. These rules became more permissive:

| Rule | Judgement |
|---|---|
| The simulator exempted every run that was submitted twice from "a refusal became a charge". | It covered the second fault above. It is narrowed to runs without a contributor. |
| The same rule exempts a restored hub with a wrong clock. | Accepted, and listed as an exception. |
| A restored hospital may seal a second envelope. | Accepted: the commitment must now be equal across restores, which is stricter. |
| A removal may follow an acceptance, and such a strict debit may stay. | Accepted: removals were not simulated before. |
| After a recovery, a voided debit counts toward the allowance only if its envelope left. | Accepted: that is what the allowance bounds. |
| A query counts as a repeated claim, and simultaneous pulls of a deposed leader count once. | Accepted: both follow the protocol. |

## What remains

- A whole hub that stops in a burst for longer than the deadline costs each hospital its envelopes in flight: up to 0.53 of an
  allowance of 1 in one outage, at epsilon 0.005 per run.
- After a restore of the hub, a run that every hospital declined can be computed, and a revoked request reads as approved until
  its hospital reconnects. The hospital releases nothing for it.
- A removed hospital that reboots shows no budget until it is admitted again, because it cannot compare its ledger with the hub's.
