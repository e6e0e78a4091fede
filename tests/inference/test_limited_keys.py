"""A life table is refused if its SQL drops later times, through whichever rows or aggregates."""

import contextlib
import itertools
import types

import msgspec
import pytest
from msgspec.structs import replace

from riverbend import InvalidRequestError, inference
from riverbend.aggregator.totals import add_partials
from riverbend.client.estimates import check_draft
from riverbend.client.estimator_checks import LocalResult
from riverbend.client.researcher import ResearcherClient
from riverbend.inference.limited_keys import list_limited_keys
from riverbend.model.request_file import load_request_draft
from riverbend.model.run_schemas import RunSchemas
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from tests.data.samples import SCHEMA
from tests.inference import life_tables
from tests.inference.life_tables import FOLLOW_UPS, LIMITS, build_request_source

OMOP_FOLLOW_UP = """entry AS (SELECT person_id, min(condition_start_date) AS start
        FROM condition_occurrence WHERE condition_concept_id = 316139 GROUP BY 1),
    p AS (SELECT person_id AS id, start, death_date IS NOT NULL AS died, year_of_birth,
        coalesce(death_date, last) - start AS days FROM entry JOIN person USING (person_id)
    JOIN (SELECT person_id, max(visit_start_date) AS last FROM visit_occurrence GROUP BY 1)
        USING (person_id)
    LEFT JOIN (SELECT person_id, min(death_date) AS death_date FROM death GROUP BY 1)
        USING (person_id))"""
LIMITED_KEY = "t", "v.admit_date > start + 900"


def pair_with_follow_ups(clauses):
    return list(zip(itertools.cycle(FOLLOW_UPS.values()), clauses))


def create_result(ctes, clause, schema=SCHEMA):
    draft = load_request_draft(build_request_source(ctes, clause))
    release = compile_statistic(draft.statistic, schema).release
    totals = add_partials(release, [[0] * release.value_count], draft.epsilon)
    return LocalResult(draft, [schema], totals, dict.fromkeys(draft.statistic.parameters, 30))


@pytest.mark.parametrize(
    ("ctes", "clause"), [*pair_with_follow_ups(LIMITS), *life_tables.OTHER_LIMITS]
)
def test_a_limit_on_the_time_is_refused(ctes, clause):
    result = create_result(ctes, clause)
    with pytest.raises(InvalidRequestError, match="patients with a later time"):
        inference.estimate_survival(result, "t", "d", "n")


@pytest.mark.parametrize(
    ("ctes", "clause"),
    [
        *((ctes, "WHERE days > 0") for ctes in FOLLOW_UPS.values()),
        *pair_with_follow_ups(life_tables.CRITERIA),
        *life_tables.OTHER_CRITERIA,
    ],
)
def test_another_criterion_is_accepted(ctes, clause):
    assert len(inference.estimate_survival(create_result(ctes, clause), "t", "d", "n").rows) == 6


@pytest.mark.parametrize(
    ("test", "is_limited"),
    [
        ("FROM visit_occurrence WHERE person_id = id AND visit_start_date > start + 900", True),
        ("FROM death d WHERE person_id = id AND d.death_date > start + 900", True),
        ("FROM death d WHERE person_id = id AND d.death_date < start + 30", False),
        ("FROM drug_exposure WHERE person_id = id AND drug_exposure_start_date > start", False),
    ],
)
def test_only_the_tables_of_the_time_limit_it(test, is_limited):
    clause = f"WHERE NOT EXISTS ({test}) AND year(start) - year_of_birth BETWEEN 18 AND 80"
    result = create_result(OMOP_FOLLOW_UP, clause, load_schema("omop"))
    limit = ("t", test.rpartition(" AND ")[2])
    assert result.request.limited_keys == ((limit,) if is_limited else msgspec.UNSET)


@pytest.mark.parametrize(
    ("test", "is_limited"),
    [
        ("year(observation_period_end_date) <= 2020", True),
        ("observation_period_end_date <= start + 900", True),
        ("observation_period_start_date <= start - 365", False),
        ("observation_period_end_date > start + 30", False),
    ],
)
@pytest.mark.parametrize("end", ["max(observation_period_end_date)", "observation_period_end_date"])
def test_a_limit_on_an_observation_period_is_no_censoring(end, test, is_limited):
    ctes = f"""{OMOP_FOLLOW_UP.partition("p AS")[0]}
        p AS (SELECT person_id, start, start > DATE '2020-01-01' AS died, {end} - start AS days
        FROM entry JOIN observation_period USING (person_id)
        WHERE start BETWEEN observation_period_start_date AND observation_period_end_date
            AND {test} {"GROUP BY ALL" if "max" in end else ""})"""
    assert bool(create_result(ctes, "", load_schema("omop")).request.limited_keys) == is_limited


def test_a_visit_around_a_start_of_another_table_is_accepted():
    clause = """WHERE EXISTS (FROM visit_occurrence
        WHERE person_id = id AND visit_start_date BETWEEN start - 30 AND start + 30)"""
    result = create_result(OMOP_FOLLOW_UP, clause, load_schema("omop"))
    assert len(inference.estimate_survival(result, "t", "d", "n").rows) == 6


def test_a_limit_through_other_rows_on_only_some_patients_is_refused():
    result = create_result(FOLLOW_UPS["last visit"], LIMITS[0].replace("WHERE", "WHERE died OR", 1))
    with pytest.raises(InvalidRequestError):
        inference.estimate_survival(result, "t", "d", "n")


def test_a_window_on_a_counted_date_is_found_although_it_is_never_null():
    source = build_request_source(life_tables.LAST_VISIT, "WHERE death <= start + 900")
    source["sql"] = source["sql"].replace("count_if(died)", "count(death)")
    [warning] = check_draft(load_request_draft(source), SCHEMA).warnings
    assert "would be refused: `death <= start + 900` in sql" in warning


def test_a_submitted_request_records_its_limited_keys():
    draft = load_request_draft(build_request_source(FOLLOW_UPS["entry"], LIMITS[0]))
    author = types.SimpleNamespace(name="rika")
    request = ResearcherClient._build_request(author, draft, {"a/visits": SCHEMA})
    assert request.limited_keys == (LIMITED_KEY,)


def test_the_check_of_a_request_states_a_limit_through_other_rows():
    draft = load_request_draft(build_request_source(FOLLOW_UPS["index visit"], LIMITS[0]))
    [warning] = check_draft(draft, SCHEMA).warnings
    assert "would be refused: `v.admit_date > start + 900` in sql" in warning


def test_a_chain_of_ctes_is_evaluated_once():
    ctes = FOLLOW_UPS["last visit"].replace("p AS", "p0 AS")
    for index in range(24):
        days = "CASE WHEN died THEN days ELSE days + 1 END"
        ctes += f", p{index + 1} AS (SELECT id, start, died, {days} AS days FROM p{index})"
    draft = load_request_draft(build_request_source(f"{ctes}, p AS (FROM p24)", LIMITS[0]))
    release = compile_statistic(draft.statistic, SCHEMA).release
    assert list_limited_keys(draft.statistic, release, [SCHEMA]) == (LIMITED_KEY,)


def create_earlier_result(ctes, clause, schema=SCHEMA):
    result = create_result(ctes, clause, schema)
    statistic = replace(result.request.draft.statistic, version=4)
    draft = replace(result.request.draft, statistic=statistic)
    result.request = replace(result.request, draft=draft, limited_keys=msgspec.UNSET)
    return result


def rename_age_column(name):
    columns = tuple(replace(c, name=name) if c.name == "age" else c for c in SCHEMA.columns)
    ctes = FOLLOW_UPS["index visit"].replace("age >= 18", f"{name} >= 18")
    return ctes, replace(SCHEMA, columns=columns, indexes=(), tie_order=())


@pytest.mark.parametrize("name", ["age", "years_of_age"])
def test_an_earlier_request_with_a_limit_through_other_rows_is_refused(name):
    ctes, schema = rename_age_column(name)
    assert inference.estimate_survival(create_earlier_result(ctes, "", schema), "t", "d", "n").rows
    result = create_earlier_result(ctes, LIMITS[0], schema)
    with pytest.raises(InvalidRequestError, match=r"`v\.admit_date > start \+ 900` in sql drops"):
        inference.estimate_survival(result, "t", "d", "n")


@pytest.mark.parametrize(
    ("name", "clause", "message"),
    [
        ("age", "", None),
        ("age", LIMITS[0], "patients with a later time"),
        ("years_of_age", LIMITS[0], "no known schema.*Read the result again"),
    ],
)
def test_an_earlier_request_without_its_schemas_needs_a_shipped_one(name, clause, message):
    ctes, schema = rename_age_column(name)
    result = create_earlier_result(ctes, clause, schema)
    result.run_schemas = RunSchemas()
    with pytest.raises(InvalidRequestError, match=message) if message else contextlib.nullcontext():
        assert inference.estimate_survival(result, "t", "d", "n").rows
