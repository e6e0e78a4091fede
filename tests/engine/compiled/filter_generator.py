"""Generates statistics whose filters a layout can use, and compares its values with DuckDB's.

python -m tests.engine.compiled.filter_generator FIRST_SEED END_SEED
"""

import collections
import contextlib
import datetime
import random
import re
import sys
import tempfile
from decimal import Decimal
from pathlib import Path

import numpy as np

from riverbend.engine.compiled.filters.choice import choose_layout
from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.reference import executor as reference
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.engine.compiled.harness import compile_here, lower_limits
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

FIRST_DATE, LAST_CHARACTER = datetime.date(2020, 1, 1), chr(sys.maxunicode)
CODES = ["E1", "E11", "E11.9", "E110", "E12", "F", "I10", "I1", "I63.9", "", "é", "E\ud7ff1"]
CODES += ["E\ue000", f"E{LAST_CHARACTER}", f"E{LAST_CHARACTER}1", LAST_CHARACTER]
PREFIXES = ["E1", "E11", "E11.", "F", "I", "I10", "E\ud7ff", f"E{LAST_CHARACTER}", LAST_CHARACTER]
VALUES = {
    "day": [FIRST_DATE + datetime.timedelta(count) for count in range(0, 900, 10)],
    "age": list(range(20, 81)),
    "days": list(range(-3, 40)),
    "level": [Decimal(count) / 100 for count in range(300, 1001, 5)],
    "code": [code for code in CODES if code],
    "pattern": [*(f"{item}%" for item in PREFIXES), "E11", "E_1%", "%.9"],
    "kind": ["emergency", "inpatient", "telehealth"],
    "codes": ["E11", "I10", "F", "I63.9"],
}
DOMAINS = {
    "day": {"type": "date", "min": VALUES["day"][0], "max": VALUES["day"][-1]},
    "age": {"type": "int", "min": 20, "max": 80},
    "days": {"type": "int", "min": -3, "max": 39},
    "level": {"type": "decimal", "min": 3, "max": 10, "scale": 2},
    "codes": {"type": "text[]", "values": VALUES["codes"]},
    **{name: {"type": "text", "values": VALUES[name]} for name in ("code", "pattern", "kind")},
}
# Each @ is a comparison, each # a code, and each ~ a prefix.
TESTS = """admit_date @ $day | admit_date BETWEEN $day AND $day + 60 | $day - $days @ admit_date
| admit_date >= $day AND admit_date < $day + INTERVAL 2 MONTH | admit_date = $day
| admit_date @ $day - INTERVAL 1 YEAR | year(admit_date) @ 2021 | admit_date + $days @ $day
| age @ $age | age BETWEEN $age AND $age + 5 | age @ 50 | age // 10 @ $days | age @ $days * -2 + 90
| age % 3 = 1 | age IN (30, 31, 40, $age) | age @ $level | age * 2 @ $age | age @ $age / 2
| hba1c @ $level | hba1c @ 6.55 | hba1c @ $days | hba1c IS NULL | coalesce(hba1c, 7) @ 7
| systolic_bp IS NOT NULL | systolic_bp @ 300 | systolic_bp @ age + 70 | systolic_bp IN (0, 300)
| (systolic_bp > 120) IS NOT TRUE | total_cost @ 50.005 | total_cost @ $age | total_cost @ 10000000
| visit_type @ $kind | visit_type IN ('emergency', 'outpatient') | visit_type LIKE '%patient'
| sex @ 'F' | upper(visit_type) = upper($kind) | discharge_status <> 'home'
| diagnosis_code @ $code | diagnosis_code @ '#' | diagnosis_code LIKE $pattern
| diagnosis_code LIKE '~%' | diagnosis_code LIKE '~_' | diagnosis_code LIKE concat($code, '%')
| starts_with(diagnosis_code, $code) | left(diagnosis_code, 3) @ '#'
| left(diagnosis_code, 2) @ $code
| left(diagnosis_code, 3) IN $codes | diagnosis_code IN $codes | diagnosis_code IN ('#', '#')
| left(diagnosis_code, 2) LIKE '~%' | starts_with(left(diagnosis_code, 3), '~')
| diagnosis_code BETWEEN '~' AND '#' | length(diagnosis_code) = 3 | procedure_code IS NULL
| procedure_code @ '99213' | procedure_code IN ('99213', '0DTJ4ZZ') | $age > 40"""
# Each ? is a condition, and each ! an aggregate's test.
QUERIES = [
    "SELECT sex, count(*), sum(age) FROM visits WHERE ? GROUP BY 1",
    "SELECT count(*) FILTER (?), count(DISTINCT patient_id) FROM visits WHERE ? AND ?",
    "SELECT count(*) FROM visits WHERE ? AND patient_id IN (SELECT patient_id FROM visits WHERE ?)",
    """SELECT sum(age) FROM visits
    WHERE patient_id NOT IN (SELECT patient_id FROM visits WHERE ?) AND ?""",
    "SELECT count(*) FROM (SELECT patient_id FROM visits WHERE ? GROUP BY 1 HAVING ! AND !)",
    "SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1, visit_type HAVING ! OR !)",
    "SELECT count(*) FROM (SELECT patient_id FROM visits GROUP BY 1, sex HAVING !)",
    """SELECT sum(a.age), count(b.age) FROM (FROM visits WHERE ?) a
    LEFT JOIN (FROM visits WHERE ?) b ON a.patient_id = b.patient_id
    AND b.admit_date > a.admit_date""",
    """SELECT sum(b.age) FROM (FROM visits WHERE ?) a JOIN (FROM visits WHERE ?) b
    ON a.patient_id = b.patient_id AND a.age * b.age > 900""",
    """SELECT sum(age) FROM (SELECT patient_id, age FROM visits WHERE ?
    UNION ALL SELECT patient_id, 1 FROM visits WHERE ?)""",
    """SELECT count(*) FROM (SELECT patient_id FROM visits WHERE ?
    EXCEPT SELECT patient_id FROM visits WHERE ?)""",
    """SELECT sum(previous) FROM (SELECT *, lag(age) OVER (PARTITION BY patient_id
    ORDER BY admit_date) AS previous FROM visits WHERE ?) WHERE ?""",
    """SELECT (SELECT count(*) FROM visits WHERE ?) AS a,
    (SELECT sum(age) FROM visits WHERE ?) AS b""",
]
AGGREGATE_TESTS = """bool_or(?) | bool_and(?) | NOT bool_or(?) | count_if(?) @ 1 | count_if(?) @ 0
| count(*) FILTER (?) @ $days | min(age) FILTER (?) @ $age | max(age) FILTER (?) IS NULL
| max(age) FILTER (?) IS NOT NULL | count(DISTINCT age) FILTER (?) @ 1 | sum(age) FILTER (?) @ 0"""


def generate_sql(source):
    def expand_symbol(match):
        options = {
            "@": ["=", "<>", "<", "<=", ">", ">="],
            "#": CODES,
            "~": PREFIXES,
            "!": AGGREGATE_TESTS.split("|"),
            "?": ["(^)"] * 5 + ["(NOT ?)", "(? AND ?)", "(? AND ?)", "(? OR ?)"],
            "^": TESTS.split("|"),
        }
        return expand_symbols(source.choice(options[match[0]]))

    def expand_symbols(text):
        return re.sub(r"[@#~!?^]", expand_symbol, text)

    return expand_symbols(source.choice(QUERIES))


def write_dataset(seed, directory):
    source = random.Random(seed)
    rows = [row | {"diagnosis_code": source.choice(CODES)} for row in generate_rows(seed, 300)]
    return write_rows(rows, directory, segment_row_count=2000)


def draw_parameters(names, choice, source):
    """The ends of domains and of partitions are the likeliest values."""
    parameters = {}
    for name in names:
        values = VALUES[name]
        options = [values[0], values[-1], source.choice(values)]
        if name == choice.parameter:
            options.append(start := source.choice(choice.starts))
            if name in ("day", "age", "days") and start > values[0]:
                options.append(start - (datetime.timedelta(1) if name == "day" else 1))
        parameters[name] = source.choice(options)
    if "codes" in parameters:
        parameters["codes"] = tuple(sorted(source.sample(VALUES["codes"], 2)))
    return parameters


def compare_statistic(seed, snapshot):
    """Return what the statistic of seed has exercised."""
    sql = generate_sql(source := random.Random(seed))
    domains = {name: DOMAINS[name] for name in sorted(set(re.findall(r"\$(\w+)", sql)))}
    try:
        statistic = make_statistic(sql, source.choice([1, 3, 50]), parameters=domains)
        plan = compile_statistic(statistic, snapshot.schema)
        compiled = compile_here(plan, statistic.parameters, snapshot)
    except (InvalidRequestError, UnsupportedPlanError):
        return ["refused"]
    choice = choose_layout(plan, statistic.parameters, snapshot.schema, compiled.columns)
    compiled.layout_choice, oracle = choice, reference.prepare_statistic(plan, snapshot)
    batch = [draw_parameters(domains, choice, source) for _ in range(1 + 3 * bool(domains))]
    expected = [oracle.execute(parameters) for parameters in batch]
    message = f"seed {seed}: {sql}\n{batch}\n{choice}"
    np.testing.assert_array_equal(compiled.execute_batch(batch), expected, message)
    features = {
        "nonzero": True,
        "filtered": choice.share < 1,
        "partitioned": choice.parameter,
        "copied": choice.layout.copy_count > 1,
        "required": any(item.required_tests for item in choice.layout.filters),
    }
    return [name for name, value in features.items() if value and np.any(expected)] or ["zero"]


def compare_statistics(seeds, directory):
    """Return how many of the statistics of seeds have exercised each feature."""
    snapshot = write_dataset(seeds[0], directory)
    with lower_limits(8) if seeds[0] // len(seeds) % 2 else contextlib.nullcontext():
        return collections.Counter(x for seed in seeds for x in compare_statistic(seed, snapshot))


if __name__ == "__main__":
    counts = collections.Counter()
    for first_seed in range(int(sys.argv[1]), int(sys.argv[2]), 50):
        with tempfile.TemporaryDirectory() as name:
            counts += compare_statistics(range(first_seed, first_seed + 50), Path(name))
    print(counts)
