"""Each construct of docs/sql.md is accepted in its usual spellings, and equals plain DuckDB."""
# ruff: noqa: E501

import datetime
from decimal import Decimal

import pytest

from tests.query.harness import (
    assert_same_rows,
    compile_sql,
    remove_bound,
    run_noiseless,
    run_plain,
)

PARAMETERS = {
    "codes": ({"type": "text[]", "values": ["E11.9", "I10", "J45.909"]}, ("E11.9", "I10")),
    "patterns": ({"type": "text[]", "values": ["E11%", "I1%", "J%"]}, ("E11%", "J%")),
    "ages": ({"type": "int[]", "min": 0, "max": 110}, (40, 50, 61)),
    "prefix": ({"type": "text", "values": ["E11", "I10"]}, "E11"),
    "regex": ({"type": "text", "values": ["^E1[01]", "^I"]}, "^E1[01]"),
    "unit": ({"type": "text", "values": ["month", "year"]}, "year"),
    "days": ({"type": "int", "min": 1, "max": 400}, 90),
    "width": ({"type": "int", "values": [5, 10]}, 10),
    "level": ({"type": "decimal", "min": 5, "max": 10, "scale": 2}, Decimal("6.75")),
    "flag": ({"type": "boolean", "values": [True, False]}, True),
    "since": (
        {"type": "date", "min": "2015-01-01", "max": "2025-01-01"},
        datetime.date(2020, 3, 31),
    ),
}

LATER_VISITS = "visits a LEFT JOIN visits b ON a.patient_id = b.patient_id AND b.age > a.age"

CONDITIONS = """
diagnosis_code ILIKE 'e11%'
diagnosis_code NOT LIKE '_1%.9'
diagnosis_code LIKE 'E11!.%' ESCAPE '!'
diagnosis_code ILIKE 'eX1%' ESCAPE 'X'
diagnosis_code LIKE $prefix || '%'
printf('%d', age > 50) = '1'
diagnosis_code IN $codes
diagnosis_code NOT IN (SELECT unnest($codes))
diagnosis_code IN (SELECT * FROM unnest($codes))
diagnosis_code IN (SELECT code FROM unnest($codes) AS t(code))
diagnosis_code = ANY($codes)
list_contains($codes, diagnosis_code)
age IN $ages
age > ALL (SELECT unnest([30, 50]))
diagnosis_code IN (VALUES ('E11.9'), ('I10'))
EXISTS (SELECT 1 FROM unnest($patterns) AS t(pattern) WHERE diagnosis_code LIKE pattern)
EXISTS (SELECT 1 FROM (VALUES ('E1'), ('J')) t(p) WHERE diagnosis_code LIKE p || '%')
procedure_code NOT IN ('x', NULL) OR age > 80
systolic_bp IN (120, age + 60, 130.0)
(sex, visit_type) IN (('F', 'inpatient'), ('M', 'emergency'))
(age, length_of_stay) >= (60, 2)
(sex, age) <> ('F', 30)
diagnosis_code ~ '^E1[01]' AND diagnosis_code !~ '9$'
diagnosis_code SIMILAR TO 'E1[01].*'
regexp_matches(diagnosis_code, $regex) OR regexp_matches(diagnosis_code, '^j4', 'i')
regexp_extract(diagnosis_code, '([A-Z])([0-9]+)', 2) = '11'
regexp_replace(diagnosis_code, '[.0-9]', '', 'g') = 'E'
replace(diagnosis_code, '.', '') = 'E119'
split_part(diagnosis_code, '.', 2) = '9'
diagnosis_code ^@ $prefix AND ends_with(diagnosis_code, '9')
position('.' IN diagnosis_code) = 0 AND contains(diagnosis_code, '1')
lower(trim(' ' || sex)) = 'f' AND trim(LEADING 'E' FROM diagnosis_code) < '2'
diagnosis_code[1] = 'E' AND diagnosis_code[2:] >= '11' AND diagnosis_code[-1] = '9'
TRY_CAST(substr(diagnosis_code, 2, 2) AS INTEGER) BETWEEN 10 AND 14
concat(sex, procedure_code, age) = 'F50' OR concat_ws('-', sex, systolic_bp, age) = 'M-50'
lpad(age::VARCHAR, 3, '0') LIKE '05%' AND hba1c::TEXT LIKE '%.0'
hba1c > $level AND $flag
systolic_bp IS DISTINCT FROM 120 AND (hba1c > 7) IS NOT TRUE
hba1c IS NOT DISTINCT FROM NULL AND procedure_code NOTNULL
age = '50' OR admit_date = '2020-01-01' OR length_of_stay::BOOLEAN
admit_date >= TIMESTAMP '2020-01-01 00:00:00' AND admit_date < '2021-01-01'::DATE - 30
admit_date BETWEEN $since - INTERVAL 1 MONTH AND $since + INTERVAL '1 year 2 months 3 days'
admit_date < $since + INTERVAL ($days) DAY AND admit_date > $since - $days * INTERVAL '1 week'
admit_date + to_days(length_of_stay) > date_add($since, INTERVAL 2 QUARTER)
admit_date + INTERVAL 1 DAY - $since::TIMESTAMP > INTERVAL 30 DAY
admit_date = last_day(admit_date) OR dayname(admit_date) = 'Sunday'
admit_date + (length_of_stay || ' days')::INTERVAL >= strptime('01/02/2020', '%d/%m/%Y')
admit_date >= make_date(2020, $width, 1)
"""

NUMBERS = """
age // 7 - age % 7 + (-age) // 7 + (-age) % 7
age / 7
hba1c * 1.5 - 0.25
hba1c % 2 + (age / 3) % 2
round(hba1c) + round(total_cost / 1000, 1) + round(age, -1) + round(-hba1c * 1.05, 2)
floor(hba1c) + ceil(age / 8) + trunc(-hba1c) + sign(age - 50) + abs(age - 50)
sqrt(age) + ln(age + 1) + log(age + 1) + log2(age + 1) + log(3, age + 1) + exp(age / 100)
age ** 2 / 100 + pow(hba1c, 2) * pi() / 1e1
(age / 2)::INTEGER + hba1c::INTEGER + (age / 3)::DECIMAL(5, 1)
least(systolic_bp, 140, age * 2) + greatest(hba1c, 6)
coalesce(hba1c, systolic_bp / 20, 0) + ifnull(nullif(age, 50), -1)
CASE sex WHEN 'F' THEN 1 WHEN 'M' THEN 2.5 END
length(diagnosis_code) + ascii(sex) + strpos(diagnosis_code, '9')
date_diff('month', $since, admit_date) + datediff('year', $since, admit_date)
date_diff('quarter', $since, admit_date) + date_diff('week', $since, admit_date)
date_sub('month', $since, admit_date) + date_part('year', age(admit_date, $since))
date_part('month', age(admit_date, $since)) * 50 + year(age(admit_date, DATE '2016-02-29'))
date_diff($unit, $since, admit_date)
dayofweek(admit_date) + isodow(admit_date) + week(admit_date) + quarter(admit_date)
extract(doy FROM admit_date) + day(admit_date) + month(admit_date)
(epoch(admit_date) - epoch($since)) / 86400 / 365.25
"""

KEYS = """
sex, visit_type = 'inpatient'
systolic_bp >= 140
age // $width * $width
age - age % 10
floor(age / 10) * 10
round(hba1c)
hba1c
least(floor(total_cost / 1000), 5)
CASE WHEN age < 18 THEN 'child' WHEN age >= 18 THEN 'adult' END
CASE WHEN diagnosis_code LIKE 'E%' THEN 'endocrine' WHEN total_cost > 900 THEN sex END
(age // 20 * 20)::TEXT || '-' || (age // 20 * 20 + 19)
strftime(admit_date, '%Y-%m')
printf('%d-%02d', year(admit_date), month(admit_date))
printf('%03d', 50 - age * 11), format('[{}]', sex)
date_trunc('quarter', admit_date)
date_trunc($unit, admit_date)
time_bucket(INTERVAL 6 MONTH, admit_date)
time_bucket(INTERVAL 28 DAY, admit_date)
year(admit_date + length_of_stay), monthname(admit_date)
make_date(year(admit_date), month(admit_date), 1)
admit_date
"""

# Each is an aggregate over one patient's rows.
PATIENT_AGGREGATES = """
count(hba1c) + count(DISTINCT visit_type) + countif(age > 50) + count(DISTINCT visit_id)
count(DISTINCT (visit_type, year(admit_date))) FILTER (WHERE age > 30)
sum(DISTINCT age) / 10 + avg(DISTINCT length_of_stay)
avg(hba1c) + mean(age / 7)
stddev(systolic_bp) + var_pop(hba1c)
(var_pop(hba1c * 0 + 6.1) = 0)::INTEGER + covar_pop(hba1c, age)
median(systolic_bp) + quantile_disc(age, 0.3) + percentile_cont(0.9) WITHIN GROUP (ORDER BY age)
CASE WHEN var_pop(age) FILTER (hba1c > 0) > 0 THEN regr_slope(hba1c, age) + regr_intercept(hba1c, age) END
CASE WHEN var_pop(age) * var_pop(length_of_stay) > 0 THEN corr(length_of_stay, age) END
covar_pop(age, hba1c) + covar_samp(age, systolic_bp)
bool_and(age > 40)::INT + bool_or(hba1c > 8)::INT
arg_min(systolic_bp, visit_id) + max_by(age, (admit_date, visit_id))
arg_max_null(hba1c, visit_id)
first(hba1c ORDER BY admit_date DESC, visit_id) + last(age ORDER BY admit_date, visit_id)
any_value(systolic_bp ORDER BY visit_id)
ascii(mode(sex)) + length(min(diagnosis_code))
(max(admit_date) - min(admit_date)) / 365
"""

WINDOWS = """
rank() OVER by_year + dense_rank() OVER by_year + percent_rank() OVER by_year
cume_dist() OVER by_year + ntile(3) OVER w + count(*) OVER by_year
lag(systolic_bp, 2, -1) OVER w + lead(age, $width // 5) OVER w
lag(hba1c IGNORE NULLS) OVER w
last_value(hba1c IGNORE NULLS) OVER w + first_value(age) OVER w
last_value(age) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
nth_value(age, 2) OVER w
arg_max(hba1c, visit_id) OVER (PARTITION BY patient_id)
avg(systolic_bp) OVER (w ROWS 2 PRECEDING)
max(age) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
sum(length_of_stay) FILTER (WHERE age > 40) OVER (w ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING)
count(*) OVER (by_date RANGE BETWEEN INTERVAL ($days) DAY PRECEDING AND INTERVAL 1 DAY PRECEDING)
count(*) OVER (PARTITION BY patient_id ORDER BY hba1c DESC RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING)
count(DISTINCT visit_type) OVER (PARTITION BY patient_id)
bool_or(visit_type = 'inpatient') OVER by_date::INT
stddev_pop(age) OVER (PARTITION BY patient_id, visit_type)
"""

SAME_PATIENT = "FROM visits b WHERE b.patient_id = a.patient_id"
LATER = f"{SAME_PATIENT} AND b.admit_date > a.admit_date"
SUBQUERIES = f"""
(SELECT count(*) {LATER})
(SELECT count(*) {SAME_PATIENT} AND b.visit_type = 'inpatient')
(SELECT min(b.admit_date) - a.admit_date {LATER}) / 30
(SELECT max(b.age - a.age) {LATER} HAVING count(*) > 2)
(SELECT b.hba1c {LATER} ORDER BY b.admit_date, b.visit_id LIMIT 1)
(SELECT b.age {SAME_PATIENT} ORDER BY b.visit_id LIMIT 1 OFFSET 1)
(SELECT n FROM (SELECT patient_id, count(*) AS n FROM visits GROUP BY 1) b WHERE b.patient_id = a.patient_id)
(SELECT n FROM (SELECT patient_id, sex, count(*) AS n FROM visits GROUP BY ALL) b WHERE b.patient_id = a.patient_id AND b.sex = a.sex)
(SELECT max(n) FROM (SELECT count(*) AS n {SAME_PATIENT} GROUP BY year(b.admit_date)))
(SELECT weight FROM (VALUES ('F', 2), ('M', 3)) t(s, weight) WHERE s = a.sex LIMIT 1)
(SELECT a.age + 1)
EXISTS (SELECT 1 {LATER} GROUP BY b.patient_id HAVING count(*) >= 2)::INT
EXISTS (SELECT 1 {SAME_PATIENT} GROUP BY b.visit_type HAVING count(*) >= 3)::INT
EXISTS (SELECT 1 {LATER} AND NOT EXISTS (SELECT 1 FROM visits c WHERE c.patient_id = a.patient_id AND c.age > b.age))::INT
(a.systolic_bp IN (SELECT b.systolic_bp {LATER}))::INT
(a.systolic_bp NOT IN (SELECT b.systolic_bp {LATER}))::INT
(a.systolic_bp >= ALL (SELECT b.systolic_bp {SAME_PATIENT}))::INT
(a.age < ANY (SELECT b.age {SAME_PATIENT}))::INT
(a.patient_id NOT IN (SELECT patient_id FROM visits WHERE hba1c > 8))::INT
(a.patient_id IN (SELECT patient_id FROM visits GROUP BY 1 HAVING count(*) > 5))::INT
(a.patient_id IN (SELECT b.patient_id FROM visits b WHERE b.age > a.age))::INT
(a.visit_id IN (SELECT visit_id FROM visits WHERE age > 60))::INT
((a.patient_id, a.admit_date) IN (SELECT patient_id, min(admit_date) FROM visits GROUP BY 1))::INT
"""

INPATIENT = "(SELECT * FROM visits WHERE visit_type = 'inpatient')"
EMERGENCY = "(SELECT * FROM visits WHERE visit_type = 'emergency')"
BY_YEAR = (
    "WITH t AS (SELECT year(admit_date) AS y, count(*) AS n FROM visits WHERE y < 2026 GROUP BY 1)"
)
QUERIES = f"""
FROM visits SELECT count(*) AS n, count(DISTINCT visit_id), count(DISTINCT (patient_id, admit_date))
SELECT var_samp(age), var_pop(hba1c), stddev(systolic_bp), stddev_pop(length_of_stay) FROM visits
SELECT count(*) FROM (FROM (SELECT age, length_of_stay, patient_id FROM visits) a RIGHT JOIN (SELECT patient_id, max(age) AS age FROM visits GROUP BY 1) b USING (patient_id, age)) t(x, y) WHERE x > 30 AND y < 3
SELECT count(*) FROM (FROM (SELECT age, length_of_stay, patient_id FROM visits) a FULL JOIN (SELECT patient_id, max(age) AS age FROM visits GROUP BY 1) b USING (patient_id, age)) t(x, y) WHERE x > 30 AND y < 3
SELECT count(*) FROM (SELECT age + 1 AS x, age AS x, x * 2 AS y FROM visits) WHERE y = 100
WITH k AS (SELECT x, 'F' AS s FROM range(3) a(x), range(2) b(y) WHERE x > y UNION ALL SELECT 1, 'M') SELECT sum(x) FROM visits JOIN k ON sex = s
SELECT median(age), quantile_disc(hba1c, 0.9), quantile_cont(systolic_bp, 0.33) FROM visits
SELECT sum(total_cost), avg(total_cost) FILTER (sex = 'F'), sum(age > 50), avg(-age) FROM visits
SELECT count(CASE WHEN age > 50 THEN 1 END), count(DISTINCT patient_id) FILTER (WHERE hba1c > 7) FROM visits
SELECT "Sex" AS s, COUNT(*) n, n * 2 AS doubled FROM VISITS AS "V" WHERE v.AGE > 5 GROUP BY ALL; -- note
SELECT age // 10 AS band, count(*) FROM visits WHERE band > 3 GROUP BY band HAVING count(*) > 900
SELECT sex, sum(age) AS age FROM visits GROUP BY sex HAVING age > 5000
SELECT lower(sex) || '!' AS s, count(*) FROM visits GROUP BY sex
SELECT $prefix AS p, 'all' AS label, count(*) FROM visits WHERE left(diagnosis_code, 3) = $prefix GROUP BY ALL
SELECT diagnosis_code, count(*) FROM visits WHERE diagnosis_code IN $codes GROUP BY 1
SELECT left(diagnosis_code, 3) AS c, count(*) FROM visits WHERE c = 'E11' OR c = 'I10' GROUP BY c
SELECT substr(diagnosis_code, 1, 3), count(*) FROM visits WHERE diagnosis_code[:3] IN ('E11', 'I10') GROUP BY 1
SELECT left(diagnosis_code, 3), count(*) FROM visits WHERE diagnosis_code LIKE 'E11%' OR diagnosis_code LIKE 'I10%' GROUP BY 1
SELECT sex, age // 50 AS band, count(DISTINCT patient_id), avg(age) FROM visits GROUP BY ROLLUP (sex, band) ORDER BY sex, band
SELECT coalesce(sex, 'total') AS sex, grouping(sex, visit_type), visit_type, count(sex) FROM visits GROUP BY CUBE (sex, visit_type)
WITH t AS (FROM visits) SELECT sex, visit_type, age > 50, count(*) FROM t GROUP BY 3, GROUPING SETS ((sex), (visit_type), ())
SELECT y, count(*) FROM (SELECT year(min(admit_date)) AS s, year(max(admit_date)) AS e FROM visits GROUP BY patient_id), generate_series(s, e) g(y) GROUP BY y
SELECT day, count(*) FROM (SELECT unnest(range(length_of_stay)) AS day FROM {INPATIENT}) GROUP BY 1
SELECT avg(m), avg(s), avg(q) FROM (SELECT avg(hba1c) AS m, stddev(systolic_bp) AS s, median(age) AS q FROM visits GROUP BY patient_id)
SELECT floor(m / 20), count(*) FROM (SELECT avg(systolic_bp) OVER (PARTITION BY patient_id) AS m FROM visits) GROUP BY 1
SELECT EXISTS (SELECT 1 {LATER}) AS returned, count(*) FROM visits a GROUP BY 1
SELECT least(n, 4), count(*) FROM (SELECT count(*) AS n FROM visits GROUP BY patient_id) GROUP BY 1
SELECT count(*), sum(a) FROM (SELECT * EXCLUDE (sex) REPLACE (age // 2 AS age) FROM visits) t(p, v, d, t, l, a)
SELECT count(*) FROM (SELECT DISTINCT patient_id, visit_type FROM visits)
SELECT avg(age) FROM (SELECT DISTINCT ON (patient_id) age FROM visits ORDER BY patient_id, visit_id DESC)
SELECT avg(age) FROM (SELECT age FROM visits QUALIFY row_number() OVER (PARTITION BY patient_id ORDER BY visit_id) <= 2)
SELECT count(*) FROM (SELECT patient_id, sex, rank() OVER (PARTITION BY patient_id ORDER BY count(*) DESC) r FROM visits GROUP BY patient_id, sex, visit_type QUALIFY r = 1)
SELECT count(*), count(b.visit_id) FROM {EMERGENCY} a LEFT JOIN {INPATIENT} b ON a.patient_id = b.patient_id AND b.admit_date - a.admit_date BETWEEN 0 AND 300
SELECT count(*) FROM {EMERGENCY} a LEFT JOIN {INPATIENT} b USING (patient_id) WHERE b.patient_id IS NULL
SELECT count(*) FROM {EMERGENCY} a LEFT JOIN {INPATIENT} b USING (patient_id) WHERE b.age > a.age
SELECT count(*), count(a.age) FROM {EMERGENCY} a RIGHT JOIN {INPATIENT} b USING (patient_id, age)
SELECT count(*), count(a.age), count(b.age), count(DISTINCT patient_id) FROM {EMERGENCY} a FULL JOIN {INPATIENT} b USING (patient_id)
SELECT count(*) FROM (SELECT coalesce(a.patient_id, b.patient_id) FROM {EMERGENCY} a FULL JOIN {INPATIENT} b ON a.patient_id = b.patient_id GROUP BY 1)
SELECT count(*) FROM {EMERGENCY} a SEMI JOIN {INPATIENT} b ON a.patient_id = b.patient_id ANTI JOIN visits c ON c.patient_id = a.patient_id AND c.age > a.age
FROM {EMERGENCY} a JOIN {INPATIENT} b USING (patient_id) SELECT count(*) WHERE a.age = b.age
SELECT count(*) FROM (visits a JOIN {INPATIENT} b USING (patient_id, age)) WHERE a.age > 9
SELECT count(*) FROM visits NATURAL JOIN (SELECT patient_id, max(age) AS age FROM visits GROUP BY 1)
SELECT coalesce(b.flag, 0), count(*) FROM visits a LEFT JOIN (SELECT DISTINCT patient_id, 1 AS flag FROM {INPATIENT}) b USING (patient_id) GROUP BY 1
SELECT count(*), avg(a.admit_date - b.admit_date) FROM {EMERGENCY} a ASOF JOIN {INPATIENT} b ON a.patient_id = b.patient_id AND a.admit_date > b.admit_date
SELECT count(*), count(b.age) FROM {EMERGENCY} a ASOF LEFT JOIN {INPATIENT} b USING (patient_id, admit_date)
SELECT count(*), avg(x.age) FROM {INPATIENT} a LEFT JOIN LATERAL (SELECT b.age {LATER} ORDER BY b.visit_id LIMIT 1) x ON TRUE
SELECT count(*), avg(least(n, 5)) FROM {INPATIENT} a, LATERAL (SELECT count(*) AS n {LATER}) x WHERE n > 1
SELECT count(*), avg(x.age) FROM {INPATIENT} a LEFT JOIN LATERAL (SELECT b.age {LATER}) x ON x.age > 50
SELECT count(*) FROM {INPATIENT} a JOIN {EMERGENCY} e USING (patient_id) WHERE NOT EXISTS (SELECT 1 {LATER})
WITH first AS (SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY patient_id ORDER BY visit_id) AS rn FROM visits) WHERE rn = 1) SELECT count(*) FROM first f JOIN {INPATIENT} a ON a.patient_id = f.patient_id LEFT JOIN {EMERGENCY} b ON b.patient_id = f.patient_id
WITH settings AS (SELECT $since AS start, 30 AS days) SELECT count(*) FROM visits, settings s WHERE admit_date BETWEEN s.start AND start + days OR age = (SELECT days FROM settings)
WITH codes(pattern, label) AS (VALUES ('E1%', 'diabetes'), ('I%', 'heart')) SELECT label, count(*) FROM visits LEFT JOIN codes ON diagnosis_code LIKE pattern GROUP BY 1
WITH bands AS (SELECT 0 AS low, 49 AS high UNION SELECT 50, 120) SELECT low, count(*) FROM bands JOIN visits ON age BETWEEN low AND high GROUP BY 1
WITH codes AS (SELECT unnest($codes) AS code) SELECT code, count(*) FROM visits JOIN codes ON code = diagnosis_code GROUP BY 1
WITH span AS (SELECT patient_id, min(admit_date) AS s, max(admit_date) AS e FROM visits GROUP BY 1) SELECT y, count(*) FROM span CROSS JOIN generate_series(2015, 2026) g(y) WHERE y BETWEEN year(s) AND year(e) GROUP BY y
SELECT m, count(*) FROM range(DATE '2020-01-01', DATE '2021-01-01', INTERVAL 1 MONTH) g(m) JOIN visits ON admit_date BETWEEN m AND m + INTERVAL 45 DAY GROUP BY m
SELECT kind, count(*) FROM (SELECT 'a' AS kind, age FROM {INPATIENT} UNION ALL SELECT 'b', hba1c FROM {EMERGENCY} UNION ALL SELECT 'c', NULL FROM visits) WHERE age > 6 GROUP BY 1
SELECT count(*) FROM (SELECT patient_id, hba1c FROM {INPATIENT} UNION SELECT patient_id, hba1c FROM {EMERGENCY})
SELECT count(*) FROM (SELECT patient_id, hba1c FROM visits EXCEPT SELECT patient_id, hba1c FROM {EMERGENCY})
SELECT count(*) FROM (SELECT patient_id, age FROM visits EXCEPT ALL SELECT patient_id, age + 1 FROM visits)
SELECT count(*) FROM (SELECT patient_id, age FROM visits INTERSECT ALL SELECT patient_id, age + 1 FROM visits)
SELECT count(age), count(sex) FROM (SELECT age FROM {INPATIENT} UNION ALL BY NAME SELECT sex FROM visits)
SELECT 'all' AS step, count(*) AS n FROM visits UNION ALL SELECT 'adult', count(*) FROM visits WHERE age >= 18
SELECT (SELECT count(*) FROM {INPATIENT}) / (SELECT count(*) FROM visits) AS share
SELECT visit_type, 100.0 * count(*) / (SELECT count(*) FROM visits) FROM visits GROUP BY 1
SELECT visit_type, round(100.0 * count(*) / sum(count(*)) OVER (), 1) FROM visits GROUP BY 1
{BY_YEAR} SELECT y, sum(n) OVER (ORDER BY y), n - lag(n) OVER (ORDER BY y), avg(n) OVER (ORDER BY y ROWS 2 PRECEDING) FROM t
{BY_YEAR} SELECT y, exp(sum(ln(1 - n / 1e5)) OVER (ORDER BY y)), n / (SELECT sum(n) FROM t) FROM t
{BY_YEAR} SELECT y, (SELECT sum(n) FROM t u WHERE u.y >= t.y) FROM t WHERE y IN (SELECT y + 1 FROM t)
{BY_YEAR} SELECT y // 5, sum(n), max(n), avg(n), median(n), stddev(n), arg_max(y, n) FROM t GROUP BY 1
{BY_YEAR} SELECT y, n FROM t ORDER BY n DESC, y LIMIT 3 OFFSET 1
{BY_YEAR} SELECT y, m / n FROM t LEFT JOIN (SELECT year(admit_date) AS y, count(*) AS m FROM {INPATIENT} GROUP BY 1) USING (y)
{BY_YEAR} SELECT sum(n * w) FROM t JOIN (VALUES (2020, 0.25), (2021, 0.75)) s(y, w) USING (y)
{BY_YEAR} SELECT y, CASE WHEN n < 1500 THEN 'few' ELSE n::VARCHAR END FROM t QUALIFY rank() OVER (ORDER BY n) < 9
"""


@pytest.fixture
def check_query(snapshot, plain_database):
    def compare_with_plain_duckdb(sql, **sections):
        used = {name: item for name, item in PARAMETERS.items() if f"${name}" in sql}
        parameters = {name: value for name, (_, value) in used.items()}
        domains = {name: domain for name, (domain, _) in used.items()}
        plan = compile_sql(sql, parameters=domains, **sections)
        table = run_noiseless(remove_bound(plan), snapshot, parameters)
        _, expected_rows = run_plain(plain_database, sql, parameters)
        assert any(value for row in expected_rows for value in row), "the query selects nothing"
        assert_same_rows(plan, table, expected_rows, tolerance=1e-3)

    return compare_with_plain_duckdb


def for_each_line(name, text):
    return pytest.mark.parametrize(name, text.strip().splitlines())


def summarize_values(rows_sql):
    return f"SELECT count(x), avg(x) FROM ({rows_sql})"


@for_each_line("condition", CONDITIONS)
def test_condition(check_query, condition):
    check_query(f"SELECT count(*) FILTER (WHERE {condition}), count({condition}) FROM visits")
    check_query(f"SELECT count(*) FROM visits WHERE {condition}")


@for_each_line("number", NUMBERS)
def test_number_with_inferred_or_declared_bounds(check_query, number):
    is_inferred = not any(name in number for name in ("length(", "date_sub", "date_diff($"))
    bounds = {} if is_inferred else {"x": [-1000, 1000]}
    check_query(summarize_values(f"SELECT {number} AS x FROM visits"), bounds=bounds)


@for_each_line("keys", KEYS)
def test_inferred_keys(check_query, keys):
    check_query(f"SELECT {keys}, count(*) FROM visits GROUP BY ALL")


@for_each_line("aggregate", PATIENT_AGGREGATES)
def test_patient_aggregate(check_query, aggregate):
    rows = f"SELECT {aggregate} AS x FROM visits GROUP BY patient_id"
    check_query(summarize_values(rows), bounds={"x": [-1000, 1000]})


@for_each_line("window", WINDOWS)
def test_window(check_query, window):
    rows = f"""
        SELECT {window} AS x FROM visits
        WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, visit_id),
               by_date AS (PARTITION BY patient_id ORDER BY admit_date),
               by_year AS (PARTITION BY patient_id ORDER BY year(admit_date) DESC)"""
    check_query(summarize_values(rows), bounds={"x": [-1000, 1000]})


@for_each_line("subquery", SUBQUERIES)
def test_subquery(check_query, subquery):
    rows = f"SELECT {subquery} AS x FROM {EMERGENCY} a"
    check_query(summarize_values(rows), bounds={"x": [-1000, 1000]})


@for_each_line("sql", QUERIES)
def test_query(check_query, sql):
    check_query(sql)


@pytest.mark.parametrize(
    "rows",
    [
        f"SELECT 1 FROM {LATER_VISITS} GROUP BY a.patient_id, b.patient_id",
        f"SELECT 1 FROM {LATER_VISITS} QUALIFY row_number() OVER (PARTITION BY a.patient_id, b.patient_id) = 1",
        "SELECT DISTINCT patient_id, CASE WHEN age % 2 = 0 THEN patient_id END FROM visits",
    ],
)
def test_inferred_row_bound_counts_a_nullable_patient_key(snapshot, plain_database, rows):
    sql = f"SELECT count(*) FROM ({rows})"
    plan = compile_sql(sql)
    assert plan.aggregations[0].max_rows == 2
    _, expected_rows = run_plain(plain_database, sql, {})
    assert_same_rows(plan, run_noiseless(plan, snapshot, {}), expected_rows)


def test_subtotal_keeps_the_names_of_its_expressions():
    plan = compile_sql("SELECT age // 50, grouping(age // 50), count(*) FROM visits GROUP BY GROUPING SETS ((), (age // 50))")  # fmt: skip
    names = [column.name.lower() for column in plan.release.columns]
    assert names == ["age // 50", "grouping(age // 50)", "count(*)"]
