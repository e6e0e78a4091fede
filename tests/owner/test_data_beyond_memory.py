"""A running hospital whose nodes cannot each hold the arrays that its statistics read."""

import contextlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from riverbend.engine.synthetic import generate_batches
from riverbend.model.schema import load_schema
from riverbend.storage.array_groups import count_nominal_bytes, select_array_groups
from riverbend.storage.writer import write_snapshot
from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import HOSPITAL
from tests.owner.test_snapshot_damage import REQUEST

SCHEMA = load_schema("visits")
GROUPS = select_array_groups(SCHEMA, 0, ["age"])
SEGMENT_COUNT = 6
LOAD_LOG_PATCH = """
import sys
from pathlib import Path

if "riverbend.owner" in sys.orig_argv:
    from riverbend.owner.snapshots import SnapshotStore

    def load_logged_chunks(self, snapshot_id, index, groups, load=SnapshotStore.load_chunks):
        with Path(__file__).with_name(f"{self._directory.parent.name}.loads").open("a") as file:
            print(index, *(group.column for group in groups), file=file)
        return load(self, snapshot_id, index, groups)

    SnapshotStore.load_chunks = load_logged_chunks
"""


@pytest.mark.parametrize("resident_segment_count", [0, 2, SEGMENT_COUNT])
def test_answers_are_right_with_any_memory_also_after_a_node_is_killed(
    create_cluster, tmp_path, monkeypatch, resident_segment_count
):
    def check_answers():
        runs = {
            age: rika.submit_run(request_id, {"age": age}, deadline_seconds=120)
            for age in range(0, 100, 10)
        }
        for age, run in runs.items():
            expected = len({row["patient_id"] for row in rows if row["age"] >= age})
            assert rika.wait_for_result(run.id).rows == [{"patient_count": expected}]

    def list_loads(name):
        with contextlib.suppress(FileNotFoundError):
            return sorted(map(str.split, Path(tmp_path, f"{name}.loads").read_text().splitlines()))

    batches = list(generate_batches(SCHEMA, 12_000, 0))
    rows = [row for batch in batches for row in batch.to_pylist()]
    path = tmp_path / write_snapshot(batches, SCHEMA, tmp_path, segment_row_count=2_000)
    (tmp_path / "sitecustomize.py").write_text(LOAD_LOG_PATCH)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    memory_bytes = resident_segment_count * count_nominal_bytes(GROUPS.values()) + 1
    cluster = create_cluster(
        hospital_count=1,
        snapshot_paths=[str(path)],
        budget=10**9,
        edit_config=lambda config: replace(config, data_memory_bytes=memory_bytes),
    )
    names = cluster.get_node_names(HOSPITAL)
    with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(REQUEST).id).id
        if resident_segment_count:
            # Before any run, each node loads the one column, of its own segments only.
            indexes = list(range(SEGMENT_COUNT)) * len(names)
            expected_loads = [
                [[str(indexes.pop(0)), "age"] for _ in range(resident_segment_count)] for _ in names
            ]
            wait_until(lambda: list(map(list_loads, names)) == expected_loads)
        check_answers()
        cluster.stop(cluster.find_leader(HOSPITAL).name, force=True)
        check_answers()
