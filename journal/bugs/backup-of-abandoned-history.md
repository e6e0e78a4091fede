# A hub backup of an abandoned history turned a result that was read into `failed`

An independent model tester of histories found it. The hospital's next restore then refunded the debit.

## Cause

A settled debit never contradicted the answer `removed`, since a strict debit can stay charged after a removal.

## Fix

A returned partial proves a delivery. If a final run excludes its hospital, the run is lost and the debit stays.

## Tests

`test_a_returned_partial_refutes_the_result_of_an_abandoned_history` in `tests/hub/test_lost_results.py`.
