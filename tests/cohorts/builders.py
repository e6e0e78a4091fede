"""Builds requests and ATLAS's JSON, and runs them without noise."""

import json

from riverbend.aggregator.combine import combine_partials
from riverbend.cohorts.expansion import load_expanded_draft
from riverbend.engine.executor import prepare_statistic
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from tests.query.harness import NOISELESS_EPSILON

SCHEMA = load_schema("omop")
HEART_DISEASE, HEART_FAILURE, INFARCTION = 321588, 316139, 4329847
HEART_IDS = (313217, HEART_FAILURE, 317576, HEART_DISEASE, INFARCTION)
METFORMIN, HBA1C, INPATIENT = 1503297, 3004410, 9201
REQUEST = {
    "title": "Test",
    "purpose": "Test",
    "datasets": ["hospital-01/omop"],
    "epsilon": 1,
    "max_runs": 1,
    "max_rows_per_patient": 2_000,
    "vocabulary": "synthetic",
}


def load_statistic(sql, **fields):
    return load_expanded_draft(REQUEST | {"sql": sql} | fields).statistic


def run_statistic(statistic, snapshot):
    plan = compile_statistic(statistic, snapshot.schema)
    values = prepare_statistic(plan, snapshot).execute({}).tolist()
    table = combine_partials(plan.release, [values], NOISELESS_EPSILON, {})
    return [tuple(row.values()) for row in table.rows]


def build_item(concept_id, **flags):
    return {"concept": {"CONCEPT_ID": concept_id, "CONCEPT_NAME": "Common cold"}, **flags}


def write_definition(path, *criteria, limit="All", prior_days=0, **fields):
    """Write a definition whose sets 0 to 3 are heart diseases, metformin, HbA1c and stays."""
    concept_ids = (HEART_DISEASE, METFORMIN, HBA1C, INPATIENT)
    definition = {
        "ConceptSets": [
            {"id": index, "expression": {"items": [build_item(item, includeDescendants=True)]}}
            for index, item in enumerate(concept_ids)
        ],
        "PrimaryCriteria": {
            "CriteriaList": criteria or [{"ConditionOccurrence": {"CodesetId": 0}}],
            "ObservationWindow": {"PriorDays": prior_days, "PostDays": 0},
            "PrimaryCriteriaLimit": {"Type": limit},
        },
        "ExpressionLimit": {"Type": "All"},
    }
    path.write_text(json.dumps(definition | fields, indent=1))
    return path
