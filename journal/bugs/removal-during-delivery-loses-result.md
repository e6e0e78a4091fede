# A hub restore lost the results that a removal had ended while they were `delivering`

An independent model reviewer of the hub found it, in 9 of 9 and 3 of 9 such runs.

## Cause

The rebuild took a settled debit for a delivery, which contradicted the witness's `removed`. A strict debit is settled before its delivery.

## Fix

`removed` overrides a delivery that has no partial. So a settled debit without a partial no longer proves a run lost before the recovery ends,
and its submission gets `UnavailableError` until then.

The reviewer then lost results that list a hospital as `lost`, an answer that had no witness. It now has one, whose entry refunds nothing, and overrides in the same way.

## Tests

`test_a_result_with_a_lost_strict_value_survives` and `test_a_result_survives_the_removal_of_a_hospital_whose_strict_debit_is_settled` in `tests/hub/test_lost_results.py`.
