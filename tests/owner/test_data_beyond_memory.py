"""A running hospital whose nodes cannot each hold the arrays that its statistics read."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.array_groups import count_nominal_bytes
from riverbend.storage.tiles.groups import select_tile_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.writer import write_snapshot
from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import HOSPITAL
from tests.owner.test_snapshot_damage import REQUEST

SCHEMA = load_schema("visits")
GROUPS = select_tile_groups(SCHEMA, {"visits": ["age"]}, list_tile_layouts(SCHEMA)[:1])
SEGMENT_COUNT = 6
LOAD_LOG_PATCH = """
import sys
from pathlib import Path

if "riverbend.owner" in sys.orig_argv:
    from riverbend.owner.snapshots import SnapshotStore

    def describe_logged(self, snapshot_id, index, groups, describe=SnapshotStore.describe_tiles):
        with Path(__file__).with_name(f"{self._directory.parent.name}.loads").open("a") as file:
            print(index, *(group.column for group in groups), file=file)
        return describe(self, snapshot_id, index, groups)

    SnapshotStore.describe_tiles = describe_logged
"""
# Each hospital node sees a machine of 8 GiB, on which no other program runs.
MEMORY_PATCH = """
import math

from riverbend.system import memory_limits

memory_limits.read_memory_bytes = lambda: 8 << 30
memory_limits.read_available_bytes = lambda _: math.inf
"""
# All groups of a segment count as 0.5 GB, so a third of the segments fits 6 GiB but not 1 GiB.
ALL_COLUMNS_SQL = """SELECT count(*) AS patient_count FROM visits
WHERE age >= $age OR (admit_date > DATE '2030-12-30' AND visit_type = 'emergency' AND sex = 'U'
    AND length_of_stay = 364 AND diagnosis_code = 'X' AND procedure_code = 'X' AND systolic_bp = 1
    AND hba1c = 1 AND total_cost = 1 AND discharge_status = 'other')"""
# The plan of REQUEST stands in for a large one, whose padding would take many seconds.
LARGE_PLAN_PATCH = """
from riverbend.engine import memory

memory.compute_min_memory_bytes = lambda size: 6 << 30 if size == {} else 200 << 20
"""
# The keeper logs each chunk that it gets, and outlasts a restart on a saturated machine.
KEEPER_PATCH = """
import socket
import sys
import time
from pathlib import Path

if "riverbend.system.descriptor_store" in sys.orig_argv:
    def receive_logged(*arguments, receive=socket.recv_fds):
        message = receive(*arguments)
        with Path(__file__).with_name("kept").open("a") as file:
            file.write("+" * len(message[1]))
        return message

    socket.recv_fds = receive_logged
    time.monotonic = lambda read=time.monotonic: read() / 10
"""
# This takes longer than the leader waits for a worker that plans a known statistic.
SLOW_COMPILER_PATCH = """
import sys
import time

if any("compute.worker" in item for item in sys.orig_argv):
    from riverbend.owner.compute import compiled_plans

    def compile_slowly(*arguments, compile_plan=compiled_plans.compile_plan, **options):
        time.sleep(2.5)
        return compile_plan(*arguments, **options)

    compiled_plans.COMPILER_TIMEOUT_SECONDS = 25
    compiled_plans.compile_plan = compile_slowly
"""
WARNING = "the data exceed this node's memory"


class Hospital:
    """Three nodes whose loads are logged."""

    def __init__(self, create_cluster, directory, monkeypatch, segment_count, patch="", **changes):
        batches = list(generate_batches(SCHEMA, 2_000 * segment_count, 0))
        self.rows = [row for batch in batches for row in batch.to_pylist()]
        path = directory / write_snapshot(batches, SCHEMA, directory, segment_row_count=2_000)
        (directory / "sitecustomize.py").write_text(patch + LOAD_LOG_PATCH)
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=":")
        self.directory, self.cluster = (
            directory,
            create_cluster(
                hospital_count=1,
                snapshot_paths=[str(path)],
                budget=10**9,
                edit_config=lambda config: replace(config, **changes),
            ),
        )
        self.names = self.cluster.get_node_names(HOSPITAL)

    def approve_request(self, **changes):
        cluster = self.cluster
        with cluster.connect("rika") as rika, cluster.connect(f"{HOSPITAL}-owner-1") as owner:
            return owner.approve_request(rika.submit_request(REQUEST | changes).id).id

    def check_answers(self, request_id, ages=range(0, 100, 10)):
        with self.cluster.connect("rika") as rika:
            runs = {
                age: rika.submit_run(request_id, {"age": age}, deadline_seconds=120) for age in ages
            }
            for age, run in runs.items():
                expected = len({row["patient_id"] for row in self.rows if row["age"] >= age})
                assert rika.wait_for_result(run.id).rows == [{"patient_count": expected}]

    def list_loads(self):
        """Return each node's loads, each as a segment's index and the names of columns."""
        paths = (Path(self.directory, f"{name}.loads") for name in self.names)
        texts = (path.read_text() if path.exists() else "" for path in paths)
        return [sorted(map(str.split, text.splitlines())) for text in texts]

    def count_warnings(self):
        with self.cluster.connect(f"{HOSPITAL}-operator") as operator:
            return str(operator.get_group_status()).count(WARNING)


@pytest.mark.parametrize("resident_segment_count", [0, 2, SEGMENT_COUNT])
def test_answers_are_right_with_any_memory_also_after_a_node_is_killed(
    create_cluster, tmp_path, monkeypatch, resident_segment_count
):
    memory_bytes = resident_segment_count * count_nominal_bytes(GROUPS.values()) + 1
    hospital = Hospital(
        create_cluster, tmp_path, monkeypatch, SEGMENT_COUNT, data_memory_bytes=memory_bytes
    )
    request_id = hospital.approve_request()
    if resident_segment_count:
        # Before any run, each node loads the one column, of its own segments only.
        indexes = list(range(SEGMENT_COUNT)) * len(hospital.names)
        expected_loads = [
            [[str(indexes.pop(0)), "age"] for _ in range(resident_segment_count)]
            for _ in hospital.names
        ]
        wait_until(lambda: hospital.list_loads() == expected_loads)
    hospital.check_answers(request_id)
    wait_until(lambda: hospital.count_warnings() == (0 if resident_segment_count else 3))
    hospital.cluster.stop(hospital.cluster.find_leader(HOSPITAL).name, force=True)
    hospital.check_answers(request_id)


def test_tiles_are_loaded_ahead_after_a_slow_compilation(create_cluster, tmp_path, monkeypatch):
    hospital = Hospital(create_cluster, tmp_path, monkeypatch, 1, SLOW_COMPILER_PATCH)
    hospital.approve_request()
    wait_until(lambda: hospital.list_loads() == [[["0", "age"]]] * 3)


def test_a_killed_hospital_keeps_its_tiles(create_cluster, tmp_path, monkeypatch):
    patch = "from riverbend.storage import thresholds\nthresholds.is_small_snapshot = lambda _: 0\n"
    monkeypatch.delenv("NOTIFY_SOCKET", raising=False)
    hospital = Hospital(create_cluster, tmp_path, monkeypatch, 2, patch + KEEPER_PATCH)
    request_id = hospital.approve_request()
    hospital.check_answers(request_id)
    expected_loads = [[["0", "age"], ["1", "age"]]] * 3
    wait_until(lambda: hospital.list_loads() == expected_loads)
    (tmp_path / "kept").touch()
    wait_until(lambda: (tmp_path / "kept").read_text().count("+") == 3 * 2 * len(GROUPS))
    hospital.cluster.stop(*hospital.names, force=True)
    for name in hospital.names:
        hospital.cluster.start(name)
    hospital.check_answers(request_id)
    assert hospital.list_loads() == expected_loads


def test_default_capacity_holds_the_data_until_a_large_plan_needs_the_memory(
    create_cluster, tmp_path, monkeypatch
):
    def count_loads():
        return [len(loads) for loads in hospital.list_loads()]

    large_plan = compile_statistic(load_request_draft(REQUEST).statistic, SCHEMA)
    patch = MEMORY_PATCH + LARGE_PLAN_PATCH.format(large_plan.table_bytes)
    hospital = Hospital(
        create_cluster, tmp_path, monkeypatch, 5, patch, data_memory_bytes=0, worker_count=2
    )
    request_id = hospital.approve_request(sql=ALL_COLUMNS_SQL)
    large_id = hospital.approve_request()
    hospital.check_answers(request_id)
    wait_until(lambda: not any(node.is_preparing for node in hospital.cluster.get_status()))
    load_counts = count_loads()
    hospital.check_answers(request_id)
    assert (count_loads(), hospital.count_warnings()) == (load_counts, 0)
    for loads in hospital.list_loads():
        assert sorted(index for index, *columns in loads if "sex" in columns) == list("01234")
    hospital.check_answers(large_id)
    assert hospital.count_warnings() > 0
