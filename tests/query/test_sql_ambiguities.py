"""SQL and declarations that could be read in two ways give DuckDB's result, or are refused."""

import unicodedata

import pytest
from msgspec.structs import replace

from riverbend.client.estimates import check_draft
from riverbend.client.run_checks import check_run_texts
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import KeyDomain, encode_parameters, guess_encoding
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.impossible_filters import refuse_impossible_filters
from riverbend.system.errors import InvalidRequestError
from tests.privacy.test_request_file import DIABETES_TABLE
from tests.query.harness import assert_same_rows, compile_sql, make_statistic, run_plain
from tests.query.test_sql_cutoffs import run_statistic

COUNT = "SELECT count(*) AS n FROM visits"
BY_SEX = "SELECT sex, count(*) AS n FROM visits"
BY_AGE = "SELECT age, count(*) AS n FROM visits GROUP BY age"
VISIT_COUNTS = "(SELECT count(*) AS age FROM visits GROUP BY patient_id)"
DECADES = "avg(age // 10) AS age"
PAIRS = """FROM visits a JOIN visits b ON a.patient_id = b.patient_id
    AND b.admit_date - a.admit_date BETWEEN 1 AND 30"""
YEARS = "WITH years AS (SELECT year(admit_date) AS year, count(*) AS n FROM visits GROUP BY 1)"
SCHEMAS = {"hospital-01/visits": load_default_schema()}


@pytest.fixture
def assert_equals_duckdb(snapshot, plain_database):
    def assert_equals_duckdb(sql, **sections):
        table, _ = run_statistic(snapshot, sql, 2_000, **sections)
        expected = run_plain(plain_database, sql, {})[1]
        assert_same_rows(compile_sql(sql, 2_000, **sections), table, expected)

    return assert_equals_duckdb


@pytest.mark.parametrize(
    ("sql", "cause"),
    [
        (f"{COUNT} WHERE 18 <= age <= 64", "cannot be chained"),
        (f"{COUNT} WHERE 65 > age >= 18", "cannot be chained"),
        (f"{COUNT} WHERE sex = 'M' || sex = 'F'", "cannot be chained"),
        (f"{COUNT} WHERE true = age = ANY([1, 2])", "cannot be chained"),
        (f"{COUNT} WHERE diagnosis_code NOT LIKE ANY (['E10%', 'E11%'])", r"NOT \(x LIKE ANY"),
        ("SELECT sum(length_of_stay) days FROM visits", "needs AS"),
        (f"{COUNT} a OUTER JOIN visits b ON a.patient_id = b.patient_id", "DuckDB's dialect"),
        (f"{COUNT} a LEFT INNER JOIN visits b USING (patient_id)", "DuckDB's dialect"),
        (f"{COUNT} {{# WHERE age > 18 #}}", "DuckDB's dialect"),
        (f"{BY_SEX} GROUP BY 1 ORDER BY 'n' DESC LIMIT 1", "no effect"),
        (f"{BY_SEX} GROUP BY 1 ORDER BY -2 LIMIT 1", "no effect"),
        (f"{BY_SEX} GROUP BY 1 ORDER BY 2.0 LIMIT 1", "no effect"),
        (f"{BY_SEX} GROUP BY 1 ORDER BY +2 LIMIT 1", "not a position"),
        (f"{BY_SEX} GROUP BY +1", "not a position"),
        (f"{BY_SEX} GROUP BY ROLLUP(+1)", "not a position"),
        (f"{COUNT} WHERE year(strptime(procedure_code, '%Y-%m-%d%z')) = 2024", "time zone"),
        (f"{COUNT} WHERE year(strptime(procedure_code, '%Y-%m-%d %Z')) = 2024", "time zone"),
        (f"{COUNT} WHERE procedure_code::BIGINT * 1000 + age > 0", "overflows"),
        (f"{COUNT} WHERE (age / ln(total_cost))::BIGINT * 1000 > 0", "overflows"),
    ],
)
def test_sql_with_another_meaning_than_it_shows_is_refused(sql, cause):
    with pytest.raises(InvalidRequestError, match=cause):
        compile_sql(sql)


@pytest.mark.parametrize(
    "sql",
    [
        f"{COUNT} WHERE (18 <= age) = (age <= +64)",
        f"{COUNT} WHERE sex <> ALL (['F', 'U']) AND age > ALL ([10, 20])",
        "SELECT age >= 65, count(*) FROM visits GROUP BY ROLLUP(age >= 65)",
        "SELECT age >= 65, sex, count(*) FROM visits GROUP BY CUBE(age >= 65, sex)",
        "SELECT age >= 65, count(*) FROM visits GROUP BY GROUPING SETS (age >= 65, ())",
        "SELECT age // 50 AS band, GROUPING(band), count(*) FROM visits GROUP BY ROLLUP(band)",
        "SELECT sex AS s, count(*) FROM visits GROUP BY ROLLUP(s) HAVING GROUPING(s) = 1",
    ],
)
def test_supported_sql_equals_duckdb(sql, assert_equals_duckdb):
    assert_equals_duckdb(sql)


@pytest.mark.parametrize("group", ["GROUP BY 1", "GROUP BY ALL", ""])
@pytest.mark.parametrize(
    "rows",
    [
        "SELECT 'before' AS period, sum(n) AS n FROM years WHERE year < 2015",
        "SELECT 'before' AS period, sum(n) AS n FROM years WHERE year < 2030",
        "SELECT 'before' AS period, count(*) AS n FROM visits WHERE diagnosis_code = 'Z99.99'",
        "SELECT 'before' AS period, count(*) AS n FROM visits",
    ],
)
def test_a_group_of_constants_exists_only_with_a_row(rows, group, snapshot, plain_database):
    sql = f"""{YEARS}, periods AS ({rows} {group} UNION ALL SELECT 'since', sum(n) FROM years)
        SELECT count(*), min(period) FROM periods"""
    (row,) = run_statistic(snapshot, sql, 2_000)[0].rows
    assert [tuple(row.values())] == run_plain(plain_database, sql, {})[1]


@pytest.mark.parametrize(
    ("output", "name"),
    [
        ("coalesce(diagnosis_code, 'Total')", "diagnosis_code"),
        ("CASE WHEN grouping(sex) = 1 THEN 'All' ELSE sex END", "sex"),
        ("CASE sex WHEN 'F' THEN 'Female' WHEN 'M' THEN 'Male' END", "sex"),
        ("coalesce(age, -1)", "age"),
        ("age::TEXT", "age"),
    ],
)
def test_an_entry_applies_to_a_key_that_its_output_column_labels(output, name):
    values = {"diagnosis_code": ["I10", "E11.9"], "sex": ["F", "M"], "age": [1, 40]}[name]
    queries = [f"SELECT {output} AS {name}, count(*) FROM visits GROUP BY ROLLUP ({name})"]
    if "grouping" not in output:
        cells = f"SELECT {name}, count(*) AS n FROM visits GROUP BY 1"
        queries.append(f"SELECT {output} AS {name}, n FROM ({cells})")
    for sql in queries:
        tables = compile_sql(sql, keys={name: values}).release.tables
        assert [set(key.values) for table in tables for key in table.keys] == [set(values)]


def test_the_keys_of_an_output_column_restrict_no_other_column(assert_equals_duckdb):
    sql = f"""SELECT a.visit_type, b.visit_type AS next_type, count(*) {PAIRS}
        WHERE a.visit_type IN ('inpatient', 'emergency') GROUP BY ALL"""
    assert_equals_duckdb(sql, keys={"visit_type": ["inpatient", "emergency"]})


@pytest.mark.parametrize(
    ("sql", "section"),
    [
        ("SELECT age // 10 * 10 AS age, count(*) FROM visits GROUP BY age", "keys"),
        ("SELECT least(v.age, 10) AS AGE, count(*) FROM visits v GROUP BY v.age", "keys"),
        (
            """SELECT age // 10 AS age, count(*) FROM visits GROUP BY 1
            UNION ALL SELECT 100 + age AS other, count(*) FROM visits GROUP BY age""",
            "keys",
        ),
        (f"{BY_AGE} UNION ALL SELECT -age AS age, count(*) FROM visits GROUP BY age", "keys"),
        (f"SELECT age // 10 * 10 AS age, sum(n) FROM ({BY_AGE}) GROUP BY 1", "keys"),
        (f"SELECT if(age < 10, 0, 10) AS age, sum(n) FROM ({BY_AGE}) GROUP BY 1", "keys"),
        ("SELECT coalesce(age, 0) AS age, count(*) FROM visits GROUP BY ROLLUP (age)", "keys"),
        *(
            (f"SELECT age, sum(n) FROM (SELECT {band} AS age, n FROM ({cells})) GROUP BY 1", "keys")
            for band in ("age // 10 * 10", "age // 10", "least(age, 10)", "age - age % 5")
            for cells in (BY_AGE, BY_AGE.replace("visits", VISIT_COUNTS))
        ),
        ("SELECT a // 10 * 10 AS age FROM (SELECT age a, count(*) FROM visits GROUP BY 1)", "keys"),
        (f"SELECT * REPLACE (if(age < 10, 0, 10) AS age) FROM ({BY_AGE})", "keys"),
        (f"SELECT years // 10 * 10 AS age FROM (SELECT age AS years FROM ({BY_AGE}))", "keys"),
        (f"SELECT band AS age FROM (SELECT age // 10 * 10 AS band FROM ({BY_AGE}))", "keys"),
        (f"SELECT b AS age FROM (SELECT age // 10 * 10 b FROM ({BY_AGE})) GROUP BY 1", "keys"),
        (f"SELECT min(b) AS age FROM (SELECT age // 10 * 10 b FROM ({BY_AGE})) GROUP BY b", "keys"),
        *(
            (
                f"""SELECT low AS age, sum(n) FROM ({BY_AGE}) c
                {kind} JOIN (VALUES (0, 9), (10, 110)) b(low, high) ON {condition} GROUP BY 1""",
                "keys",
            )
            for kind in ("", "LEFT", "RIGHT")
            for condition in ("c.age BETWEEN low AND high", "c.age >= low")
        ),
        (f"SELECT {DECADES}, sum(age) AS total FROM visits", "bounds"),
        (f"SELECT {DECADES} FROM visits HAVING avg(age) > 12", "bounds"),
        (f"SELECT sex, {DECADES}, sum(age) FROM visits GROUP BY ROLLUP (sex)", "bounds"),
        (f"FROM (SELECT sum(age) AS total FROM visits), (SELECT {DECADES} FROM visits)", "bounds"),
        (f"SELECT avg(a.age) AS age, avg(b.age) AS next_age {PAIRS}", "bounds"),
    ],
)
def test_an_entry_that_names_two_values_is_refused(sql, section):
    with pytest.raises(InvalidRequestError, match="both an output column and an input column"):
        compile_sql(sql, **{section: {"age": [0, 10]}})


@pytest.mark.parametrize(
    "rows",
    [
        "{cells} JOIN {labels} ON c.age = b.years",
        "{labels} LEFT JOIN {cells} ON b.years = c.age",
        "{cells}, {labels} WHERE b.years = c.age",
        f"{{labels}} LEFT JOIN ({BY_AGE} UNION ALL {BY_AGE}) c ON b.years = c.age",
    ],
)
def test_an_entry_applies_to_a_key_that_a_constant_table_repeats(rows, assert_equals_duckdb):
    labels = "(VALUES (30, 'a'), (40, 'b')) b(years, label)"
    rows = rows.format(cells=f"({BY_AGE}) c", labels=labels)
    assert_equals_duckdb(f"SELECT b.years AS age, label, n FROM {rows}", keys={"age": [30, 40]})


def test_a_constant_table_of_consecutive_bands_is_refused():
    sql = f"""SELECT low AS age, sum(n) FROM ({BY_AGE})
        JOIN (VALUES (0, 0), (1, 1), (2, 110)) t(low, high) ON age BETWEEN low AND high
        GROUP BY 1"""
    with pytest.raises(InvalidRequestError, match="both an output column and an input column"):
        compile_sql(sql, keys={"age": [0, 1, 2]})


def test_consecutive_values_of_a_constant_table_are_no_bands():
    sql = f"SELECT k AS age, sum(n) FROM range(3) t(k) JOIN ({BY_AGE}) ON age <= k GROUP BY 1"
    [table] = compile_sql(sql, keys={"age": [0, 1, 2]}).release.aggregate_tables
    assert table.keys[0].values == (0, 1, 2)


@pytest.mark.parametrize(
    ("key", "literal", "values", "sparse_values"),
    [
        (
            "date_trunc('month', admit_date)",
            "DATE '{}'",
            ["2023-12-01", "2024-01-01"],
            ["2023-12-01", "2024-02-01"],
        ),
        ("strftime(admit_date, '%Y-%m')", "'{}'", ["2023-12", "2024-01"], ["2023-12", "2024-02"]),
        ("year(admit_date) * 100 + month(admit_date)", "{}", [202312, 202401], [202312, 202402]),
        ("length_of_stay // 30 * 30", "{}", [0, 30], [0, 60]),
    ],
)
def test_consecutive_months_of_a_constant_table_are_no_bands(key, literal, values, sparse_values):
    def compile_months(months):
        rows = ", ".join(f"({literal.format(month)})" for month in months)
        sql = f"""SELECT m.month, sum(n) FROM (VALUES {rows}) m(month) JOIN (SELECT {key} AS month,
            count(*) AS n FROM visits GROUP BY 1) c ON c.month <= m.month GROUP BY 1"""
        return compile_sql(sql, keys={"month": months})

    assert compile_months(values).release.tables[0].cell_count == 2
    with pytest.raises(InvalidRequestError, match="both an output column and an input column"):
        compile_months(sparse_values)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT upper(code) AS code, n FROM ({})",
        "SELECT * REPLACE (upper(trim(code)) AS code) FROM ({})",
        "SELECT upper(code) AS code, sum(n) FROM ({}) GROUP BY 1",
    ],
)
def test_an_entry_lists_the_codes_whose_case_import_has_set(sql):
    def compile_codes(column, codes):
        cells = f"SELECT {column} AS code, count(*) AS n FROM visits GROUP BY 1"
        return compile_sql(sql.format(cells), keys={"code": codes}).release.tables[0].keys[0].values

    assert compile_codes("sex", ["F", "M"]) == ("F", "M")
    assert compile_codes("procedure_code", ["99213"]) == ("99213",)
    for column, code in (("diagnosis_code", "E11.9"), ("procedure_code", "UNKNOWN")):
        # A verbatim import also stores the code in lower case, which the entry would omit.
        with pytest.raises(InvalidRequestError, match="both an output column and an input column"):
            compile_codes(column, [code])


def test_an_entry_does_not_list_the_categories_of_a_subquerys_codes():
    cells = "SELECT diagnosis_code AS code, count(*) AS n FROM visits GROUP BY 1"
    sql = f"SELECT code, sum(n) FROM (SELECT left(code, 3) AS code, n FROM ({cells})) GROUP BY 1"
    with pytest.raises(InvalidRequestError, match="both an output column and an input column"):
        compile_sql(sql, keys={"code": ["E11", "I10"]})
    assert compile_sql(sql, keys={"code": ["E11.9", "E11.65", "I10"]}).release.columns


@pytest.mark.parametrize("cells", [BY_AGE, BY_AGE.replace("visits", VISIT_COUNTS)])
@pytest.mark.parametrize("value", ["age // 10 * 10", "age + 1", "age::DOUBLE", "coalesce(age, -1)"])
def test_an_entry_that_cannot_list_a_subquerys_bands_applies_to_its_key(cells, value):
    sql = f"SELECT age, sum(n) FROM (SELECT {value} AS age, n FROM ({cells})) GROUP BY 1"
    [key] = compile_sql(sql, keys={"age": {"min": 1, "max": 39}}).release.tables[0].keys
    assert key.values == tuple(range(1, 40))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT avg(age) AS age, sum(v.age) FILTER (sex = 'F') AS total FROM visits v",
        "SELECT avg(a.age) AS age FROM visits a UNION ALL SELECT sum(b.age) FROM visits b",
        "SELECT age // 10 AS age, avg(age), sum(age) FROM visits GROUP BY 1",
        "SELECT count(*) AS age, avg(age), sum(age) FROM visits",
        f"SELECT avg(a.age), avg(b.age) {PAIRS}",
    ],
)
def test_bounds_apply_to_each_argument_of_their_name(sql):
    tables = compile_sql(sql, bounds={"age": [0, 50]}).release.aggregate_tables
    sums = [item for table in tables for item in table.components if "sum" in item.kind]
    assert [(item.lower, item.upper) for item in sums] == [(0, 50)] * 2


def test_decomposed_texts_give_the_plan_and_parameters_of_composed_ones():
    def compile_text(form):
        text = unicodedata.normalize(form, "Hämodialyse")
        statistic = make_statistic(
            f"""SELECT procedure_code, count(*) AS n FROM visits
            WHERE procedure_code LIKE '{text}%' OR procedure_code = $code GROUP BY 1""",
            keys={"procedure_code": [text]},
            parameters={"code": {"type": "text", "values": [text]}},
        )
        parameters = encode_parameters(statistic.parameters, {"code": text})
        plan = compile_statistic(statistic, load_default_schema())
        return plan, parameters, guess_encoding({"code": text})

    assert compile_text("NFD") == compile_text("NFC")


def test_a_decomposed_key_of_an_earlier_request_is_refused():
    statistic = make_statistic("SELECT procedure_code, count(*) FROM visits GROUP BY 1")
    keys = {"procedure_code": KeyDomain(type="text", values=("a\N{COMBINING DIAERESIS}",))}
    with pytest.raises(InvalidRequestError, match="NFC"):
        compile_statistic(replace(statistic, keys=keys, version=4), load_default_schema())


@pytest.mark.parametrize(
    "test",
    [
        "diagnosis_code LIKE '%I214%'",
        "diagnosis_code ILIKE '%i214'",
        "contains(diagnosis_code, 'I214')",
        "regexp_matches(diagnosis_code, 'I214')",
    ],
)
def test_a_code_without_its_dot_is_refused_behind_a_wildcard(test):
    with pytest.raises(InvalidRequestError, match=r"Import writes '[Ii]21\.4'"):
        check_run_texts(make_statistic(f"{COUNT} WHERE {test}"), SCHEMAS, {})


@pytest.mark.parametrize(
    "test",
    [
        "diagnosis_code LIKE '%I21%'",
        "diagnosis_code LIKE '%.A111'",
        "diagnosis_code LIKE '%X1A'",
        "replace(diagnosis_code, '.', '') LIKE '%I214%'",
    ],
)
def test_a_part_of_a_stored_code_is_accepted_behind_a_wildcard(test):
    assert check_run_texts(make_statistic(f"{COUNT} WHERE {test}"), SCHEMAS, {}) == []


@pytest.mark.parametrize(
    "test",
    [
        *("hba1c = NULL", "hba1c <> NULL", "age BETWEEN 80 AND 18", "age > 200"),
        "patient_id IN (SELECT patient_id FROM visits WHERE age < 0)",
        *("year(admit_date) = 20", "admit_date < DATE '2010-01-01'", "hba1c >= 48"),
    ],
)
def test_a_filter_that_no_row_can_pass_is_refused(test):
    with pytest.raises(InvalidRequestError, match=r"IS NULL|no row can pass"):
        refuse_impossible_filters(make_statistic(f"{COUNT} WHERE {test}"), SCHEMAS.values())


@pytest.mark.parametrize(
    "test",
    [
        *("age > 200 OR age < 5", "age <= 200", "hba1c IS NULL", "age = 110"),
        "patient_id NOT IN (SELECT patient_id FROM visits WHERE age < 0)",
        "NOT EXISTS (FROM visits v WHERE v.patient_id = visits.patient_id AND v.age < 0)",
    ],
)
def test_a_filter_that_a_row_can_pass_is_accepted(test):
    refuse_impossible_filters(make_statistic(f"{COUNT} WHERE {test}"), SCHEMAS.values())


@pytest.mark.parametrize(
    "statistic",
    [
        make_statistic(f"{BY_SEX} GROUP BY 1", keys={"sex": ["f", "m"]}),
        make_statistic(f"{COUNT} WHERE hba1c = NULL"),
    ],
)
def test_a_run_of_an_earlier_request_that_can_match_nothing_is_refused(statistic):
    with pytest.raises(InvalidRequestError, match=r"never"):
        check_run_texts(replace(statistic, version=4), SCHEMAS, {})


@pytest.mark.parametrize(("day", "warning_count"), [("2020-01-01", 1), ("9999-01-01", 0)])
def test_a_check_warns_of_a_request_that_has_expired(day, warning_count):
    draft = load_request_draft(DIABETES_TABLE | {"expires_on": day})
    warnings = check_draft(draft, load_default_schema()).warnings
    assert sum("can never run" in warning for warning in warnings) == warning_count


def test_the_refusal_of_an_empty_key_names_its_values():
    with pytest.raises(InvalidRequestError, match="'F', 'M', 'U'"):
        compile_sql(f"{BY_SEX} WHERE sex = 'female' GROUP BY 1")


def check_range(sql, low, high):
    domain = {"type": "int", "min": 0, "max": 110}
    if isinstance(low, str):
        domain = {"type": "date", "min": "2015-01-01", "max": "2030-01-01"}
    values = {name: str(end) for name, end in (("low", low), ("high", high)) if f"${name}" in sql}
    statistic = make_statistic(sql, parameters=dict.fromkeys(values, domain))
    check_run_texts(statistic, SCHEMAS, values)


@pytest.mark.parametrize(
    ("sql", "low", "high"),
    [
        (f"{COUNT} WHERE age BETWEEN $low AND $high", 18, 80),
        (f"{COUNT} WHERE $high > age AND sex = 'F' AND age >= $low", 9, 10),
        (f"{COUNT} WHERE hba1c BETWEEN $low AND $high", 6, 9),
        (f"{COUNT} WHERE age BETWEEN $low AND 50", 18, 80),
        (f"{COUNT} WHERE admit_date >= $low AND admit_date < $high", "2020-01-01", "2021-01-01"),
        (f"{COUNT} WHERE admit_date BETWEEN $low AND $high + 1", "2020-01-01", "2021-01-01"),
        ("SELECT count(*) FROM (FROM visits WHERE age >= $low) WHERE age <= $high", 18, 80),
        ("SELECT count(*), count_if(age BETWEEN $low AND $high) FROM visits", 18, 80),
        (f"{COUNT} WHERE sex = 'F' OR age BETWEEN $low AND $high", 18, 80),
        (f"SELECT sum(n) FROM ({BY_AGE}) WHERE age BETWEEN $low AND $high", 18, 80),
        (
            f"""FROM (FROM ({BY_AGE}) WHERE age BETWEEN $low AND $high)
            JOIN (VALUES (20, 'a')) t(age, label) USING (age)""",
            *(18, 80),
        ),
        (f"{COUNT} UNION ALL {COUNT} WHERE age BETWEEN $low AND $high", 18, 80),
        (
            """SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1
            HAVING bool_or(age BETWEEN $low AND $high))""",
            *(18, 80),
        ),
        (
            """SELECT count(*) FROM visits a WHERE EXISTS (FROM visits b
            WHERE a.patient_id = b.patient_id
                AND b.admit_date BETWEEN a.admit_date + $low AND a.admit_date + $high)""",
            *(1, 30),
        ),
    ],
)
def test_a_run_whose_range_has_its_upper_end_first_is_refused(sql, low, high):
    check_range(sql, low, high)
    with pytest.raises(InvalidRequestError, match=f"with low = {high}.* lower end first"):
        check_range(sql, high, low)


@pytest.mark.parametrize(
    "sql",
    [
        f"{COUNT} WHERE age NOT BETWEEN $low AND $high",
        f"""FROM ({BY_AGE})
        WHERE age NOT IN (SELECT k FROM range(111) t(k) WHERE k BETWEEN $low AND $high)""",
        f"SELECT sum(if(age BETWEEN $low AND $high, 0, n)) FROM ({BY_AGE})",
        f"""FROM (SELECT sum(n) AS a FROM ({BY_AGE}) WHERE age BETWEEN $low AND 64),
        (SELECT sum(n) AS b FROM ({BY_AGE}))""",
        f"""{COUNT} WHERE patient_id NOT IN
        (SELECT patient_id FROM visits WHERE age BETWEEN $low AND $high)""",
        """SELECT count(*) FROM visits a WHERE NOT EXISTS (FROM visits b
        WHERE a.patient_id = b.patient_id AND b.age BETWEEN $low AND $high)""",
        f"{COUNT} WHERE if($low <= $high, age BETWEEN $low AND $high, age >= $low OR age <= $high)",
        f"{COUNT} WHERE $low > $high OR age BETWEEN $low AND $high",
        f"{COUNT} WHERE age >= $low AND length_of_stay <= $high",
        f"{COUNT} WHERE age BETWEEN $low - $high AND $low + $high",
        "SELECT count(*), count_if(age >= 65 AND age <= $high) FROM visits",
        "SELECT count_if(age >= $low AND age < $high), count_if(age >= $high) FROM visits",
        f"{COUNT} WHERE age BETWEEN $low AND 64 UNION ALL {COUNT} WHERE age >= 65",
    ],
)
def test_a_range_that_may_be_empty_on_purpose_is_accepted(sql):
    check_range(sql, 80, 18)


@pytest.mark.parametrize(
    ("column", "ends"),
    [("age", (64, 65, 66)), ("admit_date", ("2020-01-01", "2020-01-02", "2020-01-03"))],
)
def test_a_required_range_between_adjacent_excluded_ends_is_refused(column, ends):
    sql = f"{COUNT} WHERE {column} > $low AND {column} < $high"
    check_range(sql, ends[0], ends[2])
    with pytest.raises(InvalidRequestError, match="a range in sql is empty"):
        check_range(sql, ends[0], ends[1])


@pytest.mark.parametrize(
    ("sql", "high"),
    [
        (f"{COUNT} WHERE hba1c > $low AND hba1c < $high", 7),
        (f"{COUNT} WHERE age / 10 > $low AND age / 10 < $high", 7),
        (
            """SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1
            HAVING count_if(age >= $low AND age < $high) = 0)""",
            6,
        ),
    ],
)
def test_a_narrow_range_that_rows_can_pass_is_accepted(sql, high):
    check_range(sql, 6, high)


def test_a_quotient_of_many_nested_maxima_compiles():
    steps = (
        f"t{index + 1} AS (SELECT greatest(x, y) AS x, greatest(y, x) AS y, z FROM t{index})"
        for index in range(40)
    )
    first = "SELECT count_if(age > 1) AS x, count_if(age > 2) AS y, count(*) AS z FROM visits"
    plan = compile_sql(f"WITH t0 AS ({first}), {', '.join(steps)} SELECT z / x AS q FROM t40")
    assert [item.limits for item in plan.release.column_ranges] == [(0, float("inf"))]
