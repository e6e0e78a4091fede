"""Statistics that need much memory for some data, and a process that measures one of them.

Usage: python -m tests.query.memory_cases CASE EXECUTOR SNAPSHOT_PATH LIMIT_DIVISOR
"""

import json
import re
import sys
from pathlib import Path

from riverbend.engine import executor
from riverbend.engine.compiled import program
from riverbend.engine.reference import executor as reference
from riverbend.model.schema import MAX_TEXT_BYTES
from riverbend.query import limits
from riverbend.storage.snapshot import open_snapshot
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

PAIRS = "visits a JOIN visits b ON a.patient_id = b.patient_id"
LIMIT_NAMES = (
    (limits, "MAX_PATIENT_BYTES"),
    (limits, "MAX_SCRATCH_BYTES"),
    (reference, "MAX_PATIENT_BYTES"),
    (program, "MAX_PATIENT_BYTES"),
)


def repeat_text(template, count, separator=", "):
    return separator.join(template.format(i=index + 1) for index in range(count))


def pad_text(column):
    """Return a template for a text of 4,000 characters, most of which take 4 bytes."""
    return f"lpad({column}, 4000 - {{i}}, '\N{GRINNING FACE}')"


def count_filtered(template, count, source, test="c{i} IS NOT NULL", suffix=""):
    """Return SQL that computes `count` columns over source, and reads all of them afterward."""
    items, tests = repeat_text(template + " AS c{i}", count), repeat_text(test, count, " OR ")
    return f"SELECT COUNT(*) FROM (SELECT {items} FROM {source} {suffix}) WHERE {tests}"


def count_ranked(template, count, source):
    """Return SQL that carries `count` computed columns through a window."""
    items = repeat_text(template + " AS c{i}", count)
    tests = repeat_text("c{i} IS NULL", count, " OR ")
    return f"""
        SELECT COUNT(*) FROM (
            SELECT *, row_number() OVER (PARTITION BY p ORDER BY cost) AS rank
            FROM (SELECT a.patient_id AS p, a.total_cost AS cost, {items} FROM {source})
        ) WHERE rank % 2 = 1 OR {tests}"""


_BY_PATIENT = "GROUP BY a.patient_id"
_UNION = " UNION ALL ".join(["SELECT * FROM visits"] * 50)
_SUMS = repeat_text("COUNT_IF(a.total_cost * {i} < b.total_cost)", 100)
CASES = {
    "self-join": f"SELECT COUNT(*) FROM {PAIRS}",
    "components of pairs": f"SELECT {_SUMS}, COUNT(DISTINCT a.patient_id) FROM {PAIRS}",
    "long texts of pairs": count_ranked(pad_text("a.diagnosis_code || b.sex"), 3, PAIRS),
    "long texts without a join": count_ranked(pad_text("diagnosis_code"), 12, "visits a"),
    "long texts in a filter": count_filtered(
        pad_text("diagnosis_code"), 150, "visits", "contains(c{i}, '7x') AND length(c{i}) < 3900"
    ),
    "stored texts of pairs": count_ranked("b.diagnosis_code", 1, PAIRS),
    "many columns of pairs": count_ranked("sqrt(a.total_cost + b.total_cost * {i})", 200, PAIRS),
    "constant table": count_ranked("a.total_cost * {i} + k", 100, "visits a, range(2000) t(k)"),
    "union": count_ranked("sqrt(a.total_cost + {i})", 100, f"({_UNION}) a"),
    "windows of pairs": count_filtered(
        "lag(a.total_cost) OVER (PARTITION BY a.patient_id ORDER BY (b.total_cost * {i}) % 97)",
        12,
        PAIRS,
        "c{i} > 5",
    ),
    "text windows": count_filtered(
        "first_value(diagnosis_code) OVER (PARTITION BY patient_id "
        "ORDER BY (total_cost * {i}) % 97 ROWS 3 PRECEDING)",
        12,
        "visits",
    ),
    "medians of pairs": count_filtered(
        "median(a.total_cost + b.total_cost * {i})", 30, PAIRS, "c{i} > 5", _BY_PATIENT
    ),
    "distinct counts of pairs": count_filtered(
        "count(DISTINCT a.total_cost * 5000 + b.total_cost * {i})",
        12,
        PAIRS,
        "c{i} > 5",
        _BY_PATIENT,
    ),
    "text groups of pairs": count_filtered(
        f"max({pad_text('a.diagnosis_code')})",
        3,
        PAIRS,
        suffix=f"{_BY_PATIENT}, a.total_cost, b.diagnosis_code",
    ),
    "first texts of pairs": count_filtered(
        f"first({pad_text('a.diagnosis_code')} ORDER BY b.total_cost)", 3, PAIRS, suffix=_BY_PATIENT
    ),
    "subquery under OR": "SELECT COUNT(*) FROM visits a WHERE age = 1 OR EXISTS (SELECT 1 "
    "FROM visits b WHERE b.patient_id = a.patient_id AND b.diagnosis_code <> a.diagnosis_code)",
}


def divide_limits(divisor, set_attribute=setattr):
    """Scale every limit on memory down, so that a test reaches it quickly."""
    for module, name in LIMIT_NAMES:
        set_attribute(module, name, getattr(module, name) // divisor)


def write_wide_patients(row_counts, directory):
    """Write patients whose rows differ in cost, and in a code of the greatest length."""
    visit = generate_rows(0)[0] | {"age": 50}
    rows = [
        visit
        | {
            "patient_id": patient,
            "visit_id": patient * limits.MAX_PATIENT_ROW_COUNT + index,
            "total_cost": index + 1,
            "diagnosis_code": str(index).ljust(MAX_TEXT_BYTES, "x"),
        }
        for patient, row_count in enumerate(row_counts)
        for index in range(row_count)
    ]
    return write_rows(rows, directory)


def read_status_bytes(name):
    return int(re.search(rf"{name}:\s*(\d+)", Path("/proc/self/status").read_text())[1]) * 1024


def measure_case(case, executor_name, snapshot_path, divisor):
    """Return the components of a case, and the growth of resident memory at its peak.

    Return None for the compiled form of a plan that has none.
    """
    divide_limits(int(divisor))
    module = {"native": executor, "reference": reference}[executor_name]
    plan, snapshot = compile_sql(CASES[case]), open_snapshot(snapshot_path)
    # This loads DuckDB and PyArrow, whose size is not the statistic's.
    reference.prepare_statistic(compile_sql("SELECT COUNT(*) FROM visits"), snapshot).execute({})
    statistic = module.prepare_statistic(plan, snapshot)
    if module is executor and isinstance(statistic, reference.ReferenceStatistic):
        return None
    Path("/proc/self/clear_refs").write_text("5")
    initial_bytes = read_status_bytes("VmRSS")
    values = statistic.execute({}).tolist()
    return {"values": values, "peak_bytes": read_status_bytes("VmHWM") - initial_bytes}


if __name__ == "__main__":
    print(json.dumps(measure_case(*sys.argv[1:])))
