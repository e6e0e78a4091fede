# A later plain run took the budget that a fit had reserved

**Found by** an independent model tester of charges, as a part of [steps that pass a limit](steps-pass-a-limit.md).

**Symptom.** Under a researcher's cap of 1.2, a plain run at epsilon 1 was submitted after the first round of a fit at epsilon 1. The hospital paid for it, and declined a later round.

**Cause.** A plain run has no check, so it read no reservation.

**Fix.** After its check, a fit's client tells the hub how much epsilon later runs may spend beside it: in total, and of its own researcher. The hub's state adds up the later runs.
Past either amount it admits only runs with a reservation. The client of a refused plain run then reserves it, waits as a checked run does, and submits it whatever its price.
The hub needs no price, and the log decides, so no run can slip between the check and the rule.

**Cost.** A fit takes one more commit. A plain run takes two more if it arrives during a fit's check, or after the fit's spare epsilon is used. That amount is up to half too small. At first it [counted free runs too](free-runs-queue-behind-fit.md).
Near a limit, a plain run can wait for a fit. In one trial each, 400 shared runs within 2 s took 2.3 s beside repeated fits and 2.5 s without. With full prices far past the spare epsilon, they took 5.6 s and 2.3 s.

**Rejected.** Pricing each plain admission at the hub reads every open run, which is quadratic in a burst. Reserving every plain run during any fit triples its commits.
A first version kept the amounts on the fit's last round. The log's encoding sorts rounds by their ids, so it protected a random round, and its test failed once in four attempts.

**What remains.** A plain run can be debited before an earlier single checked run. Either order declines one of the two runs, and a repetition with reuse charges only that hospital.
The same rule would add a commit to every checked run, and send most plain runs through a reservation wherever paced runs are frequent.

**Test.** `test_later_plain_run_takes_nothing_that_a_fit_has_reserved` in `tests/promises/test_wasted_charges.py`, and
`test_runs_past_the_spare_epsilon_of_a_fit_need_a_reservation` in `tests/hub/test_reservation_gaps.py`.
