# Admission by cost

## Problem

The hub admitted 225 open runs per hospital whatever they cost, and priced the rest at the queue's mean. Of 100 runs over pairs, 77 were admitted and late, each at other hospitals, and 18% of the
charges were wasted. At the other end, Tenfold had 52 to 60% of its runs refused although the admitted ones took 11 to 20 s of their 30: the limits were 40% of the deadline, and 15% after one refusal.

## Design

[The hub](../docs/hub.md#admission) has the rules. A backlog is now a sum of reported costs, and the measured speed is in those units. So a wrong estimate is corrected by one factor, and a mix of
cheap and costly runs needs no mean.

- **75% of the deadline, and 30% only after 3 s of refusals.** The drop at the first refusal is what turned a few refusals in Tenfold into thousands.
- **A run that only the speed can decide waits for it.** A prior that was blended with the first answers admitted 63 s of work in a flood, by calculation, or else refused a burst with a slow start.
  The price is that the refusals of a flood's first 3 s take up to that long.
- **Costly runs do not wait,** since too few of them finish in that time. The first version held them, and refused after 2.3 s.
- **Slow commits restart the measurement.** Without that, a burst of 15 s of work with a slow first 2 s had refusals in the model.
- **The speed also counts from the first answers.** On 128 machines, a version that counted from the first run, with a limit of 70%, refused 19% of Tenfold. It expected 24 s of a hospital that ended after 16.
  That hospital answered 135 runs a second in its first 2 s, 165 in 3 s and 180 overall, so the measurement now takes 3 s.
- **Runs of 1 s or more count only for each other,** since long rounds leave replicas to others. Until one has finished, the speed of cheaper runs does not refuse them. At its full cost, one run of 25 s in Mixed refused its researcher's runs of 2 ms.
- **The queue is first in, first out,** except that the researcher with over half of the work delays only herself. That follows the hospitals' virtual clocks.

## What the first attempts showed

The load was 20, 40 and 100 runs over pairs within 1 s, each on three of four hospitals. One run takes 7 s.

| Version | Admitted | Late | Charges wasted |
|---|--:|--:|--:|
| 0.5 | All | Up to 77 | 18 to 52% |
| 12 runs of a request may precede its first cost; the cost assumes all workers | 8 to 10 | 4 to 6 | 25% |
| 3 may; a long round counts with the replicas that it leaves to others | 2 to 3 | 0 | 0% |

The first cost arrived 0.45 s after the first run, since the statistic had no plan yet. Hospitals therefore also report a cost when they plan a new request, so that an ordinary first burst does not wait.

## The escrow window as a cost

A cost omitted the round trips of an escrow window below one charge. Of 80 simultaneous runs with a deadline of 10 s and reports of 0.1 s, all were admitted and 41 were late.

| Attempt | Result |
|---|---|
| The hospital adds the window's time to the cost that it reports | No gain. The runs were admitted before it could report, and its last cost was from before it had measured a report. |
| The hub computes it from the run's epsilon, the last reported window and the duration of reports | 65 were admitted. Each of three machines saw only its own uncommitted admissions, and did not price the first few. |
| Runs of 0.1 s or more are all priced, and wait while the other machines could be proposing 2 s of work | None is late. |

The last rule also covers costly scans, which had the same excess.
At first every window had a cost. On a starved machine reports became seven times slower within a burst, so the open runs were priced far above the finished ones, and runs that fitted were refused.
That was up to 83 of 500. Only windows of under 12 charges count now, and four such bursts had no refusal.

## What remains

- A hospital that is starved for 3 s after it has 225 open runs gets no more, even if its speed would rise in time. A rule that let the first such runs wait a tenth of their deadline was tried on a starved machine.
  Three bursts of 500 had 0, 6 and 61 late runs, whose cause was not found, and four without it had none. It was not kept.
- A long round counts as if only one replica could take it. That is up to twice too high for rounds of 0.4 to 4 s.
- A hospital with one running replica cannot leave one to cheap runs, so those can be late behind a costly run.
- Runs that are free by reuse count at their full cost until the measured speed shows otherwise.
- A run in a ballot counts toward its researcher's limit, but toward no backlog.
- Other researchers' later runs can overtake a dominant researcher's admitted ones, and make those late.
- Tenfold still had 4.6% of its runs refused on 128 machines, after 2 to 3 s. The largest hospital answered about 120 runs a second while the burst arrived, and 450 afterward, so the hub expected 25 s
  of work that ended after 12 to 16 s. A larger share of the deadline would admit them, but would make runs late in a flood whose speed does not rise.

## The rules in release 0.6

The hub refuses a run with `OverloadedError` if one of its owners could not be expected to answer in time, so all owners shed the same runs. Owners report how long one run of each request holds
their workers, from [public and noised values](../docs/scheduling.md). Where the escrow window holds under 12 such runs, their two reports count too. Each replica of the hub sums those costs over an owner's open runs, and measures how fast the owner finishes that work, which covers its cores, link and disks.

| The work before the run is | Then |
|---|---|
| Under 2 s and 225 runs | It is admitted. |
| Finished within 75% of its deadline, at the speed of the last 2 to 4 s | It is admitted. After 3 s of refusals the share is 30%, since a long queue adds no throughput. |
| Of unknown speed: the backlog, or a commit of the hub that took 0.25 s, is under 3 s old | It is admitted behind up to 900 runs and a fifth of its deadline. Behind runs of 0.2 s or more each, their reported cost decides. Otherwise it waits for the speed. |

Runs of 1 s or more count only for each other. Runs of 0.1 s or more are admitted a few per commit. A fourth open run of a request waits for that request's first cost. No run waits for over a tenth of its deadline. One researcher's backlog counts fully only for her own runs, and a
[silent](../docs/hub.md#provisional-results) owner causes no refusal. `retry_after_seconds` is the time at which the owner has room for this run, after those refused before it.
