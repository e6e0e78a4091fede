# `--null-value NA` erased every `Na`

Found by an independent model tester of clients and import.

**Symptom.** The refusal of R's `NA` advises `--null-value NA`. With it, 100 sodium tests became NULL without a note.

**Cause.** Only the default markers were compared by case. Entries of `null_values` and of `[values]` matched in any case, also in open text.

**Fix.** In open text, an entry of up to three letters matches only in its own case. `Na` stays sodium. Any other such variant, as `Nd` for `ND`, is refused until
the mapping names it or the column is in `verbatim_columns`. Matching every entry exactly was rejected: `Unknown` would silently have become a text for those who rely on `unknown`,
and case tells only symbols apart.

**Tests.** `test_sodium_is_no_missing_value` and `test_a_symbol_that_matches_only_in_another_case_is_ambiguous` in `tests/data/test_import_spellings.py`.
