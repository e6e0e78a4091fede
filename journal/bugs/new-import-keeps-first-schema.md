# The new import of a dataset of 0.1 kept the schema that had misread its codes

**Found by** an independent model tester of operations.

**Symptom.** After an upgrade from 0.1, the import that the guide prescribes stored `E119` unchanged. A charged count of `E11.9` was 0 for 300.

**Cause.** Without `--schema`, an import keeps the dataset's schema, and the default of 0.1 has no pattern for `diagnosis_code`. Only the changelog of 0.2 said to pass `--schema visits`.

**Fix.** Such an import is refused while the dataset awaits a new import or a confirmation, or a recovery has lost its publication. The message and the guides name `--schema`.
After a confirmation or an import by 0.4, the schema may be the operator's choice, so the same text is a note. A later tester showed that these cases were silent at first.

**Rejected.** Adding the pattern unasked would respell the codes of an operator who had removed it on purpose.

**Test.** `test_a_new_import_does_not_silently_keep_the_schema_of_0_1` in `tests/formats/test_earlier_snapshots.py`.

The same tester found that the operations guide offered the rolling upgrade to a network of 0.4, which cannot connect to 0.5. That sentence now names every earlier release.
