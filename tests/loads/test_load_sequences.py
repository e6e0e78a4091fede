"""Each step of a random sequence of upserts and exclusions equals a full import, or is refused."""

import random
import tempfile
from collections import Counter
from pathlib import Path

import pytest

from riverbend.importing.importer import import_files
from riverbend.importing.patient_lists import parse_patient_list
from riverbend.model.schema import load_schema
from riverbend.protocol.snapshot_calls import ExclusionList
from riverbend.storage.merge_tasks import MergeTask
from riverbend.storage.merging import merge_snapshots
from riverbend.system.errors import InvalidRequestError
from tests.loads.clinic import SCHEMA_PATH


def get_default_value(column):
    if column.nullable:
        return ""
    return (
        (*column.values, "A")[0] if column.type == "text" else column.decode_value(column.maximum)
    )


def import_tables(directory, schema, rows_by_table, **options):
    export_directory = Path(tempfile.mkdtemp(dir=directory))
    for name, rows in rows_by_table.items():
        defaults = {item.name: get_default_value(item) for item in schema.get_table(name).columns}
        lines = [
            defaults,
            *([row.get(*item) for item in defaults.items()] for row in rows.values()),
        ]
        text = "".join(",".join(map(str, line)) + "\n" for line in lines)
        (export_directory / f"{name}.csv").write_text(text)
    return directory / import_files([export_directory], schema, directory, **options).snapshot_id


def build_row(patient, visit):
    names = ("visit_id", "visit_occurrence_id", "drug_exposure_id")
    return {"person_id": patient} | dict.fromkeys(names, visit)


@pytest.mark.parametrize("prefix", ["", "X"])
@pytest.mark.parametrize(
    ("schema_name", "tables", "keys"),
    [
        (SCHEMA_PATH, ("visit", "drug"), {"visit": ("visit_id",), "drug": ("visit_id",)}),
        ("omop", ("visit_occurrence", "drug_exposure"), {}),
    ],
)
def test_each_load_equals_a_full_import_or_is_refused(tmp_path, schema_name, tables, keys, prefix):
    rng, schema = random.Random(prefix), load_schema(schema_name).select_tables(tables)
    identifiers = [f"{prefix * (number % 2)}{number}" for number in range(12)]
    source, excluded, outcomes = {name: {} for name in tables}, set(), Counter()
    current_path = import_tables(tmp_path, schema, source)
    for index in range(40):
        changes, increment_path = {}, ""
        if index % 8 == 7:
            excluded.add(rng.choice(identifiers))
        else:
            rows = {v: build_row(rng.choice(identifiers), v) for v in rng.sample(identifiers, 3)}
            changes = dict.fromkeys(rng.sample(tables, rng.choice([1, 2, 2])), rows)
            exclusion_list = ExclusionList(parse_patient_list(excluded))
            options = {"is_increment": True, "exclusion_list": exclusion_list}
            increment_path = str(import_tables(tmp_path, schema, changes, **options))
        fingerprints = parse_patient_list(excluded)
        task = MergeTask(str(current_path), str(tmp_path), increment_path, keys, fingerprints)
        updated = {name: rows | changes.get(name, {}) for name, rows in source.items()}
        pairs = {(key, row["person_id"]) for rows in updated.values() for key, row in rows.items()}
        visits = [visit for visit, patient in pairs if patient not in excluded]
        if len(set(visits)) < len(visits):
            with pytest.raises(InvalidRequestError, match="belongs_to_patient"):
                merge_snapshots(task)
            outcomes["refused"] += 1
            continue
        source, exclusion_list = updated, ExclusionList(fingerprints)
        current_path = import_tables(tmp_path, schema, source, exclusion_list=exclusion_list)
        merged = merge_snapshots(task)
        assert merged.snapshot_id == current_path.name
        outcomes["filtered" if changes and merged.excluded_row_count else "applied"] += 1
    assert outcomes.keys() == {"refused", "filtered", "applied"}
