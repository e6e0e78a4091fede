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

## The refused conditions in release 0.6

```toml
title = "Diabetes admissions by age band"
purpose = "Feasibility of a readmission study, protocol 2027-014"
datasets = ["hospital-01/visits", "hospital-02/visits"]
epsilon = 0.1
max_runs = 5
max_rows_per_patient = 3
sql = """
SELECT (age // 20) * 20 AS age_band, sex, COUNT(*) AS stays, AVG(length_of_stay) AS mean_days
FROM visits
WHERE visit_type = 'inpatient' AND diagnosis_code LIKE $pattern AND admit_date >= $since
GROUP BY ALL
"""

[parameters]
pattern = { type = "text", values = ["E11%", "E10%"] }
since = { type = "date", min = 2015-01-01, max = 2026-12-31 }

[bounds]
length_of_stay = [0, 30]

[keys]
age_band = { min = 0, max = 100, step = 20 }
```

Two commands spend nothing. `riverbend request check FILE` gives the cost and the expected error,
and warns of probable mistakes, such as a column that the datasets spell differently.
`riverbend request dry-run FILE` gives a noised result, as if every dataset held the same synthetic
table, and counts what the keys, the per-patient bound and clamping cut off. It also proposes a bound.

A condition that no value in the schemas matches is refused before any charge, as in `visit_type = 'Inpatient'`, or
`diagnosis_code LIKE 'I214%'` where import writes `I21.4`, or `'99213 '` and `'99213.0'` where it writes `99213`. If a parameter's value causes it, that run is refused.
So are `x = NULL`, `NOT IN` with a NULL, and a `WHERE` that leaves a number or a date no value in its range, as in `age BETWEEN 80 AND 18`.
A filter or an aggregate's condition is also refused if no text can pass it, as in `dayname(admit_date) = 'monday'`, a misspelled label of a `CASE`, or `code LIKE 'E11%' AND code LIKE 'I10%'`.
A run is refused if its parameters reverse a range, or leave no value in one that every row must meet, unless the SQL negates that range, compares the parameters itself, or uses them as cut points between bands.
An unmatched code in a list with matching ones gets a warning, and so does a test that only a column's
undeclared text could satisfy.
