"""A filter is refused if no text can pass it, also where the SQL computes that text."""

import pytest

from riverbend import InvalidRequestError
from riverbend.query.impossible_filters import refuse_impossible_filters
from tests.data.samples import SCHEMA
from tests.query.harness import make_statistic

ROWS = """(SELECT *, diagnosis_code AS code, if(age < 18, 'child', 'adult') AS age_group
    FROM visits) a"""
SUBQUERY = "FROM visits b WHERE b.patient_id = a.patient_id"
PLACEMENTS = [
    "SELECT count(*) FROM {} WHERE {}",
    "SELECT count_if({1}), count(*) FROM {0}",
    "SELECT count_if(x) FROM (SELECT bool_or({1}) AS x FROM {0} GROUP BY patient_id)",
    "SELECT sum(CASE WHEN {1} THEN 1 ELSE 0 END), count(*) FROM {0}",
    "SELECT count(DISTINCT CASE WHEN {1} THEN patient_id END) FROM {0}",
    "SELECT count(CASE WHEN {1} THEN 1 END) FROM {0}",
    "SELECT sum(x) FROM (SELECT max(({1})::INT) AS x FROM {0} GROUP BY patient_id)",
    "SELECT count(*) FROM (SELECT {1} AS is_selected FROM {0}) WHERE is_selected",
]


def check_sql(sql):
    parameters = {"p": {"type": "text", "values": ["all", "adult"]}} if "$p" in sql else {}
    refuse_impossible_filters(make_statistic(sql, parameters=parameters), [SCHEMA])


@pytest.mark.parametrize("template", PLACEMENTS)
@pytest.mark.parametrize(
    "condition",
    [
        "age_group = 'Adult'",
        "age_group IN ('Adult', 'Child') AND age > 3",
        "upper(age_group) LIKE 'ad%'",
        "dayname(admit_date) = 'monday'",
        "monthname(admit_date) = 'Jan'",
        "strftime(admit_date, '%Y-%m') = '2020-1'",
        "code LIKE 'E11%' AND code LIKE 'I10%'",
        "(code LIKE 'E10%' OR code LIKE 'E11%') AND code IN ('I10', 'I11.0')",
        "sex = 'F' AND sex = 'M'",
        "code NOT IN ('I10', NULL)",
        "NOT (code IN ('I10', NULL))",
    ],
)
def test_a_condition_that_no_text_passes_is_refused(template, condition):
    with pytest.raises(InvalidRequestError, match=r"no text can pass|is never true"):
        check_sql(template.format(ROWS, condition))


@pytest.mark.parametrize("template", PLACEMENTS)
@pytest.mark.parametrize(
    "condition",
    [
        "age_group IN ('adult', 'senior')",
        "age_group <> 'senior' AND age_group NOT LIKE 'x%'",
        "age_group ILIKE 'Adult'",
        "age_group = 'senior' OR age > 80",
        "age_group >= 'b' AND age_group < 'd'",
        "$p = 'all' OR age_group = $p",
        "($p = 'all' OR sex = 'F') AND ($p = 'adult' OR sex = 'M')",
        "(code = 'I10' OR contains('E11,E10', code)) AND code LIKE 'E%'",
        "dayname(admit_date) IN ('Saturday', 'Sunday')",
        "strftime(admit_date, '%Y-%m') BETWEEN '2020' AND '2021'",
        "strftime(admit_date, '%Y-%m-%d') LIKE '2020-01%'",
        "admit_date::TEXT LIKE '2020-%' AND age::TEXT LIKE '_5'",
        "sex || '/' || age_group = 'F/adult'",
        "coalesce(procedure_code, 'none') = '99213'",
        "code LIKE 'E1%' AND code LIKE '%.9' AND contains(code, '1.')",
        "code LIKE 'E11%' AND strpos(code, 'I10') = 0",
        "code BETWEEN 'E10' AND 'E14.9' AND regexp_matches(code, '^E11')",
        "code IN ('I10', NULL)",
        "'I10' IN (code, procedure_code) AND code = 'E11.9'",
        f"code LIKE 'E11%' AND EXISTS ({SUBQUERY} AND b.diagnosis_code LIKE 'I10%')",
        f"NOT EXISTS ({SUBQUERY} AND b.sex = 'F' AND b.sex = 'M')",
    ],
)
def test_a_condition_that_a_text_passes_is_accepted(template, condition):
    check_sql(template.format(ROWS, condition))


@pytest.mark.parametrize(
    "sql",
    [
        f"""SELECT count(*) FROM (SELECT age_group AS label FROM {ROWS} UNION ALL
            SELECT if(sex = 'F', 'female', 'male') FROM visits) WHERE label = 'adult'""",
        f"SELECT count_if(sex = 'M'), count_if(sex = 'F') FROM {ROWS} WHERE sex = 'F'",
        f"""WITH rows AS (FROM {ROWS}) SELECT count(*) FROM rows x JOIN rows y USING (patient_id)
            WHERE x.age_group = 'child' AND y.age_group = 'adult'""",
        f"""SELECT count(*) FROM (SELECT lag(code) OVER (PARTITION BY patient_id
            ORDER BY admit_date) AS previous, code FROM {ROWS})
            WHERE code LIKE 'E11%' AND previous LIKE 'I10%'""",
        f"""SELECT count(*) FROM (SELECT lag(age_group, 1, 'none') OVER (PARTITION BY patient_id
            ORDER BY admit_date) AS previous FROM {ROWS}) WHERE previous = 'none'""",
        f"""SELECT count(*) FROM (SELECT min(age_group) AS low, max(age_group) AS high FROM {ROWS}
            GROUP BY patient_id) WHERE low = 'adult' AND high = 'child'""",
        """SELECT count(*) FROM (SELECT sex, lag(sex) OVER (PARTITION BY patient_id
            ORDER BY admit_date) AS previous FROM visits QUALIFY sex = 'F') WHERE previous = 'M'""",
        """SELECT count(*) FROM (FROM visits WHERE age < 18 AND $p IN ('all', 'child')
            UNION ALL FROM visits WHERE age >= 18 AND $p IN ('adult', 'senior'))""",
        """SELECT count(*) FROM visits LEFT JOIN (VALUES ('E11', 'Diabetes')) c(prefix, label)
            ON left(diagnosis_code, 3) = prefix WHERE lower(coalesce(label, 'Other')) = 'other'""",
        """SELECT count(*) FROM visits LEFT JOIN (SELECT patient_id, count(*) AS n FROM visits
            WHERE age > 50 GROUP BY 1) USING (patient_id)
            WHERE least(coalesce(n, 0), 3)::TEXT = '0'""",
    ],
)
def test_tests_of_different_rows_are_independent(sql):
    check_sql(sql)


FLAGS = "(SELECT patient_id, max({}) AS flag FROM visits GROUP BY 1) USING (patient_id)"


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(flag) FROM (SELECT {} AS flag FROM visits)",
        "SELECT count(*) FROM (SELECT {} AS flag FROM visits) WHERE flag = 1",
        "SELECT avg(flag * 100.0) FROM (SELECT {} AS flag FROM visits)",
        "SELECT count_if(flag IN (1)) FROM (SELECT {} AS flag FROM visits)",
        "SELECT count_if(1 = flag) FROM (SELECT {} AS flag FROM visits)",
        "SELECT sum(flag) FROM (SELECT max({}) OVER (PARTITION BY patient_id) AS flag FROM visits)",
        pytest.param(
            "SELECT sum(flag) FROM (SELECT {} AS flag FROM visits UNION ALL SELECT 0 FROM visits)",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="no union is followed"
            ),
        ),
        "SELECT avg(flag) FROM (SELECT DISTINCT patient_id, {} AS flag FROM visits)",
        """SELECT sum(x) FROM (SELECT max(flag) AS x FROM (SELECT *, {} AS flag FROM visits)
            GROUP BY patient_id)""",
        f"SELECT sum(coalesce(flag, 0)) FROM visits LEFT JOIN {FLAGS}",
        f"SELECT count_if(flag > 0 AND age > 3), count(*) FROM visits LEFT JOIN {FLAGS}",
        """SELECT sum(flag) FROM (SELECT (SELECT max({}) FROM visits b
            WHERE b.patient_id = a.patient_id AND b.age < a.age) AS flag FROM visits a)""",
    ],
)
def test_a_misspelled_label_in_an_integer_flag_is_refused(sql):
    flag = "CASE WHEN if(age < 65, 'adult', 'senior') = '{}' THEN 1 ELSE 0 END"
    check_sql(sql.format(flag.format("senior")))
    with pytest.raises(InvalidRequestError, match="its labels are"):
        check_sql(sql.format(flag.format("Senior")))


@pytest.mark.parametrize(
    "value", ["count_if(flag = 0)", "sum(coalesce(flag, 1))", "count_if(flag = 1 OR age > 80)"]
)
def test_a_flag_that_is_not_required_may_be_zero(value):
    flags = FLAGS.format("(if(age < 65, 'adult', 'senior') = 'child')::INT")
    check_sql(f"SELECT {value} FROM visits LEFT JOIN {flags}")
