# A corrected export did not get `belongs_to_patient` back

Found by an independent model tester of clients and import.

**Symptom.** After one export in which patients shared a `visit_id`, importing the good file again left the hospital excluded from every request that relies on that key. The other hospitals paid.

**Cause.** An import without `--schema` started from the published schema, in which the check had cleared the key, so nothing checked it again. `compares_identifiers` did the same.

**Fix.** A schema that the rows have changed carries the declared one, and the next import starts from that. It is in the ledger, so it survives the loss of the snapshot.
A dataset that lost its key under an earlier release needs `--schema` once.

**Test.** `test_a_corrected_export_gets_back_the_key_that_a_faulty_one_lost` in `tests/cli/test_import_schema.py`.
