# Refusing runs under overload

Background and method: [Scale: one hub, with gateways](scale.md).

At ten times Burst's rate, on an idle 32-core machine that is slower than the one in `docs/performance.md`. The rows also
differ by the changes above and by a faster engine.

| Rule | Admitted runs | Refusals, p50 |
|---|---|--:|
| 2,000 open runs per owner | 1,427 complete, **1,576 late** | 4.7 s |
| From 600 open runs, refuse if the owner's measured speed needs half the deadline | 1,320 complete, p99 11.4 s | 2.8 s |

No fixed limit serves both: Growth's largest owner needs 1,300 open runs, and a slow machine cannot answer many more in
30 s. But the second rule refused 882 of Growth's 5,000 runs on a deployment that then finished the rest in 12 s. In a
burst's first seconds owners are busy taking runs in, and seem 5 to 20 times too slow. So a run is now held for up to
a quarter of its deadline first, and timing starts at 900. Refusals are quick only once a replica holds 300 runs for
one owner, which Growth never reaches. The price is that a mild overload is refused late. That final rule refused no run
of Growth [on separate machines](deployment-at-scale.md).

That rule holds every run until the owner has been timed for 1.5 s, so refusals take 2 s at the median. Commit 3ad5711
refused at once the runs that arrive while 300 are held, and was reverted. On a shared machine, with 4,640 runs in 1 s over
open connections, refusals took 0.9 and 1.3 s at the median, against 1.3 s. At ten times Burst's rate on an idle Zen 3
machine they took 2.7 and 3.2 s, against 2.0 to 2.4 s on an earlier start. It also let a paused owner cause refusals. Two
other delays remain. A connection costs about 4 ms of CPU in the client and 2 ms in a gateway: on 8 cores, 3,000 new
connections took 3.1 s at the median, whether refused or admitted. And runs that pass the first check wait for one of
the 128 slots below before they are held; that wait was not measured.

A replica has at most 128 unapplied admissions, since the others cannot see them. Switching that and the timing off
changed nothing in the hub's benchmark (4.4 CPU s either way). Checking the limit in the state machine would be exact,
but a command can be applied twice, so a refused run could still be admitted.

**Queue times from the hospitals.** A measured speed shows a slowdown only when runs are already late, and cannot tell a slow hospital
from a busy hub. So each report now has the padded time of the hospital's queue. These are single trials of 5,000 distinct runs in 1 s, with
retries, on 3 hospitals of 3 workers. Other load on the cores differed between them, and was highest in the first.

| Rule | Admitted runs that missed the deadline |
|---|---|
| The measured speed alone | 2,483 |
| Also refuse once the reported time passes 40% of the deadline | Some; stopped early. Throughput fell from 80 to 20 runs/s as the reported padding grew. |
| 15% while refused runs are due to return | 0. The slowest took 19 s, at 70 runs/s. |
| The same at every owner of such a run | 0. Throughput fell from 67 to 43 runs/s, and the last run ended after 111 s. |

A long queue adds no throughput while refused runs wait outside, so it can then be short. A burst without refusals keeps the larger share.

**Deadlines.** With a hospital paused, the last run ended 31.04 s and 30.94 s after its submission, of which admission
was about 0.9 s. A deadline now counts from the call of `submit_run`, up to a tenth of its length.
