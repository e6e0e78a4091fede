# Patterns that no stored code can match

**Problem.** Import stores `I214` as `I21.4`. So `LIKE 'I214%'` passed `request check`, was charged, and counted 0 of 100
rows. Noise hides such a mistake: `= 'E11%'` gave 23 for a cohort of 11,800. The check covered only equality with a bare column.

| Option | Verdict |
|---|---|
| One rule per form: `LIKE`, `starts_with`, `left(...) =` | Forms combine, as in `upper(replace(code, '.', '')) LIKE`, so the list has no end. |
| Evaluate the test on sample codes | The default pattern has 16 billion codes, so a sample warns of valid rare ones. |
| Ask the hospitals' dictionaries | They are private. |
| A library of deterministic automata | Determinization is exponential for `a.{30}`, and a data owner's client checks a researcher's SQL. |
| Intersect nondeterministic automata | Chosen. The others were rejected by these arguments, and not built. |

**Design.** A column's `values` or `pattern` is an automaton. Text functions are transducers on it, and each test is
another automaton. An empty intersection is a warning. Whatever cannot be translated gives none, and a step limit bounds
the time. Regular expressions are read by `re._parser`, which is private, so a test compares 300 random ones with `re`.

**Warnings.** `diagnosis_code` allows other text, so strictly even `$a` can be stored, and a request for
data quality may look for such values. Counting all other text would have silenced `'$a'` and `'E11%'`. Counting none would
warn of every ICD-9 code. So numeric codes count, as does equality with a word such as `unknown`, and the message says that only other text could match. A column with
neither `values` nor `pattern` gets only the hints for a quoted parameter and for `%` outside `LIKE`.

**Refusals.** A warning alone was a wrong guess: a script still paid for its 0. Refusing every warning would refuse a pasted list with
one bad code, and `$sex = 'all' OR sex = $sex`. So the tests of one subject in a condition are alternatives, and a refusal needs all to be unmatched.

| Kind of mismatch | Example | Refused |
|---|---|---|
| It matches a spelling that import rewrites, or has a syntax mistake | `LIKE 'I214%'`, `= 'E11%'` | In any schema, also if negated |
| No storable text matches | `sex = 'female'` | If so in every schema, unless negated |
| Only other text could match | `= 'E849.0'`, `LIKE 'u%'` | No |

The default pattern allows `A00.I214`, so `LIKE '%I214%'` needs [a rule of its own](bugs/impossible-keys-and-filters.md).

**Where.** The client checks a request at submission. Over 153 statistics, that took a median of 0.8 ms of CPU time and at most 4.3 ms,
beside 13 ms to compile. Checking every run would put a compilation on the path of a burst, and a hospital cannot tell whether
another's schema has the value. So `submit_run` checks only requests with a text range, with `has_unmatched_values`, or of an earlier release.
A client's first submission precedes its fetch of the request. The hub refuses that one for such a request, and the client then checks and repeats it.
