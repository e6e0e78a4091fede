# A hub that is short of CPU time refuses runs that would fit

**Today.** Fixed in release 0.4, in which each hospital reports its own queue. `test_a_saturated_hub_with_commits_below_a_second_refuses_no_run_that_fits` passes. The rest of this entry is from the time of the bug.

The benchmark Thousand found it: 3 of 25,000 runs. They were refused uncharged, with a retry time.

## Cause

While a burst arrives, answers queue behind its submissions, so the hospitals seem slow. Only a commit of 1 s makes the hub distrust that measurement.

## A failed attempt

The measurement was also distrusted while the CPU was 95% busy. Each cell is one burst of `benchmarks.hub --preset burst --window 1`, pinned to the given cores
of a machine with a load of about 50, so the times vary by a factor of two or more. The deadline is 30 s.

| Load | This release | The attempt | No timed refusals |
|---|---|---|---|
| 3,000 runs, 4 cores | No refusal | No refusal | No refusal |
| 8,000 runs, 3 cores | 589 refused, after a median of 11.6 s | None refused; the last ends after 30.4 s | All complete within 11.6 s |
| 4,000 runs, 2 cores, `--owner-rate 60` | 2,548 refused, after a median of 2.6 s | None refused; the last ends after **74 s** | Not run |

A busy hub cannot tell a slow hospital from its own backlog. The attempt so replaces a retry time by a wait without limit, far past the deadline, and was reverted.
No admitted run missed a hospital in any cell. A fix would need each hospital to report its own queue.

## Tests

The expected failure in `tests/hub/test_admission_control.py`.
