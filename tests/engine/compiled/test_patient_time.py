"""The time that one patient adds, from the executed instructions of neighbouring snapshots."""

import datetime
import random

import pytest

from riverbend.engine.compiled import program as program_module
from riverbend.query.compiler import compile_statistic
from tests.engine.compiled.cycles import CountingProgram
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
QUERIES = {
    "filter": "SELECT sex, avg(age) FROM visits WHERE diagnosis_code LIKE 'I%' GROUP BY 1",
    "list": "SELECT count(*) FROM visits WHERE diagnosis_code IN $codes",
    "cells": "SELECT age, count(DISTINCT patient_id), sum(ln(age + 1)) FROM visits GROUP BY 1",
    "sort": build_sql(["median(total_cost)"], "FROM visits GROUP BY patient_id, visit_type"),
    "frame": build_window_sql(FRAMES[-1]),
    "exists": EXISTS.format("b.patient_id = a.patient_id", LINKS[0]),
    "search": build_search_sql(LINKS[0]),
    "kept pairs": build_pair_sql("b.admit_date >= a.admit_date"),
    "many kept pairs": build_pair_sql("b.admit_date >= a.admit_date"),
    "pairs": f"SELECT count(*), sum(b.age) {PAIRS}",
    "sorted pairs": build_sql(["median(a.age - b.age)"], f"{PAIRS} GROUP BY patient_id"),
}
# With 1,500 rows, a patient has the most pairs that a plan admits.
ROW_COUNTS = 16, 127, 128, 129, 512, 1500, 16_384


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

    for count in (16, 120):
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

    base_seconds, call_seconds = measure_seconds(neighbours[0])
    for row_count, snapshot in zip(ROW_COUNTS, neighbours[1:], strict=True):
        light_seconds, heavy_seconds = measure_seconds(snapshot)
        heavy_seconds -= call_seconds
        if row_count <= 128:
            assert heavy_seconds == 0 <= light_seconds - base_seconds
            light_bound = compiled.kernels[0].count_patient_seconds()
            assert light_bound <= compiled.count_scan_seconds()
            shares.append((light_seconds - base_seconds) / light_bound)
            continue
        assert light_seconds == base_seconds and heavy_seconds > 0
        if compiled.pads_heavy_tiles:
            # That is her own tile's share of the capacity, without the part that is rounded up.
            step_seconds = compiled.heavy_step_seconds[row_count > 512]
            assert heavy_seconds <= row_count * step_seconds
        else:
            shares.append(heavy_seconds / compiled.count_scan_seconds())
    assert 0.05 < max(shares) <= 1


@pytest.mark.parametrize("name", ["filter", "cells", "frame", "exists"])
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
