# The hub refused runs for a silent hospital, and counted open runs twice

Independent model testers of histories and of limits found them: 499 of 500 runs refused, and 1,202 open runs counted for 890.

## Cause

Answers were sampled only at admissions, so an old answer looked recent. A reservation lasted until the reply, although the state already counted the run.

## Fix

The time of each measured hospital's last answer is noted when it applies. Reservations are keyed by run, and end when the run opens.

The 3 refusals among 25,000 runs in an earlier benchmark have [another cause](saturated-hub-refuses-runs.md).

## Tests

`tests/hub/test_admission_control.py`.
