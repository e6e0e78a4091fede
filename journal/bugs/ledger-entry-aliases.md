# A ledger entry showed the author's aliases to the data owner

**Found by** an independent model reviewer of answers.

**Symptom.** `diagnosis_code LIKE 'F32%' AS is_weekend` appeared in the released values as `is_weekend`.

**Cause.** `Release.tables` used the labels of the request document. Only the approval page derived them from the plan,
since that needs the schema, and the ledger must work without the hub.

**Fix.** The hospital gives a data owner its schema, and the tables use the approval page's labels. If the present
schema no longer gives the approved release, keys and values are only numbered. A program that reads `Release.tables` by
an alias must use the derived label.

**Test.** `tests/console/test_release_labels.py`.
