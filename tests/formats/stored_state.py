"""Reads all that the users of the feature network can see, as JSON values."""

import json

import msgspec

from tests.deploy.waiting import wait_until
from tests.formats import stored_login
from tests.formats.feature_network import DATASETS, HOSPITALS, OMOP_DATASET, STUDY
from tests.result_copies import connect_without_copies

# These follow the date, or the last attempt to deliver a notification.
_UNSTABLE_FIELDS = {"paced_balance", "paced_run_limit", "policy_version", "error"}
_RESULT_FIELDS = [
    "state",
    "rows",
    "intervals",
    "partials",
    "excluded",
    "charges",
    "epsilons",
    "draws",
    "data_versions",
    "generation",
    "is_resumed",
    "cutoff_counts",
]


def convert_to_json(value):
    return json.loads(
        msgspec.json.encode(value),
        object_hook=lambda fields: {
            name: item for name, item in fields.items() if name not in _UNSTABLE_FIELDS
        },
    )


def describe_result(result):
    return {name: getattr(result, name) for name in _RESULT_FIELDS}


def read_runs(researcher):
    runs = [researcher.get_run(run.id) for run in researcher.list_runs()]
    final_ids = [run.id for run in runs if run.state != "interrupted"]
    results = {run_id: describe_result(researcher.wait_for_result(run_id)) for run_id in final_ids}
    return {"runs": runs, "results": results}


def read_researchers(cluster, ids):
    with connect_without_copies(cluster) as rika:
        fit = rika.get_fit(ids["runs"]["model"])
        state = read_runs(rika) | {
            "summaries": rika.list_requests(),
            "requests": list(map(rika.get_request, ids["requests"].values())),
            "comments": rika.list_comments(ids["requests"]["pending"]),
            "notifications": rika.list_notifications(),
            "fit": {"coefficients": fit.coefficients, "run_ids": fit.run_ids},
            "schemas": {dataset.name: dataset.schema for dataset in rika.list_datasets()},
        }
    with cluster.connect("researcher-0001") as reader:
        cells = reader.query_catalog(ids["requests"]["catalog"], "SELECT * FROM cells")
        state["reader"] = {
            "catalogs": reader.list_catalogs(),
            "cells": cells.rows,
            "library": reader.list_library(),
            "notifications": reader.list_notifications(),
        }
    with stored_login.connect_login(cluster) as researcher:
        state["login"] = read_runs(researcher)
    return state


def read_hospital(cluster, hospital, year):
    datasets = [name for name in (*DATASETS, OMOP_DATASET) if name.startswith(hospital)]
    with cluster.connect(f"{hospital}-owner-1") as data_owner:
        study = data_owner.get_study(STUDY)
        state = {
            "spending": [data_owner.get_spending(name, year) for name in datasets],
            "debits": list(map(data_owner.list_debits, datasets)),
            "study": [study.waiting, study.approved, study.ended],
            "notifications": data_owner.list_notifications(),
        }
    with cluster.connect(f"{hospital}-operator") as operator:
        state["data_owners"] = operator.list_data_owners()
        state["exclusions"] = [operator.get_exclusion_list(name) for name in datasets]
    return state


def read_network(cluster, ids, year):
    """Return the state of the running feature network. ids is the result of record_features."""
    with connect_without_copies(cluster) as rika:
        # After a restore, the counts are lower bounds until each group has its hospitals' runs.
        wait_until(lambda: all(item.is_run_count_exact for item in rika.list_requests()))
    with cluster.connect("admin") as admin:
        groups = {group.name: (group.slots, group.run_count) for group in admin.list_run_groups()}
    hospitals = {name: read_hospital(cluster, name, year) for name in HOSPITALS[:2]}
    return convert_to_json(read_researchers(cluster, ids) | hospitals | {"run_groups": groups})
