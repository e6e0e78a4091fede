# One row decided whether a run with a global replacement missed its deadline

Found by an independent model tester of studies.

**How it showed.** `regexp_replace(..., 'g')` read a text of 2,000 characters that was built from a code. With one patient's code the run failed
uncharged, 3 times of 3, and without her it completed.

**Cause.** The estimate of her time was the text's length times the pattern's size. With `'g'`, each match may read the rest of the text: she added 15 s.

**Fix.** The estimate multiplies by half the length, so such SQL needs the same long deadline on any data. Searches and trims count the product of both texts' lengths.
A pattern's size now comes from the parser that limits it, which also expands Unicode classes.
Text lengths come from the check that limits them too: another model tester hid a long text in the replacement of an empty match.

**Cost.** The estimate for that statistic is 21 times its measured time.

**Test.** `test_padding_covers_a_replacement_that_rescans_the_text_of_her_code` in `tests/privacy/test_large_patients.py`.
