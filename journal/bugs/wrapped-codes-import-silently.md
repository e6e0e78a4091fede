# Codes within quotes imported without a note, and counted 0

An independent model tester of the clients found it. A file had `b'E11.9'`, as pandas writes after `read_sas` without an encoding, or `'E11.9` from a spreadsheet, in every row. The import succeeded, and `LIKE 'E11%'` counted 0 of 100.

**Cause.** Open text kept every value, and nothing counted the values that only `allows_other_text` admits.

**Fix.** Open text refuses Python's form of bytes, and a code after an apostrophe or within quotes, unless the column's pattern matches it or the mapping lists the column as verbatim. The rule reads each value alone, so no patient's value changes the reading of another. A local note counts the distinct texts outside a pattern. `<null>` is NULL. Identifiers had the same gap: `b'1234'` and `'1234'` now count as spellings of `1234`, so a mixture is refused.

**Tests.** `test_a_wrapped_code_is_refused` and the three tests after it in `tests/data/test_import_spellings.py`.
