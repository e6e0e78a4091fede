# `E11.9 I10` ran as one code, and was paid for

**Found by** an independent model tester of the console.

**Symptom.** A list typed with a space or a semicolon matched no row.

**Cause.** Only commas separate items, and a free text may hold either character.

**Fix.** A typed list of free texts is refused if an item has a semicolon, or several words that all have a digit. A
JSON array or a Python list gives such an item. Refusing every space would refuse `Type 2 diabetes`.

**Test.** `tests/privacy/test_list_separators.py`.
