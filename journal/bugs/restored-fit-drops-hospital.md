# A fit that continued after a restore of the hub left out a hospital that had paid for its earlier rounds

An independent model tester of restores found it on real processes. The hospital had paid 2.5 of 5, and was down when the hub was restored during the last round.

## Cause

A [resumed run makes no new debit](resumption-replaces-lost-closure.md), and excludes such a hospital as `hub_restored`. A fit repeated a round only for the reasons `deadline` and `failed`.

## Fix

It repeats the round for `hub_restored` too. The retry is a new run, and a hospital debits only one of a round and its retry.

The same tester showed a cost of that rule for a plain run: `--retry-excluded` needs one of `max_runs`, as after a missed deadline. The guide now says so.

## Test

`test_a_fit_retries_the_round_that_a_hospital_has_missed_at_the_loss` in `tests/hub/test_erased_hub.py`.
