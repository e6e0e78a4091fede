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

**Why a warning and no refusal.** `diagnosis_code` allows other text, so strictly even `$a` can be stored, and a request for
data quality may look for such values. Counting all other text would have silenced `'$a'` and `'E11%'`. Counting none would
warn of every ICD-9 code. So numeric codes count, as does equality with a word such as `unknown`, and the message says that only other text could match. A column with
neither `values` nor `pattern` gets only the hints for a quoted parameter and for `%` outside `LIKE`.

**Parameters.** Listed values are checked with the request. Values from a range are known only at the run, so `run submit`
and the console call `check_run` first. Python's `submit_run` does not, since it would then compile the SQL on the path of a burst.
