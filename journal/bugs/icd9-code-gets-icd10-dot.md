# An import rewrote an ICD-9 code as one of ICD-10

An independent model tester of the clients imported `E8490` beside `25000` and `4019` with the `visits` schema. It was stored as `E84.90`, without a note, and so counted as cystic fibrosis.

**Cause.** Import adds the one dot with which a code matches the column's pattern. The external causes of ICD-9, E000 to E030 and E800 to E999, have it one position later. Its codes with a `V` have it at the same position, and the others have no letter.

**Fix.** Such a code without a dot is refused as ambiguous, if any file of the table has a numeric ICD-9 code in that column. `[values]` settles it. The message first advised `verbatim_columns`, and an independent model tester of imports followed that: no code got its dot, so `E11.9` counted 0 for 1,000. That advice is gone. Another patient's code can only turn the reading into a refusal.
Placeholders that start with `000` or `999` are no evidence.

**Cost.** An export without dots that mixes both versions needs a mapping, since `E8770` is a code of each. A column of ICD-9 external causes alone is equal to one of ICD-10 codes, and is read as the schema declares.

**Tests.** The cases `ICD-9 external cause`, `ICD-10 beside ICD-9` and `ICD-10 beside placeholders` in `tests/data/test_import_kinds.py`.
