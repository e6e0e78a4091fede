# Deleting deferred applies and the private TLS handles

Two mechanisms of 0.1 were to stay only if one alone gained a tenth of a p99. Followers applied a burst's debits up to 5 s
late, and records were encrypted through pyOpenSSL's private handles. Both are in commit 867ad61.

Overhead has no scans, so it is where they gain most. `python -m benchmarks.overhead --rounds 1 --bursts 5 --single-runs 40` on 12
of 32 AMD EPYC cores, three alternating starts:

| Version | Median p99, s | CPU s per burst | One run, ms |
|---|---|---|---|
| With both | 1.09, 0.94, 1.00 | 9.2, 8.1, 8.4 | 18.1, 19.7, 19.9 |
| Public TLS interface | 1.01, 0.96, 0.90 | 9.1, 8.5, 8.1 | 21.9, 20.6, 22.0 |
| That, and no deferred applies | 1.07, 1.12, 1.07 | 9.8, 9.7, 9.9 | 22.8, 21.0, 20.8 |

The handles gain nothing measurable in a burst, and about 2 ms of one run. They were deleted, with pyOpenSSL's upper version bound.

Deferred applies gain 7 to 11% of this p99, depending on the row compared, which is at the threshold. They were deleted because
they save no work: 1.3 CPU s only moved past the end of the timed interval, and a new leader had to apply that backlog in the
middle of a failover.
