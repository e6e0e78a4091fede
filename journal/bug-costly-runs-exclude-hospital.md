# Padding excluded an idle hospital from costly runs

Found by the [soak](histories-under-mixed.md) of seed 920007, and by an independent model tester of histories. It is partly fixed.

**How it showed.** A hospital answered 3 of 12 equal runs over sorted pairs. The others waited until their padding of 16.4 s no
longer fitted the deadline.

**Cause.** Only runs that were queued at a scan's start shared it. On contended cores, a long job also waited for its own
duration, whatever its deadline.

**Fix.** Equal runs that are queued when a long scan ends get their partials from its exact values, each with its own noise. A
long job waits for cores only while twice its duration remains. [Noise no longer inflates](bug-inflated-padding.md) the padding.

If the default deadline is too short even at an idle hospital, a request's warnings state the one that it needs
(`tests/privacy/test_needed_deadline.py`).

**Cost.** A long scan's reply also carries its exact values.

**What remains.** Runs with distinct parameters each hold a worker for 12 s, on a quarter of the workers. Six workers answer 2 of
12 within 30 s. One patient can add her cost to each run, so a shared scan needs the sum of their margins. All 12 would need all
six workers, and none would be left for short runs.

**Tests.** `tests/owner/test_worker_shares.py`, with an expected failure for distinct runs, and one for requests from 0.1,
which are padded to 86 s. The soak of seed 920007 ran once, unchanged, with no violation.
