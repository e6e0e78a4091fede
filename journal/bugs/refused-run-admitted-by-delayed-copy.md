# A run that was refused was admitted and charged later

Independent model testers of histories and of reboots found three ways, and a model reviewer of the recorded faults a fourth.

- A paused replica kept a copy of a Gaussian run that another replica refused for the `basic` accountant. It admitted the copy after the policies had changed.
- A submission timed out on a cut link. Its repetition was refused because the request was pending, and TCP delivered the first call after the integration.
- A restore lost the record of a refusal, and a learner that had outlived the restore admitted a delayed copy. The same held for a used `max_runs`.

## Cause

Only the refusal of a pending request was recorded, under a random id that each call drew anew, and only in a log that a restore can lose.
The client took every error as final that was not on a list of exceptions.

## Fix

The log records each refusal that depends on changeable state under the run's id, with a number. The client's own refusals of a chosen key do the
same through `RefuseAttempts`. A submission is admitted only if its attempt has the latest number and the present generation. A first attempt names
neither, so the gateway gives it the generation only if that began before the connection was accepted: no call is older than its connection.
A caller that still waits gets a new attempt, and a delayed copy has no such caller. `SubmitRun` now lists the errors that are final, and no refusal
of `ResumeRun` is.

The Gaussian check also used the backup's policy of a hospital that had not synced. It now ignores such a hospital.

## Cost

Two more round trips for the first submission after a refusal of the same key, and once per client whose connection is older than the generation.

## Rejected

- Making these refusals merely not final: the repetition that the error advises would still be refused before the first copy arrives.
- Reading the generation before each first submission: it costs every new client a round trip.

## Tests

`tests/hub/test_refused_runs.py`, and the simulation's delayed hedge in `tests/simulation/network_workload.py`.
