"""CPU time per row of each construct of the SQL dialect, on all rows, slowest first.

    python -m benchmarks.dialect [--rows 4000000] [--seed 7] [--variant 2] [--only TEXT]

Every function is applied to arguments that fit a lookup table and to arguments that do not. Each
statistic is compared with DuckDB on a smaller snapshot. The ratio is to a filter on one column.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.machine import describe_hardware
from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import Snapshot, open_snapshot

_CHECKED_ROW_COUNT = 20_000
_ARGUMENTS = [
    {"i": "age", "j": "7", "c": "hba1c", "d": "admit_date", "e": "DATE '2020-02-03'"}
    | {"t": "diagnosis_code", "u": "'1'"},
    {"i": "(total_cost::BIGINT - age)", "j": "age", "c": "total_cost", "e": "admit_date"}
    | {"d": "(admit_date - age * 365)", "t": "diagnosis_code", "u": "procedure_code"},
]
_CONDITIONS = """
{i} + {j} > 70; {i} * {j} > 70; {i} // {j} > 7; {i} % {j} = 1; {i} // 7 > 3; {i} % 7 = 1;
abs({i} - 50) > 9; {i} IN (3, 50, 70); least({i}, {j}) > 5; {i} / {j} > 2; round({c}, 0) > 6;
sqrt({i}) > 7; ln({i}) > 3; pow({i}, 0.3) > 3; log10({i}) > 1; ({i} / 3) % 2 > 1; sign({i} - 9) = 1;
({i} / 3)::BIGINT + {j} > 70; ({i} / 3)::BIGINT > {j}; round({i} / 3, 1) > 9; floor({c}) > 6;
CASE WHEN {i} > 50 THEN {j} ELSE {i} END > 9; coalesce(systolic_bp, {i}) > 99;
year({d}) > 1990; month({d}) = 3; day({d}) = 3; dayofweek({d}) = 3; week({d}) = 3;
quarter({d}) = 3; date_trunc('month', {d}) < {e}; last_day({d}) < {e}; dayname({d}) = 'Monday';
{d} + INTERVAL ({j}) MONTH < {e}; date_diff('month', {d}, {e}) > 9; date_sub('year', {d}, {e}) > 2;
make_date(year({e}) - {j}, month({d}), 1) < {d}; strftime({d}, '%m') = '03';
{t} = {u}; {t} < {u}; {t} LIKE '%1_'; {t} ILIKE 'e%'; length({t}) > {j} % 7; contains({t}, {u});
starts_with({t}, {u}); left({t}, {j} % 4) = 'E'; {t} || {u} LIKE '%.9%'; upper({t} || sex) < 'J';
replace(left({t}, 9), {u}, '') = 'E.9'; regexp_matches({t} || {u}, '[1-3]9'); {u}::INT > {i};
coalesce({u}, {t}) > 'E'; split_part({t}, '.', {j} % 3) = '9'; {i}::VARCHAR LIKE '1%';
left({c}::VARCHAR, 1) = '1'; length(({i} / 3)::VARCHAR) > 5; {d}::VARCHAR LIKE '%-01'
"""
_AGGREGATES = """
count(*); sum({x}); avg({x}); max({x}); count(DISTINCT {x}); stddev({x}); sum({x} / 3);
median({x}); arg_max({x}, b.systolic_bp)
"""
_WINDOW_FUNCTIONS = "row_number(); rank(); ntile(4); lag(age); last_value(age)"
_FRAMES = "; ROWS 3 PRECEDING; RANGE INTERVAL 365 DAY PRECEDING"
_GROUP_KEYS = "visit_type; diagnosis_code; total_cost; admit_date, age; total_cost::VARCHAR"
_LINKS = """
b.admit_date > a.admit_date; b.admit_date - a.admit_date BETWEEN 1 AND 30;
b.diagnosis_code = a.diagnosis_code AND b.admit_date - a.admit_date BETWEEN 1 AND 30;
b.diagnosis_code = a.diagnosis_code AND b.visit_type = a.visit_type AND b.age > a.age;
b.total_cost > a.total_cost; b.visit_id <> a.visit_id AND b.admit_date = a.admit_date;
b.admit_date > a.admit_date AND b.total_cost > 2 * a.total_cost;
b.admit_date > a.admit_date AND b.diagnosis_code <> a.diagnosis_code;
abs(b.admit_date - a.admit_date - 9) <= 7; b.total_cost / a.total_cost > 2;
b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + a.length_of_stay + INTERVAL 1 MONTH
"""
_OTHER_VISITS = "FROM visits b WHERE b.patient_id = a.patient_id AND"


def _split_items(text: str) -> list[str]:
    return [item.strip() for item in text.split(";")]


def list_sources() -> Iterator[tuple[str, str]]:
    """Yield the name of each construct, and a FROM clause that applies it to all rows."""
    yield "one filter", "visits WHERE age > 50"
    for template in _split_items(_CONDITIONS):
        for condition in (template.format(**arguments) for arguments in _ARGUMENTS):
            yield condition, f"visits WHERE {condition}"
    aggregates = [item.format(x="b.total_cost") for item in _split_items(_AGGREGATES)]
    for item in aggregates:
        yield (
            f"{item} by patient",
            f"(SELECT 1 FROM visits b GROUP BY patient_id HAVING {item} > 2)",
        )
        subquery = f"SELECT {item} {_OTHER_VISITS} b.admit_date < a.admit_date"
        yield f"{item} of earlier visits", f"visits a WHERE ({subquery}) > 2"
    for key in _split_items(_GROUP_KEYS):
        yield (
            f"GROUP BY {key}",
            f"(SELECT 1 FROM visits GROUP BY patient_id, {key} HAVING sum(age) > 9)",
        )
    calls = [
        (item, f"admit_date {frame}") for item in aggregates[:5] for frame in _split_items(_FRAMES)
    ]
    calls += [
        (item, order)
        for item in _split_items(_WINDOW_FUNCTIONS)
        for order in ("admit_date", "total_cost DESC")
    ]
    for item, order in calls:
        window = f"OVER (PARTITION BY patient_id ORDER BY {order})"
        yield f"{item} OVER {order}", f"(FROM visits b QUALIFY {item} {window} > 2)"
    for link in _split_items(_LINKS):
        yield f"EXISTS {link}", f"visits a WHERE EXISTS ({_OTHER_VISITS} {link})"
        yield f"JOIN {link}", f"visits a JOIN visits b USING (patient_id) WHERE {link}"
    for operator in ("UNION ALL", "UNION", "INTERSECT", "EXCEPT ALL"):
        select = "SELECT patient_id, diagnosis_code FROM visits"
        yield operator, f"({select} {operator} {select} WHERE age > 50)"
    prefixes = "(VALUES ('E', 1), ('E11', 2), ('I', 3)) t(p, n)"
    yield (
        "JOIN on overlapping prefixes",
        f"visits JOIN {prefixes} ON starts_with(diagnosis_code, p)",
    )
    yield (
        "JOIN of 20 constants",
        "visits JOIN range(20) t(n) ON n * 5 BETWEEN length_of_stay AND age",
    )


def compile_count(source: str) -> Plan:
    """Return the plan that counts the rows of `source`."""
    request = {"title": "Dialect", "purpose": "Benchmark", "datasets": ["hospital-01/visits"]}
    limits = {"epsilon": 1, "max_runs": 1, "max_rows_per_patient": 5}
    draft = load_request_draft({**request, **limits, "sql": f"SELECT count(*) FROM {source}"})
    return compile_statistic(draft.statistic, load_default_schema())


def measure_nanoseconds(plan: Plan, snapshot: Snapshot) -> float:
    """Return the least CPU time per row of some executions. The first derives the tiles."""
    statistic, seconds = executor.prepare_statistic(plan, snapshot), []
    for _ in range(3):
        started_at = time.process_time()
        statistic.execute({})
        seconds.append(time.process_time() - started_at)
    return min(seconds) * 1e9 / snapshot.row_count


def main() -> int:
    """Run the benchmark from the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--seed", type=int, default=7, help="of the data")
    parser.add_argument("--variant", type=int, default=2, help="of the data's distributions")
    parser.add_argument("--only", default="", help="a part of the constructs' names")
    options = parser.parse_args()
    results = []
    with tempfile.TemporaryDirectory() as directory:
        print(describe_hardware(Path(directory)))
        snapshot, sample = (
            open_snapshot(
                Path(directory)
                / create_synthetic_snapshot(
                    load_default_schema(),
                    row_count,
                    options.seed,
                    Path(directory),
                    variant=options.variant,
                )
            )
            for row_count in (options.rows, _CHECKED_ROW_COUNT)
        )
        for index, (name, source) in enumerate(list_sources()):
            if not index or options.only in name:
                plan = compile_count(source)
                actual, expected = (
                    module.prepare_statistic(plan, sample).execute({})
                    for module in (executor, reference)
                )
                if not np.array_equal(actual, expected):
                    sys.exit(f"wrong answer for {name}: {actual} instead of {expected}")
                results.append((measure_nanoseconds(plan, snapshot), plan.cost_class, name))
    print(f"{'ns/row':>8}{'ratio':>7}  {'cost class':18}construct")
    for nanoseconds, cost_class, name in sorted(results, reverse=True):
        print(f"{nanoseconds:8.2f}{nanoseconds / results[0][0]:7.0f}  {cost_class:18}{name}")
    print(f"geometric mean {np.exp(np.log([item[0] for item in results]).mean()):.2f} ns per row")
    return 0


if __name__ == "__main__":
    sys.exit(main())
