"""A declared key value is refused only if it is impossible and stands for an undeclared one."""

import re
from datetime import date

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError
from riverbend.model.request_file import load_request_draft
from riverbend.query.compiler import compile_statistic, complete_statistic
from riverbend.query.unmatched_keys import refuse_unmatched_keys
from tests.data.samples import SCHEMA
from tests.examples import EXAMPLE_PATHS
from tests.query.harness import make_statistic

# The last two columns have too many values to list.
ROWS = """(SELECT *, count(*) OVER (PARTITION BY patient_id) AS visit_count,
    admit_date + count(*) OVER (PARTITION BY patient_id)::INT AS any_date FROM visits)"""
AGE_GROUP = "CASE WHEN age < 65 THEN 'under 65' ELSE '65+' END"


def make_range(minimum, maximum, step=1):
    return {"min": minimum, "max": maximum, "step": step}


def make_dates(month, day, step):
    return make_range(date(2020, month, day), date(2020, 12, 31), step)


def check_sql(sql, entry, schemas=(SCHEMA,)):
    statistic = make_statistic(sql, keys={"k": entry})
    # A hospital compiles a request without the check.
    compile_statistic(statistic, SCHEMA)
    refuse_unmatched_keys(statistic, {f"h{i}/visits": item for i, item in enumerate(schemas)})


def check_key(key, entry, schemas=(SCHEMA,)):
    check_sql(f"SELECT k, count(*) FROM (SELECT {key} k FROM {ROWS}) GROUP BY 1", entry, schemas)


@pytest.mark.parametrize(
    ("key", "entry", "expected"),
    [
        ("date_trunc('week', admit_date)", make_dates(1, 1, "week"), "2019-12-30, 2020-01-06"),
        ("date_trunc('week', any_date)", make_dates(1, 1, "week"), "2019-12-30, 2020-01-06"),
        ("date_trunc('month', admit_date)", make_dates(3, 15, "month"), "2020-03-01, 2020-04-01"),
        ("date_trunc('quarter', any_date)", make_dates(2, 1, "quarter"), "2020-01-01, 2020-04-01"),
        ("time_bucket(INTERVAL 7 DAY, any_date)", make_dates(1, 1, 7), "2019-12-30, 2020-01-06"),
        ("last_day(admit_date)", make_dates(1, 1, "month"), "2019-12-31, 2020-01-31"),
        ("last_day(admit_date)", make_dates(4, 30, "month"), "2020-05-31, 2020-07-31"),
        (
            "last_day(admit_date)",
            make_range(date(2020, 4, 30), date(2020, 5, 31), "month"),
            "2020-05-31",
        ),
        ("age // 10 * 10", make_range(18, 98, 10), "10, 20, 30"),
        ("age // 10 * 10", [18, 20, 30], "10"),
        ("age // 10", make_range(0, 100, 20), "11"),
        ("visit_count // 5 * 5", make_range(1, 21, 5), "0, 5, 10"),
        ("visit_count - visit_count % 5", make_range(1, 21, 5), "0, 5, 10"),
        ("floor(visit_count / 5) * 5 + 1", make_range(5, 20, 5), "1.0, 6.0"),
        ("floor(hba1c / 0.2) * 0.2", [6.5, 6.7], "6.4, 6.6, 6.8"),
        ("dayofweek(admit_date)", make_range(1, 7), "0"),
        ("month(admit_date)", make_range(0, 11), "12"),
        ("year(admit_date)", [20, 21], "2015"),
        ("CASE WHEN age < 18 THEN 0 WHEN age < 65 THEN 18 ELSE 65 END", [0, 19, 65], "18"),
        (AGE_GROUP, ["Under 65", "65+"], "'under 65'"),
        (AGE_GROUP, ["young", "65+"], "'under 65'"),
        ("sex", ["f", "m"], "'F', 'M'"),
        ("strftime(admit_date, '%Y-%m')", ["2020-1"], "'2015-01'"),
    ],
)
def test_a_value_in_place_of_a_possible_one_is_refused(key, entry, expected):
    with pytest.raises(InvalidRequestError, match=f"keys.k lists .* has: {re.escape(expected)}"):
        check_key(key, entry)


def test_a_misspelled_code_is_refused():
    with pytest.raises(InvalidRequestError, match=r"keys.k lists .*'E119'.*E11\.9"):
        check_key("diagnosis_code", ["I10", "E119"])


def test_a_code_that_is_longer_than_the_key_is_refused():
    with pytest.raises(InvalidRequestError, match=r"keys.k lists .*E11\.9"):
        check_key("left(diagnosis_code, 3)", ["I10", "E11.9"])


@pytest.mark.parametrize(
    ("key", "entry"),
    [
        ("date_trunc('week', admit_date)", make_dates(1, 6, "week")),
        ("date_trunc('week', any_date)", make_dates(1, 6, "week")),
        ("date_trunc('month', any_date)", make_dates(1, 1, "day")),
        ("date_trunc('year', admit_date)", make_dates(1, 1, "month")),
        ("any_date + 3", make_dates(1, 1, "week")),
        ("age // 10 * 10", make_range(0, 150, 10)),
        ("age // 10 * 10", make_range(0, 95, 5)),
        ("age // 10 * 10", [20, 50]),
        ("age // 20 * 20", make_range(20, 120, 20)),
        ("age // 20 * 20", [20, 40, 60, 80, 100, 120]),
        ("year(admit_date)", make_range(2014, 2029)),
        ("year(admit_date)", make_range(2010, 2024)),
        ("visit_count", make_range(0, 20)),
        ("least(visit_count, 5)", make_range(0, 3)),
        ("visit_count // 5 * 5", make_range(0, 20, 5)),
        ("visit_count / 3", [1, 2]),
        ("floor(hba1c / 0.2) * 0.2", make_range(3, 9, 0.2)),
        ("floor(visit_count / 0.2) * 0.2", make_range(3, 9, 0.2)),
        ("total_cost", [0.5, 100]),
        ("age > 50", [True]),
        (AGE_GROUP, ["65+"]),
        (AGE_GROUP, ["under 65", "65+", "unknown"]),
        ("diagnosis_code", ["E11.9", "LOCAL-1"]),
    ],
)
def test_a_declaration_that_displaces_no_value_is_accepted(key, entry):
    check_key(key, entry)


def test_aggregations_may_share_an_entry():
    select = "SELECT {} AS k, count(*) FROM visits GROUP BY 1"
    check_sql(f"{select.format('sex')} UNION ALL {select.format(AGE_GROUP)}", ["F", "65+"])


@pytest.mark.parametrize(("key", "values"), [("diagnosis_code", ["E11.9"]), (AGE_GROUP, ["65+"])])
def test_an_entry_for_one_branch_of_a_union_does_not_empty_another(key, values):
    select = "SELECT {} AS k, count(*) FROM visits GROUP BY 1"
    with pytest.raises(InvalidRequestError, match="applies to each SELECT"):
        check_sql(f"{select.format(key)} UNION ALL {select.format('sex')}", values)


def test_one_hospital_may_lack_a_value_but_not_spell_it_differently():
    def list_schemas(*values):
        columns = (replace(c, values=values) if c.name == "sex" else c for c in SCHEMA.columns)
        return SCHEMA, replace(SCHEMA, columns=tuple(columns))

    check_key("sex", ["F", "X"], list_schemas("F", "M", "X"))
    with pytest.raises(InvalidRequestError, match=r"h1/visits: keys.k lists 'F'.* 'f'"):
        check_key("sex", ["F", "M"], list_schemas("f", "M"))


def test_the_levels_of_a_model_are_checked():
    def check_levels(levels):
        sql = "SELECT max(age) AS age, min(sex) AS sex FROM visits GROUP BY patient_id"
        model = {"family": "linear", "formula": "age ~ sex"}
        statistic = make_statistic(sql, 1, model=model, keys={"sex": levels})
        refuse_unmatched_keys(complete_statistic(statistic, SCHEMA), {"a/visits": SCHEMA})

    check_levels(["M", "F"])
    with pytest.raises(InvalidRequestError, match=r"keys.sex lists 'f'.* 'F'"):
        check_levels(["M", "f"])


def test_every_example_is_accepted():
    for path in EXAMPLE_PATHS:
        refuse_unmatched_keys(load_request_draft(path).statistic, {"a/visits": SCHEMA})


@pytest.mark.parametrize(
    ("key", "expected", "misspelled"),
    [
        ("strftime(any_date, '%Y-%m')", "2020-01", "2020-1"),
        ("strftime(any_date, '%Y-%m')", "1650-12", "2020-13"),
        ("strftime(any_date, '%b %Y')", "Sep 2020", "Sept 2020"),
        ("strftime(any_date, '%G-W%V')", "2020-W53", "2020-W00"),
        ("strftime(any_date, '%-d/%-m/%y')", "29/2/20", "29/02/20"),
        ("year(any_date) || '-Q' || quarter(any_date)", "2020-Q4", "2020Q4"),
        ("any_date::TEXT", "2020-01-31", "2020-1-31"),
        ("CASE WHEN visit_count > 9 THEN '10+' ELSE visit_count::TEXT END", "10+", "10 +"),
        ("concat(sex, ':', visit_count)", "F:1", "f:1"),
        ("coalesce(procedure_code, 'none')", "none", "None"),
        ("coalesce(procedure_code, 'no procedure')", "unknown", "no procedures"),
        ("if(age < 18, 'child', diagnosis_code)", "E11.9", "Child"),
    ],
)
def test_a_misspelled_text_of_an_unlisted_domain_is_refused(key, expected, misspelled):
    check_key(key, [expected])
    with pytest.raises(InvalidRequestError, match=re.escape(repr(misspelled))):
        check_key(key, [misspelled])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="stored texts are private")
def test_a_misspelled_value_of_free_text_is_refused():
    columns = (replace(c, values=()) if c.name == "visit_type" else c for c in SCHEMA.columns)
    with pytest.raises(InvalidRequestError):
        check_key("visit_type", ["inpatinet"], [replace(SCHEMA, columns=tuple(columns))])
