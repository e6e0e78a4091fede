# Handing over from a slow leader

## Problem

On separate machines, other tenants took 28 to 55% of the hub leader's time. The burst in which that leader was killed was the
fastest of all, at 1.88 s. Raft replaces only a silent leader.

## The signal

| Option | Why not |
|---|---|
| Commit latency, or the lateness of the leader's timers | Only the leader has the load, so it always looks slower than its followers. |
| Queue lengths or scan times | They depend on patients, and the hub sees each change of a hospital's leader. |
| Steal time from `/proc/stat` | It misses throttling, a slow core and a slow disk. |
| A sync of a scratch file | It needs no log record, but is not the operation that a commit waits for, and its errors need their own handling. |
| Fixed work in a child process | It avoids the interpreter lock, but not everything that slows a replica slows its child. |
| **The same fixed work in a thread of each voter, and the log's own sync** | Kept. |

The work is one call of PBKDF2, which releases the interpreter lock. Taking the lock back can cost 5 ms behind a busy event loop, so a
leader subtracts what its loop can explain. The work costs about 0.7% of a core per replica while the log is in use.

At a hospital, waits for a core and even CPU time depend on scans. Measuring only between runs would leave a busy hospital on a slow disk.
So a replica with a job subtracts its waits, from the scheduler's counters, and reports the CPU time of its last idle measurement.
The first version counted a job until its worker's real reply. An independent check showed that a leader which waits for its cores then hands over 2.1 to 3.6 s after the
unpadded end of its last scan, which the hub sees. A job now counts until its timeout, which is public. So a slow core shows only after a pause in the runs.
What remains is indirect. A hypervisor may preempt a busier guest more, and waits of the leader's event loop are subtracted in full, which can postpone a
handover that a real fault justifies.

## The decision

The first rule had one score per follower, and denied a win if the follower was 1.7 times slower in the other part in that round. With syncs that vary by 50%,
that noise cancelled real wins: in the simulator, the slowest of 20 handovers took 5.9 to 8.6 s, and with five voters one had not happened after 6 s. Now each part has its own
score, and the other part is compared by its median at the end. All 80 simulated handovers then took 2 to 5 s.

The first rule for waits caused one needless handover in about six minutes, in a hospital whose replicas shared 32 cores with a load average of 110 to 290. The cause was not traced, but the rule had two biases.
A leader without a job counted its waits against a follower with a job, which did not. And Linux's autogroups give a busier process's threads less of the same cores. Waits now count only if
both replicas report them, and only between different sets of cores.

If leading is itself what slows a machine, as when gateways fill its cores, each successor loses in its turn. The doubling backoff bounds that to 18 handovers in 1,000 simulated seconds, and then to three an hour.
At first only a handover for speed started it. An independent test cut a hospital's fastest replica off from the hub, which then handed back at once: 28 changes of leader in 60 s. Now every transfer starts it.

## On real processes

A hub and one hospital, with three replicas each, ran on 32 cores that other work kept at a load average of 60 to 300. Without a fault, 15 minutes with 4,085 runs had no handover under the first rule below.

`python -m benchmarks.slow_leader` stops each leader for two thirds of every period. Each figure is one handover, at a load average of about 70.

| Period | First rule: hub, hospital | Present rule: hub, hospital |
|---|---|---|
| 90 ms | 3.1 s, 2.7 s | 2.9 s, 6.6 s |
| 30 ms | 12.1 s, 14.0 s | 4.0 s, 4.6 s |
| 15 ms | none in 15 s | 3.4 s, 8.9 s |

The machine's load was first blamed for the misses. A trace showed that the leader subtracted most of its stopped time as a wait for the interpreter lock: all of its
event loop's waits for a core, also during the random sleep. Those waits now count only if the loop was preempted, and separately for the sleep and the work. The least gain fell from 10 to 6 ms at the same time,
since the work can take as little as 6 ms.

In a bare group of three, a leader whose syncs took 30 ms against 10 ms handed over after 3.2 s in each of three trials. One that shared a single core with two busy processes took 10.1, 4.7 and 6.6 s,
against followers that were themselves contended. So the 5 s hold for a disk, and not always for a processor. An idle machine and separate machines remain to be measured.

## Handovers in a burst

On 126 uneven machines, leaders handed over [114 times in eight starts](time-table-0.6.md), also during bursts. A contest can last 20 s, so a follower that wins 4 rounds in 10 reaches its score, whatever the mean gain.

The cost was measured in the network simulation, without CPU time: one hospital, 30 ms to the hub, scans of 50 ms, and 300 runs in 1 s, with two seeds.
The new leader pulled its first run after 145 ms, no result arrived for 150 to 250 ms, and the p99 rose from 189 to 397 ms. Real scans add to that, since every unfinished one is repeated.
Most of the gap is the new session's calls in series: its opening, the exchange of records and the first pull. Each fences or informs the next, so they stay.

Between runs a handover costs nothing, and still removes a slow leader before the next burst. So the old rule now holds only for a quiet group. One with runs, or with an entry in the last 0.5 s,
also needs a ratio of the means of 2.4, and a contest of 3 s. Medians vary too much for that margin: syncs differ by 50%. Whether a hospital has runs follows from padded times, so the hub learns nothing from the choice.

A contest takes a tenth of a core on each voter. So one that has lasted 5 s, and only awaits a quiet moment, goes on at the screening's interval.

All 80 simulated leaders that are three times slower still hand over within 5 s, under writes. In a model with bursts of 4 s every 10 s, and a leader that loses time in 6 rounds of 10 and is twice as slow on average,
6 of 30 handovers fell in a burst before, and none after. **The number of handovers stayed 30.** The model is a guess at those machines, where the rule has not been measured.

`benchmarks.slow_leader` ran with both rules at the same time, at load averages of 94 to 122. The old rule handed over in 2.7, 4.3, 6.5 and 10.3 s, and twice not within 15 s. The new one took 3.5, 3.9, 4.0, 4.5 and 7.0 s, and missed once.
An earlier start of the new rule, at a load of 130, missed four of six. So neither meets 5 s on such a machine. The measured ratios of the means were 2.4 to 5.5, which leaves the new factor no margin in the worst case.

## The rules in release 0.6

A leader hands over to a follower that is at least twice as fast for 2 s, and logs `handing over to a faster replica` with the slow part.

| Part | Measure | Least gain |
|---|---|---|
| Disk | One sync of the log | 4 ms |
| Processor | About 10 ms of fixed work, with the time for which the process was stopped or its virtual machine preempted. Waits for a core count too, unless both replicas share their cores. | 6 ms |

Every voter measures both each 1.5 s, until the log has been idle for 30 s. If a follower looks faster, they measure about ten times a second. The follower takes over once
it has won 15 rounds, where a tie cancels half a win and a defeat all of them. It must not be 1.5 times slower in the other part.
A handover delays the runs in progress by about 0.2 s, and repeats their scans. So while a hospital has runs, or within 0.5 s of a log entry, the follower must be 2.4 times as fast on average, for 3 s.
A replica that has handed over, also for lack of a link to the hub, is no successor for 30 s, which doubles with each repetition up to an hour.

A scan's duration depends on patients. So until the timeouts of its workers' tasks have passed, a hospital replica leaves out its CPU time and its waits for a core, and compares only
its disk and the time for which it was stopped. A slower core, or one that other programs occupy, therefore shows only between runs.
