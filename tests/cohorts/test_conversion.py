"""Each part of an ATLAS definition selects the expected periods of four patients."""

import datetime
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest

from riverbend.cohorts.conversion import UnknownConceptWarning, convert_cohort
from riverbend.cohorts.domains import DOMAINS
from riverbend.engine.synthetic import generate_batches
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.cohorts import builders
from tests.cohorts.builders import HEART_FAILURE, INFARCTION, METFORMIN, SCHEMA, write_definition

ORIGIN = datetime.date(2020, 1, 1)
# By table, its columns and rows. Dates are days since ORIGIN.
TABLES = {
    "person": (
        "location_id gender_concept_id year_of_birth",
        [(1, 1, 8532, 1950), (2, 2, 8507, 2005), (3, 3, 8507, 1960), (4, 4, 8532, 1970)],
    ),
    "observation_period": (
        "observation_period_start_date observation_period_end_date",
        [(1, -400, 300), (2, 0, 100), (2, 200, 350), (3, -365, 360), (4, 0, 50)],
    ),
    "visit_occurrence": (
        "visit_occurrence_id visit_concept_id visit_start_date visit_end_date",
        [(1, 11, 9201, 8, 12), (3, 31, 9201, 0, 2)],
    ),
    "condition_occurrence": (
        "condition_concept_id condition_start_date condition_end_date visit_occurrence_id",
        [
            (1, HEART_FAILURE, 10, 20, 11),
            (1, HEART_FAILURE, 50, None, None),
            (2, INFARCTION, 90, None, None),
            (2, HEART_FAILURE, 150, None, None),
            (2, HEART_FAILURE, 210, None, None),
            (3, INFARCTION, 0, None, None),
            (4, 201826, 5, None, None),
        ],
    ),
    "drug_exposure": (
        "drug_concept_id drug_exposure_start_date drug_exposure_end_date days_supply",
        [(1, METFORMIN, 0, 30, 5), (1, METFORMIN, 40, None, 30), (3, METFORMIN, 31, None, None)],
    ),
    "measurement": (
        "measurement_concept_id measurement_date value_as_number",
        [(1, builders.HBA1C, 30, Decimal("6.5")), (3, builders.HBA1C, 7, Decimal("6.499"))],
    ),
}
HEART, DRUG = {"ConditionOccurrence": {"CodesetId": 0}}, {"DrugExposure": {"CodesetId": 1}}
STAY = {"VisitOccurrence": {"CodesetId": 3}}
HIGH_RESULT = {"Measurement": {"CodesetId": 2, "ValueAsNumber": {"Op": "gte", "Value": 6.5}}}
ALL_EVENTS = [(1, 10, 10), (1, 50, 50), (2, 90, 90), (2, 210, 210), (3, 0, 0)]


def build_window(first_day, last_day):
    ends = {"Start": (first_day, -1), "End": (last_day, 1)}
    return {
        name: {"Coeff": sign} if day is None else {"Days": abs(day), "Coeff": -1 if day < 0 else 1}
        for name, (day, sign) in ends.items()
    }


def build_test(criterion, first_day=None, last_day=None, **fields):
    window, occurrence = build_window(first_day, last_day), {"Type": 2, "Count": 1}
    return {"Criteria": criterion, "StartWindow": window, "Occurrence": occurrence, **fields}


def build_group(*tests, **fields):
    return {"Type": "ALL", "CriteriaList": tests, **fields}


def build_rule(*tests, **fields):
    return {"InclusionRules": [{"name": "Rule", "expression": build_group(*tests, **fields)}]}


def build_entry(domain="ConditionOccurrence", **attributes):
    return {"criteria": [{domain: {"CodesetId": 0, **attributes}}]}


def build_offset(date_field, day_count):
    return {"EndStrategy": {"DateOffset": {"DateField": date_field, "Offset": day_count}}}


TREATED, TESTED = build_test(DRUG, 0, 30), build_test(HIGH_RESULT, None, 0)
CASES = {
    "events outside observation": ({}, ALL_EVENTS),
    "first": ({"limit": "First"}, [(1, 10, 10), (2, 90, 90), (3, 0, 0)]),
    "last": ({"limit": "Last"}, [(1, 50, 50), (2, 210, 210), (3, 0, 0)]),
    "washout": ({"prior_days": 365}, [(1, 10, 10), (1, 50, 50), (3, 0, 0)]),
    "longer washout": ({"prior_days": 411, "limit": "First"}, [(1, 50, 50)]),
    "first in history": (build_entry(First=True) | {"prior_days": 366}, [(1, 10, 10)]),
    "exit with observation": (
        {"EndStrategy": None},
        [(1, 10, 300), (2, 90, 100), (2, 210, 350), (3, 0, 360)],
    ),
    "offset": (
        build_offset("EndDate", 29),
        [(1, 10, 49), (1, 50, 80), (2, 90, 100), (2, 210, 240), (3, 0, 30)],
    ),
    "exit before start": (build_offset("EndDate", -5), [(1, 10, 15)]),
    "padding": ({"CollapseSettings": {"EraPad": 40}}, [(1, 10, 50), *ALL_EVENTS[2:]]),
    "drug era": (
        {
            "criteria": [DRUG],
            "EndStrategy": {"CustomEra": {"DrugCodesetId": 1, "GapDays": 8, "Offset": 2}},
        },
        [(1, 0, 72), (3, 31, 34)],
    ),
    "censoring": (
        {"criteria": [STAY], "EndStrategy": None, "CensoringCriteria": [HIGH_RESULT]},
        [(1, 8, 30), (3, 0, 360)],
    ),
    "censor window": (
        {"EndStrategy": None, "CensorWindow": {"StartDate": "2020-01-06", "EndDate": "2020-01-21"}},
        [(1, 10, 20), (3, 5, 20)],
    ),
    "window": (build_rule(TREATED), [(1, 10, 10)]),
    "absence": (build_rule(TREATED | {"Occurrence": {"Type": 0, "Count": 0}}), ALL_EVENTS[1:]),
    "same period": (build_rule(build_test(HEART, -999, -1)), [(1, 50, 50)]),
    "any period": (
        build_rule(build_test(HEART, None, -1, IgnoreObservationPeriod=True)),
        [(1, 50, 50), (2, 210, 210)],
    ),
    "distinct concepts": (
        build_rule(
            build_test(
                HEART,
                IgnoreObservationPeriod=True,
                Occurrence={"Type": 2, "Count": 2, "IsDistinct": True},
            )
        ),
        ALL_EVENTS[2:4],
    ),
    "end window": (
        build_rule(build_test(STAY, None, 0, EndWindow=build_window(0, None))),
        [(1, 10, 10), (3, 0, 0)],
    ),
    "same visit": (build_rule(build_test(STAY, RestrictVisit=True)), [(1, 10, 10)]),
    "visit type": (build_entry(VisitType=[{"CONCEPT_ID": 9201}]), [(1, 10, 10)]),
    "any": (build_rule(TREATED, TESTED, Type="ANY"), ALL_EVENTS[:2]),
    "at most": (build_rule(TREATED, TESTED, Type="AT_MOST", Count=0), ALL_EVENTS[2:]),
    "demographics": (
        build_rule(
            DemographicCriteriaList=[
                {"Age": {"Op": "!bt", "Value": 0, "Extent": 17}, "Gender": [{"CONCEPT_ID": 8507}]}
            ]
        ),
        [(3, 0, 0)],
    ),
    "qualified limit": ({"AdditionalCriteria": build_group(build_test(DRUG))}, ALL_EVENTS[::4]),
    "nested": (build_entry(CorrelatedCriteria=build_group(TESTED)), [(1, 50, 50)]),
    "several domains": (
        {"criteria": [DRUG, STAY, {"Death": {}}], "limit": "First"},
        [(1, 0, 0), (3, 0, 0)],
    ),
    "adjusted dates": (
        build_entry(DateAdjustment={"StartWith": "END_DATE", "StartOffset": 300}),
        [(3, 301, 301)],
    ),
    "defined period": (
        build_entry(
            "ObservationPeriod", CodesetId=None, UserDefinedPeriod={"StartDate": "2020-05-01"}
        ),
        [(1, 121, 121), (3, 121, 121)],
    ),
}


@pytest.fixture(scope="module")
def patients(tmp_path_factory):
    directory, database, batches = tmp_path_factory.mktemp("patients"), duckdb.connect(), {}
    for table in SCHEMA.tables:
        template = next(generate_batches(SCHEMA, 2_000, 0, table=table.table))
        names, rows = TABLES.get(table.table, ("", []))
        records = []
        for index, row in enumerate(rows):
            records.append(template.to_pylist()[0] | {"visit_occurrence_id": None})
            records[-1][f"{table.table}_id"] = index
            for name, value in zip(["person_id", *names.split()], row, strict=True):
                is_date = name.endswith("_date") and value is not None
                records[-1][name] = ORIGIN + datetime.timedelta(value) if is_date else value
        batches[table.table] = [pa.RecordBatch.from_pylist(records, template.schema)]
        database.from_arrow(batches[table.table][0]).create(table.table)
    database.execute("ALTER TABLE drug_exposure ALTER days_supply TYPE INTEGER")
    with database:
        yield open_snapshot(directory / write_snapshot(batches, SCHEMA, directory)), database


@pytest.mark.parametrize("name", CASES)
def test_cohort_has_the_expected_periods(name, patients, tmp_path):
    (snapshot, database), (fields, expected) = patients, CASES[name]
    fields = build_offset("StartDate", 0) | fields
    path = write_definition(tmp_path / "cohort.json", *fields.pop("criteria", []), **fields)
    sql = """SELECT location_id, cohort_start_date - DATE '2020-01-01' AS start_day,
                 sum(cohort_end_date - DATE '2020-01-01'), count(*)
             FROM cohort JOIN person USING (person_id) GROUP BY ALL ORDER BY ALL"""
    keys = {"location_id": {"min": 1, "max": 4}, "start_day": {"min": -400, "max": 400}}
    statistic = builders.load_statistic(sql, cohorts={"cohort": {"file": path}}, keys=keys)
    rows = [row for row in builders.run_statistic(statistic, snapshot) if row[-1]]
    assert rows == [(*period, 1) for period in expected]
    plain_sql = f"WITH cohort AS ({convert_cohort(path, 'synthetic').sql}) {sql}"
    assert database.execute(plain_sql).fetchall() == rows


@pytest.mark.parametrize("name", DOMAINS)
def test_every_attribute_compiles_to_a_linear_plan_unless_its_table_is_missing(name, tmp_path):
    domain = DOMAINS[name]
    attributes = {
        **dict.fromkeys(["CodesetId", *domain.source_concepts], 0),
        **dict.fromkeys(["First", *domain.flags], True),
        **{key: {"Op": "gt", "Value": 1} for key in ("Age", *domain.numbers)},
        **{key: [{"CONCEPT_ID": METFORMIN}] for key in domain.concepts},
        **{f"{key}CS": {"CodesetId": 1} for key in domain.concepts},
    }
    cohorts = {"c": {"file": write_definition(tmp_path / "cohort.json", {name: attributes})}}
    statistic = builders.load_statistic("SELECT count(*) FROM c", cohorts=cohorts)
    if domain.table in (table.table for table in SCHEMA.tables):
        assert compile_statistic(statistic, SCHEMA).cost_class == "linear"
    else:
        with pytest.raises(InvalidRequestError, match=f"`{domain.table}`.*only the tables"):
            compile_statistic(statistic, SCHEMA)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (build_entry(ProviderSpecialty=[{"CONCEPT_ID": 1}]), "needs the table provider"),
        (build_entry(Severity=3), "'Severity' is not supported"),
        (build_entry(CodesetId=9), "no set with the id 9"),
        (build_entry(Age={"Op": "gt", "Value": "1 OR TRUE"}), "attribute Age is invalid"),
        (build_entry(Age={"Op": "bt", "Value": 1}), "Extent"),
        (build_entry("LocationRegion"), "'LocationRegion' is not supported"),
        (build_rule(TREATED, Type="AT_LEAST"), "needs a Count"),
        ({"ExitRules": []}, "unknown field `ExitRules`"),
    ],
)
def test_unsupported_definition_is_refused_with_the_cause(fields, message, tmp_path):
    fields = dict(fields)
    path = write_definition(tmp_path / "cohort.json", *fields.pop("criteria", []), **fields)
    with pytest.raises(InvalidRequestError, match=f"cohort.json: .*{message}"):
        convert_cohort(path, "synthetic")


def test_concept_that_the_vocabulary_lacks_is_kept_with_a_warning(tmp_path):
    sets = [{"id": 0, "expression": {"items": [builders.build_item(77, includeDescendants=True)]}}]
    path = write_definition(tmp_path / "cohort.json", ConceptSets=sets)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    with pytest.warns(UnknownConceptWarning, match="no concept_id 77"):
        assert convert_cohort(path, "synthetic", "c").code_lists == {"c_0": (77,)}
