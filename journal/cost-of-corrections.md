# What the corrections of release 0.5 cost

## Burst

168bdbac, with `shares_cores` switched off in `deploy/provisioning.py`, alternated three times with 35bb7982 on a virtual machine with 32 cores. The command is in
[performance](../docs/performance.md#burst). The host's other tenants took much of the CPU at first, which the third column shows.

| Start | Commit | Wait for the host's CPUs, s | Runs not complete, of 500 and 500 | p50, s | p99, s |
|--:|---|--:|---|---|---|
| 1 | 168bdbac | 1,018 | 396, 478 | Infinite | Infinite |
| 1 | 35bb7982 | 610 | 134, 6 | 21.3, 17.6 | Infinite |
| 2 | 168bdbac | 546 | 251, 170 | Infinite, 25.4 | Infinite |
| 2 | 35bb7982 | 267 | 0, 0 | 17.4, 11.2 | 25.4, 15.2 |
| 3 | 168bdbac | 1 | 85, 18 | 19.6, 19.4 | Infinite |
| 3 | 35bb7982 | 1 | 0, 0 | 11.5, 9.3 | 17.3, 11.1 |

So the corrections cost no time that this shows, but one start of three was incomplete. The later limit of 80 ms on the wide timing noise, and the later repairs of the hub and
the hospitals, were not measured at full size. Neither were imported files or new statistics.

Earlier, with only the correction of the padding, three starts alternated with and without `--shares-cores`:

| | Default | [`shares_cores`](../docs/privacy.md#shared-cores) |
|---|---|---|
| p99 of the first burst, s | 21.3, 23.4, 21.0 | 25.3, 19.1, 19.1 |
| p99 of the second, s | 13.7, 14.5, 14.7 | 14.0, 13.8, 13.3 |
| Incomplete runs, of 3,000 | 0 | 0 |

## Availability and accuracy

| Correction | Cost |
|---|---|
| No election by a rebooted majority | A hospital waits for every replica or an empty replacement, in place of 10 s. |
| No guess after a loss at the hub | An absent hospital stops the runs and resumptions of its requests until it returns, or is removed and revoked. |
| Final refusals | An approval takes one more round trip, and a submission after a refusal two. |
| Checks before each paid step | Near a limit, a client's checked runs wait for each other. |
| Counting the starter catalog's cut-off | [78% of its counts are useful](bugs/catalog-omits-patients.md), against 95%. |
