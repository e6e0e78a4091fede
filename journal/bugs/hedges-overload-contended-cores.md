# In a burst on contended cores, hedges made the largest hospitals miss the deadline

A model developer found it in the full-size Burst over imported files, once [each node could hold its segments](imported-segments-exceed-planned-memory.md).

**How it showed.** With `benchmarks/evaluation` and traffic seeds 411 and 412, two starts had 72 and 405, and 5 and 0, incomplete runs in their two bursts. With `shares_cores`, every run was complete
and the p99 was 23 s. So the machine could compute this mix, with little to spare.

**Cause.** A scan took about four times its CPU time, so the costliest jobs passed the 5 s after which a job on contended cores was hedged. A trace of every job showed 5 to 27 hedges in a burst at each of the four
last hospitals, although no worker had failed. A hedge was as slow as the first attempt, and took a core from the backlog.

That was also about the time after which a part may leave the replica that holds its segments. Another replica has to load them, and evicts chunks for that. Loads on contended cores are late, and each late one lengthens the padding
of the next. In the worst burst, one hospital's jobs took 10.9 s on average, of which 0.7 s was the padded scan, and some from the previous burst were still running. The trace did not record the loads themselves.

**Fix.** Both rules read only padded times.

- While runs are backlogged on contended cores, a job is hedged only after half of the time that remained until its deadline.
- On contended cores, a part leaves its replica only if that replica has completed no scan for the waiting time, or half of the run's time has passed.

In the same trace, all 40 hospitals together then had one hedge in six bursts, and every run was complete. That was on another machine. On a third, the code before and after the fix alternated, and both completed every run:
the p99 was 18.1 to 30.2 s before, and 15.4 to 18.7 s after. [The cost of the corrections](../cost-of-corrections.md#imported-files) has all figures.

**Not needed.** More workers for the large hospitals, and larger parts and batches. Neither was measured.

**Cost.** If a worker is stuck in such a burst, its runs wait until the backlog has been gone for 5 s, or for half of their remaining time. In the model, the slowest run of a 10 s burst then took 16 s, against 12 s.
With `shares_cores`, only the second rule applies.

**What remains.** A few jobs still spend 2 to 8 s outside their scan. One probable cause is a calibration, which may run on a replica that has to load the first segment.

**Tests.** `test_a_slow_scan_is_not_hedged_behind_a_backlog_on_contended_cores` and the three tests of stuck workers after it, in `tests/owner/test_contended_padding.py`.
