# Answer time revealed any patient whose row caused a pattern to be compiled

Found by a model developer, while looking for an accepted pattern that is slow to compile.

**How it showed.** With `regexp_matches(cost::VARCHAR, p)` over one row per patient, and `\C{1,99}` written 90 times as p, the engine took
0.001 s without a selected patient and 0.56 s with one. Padding covered 0.007 s.

**Cause.** A function without a lookup table is compiled for each block that has a row. The estimate assumed that the limit on a pattern's
size made this negligible, but RE2 takes time that is quadratic in the optional elements.

**Fix.** The estimate counts the compilation of every such pattern. On 26 patterns, those over 2 ms took 0.02 to 0.8 of it, except one with 300
case-folded Unicode ranges, which took twice the estimate.

**Cost.** About 0.01 to 0.03 ms of p per element of a pattern that has no lookup table. Patterns over a stored code are unaffected.

**Test.** `test_padding_covers_a_pattern_that_only_her_row_causes_to_be_compiled` in `tests/privacy/test_large_patients.py`.
