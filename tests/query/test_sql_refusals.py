"""Unsafe or unsupported SQL is refused with the offending text and a way to rewrite it."""
# ruff: noqa: E501

import random
import re

import pytest

from riverbend.query import limits
from riverbend.system.errors import InvalidRequestError
from tests.query import test_sql_dialect
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql, run_noiseless

COUNT = "SELECT count(*) FROM"
# The SQL, the text that the message must quote, and its advice.
REFUSALS = f"""
{COUNT} visits a JOIN visits b ON a.age = b.age | a.age = b.age | join on patient_id
{COUNT} visits a, visits b | visits AS b | join on patient_id
{COUNT} range(2), visits a RIGHT JOIN visits b USING (patient_id) | RIGHT JOIN | after the comma
{COUNT} range(2), visits a FULL JOIN visits b USING (patient_id) | FULL JOIN | after the comma
{COUNT} visits, generate_series(DATE '2020-01-31', DATE '2021-01-31', INTERVAL 1 MONTH) | 2020-01-31 | day 1 to 28
{COUNT} visits WHERE age = ANY([1.5]::INTEGER[]) | [] | remove the cast
{COUNT} visits WHERE printf('{{}}', sex) = 'F' | sex | (printf)
{COUNT} visits WHERE format('%s', sex) = 'F' | sex | (format)
{COUNT} visits GROUP BY AGE // 50, ROLLUP (age // 50) | AGE // 50 | exactly as in GROUP BY
{COUNT} visits GROUP BY sex, ROLLUP (visits.sex) | visits.sex | exactly as in GROUP BY
SELECT v.sex, grouping(sex), count(*) FROM visits v GROUP BY ROLLUP (v.sex) | (sex) | exactly as in GROUP BY
SELECT quantile_disc(age, 0.9 ORDER BY age DESC) FROM visits | age DESC | remove ORDER BY
{COUNT} visits a JOIN visits b ON a.patient_id = b.patient_id OR a.age = 1 | OR a.age = 1 | outside any OR
{COUNT} visits a JOIN visits b ON a.patient_id <> b.patient_id | a.patient_id <> b.patient_id | join on patient_id
{COUNT} visits a JOIN visits b ON a.patient_id = a.patient_id | JOIN visits AS b | join on patient_id
{COUNT} visits a LEFT JOIN visits b ON TRUE WHERE a.patient_id = b.patient_id | LEFT JOIN | join on patient_id
{COUNT} visits a JOIN visits b ON a.patient_id = b.visit_id | a.patient_id = b.visit_id | is an identifier
{COUNT} visits a JOIN (SELECT age AS patient_id FROM visits) b USING (patient_id) | USING (patient_id) | is an identifier
{COUNT} (SELECT age AS patient_id FROM visits) WHERE patient_id IN (SELECT age FROM visits) | IN (SELECT age | inner.patient_id = outer.patient_id
{COUNT} visits a WHERE EXISTS (FROM visits b WHERE b.age > a.age) | b.age > a.age | inner.patient_id = outer.patient_id
{COUNT} visits a WHERE EXISTS (FROM visits WHERE patient_id = patient_id) | EXISTS | inner.patient_id = outer.patient_id
{COUNT} visits a WHERE patient_id IN (SELECT a.patient_id FROM visits b) | SELECT a.patient_id | inner.patient_id = outer.patient_id
{COUNT} visits a WHERE patient_id IN (SELECT a.patient_id FROM visits b UNION SELECT a.patient_id FROM visits) | SELECT a.patient_id | match the outer row
{COUNT} visits a WHERE age = (SELECT count(*) FROM visits b WHERE b.age > a.age) | b.age > a.age | inner.patient_id = outer.patient_id
{COUNT} visits WHERE age > (SELECT avg(age) FROM visits) | (SELECT AVG(age) FROM visits) | as a parameter
{COUNT} visits JOIN (SELECT sex, count(*) AS n FROM visits GROUP BY 1) USING (sex) | USING (sex) | as a parameter
{COUNT} visits WHERE patient_id NOT IN (SELECT CASE WHEN age > 5 THEN patient_id END FROM visits) | CASE WHEN | NOT EXISTS
{COUNT} (SELECT b.patient_id FROM visits a LEFT JOIN visits b ON a.patient_id = b.patient_id AND b.age > 5 GROUP BY 1) | GROUP BY 1 | IS NOT NULL
{COUNT} visits a WHERE age = (SELECT age FROM visits b WHERE b.patient_id = a.patient_id) | SELECT age | LIMIT 1
{COUNT} (SELECT rank() OVER (ORDER BY age) FROM visits) | OVER (ORDER BY age) | add PARTITION BY patient_id
{COUNT} (SELECT lag(age) OVER (PARTITION BY sex) FROM visits) | PARTITION BY sex | add PARTITION BY patient_id
{COUNT} (SELECT * FROM visits ORDER BY age LIMIT 10) | LIMIT 10 | QUALIFY ROW_NUMBER()
{COUNT} (SELECT * FROM visits OFFSET 10) | OFFSET 10 | after the aggregation
{COUNT} visits USING SAMPLE 10% | SAMPLE | filter with WHERE
{COUNT} (SELECT DISTINCT age FROM visits) | SELECT DISTINCT age | select patient_id too
{COUNT} (SELECT DISTINCT ON (sex) * FROM visits) | DISTINCT ON (sex) | add patient_id
{COUNT} (SELECT age FROM visits UNION SELECT age FROM visits) | UNION | select patient_id too
{COUNT} (SELECT age FROM visits EXCEPT SELECT age + 1 FROM visits) | EXCEPT | on both sides
{COUNT} range(3) LEFT JOIN visits ON age = range | LEFT JOIN visits | use an inner join
{COUNT} visits WHERE patient_id = 42 | patient_id = 42 | by their other columns
{COUNT} visits WHERE patient_id % 2 = 0 | patient_id % 2 | is an identifier
{COUNT} visits WHERE visit_id::TEXT LIKE '1%' | CAST(visit_id AS TEXT) | is an identifier
SELECT sum(patient_id) FROM visits | SUM(patient_id) | is an identifier
SELECT * FROM visits | SELECT * FROM visits | aggregate its rows
SELECT patient_id, count(*) FROM visits GROUP BY 1 | GROUP BY 1 | without patient_id in GROUP BY
SELECT 1 | SELECT 1 | aggregated across patients
SELECT max(age) FROM visits | MAX(age) | use a quantile
SELECT bool_or(age > 100) FROM visits | BOOL_OR | count with FILTER
SELECT count(DISTINCT age) FROM visits | COUNT(DISTINCT age) | per patient in a CTE
SELECT sum(DISTINCT age) FROM visits | SUM(DISTINCT age) | per patient
SELECT string_agg(sex, ',') FROM visits | STRING_AGG | bool_or(condition)
SELECT sex FROM visits GROUP BY sex | GROUP BY sex | add an aggregate
SELECT diagnosis_code, count(*) FROM visits GROUP BY 1 | diagnosis_code | add under [keys]
SELECT total_cost, count(*) FROM visits GROUP BY 1 | total_cost | add under [keys]
SELECT avg(n) FROM (SELECT count(*) AS n FROM visits GROUP BY patient_id) | AVG(n) | add under [bounds]: "n"
SELECT sex, age, count(*) FROM visits GROUP BY sex | `age` | add the column to GROUP BY
SELECT sex, sum(count(*)) OVER () FROM visits GROUP BY ROLLUP (sex) | ROLLUP | outer SELECT
SELECT age > 5 AS old, count(*) FROM visits WHERE old GROUP BY ROLLUP (old) | `old` | repeat the alias
SELECT corr(age, hba1c) FROM visits | CORR | AVG(x * y)
{COUNT} visits a WHERE EXISTS (FROM visits b WHERE b.patient_id = (SELECT b.patient_id)) | (SELECT b.patient_id) | EXISTS
SELECT avg(count(*)) FROM visits | COUNT(*) | per patient in a CTE
{COUNT} read_csv('rows.csv') | READ_CSV | no file or setting
{COUNT} 'rows.parquet' | rows.parquet | no file or setting
{COUNT} duckdb_settings() | DUCKDB_SETTINGS | no file or setting
WITH unused AS (FROM read_text('notes')) {COUNT} visits | READ_TEXT | no file or setting
{COUNT} information_schema.tables | information_schema | without a schema
{COUNT} visits WHERE current_setting('threads') = 1 | CURRENT_SETTING | not supported
{COUNT} visits WHERE getenv('NAME') = '' | GETENV | not supported
{COUNT} visits WHERE CASE WHEN age > 100 THEN error('found') END | ERROR('found') | not supported
{COUNT} visits WHERE random() < 0.5 | RANDOM() | by their columns
{COUNT} visits WHERE admit_date > current_date - 30 | CURRENT_DATE | as a parameter
{COUNT} visits WHERE rowid < 10 | rowid | the columns here are patient_id
{COUNT} visits WHERE _ordinal = 0 | _ordinal | the columns here are patient_id
WITH RECURSIVE r AS (SELECT 1 UNION ALL FROM r) {COUNT} r | RECURSIVE | window function
COPY visits TO 'rows.csv' | COPY | one SELECT
DROP TABLE visits | DROP TABLE | one SELECT
SET threads = 4 | SET | one SELECT
{COUNT} visits; {COUNT} visits | 2 statements | exactly one SELECT
{COUNT} visits WHERE (age > | line 1 | syntax error
{COUNT} visits WHERE sex = 'F | cannot be parsed | quotes
{COUNT} visits WHERE sex = "F" | "F" | single quotes
{COUNT} visits WHERE sex = 1 | sex = 1 | add a CAST
{COUNT} visits WHERE admit_date > '2020-02-30' | 2020-02-30 | YYYY-MM-DD
{COUNT} visits WHERE admit_date + INTERVAL 36 HOUR > '2020-01-01' | HOUR | use days
{COUNT} visits WHERE age > $oldest | $oldest | declare it under [parameters]
{COUNT} visits WHERE lenght(sex) = 1 | LENGHT | did you mean length?
{COUNT} visits WHERE regexp_matches(sex, '(') | REGEXP_MATCHES | correct it
{COUNT} visits WHERE regexp_matches('F', sex) | REGEXP_MATCHES | constant or a parameter
{COUNT} visits WHERE strftime(admit_date, '%Q') = '' | %Q | correct it
{COUNT} visits WHERE sex LIKE diagnosis_code | LIKE diagnosis_code | starts_with
{COUNT} visits a JOIN visits b USING (patient_id) JOIN visits c USING (patient_id) | JOIN visits AS c | use EXISTS
{COUNT} visits a JOIN visits b USING (patient_id) WHERE EXISTS (FROM visits c WHERE c.patient_id = a.patient_id AND c.age BETWEEN a.age AND b.age) | JOIN visits AS b | n^3
"""


@pytest.mark.parametrize("line", REFUSALS.strip().splitlines())
def test_refusal_quotes_the_text_and_gives_advice(line):
    sql, quoted_text, advice = line.split(" | ")
    with pytest.raises(InvalidRequestError) as raised:
        compile_sql(sql)
    assert quoted_text.lower() in str(raised.value).lower()
    assert advice in str(raised.value)


@pytest.mark.parametrize(
    ("sections", "expected"),
    [
        ({"bounds": {"agee": [0, 5]}}, "'agee', which applies to nothing"),
        ({"keys": {"bnad": {"min": 0, "max": 5}}}, "use one of 'band'"),
        ({"keys": {"band": {"values": [0.5]}}}, "cannot hold"),
        ({"keys": {"band": {"values": ["old"]}}}, "keys.band"),
        ({"parameters": {"p": {"type": "int", "min": 0, "max": 1}}}, "does not use the parameter"),
    ],
)
def test_declaration_that_does_not_fit_is_refused(sections, expected):
    with pytest.raises(InvalidRequestError, match=re.escape(expected)):
        compile_sql("SELECT age // 10 AS band, avg(age) FROM visits GROUP BY 1", **sections)


def test_refusal_names_the_line():
    with pytest.raises(InvalidRequestError, match=r"\(line 3\)"):
        compile_sql("SELECT count(*)\nFROM visits\nWHERE agee > 5")


def chain_ctes(first, step, count):
    steps = "".join(f", t{index + 1} AS ({step.format(t=f't{index}')})" for index in range(count))
    return f"WITH t0 AS ({first}){steps} SELECT count(x) FROM t{count}"


ALIASES = ", ".join(f"a{index} + a{index} AS a{index + 1}" for index in range(60))
OVER_LIMIT = {
    "characters": (f"{COUNT} visits -- {'x' * 70_000}", "65536"),
    "tokens": (f"{COUNT} visits WHERE age IN ({'1,' * 15_000}1)", f"limit of {limits.MAX_TOKENS}"),
    "parentheses": (f"{COUNT} visits WHERE {'(' * 5000}age{')' * 5000} > 1", "nested more than"),
    "subqueries": (f"{COUNT} {'(FROM ' * 40}visits{')' * 40}", "nested more than"),
    "negations": (f"{COUNT} visits WHERE {'NOT ' * 9000}TRUE", "syntax error|CTEs"),
    "operator chain": (f"{COUNT} visits WHERE {'age + ' * 4000}1 > 1", "chain of more than"),
    "backtracking": (f"SELECT {'date(' * 3}{'ARRAY[' * 25}1{']' * 24}", "syntax error|too complex"),
    "CTE expansion": (chain_ctes("SELECT age AS x FROM visits", "FROM {t} UNION ALL FROM {t}", 60), "CTE expanded"),
    "constant expansion": (chain_ctes("SELECT 1 AS x", "SELECT x + x AS x FROM {t}", 60), "terms"),
    "alias expansion": (f"{COUNT} (SELECT age AS a0, {ALIASES} FROM visits)", "terms"),
    "sugar expansion": (f"{COUNT} visits WHERE {'nullif(' * 30}age{', 1)' * 30} > 1", "terms"),
    "text growth": (chain_ctes("SELECT diagnosis_code AS x FROM visits", "SELECT x || x AS x FROM {t}", 40), "characters"),
    "constant text growth": (f"{COUNT} visits WHERE sex = " + "replace(" * 20 + "'a'" + ", 'a', 'aaaaaaaaaa')" * 20, "characters"),
    "key text growth": ("SELECT " + "replace(" * 20 + "sex" + ", 'F', 'FFFFFFFFFF')" * 20 + ", count(*) FROM visits GROUP BY 1", "characters"),
    "padding": (f"{COUNT} visits WHERE lpad(sex, 2000000000, 'x') = ''", "characters"),
    "wildcards": (f"{COUNT} visits WHERE diagnosis_code LIKE '{'%_' * 20}'", "wildcards"),
    "series": (f"{COUNT} visits, range(1000000000000)", "at most 2000 rows"),
    "constant product": (f"{COUNT} visits, range(2000) a, range(2000) b", "row combinations"),
    "subtotals": (f"{COUNT} visits GROUP BY CUBE ({'age, ' * 50}sex)", "32 grouping sets"),
    "nested subtotals": (f"{'SELECT 1 FROM (' * 20}FROM visits{') GROUP BY CUBE (a, b, c)' * 20}", "too many subtotals"),
    "cells": ("SELECT admit_date, age, count(*) FROM visits GROUP BY ALL", "5844 .* of 250000"),
    "values": ("SELECT admit_date, median(age) FROM visits GROUP BY 1", "noised values"),
    "output rows": ("WITH t AS (SELECT admit_date, count(*) FROM visits GROUP BY 1) FROM t a, t b", "250000 rows"),
}  # fmt: skip


@pytest.mark.timeout(60)
@pytest.mark.parametrize("name", OVER_LIMIT)
def test_input_past_a_limit_is_refused(name):
    sql, expected = OVER_LIMIT[name]
    with pytest.raises(InvalidRequestError, match=expected) as raised:
        compile_sql(sql)
    assert len(str(raised.value)) < 600


def test_rows_per_patient_is_limited():
    with pytest.raises(InvalidRequestError, match="max_rows_per_patient must be from 1 to"):
        compile_sql(f"{COUNT} visits", max_rows_per_patient=10**6)


def mutate_sql(source, queries):
    """Return one of `queries` with a few tokens deleted, repeated or taken from another."""
    tokens, others = (re.findall(r"'[^']*'|\$?\w+|\S", source.choice(queries)) for _ in range(2))
    for _ in range(source.choice([1, 1, 2])):
        index, start = source.randrange(len(tokens)), source.randrange(len(others))
        inserted = source.choice(
            [[], [source.choice(tokens)], others[start : start + source.choice([1, 1, 4])]]
        )
        tokens[index : index + source.choice([0, 1, 1, 3])] = inserted
    return " ".join(tokens)


def list_valid_queries():
    def fill(template, text):
        return [template.format(line) for line in text.strip().splitlines()]

    dialect = test_sql_dialect
    windows = "WINDOW w AS (PARTITION BY patient_id ORDER BY age), by_date AS (w), by_year AS (w)"
    return [
        *fill("{}", dialect.QUERIES),
        *fill(
            "SELECT count({}) FROM visits a",
            dialect.CONDITIONS + dialect.NUMBERS.lstrip() + dialect.SUBQUERIES.lstrip(),
        ),
        *fill("SELECT {}, count(*) FROM visits GROUP BY ALL", dialect.KEYS),
        *fill(
            "SELECT count(x) FROM (SELECT {} x FROM visits GROUP BY patient_id)",
            dialect.PATIENT_AGGREGATES,
        ),
        *fill(f"SELECT count(x) FROM (SELECT {{}} x FROM visits {windows})", dialect.WINDOWS),
    ]


def test_mutated_sql_is_refused_or_runs(request, tmp_path):
    snapshot, queries = (
        write_rows(generate_rows(0, patient_count=5), tmp_path),
        list_valid_queries(),
    )
    accepted_count = 0
    for seed in range(10 * request.config.getoption("--query-seeds")):
        accepted_count += check_sql(mutate_sql(random.Random(seed), queries), snapshot)
    assert accepted_count > 0


def check_sql(sql, snapshot):
    """Return whether `sql` is accepted. If it is, it must run."""
    used = {name: item for name, item in test_sql_dialect.PARAMETERS.items() if f"${name}" in sql}
    try:
        plan = compile_sql(sql, parameters={name: domain for name, (domain, _) in used.items()})
    except InvalidRequestError:
        return False
    run_noiseless(plan, snapshot, {name: value for name, (_, value) in used.items()})
    return True
