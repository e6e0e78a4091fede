"""A condition is refused only if none of its texts can match."""

import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError
from riverbend.query.analysis.unmatched_conditions import refuse_unmatched_conditions
from riverbend.query.analysis.unmatched_texts import collect_listed_texts, list_unmatched_texts
from riverbend.query.compiler import compile_statistic
from tests.data.samples import SCHEMA
from tests.query.harness import make_statistic

SUBQUERY = "FROM visits b WHERE b.patient_id = a.patient_id"


def check_condition(condition, value=None, other_schema=SCHEMA):
    sql = f"SELECT count(*) FROM (SELECT *, diagnosis_code AS code FROM visits) a WHERE {condition}"
    parameters = {"p": {"type": "text", "values": [value]}} if value else {}
    statistic = make_statistic(sql, parameters=parameters)
    schemas = {"a/visits": SCHEMA, "b/visits": other_schema}
    plans = {name: compile_statistic(statistic, schema) for name, schema in schemas.items()}
    refuse_unmatched_conditions(plans, schemas, collect_listed_texts(statistic.parameters))


@pytest.mark.parametrize(
    "condition",
    [
        "code LIKE 'I214%'",
        "code LIKE 'I214_'",
        "code LIKE 'i21%'",
        "code = 'E11%'",
        "code LIKE '$a'",
        "code IN ('I214', 'I219')",
        "code LIKE ANY ('I214%', 'I219%')",
        "starts_with(code, 'I214') OR age > 50",
        "left(code, 4) = 'I214'",
        "substring(code, 0, 3) = 'E11'",
        "left(code, 3) = 'I21.4'",
        "lower(code) LIKE 'I21%'",
        "replace(code, '.', '') LIKE 'I21.4%'",
        "code BETWEEN 'I210' AND 'I219' AND age > 50",
        "regexp_matches(code, '^I214|^I219')",
        "code LIKE 'I%' AND code LIKE 'I214%'",
        "code LIKE 'I21%' AND code NOT LIKE 'I214%'",
        "EXISTS (FROM (VALUES ('E119%'), ('I214%')) t(p) WHERE code LIKE p)",
        f"NOT EXISTS ({SUBQUERY} AND b.diagnosis_code LIKE 'I214%')",
        "visit_type = 'Inpatient'",
        "code = 'I10 '",
        "code LIKE ' I10%'",
        "procedure_code = '99213 '",
        "procedure_code <> ' 99213'",
        "upper(procedure_code) IN ('99213.0', '99214.0')",
        "sex <> 'f'",
        "age > CASE WHEN sex = 'female' THEN 50 ELSE 40 END",
    ],
)
def test_an_unmatched_condition_is_refused(condition):
    with pytest.raises(InvalidRequestError, match=r"matches no value in the schema.* never "):
        check_condition(condition)


@pytest.mark.parametrize(
    "condition",
    [
        "code IN ('I10', 'I214')",
        "code NOT IN ('I10', 'I214')",
        "code LIKE 'I214%' OR code LIKE 'I21.4%'",
        "code NOT LIKE 'I214%' AND code NOT LIKE 'I21.4%'",
        "EXISTS (FROM (VALUES ('E11%'), ('I214%')) t(p) WHERE code LIKE p)",
        f"NOT EXISTS ({SUBQUERY} AND b.diagnosis_code IN ('I10', 'I214'))",
        "age > CASE sex WHEN 'X' THEN 1 WHEN 'F' THEN 2 END",
        "sex <> 'unknown'",
        "code = 'E849.0'",
        "code LIKE 'LOCAL-%'",
        "substring(code, 0, 4) = 'E11'",
        "code LIKE '% %'",
        "code LIKE 'u%'",
        "regexp_matches(code, '[a-z]')",
        "procedure_code = '992%'",
        "procedure_code <> ' '",
        "procedure_code = '470.0'",
        "procedure_code LIKE '99213 %'",
        "left(procedure_code, 3) = 'AB '",
        "replace(procedure_code, '-', '.') = '99213.0'",
        "coalesce(procedure_code, ' none') = ' none'",
    ],
)
def test_a_legitimate_condition_is_accepted(condition):
    check_condition(condition)


def test_a_parameter_value_is_refused_unless_it_disables_its_condition():
    check_condition("$p = 'all' OR visit_type = $p", "all")
    check_condition(f"NOT EXISTS ({SUBQUERY} AND b.visit_type = $p)", "none")
    with pytest.raises(InvalidRequestError, match="visit_type is never 'all'"):
        check_condition("visit_type = $p", "all")


@pytest.mark.parametrize(
    ("text", "expected", "misspelled"),
    [
        ("if(age < 18, 'child', 'adult')", "adult", "Adult"),
        ("dayname(admit_date)", "Monday", "monday"),
        ("strftime(admit_date, '%Y-%m')", "2020-01", "2020-1"),
    ],
)
def test_a_parameter_must_match_a_text_that_the_sql_writes(text, expected, misspelled):
    check_condition(f"{text} = $p", expected)
    check_condition(f"$p = 'all' OR {text} = $p", "all")
    check_condition(f"{text} <> $p", misspelled)
    check_condition(f"{text} = $p OR age > 80", misspelled)
    check_condition(f"{text} = $p OR if(sex = 'F', 'women', 'men') = $p", "women")
    with pytest.raises(InvalidRequestError, match=f"is never '{misspelled}'"):
        check_condition(f"{text} = $p", misspelled)


def test_a_parameter_needs_to_match_only_one_of_several_labels():
    sql = """SELECT count_if(if(age < 18, 'child', 'adult') = $p) AS a,
        count_if(if(sex = 'F', 'women', 'men') = $p) AS b FROM visits"""
    statistic = make_statistic(sql, parameters={"p": {"type": "text", "values": ["all", "men"]}})
    plan, schemas = compile_statistic(statistic, SCHEMA), {"a/visits": SCHEMA}
    assert not list_unmatched_texts(plan, SCHEMA, {"p": ["all", "men"]})
    refuse_unmatched_conditions({"a/visits": plan}, schemas, {"p": ["men"]})
    with pytest.raises(InvalidRequestError, match="is never 'Men'"):
        refuse_unmatched_conditions({"a/visits": plan}, schemas, {"p": ["Men"]})


def test_one_hospital_may_lack_a_value_but_not_spell_it_differently():
    columns = (replace(c, values=("M", "f")) if c.name == "sex" else c for c in SCHEMA.columns)
    other_schema = replace(SCHEMA, columns=tuple(columns))
    with pytest.raises(InvalidRequestError, match="b/visits: sex is never 'F'"):
        check_condition("sex = 'F'", other_schema=other_schema)
    columns = (replace(c, values=("M", "X")) if c.name == "sex" else c for c in SCHEMA.columns)
    check_condition("sex = 'X'", other_schema=replace(SCHEMA, columns=tuple(columns)))


@pytest.mark.parametrize("value", ["99213 ", "99213.0"])
def test_a_parameter_that_import_would_change_is_refused(value):
    with pytest.raises(InvalidRequestError, match="Import writes '99213'"):
        check_condition("procedure_code = $p", value)


def test_a_verbatim_code_may_end_with_a_zero_fraction():
    columns = (
        replace(c, import_rules=replace(c.import_rules, verbatim=c.name == "procedure_code"))
        for c in SCHEMA.columns
    )
    schema = replace(SCHEMA, columns=tuple(columns))
    statistic = make_statistic("SELECT count(*) FROM visits WHERE procedure_code = '8140.0'")
    refuse_unmatched_conditions({"a": compile_statistic(statistic, schema)}, {"a": schema}, {})
    with pytest.raises(InvalidRequestError, match="imports the column verbatim, use LIKE"):
        check_condition("procedure_code = '8140.0'")
    check_condition("procedure_code LIKE '8140.0'")
