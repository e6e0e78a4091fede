"""The time that one patient adds, from the executed instructions of neighbouring snapshots."""

import datetime
import random

import numpy as np
import pytest

from riverbend.engine.compiled import program as program_module
from riverbend.engine.compiled.ir import derived
from riverbend.engine.compiled.passes import BoundRun
from riverbend.engine.compiled.program import CYCLE_SECONDS
from riverbend.query.compiler import compile_statistic
from riverbend.storage.tiles.heavy_region import extend_heavy_tiles
from riverbend.storage.tiles.tile_set import LIGHT_ROW_LIMIT
from tests.engine.compiled.cycles import CountingProgram
from tests.engine.compiled.harness import write_limited_rows
from tests.engine.compiled.test_operators import (
    FRAMES,
    LINKS,
    build_pair_sql,
    build_search_sql,
    build_sql,
    build_window_sql,
)
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

CODES = ["I10", *(f"X{number}" for number in range(99))]
PAIRS = "FROM visits a JOIN visits b USING (patient_id) WHERE a.age + 1 > b.age // 200"
EXISTS = "SELECT count(*) FROM visits a WHERE EXISTS (FROM visits b WHERE {} AND {})"
LATER_LINK = "b.admit_date - a.admit_date BETWEEN 2 AND 30"
QUERIES = {
    "filter": "SELECT sex, avg(age) FROM visits WHERE diagnosis_code LIKE 'I%' GROUP BY 1",
    "list": "SELECT count(*) FROM visits WHERE diagnosis_code IN $codes",
    "cells": "SELECT age, count(DISTINCT patient_id), sum(ln(age + 1)) FROM visits GROUP BY 1",
    "sort": build_sql(["median(total_cost)"], "FROM visits GROUP BY patient_id, visit_type"),
    "frame": build_window_sql(FRAMES[-1]),
    "exists": EXISTS.format("b.patient_id = a.patient_id", LATER_LINK),
    "merge": EXISTS.format("b.patient_id = a.patient_id", LINKS[0]),
    "search": build_search_sql(LINKS[0]),
    "kept pairs": build_pair_sql("b.admit_date >= a.admit_date"),
    "many kept pairs": build_pair_sql("b.admit_date >= a.admit_date"),
    "pairs": f"SELECT count(*), sum(b.age) {PAIRS}",
    "sorted pairs": build_sql(["median(a.age - b.age)"], f"{PAIRS} GROUP BY patient_id"),
}
# With 1,500 rows, a patient has the most pairs that a plan admits.
ROW_COUNTS = 16, 383, 384, 385, 1500, 16_384
POOL_ROW_LIMIT = 4096


@pytest.fixture(scope="module")
def neighbours(tmp_path_factory):
    """The first snapshot lacks the patient whom each other one has, with some number of rows.

    No class of heights has over 32 patients, so their secret order changes no tile. Two patients
    of her classes have rows that no filter selects.
    """
    rows, source = generate_rows(2, 25), random.Random(2)
    samples = list(rows)

    def draw_rows(patient_id, count, **changes):
        drawn = source.choices(samples, k=count)
        own = ({"patient_id": patient_id, "visit_id": source.getrandbits(40)} for _ in drawn)
        return [row | fields | changes for row, fields in zip(drawn, own, strict=True)]

    for count in (16, 380):
        rows += draw_rows(10**6 + count, count, diagnosis_code="A00", length_of_stay=99)
    costly = {"diagnosis_code": "I10", "length_of_stay": 1, "admit_date": datetime.date(2020, 1, 1)}
    additions = [[], *(draw_rows(10**7, count, **costly) for count in ROW_COUNTS)]
    return [write_rows(rows + item, tmp_path_factory.mktemp("rows")) for item in additions]


@pytest.mark.parametrize("name", QUERIES)
def test_one_patient_adds_at_most_the_counted_time(name, neighbours, monkeypatch):
    if "kept" in name:
        monkeypatch.setattr(program_module, "MAX_VECTOR_SCRATCH_BYTES", 1 << 30)
        monkeypatch.setattr(program_module, "_MAX_UNCOMPARED_SECONDS", 1e9)
    sections, parameters = {}, {}
    if name == "list":
        sections["parameters"] = {"codes": {"type": "text[]", "values": CODES, "max_items": 100}}
        parameters["codes"] = tuple(CODES[:12])
    statistic = make_statistic(QUERIES[name], 10_000 if "many" in name else 100, **sections)
    plan = compile_statistic(statistic, neighbours[0].schema)
    program = CountingProgram(plan, statistic.parameters, neighbours[0])
    compiled, shares = program.statistic, []

    def measure_seconds(snapshot):
        return [sum(program.measure_seconds(snapshot, parameters, x)) for x in ("light", "heavy")]

    base_seconds = measure_seconds(neighbours[0])
    for row_count, snapshot in zip(ROW_COUNTS, neighbours[1:], strict=True):
        light_seconds, heavy_seconds = np.subtract(measure_seconds(snapshot), base_seconds)
        if row_count <= LIGHT_ROW_LIMIT:
            assert heavy_seconds == 0 <= light_seconds
            light_bound = compiled.kernels[0].count_patient_seconds()
            assert light_bound <= compiled.count_scan_seconds()
            shares.append(light_seconds / light_bound)
        else:
            # The spin is left out, as on a core that is too slow for the counts.
            assert light_seconds == 0 <= heavy_seconds
            shares.append(heavy_seconds / compiled.count_scan_seconds())
    assert 0.05 < max(shares) <= 1


@pytest.fixture(scope="module")
def pools(tmp_path_factory):
    """Each has one more patient of the row limit. She adds a tile, and then fills it."""
    rows, source = generate_rows(2, 25), random.Random(2)
    snapshots = []
    for number, count in enumerate([400] * 30 + [POOL_ROW_LIMIT] * 4 + [600]):
        own = (
            {"patient_id": -1 - number, "visit_id": source.getrandbits(40)} for _ in range(count)
        )
        rows += [source.choice(rows) | fields for fields in own]
        if number >= 29:
            snapshots.append(
                write_limited_rows(rows, tmp_path_factory.mktemp("rows"), POOL_ROW_LIMIT)
            )
    return snapshots


@pytest.mark.parametrize(
    "name", ["filter", "cells", "sort", "frame", "exists", "merge", "kept pairs"]
)
def test_a_pool_is_within_its_fixed_time_which_one_patient_changes_by_at_most_p(name, pools):
    statistic = make_statistic(QUERIES[name], 100)
    program = CountingProgram(compile_statistic(statistic, pools[0].schema), {}, pools[0])
    compiled, fixed_seconds, executed_seconds = program.statistic, [], []
    assert compiled.pads_heavy_tiles
    for snapshot in pools:
        layout, number = BoundRun(program.load_statistic(snapshot), {}).partition
        heights = snapshot.get_tile_set(0, layout).get_heavy_heights(number)
        fixed_seconds.append(
            compiled.count_heavy_seconds(extend_heavy_tiles(heights, POOL_ROW_LIMIT)[0])
        )
        executed_seconds.append(sum(program.measure_seconds(snapshot, {}, "heavy")))
    kernel = compiled.kernels[1]
    # The executed instructions count whole steps as read, which the fixed time does not.
    assert (
        np.subtract(executed_seconds, fixed_seconds) <= kernel.read_cycles * CYCLE_SECONDS
    ).all()
    assert np.diff(fixed_seconds).max() <= kernel.count_heavy_patient_seconds()
    assert kernel.count_heavy_patient_seconds() <= compiled.count_scan_seconds()
    assert np.abs(np.diff(executed_seconds)).max() <= compiled.count_scan_seconds()


@pytest.mark.parametrize("name", ["filter", "cells", "frame", "exists", "merge"])
def test_only_the_heights_decide_the_fixed_code(name, tmp_path):
    def write_patients(seed):
        rows = [row for row in generate_rows(seed, 200) if row["admit_date"]]
        rows = [
            row | {"patient_id": index // 40, "diagnosis_code": "I10" if seed else "I11"}
            for index, row in enumerate(rows[:400])
        ]
        (directory := tmp_path / str(seed)).mkdir()
        return write_rows(rows, directory)

    snapshots, statistic = list(map(write_patients, range(3))), make_statistic(QUERIES[name], 5)
    program = CountingProgram(compile_statistic(statistic, snapshots[0].schema), {}, snapshots[0])
    durations = {program.measure_seconds(item, {}, "light")[0] for item in snapshots}
    assert len(durations) == 1 and durations.pop() > 0


@pytest.mark.parametrize(("slowdown", "expected_factor"), [(0.5, 1), (1, 1), (4, 4)])
def test_a_slower_core_lengthens_the_padding_of_binding(slowdown, expected_factor, monkeypatch):
    def read_clock():
        clock[0] += slowdown * derived._PROBE_SECONDS
        return clock[0]

    clock, arguments = [0.0], (sorted, [["a"]], [100_000])
    monkeypatch.setattr(derived.time, "thread_time", read_clock)
    assert derived.call_padded(*arguments) == (["a"], 100_000)
    expected = expected_factor * derived.count_cost(*arguments).seconds
    assert clock[0] == pytest.approx(expected, rel=0.01)
