"""Feasibility counts from the starter catalog: the useful share, coverage, and time per count.

Usage: python -m benchmarks.catalog [--rows ROWS] [--scale FACTOR] [--seed SEED]

The accountant is the default, and the catalog takes a tenth of the budget. --scale multiplies the
budget, which gives the relative noise of that many times the rows. A count is useful if half of its
interval is within 10% of the exact count, which DuckDB computes over all conditions.
"""

import argparse
import tempfile
import time
from pathlib import Path

import duckdb
import numpy as np
import pyarrow

from riverbend.deploy.local.cluster import LocalCluster, create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings, get_data_owner_names
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.protocol.schema import load_default_schema

_YEAR = 2025
_EXACT_CELLS = f"""
SELECT condition, least(age // 10 * 10, 80) AS age_band, sex,
       greatest({_YEAR} - year(last_date), 0) AS years_ago,
       count(*) AS n
FROM (
    SELECT left(diagnosis_code::TEXT, 3) AS condition, max(age) AS age,
           arg_max(sex::TEXT, admit_date) AS sex, max(admit_date) AS last_date
    FROM visits WHERE year(admit_date) <= {_YEAR} GROUP BY patient_id, condition
) GROUP BY ALL
"""
_OTHER_QUERIES = {
    "top 20": "SELECT condition, sum(n) AS n FROM cells GROUP BY 1 ORDER BY n DESC LIMIT 20",
    "prefix": "SELECT condition, sum(n) FROM cells WHERE condition LIKE 'I2%' GROUP BY 1",
    "FILTER": "SELECT sum(n) FILTER (condition = 'E11' AND age_band > 50 AND sex = 'F') FROM cells",
    "every cell": "SELECT * FROM cells ORDER BY n DESC LIMIT 20",
}


def create_data(
    database: duckdb.DuckDBPyConnection, directory: Path, row_count: int, seeds: range
) -> list[str]:
    """Return the path of a snapshot for each seed, and store their exact cells in database."""
    schema, paths, tables = load_default_schema(), [], []
    for seed in seeds:
        paths.append(str(directory / create_synthetic_snapshot(schema, row_count, seed, directory)))
        batches = generate_batches(schema, row_count, seed)
        database.register("visits", pyarrow.Table.from_batches(batches))
        tables.append(database.sql(_EXACT_CELLS).to_arrow_table())
    database.from_arrow(pyarrow.concat_tables(tables)).create("cells")
    return paths


def generate_filters(conditions: list[str], count: int, seed: int) -> list[str]:
    """Return cohort definitions. conditions are by falling frequency, and drawn by Zipf's law."""
    random, weights = np.random.default_rng(seed), 1 / np.arange(1, len(conditions) + 1)
    sexes = ["'F', 'M', 'U'", "'F'", "'M'"]
    return [
        f"condition = '{random.choice(conditions, p=weights / weights.sum())}'"
        f" AND age_band >= {random.choice([0, 20, 20, 40, 50, 60])}"
        f" AND age_band <= {random.choice([60, 70, 80, 80])}"
        f" AND sex IN ({random.choice(sexes, p=[0.7, 0.15, 0.15])})"
        f" AND years_ago < {random.choice([1, 2, 5, 99], p=[0.1, 0.2, 0.4, 0.3])}"
        for _ in range(count)
    ]


def publish_catalog(cluster: LocalCluster) -> str:
    """Submit, approve and run the starter catalog, and return its id."""
    with cluster.connect("rika") as rika:
        request_id = rika.submit_library()[0].id
        for hospital in cluster.hospitals:
            with cluster.connect(get_data_owner_names(hospital)[0]) as data_owner:
                data_owner.approve_request(request_id)
        started_at = time.perf_counter()
        run = rika.submit_run(request_id, {"year": _YEAR}, deadline_seconds=600)
        result = rika.wait_for_result(run.id)
    seconds = time.perf_counter() - started_at
    assert result.state == "complete" and result.is_published
    print(f"{len(result.rows):,} cells in {seconds:.2f} s, charged {max(result.charges.values())}")
    return request_id


def measure_queries(
    cluster: LocalCluster, request_id: str, database: duckdb.DuckDBPyConnection, filters: list[str]
) -> None:
    """Print the accuracy and the times of a researcher's queries. Empty cohorts are skipped."""
    with cluster.connect(cluster.researchers[1]) as reader:
        records = []
        for condition in filters:
            query = f"SELECT sum(n) FROM cells WHERE {condition}"
            ((exact_count,),) = database.sql(query).fetchall()
            if exact_count:
                started_at = time.perf_counter()
                sql = f"SELECT sum(n) AS n FROM cells WHERE {condition}"
                low, high = reader.query_catalog(request_id, sql).intervals[0]["n"]
                records.append((time.perf_counter() - started_at, low, high, exact_count))
        seconds, lows, highs, exact = np.array(records, float).T
        is_useful = (highs - lows) / 2 <= 0.1 * exact
        print(f"{len(records)} counts: {is_useful.mean():.1%} useful")
        print(f"median margin {np.median(highs - lows) / 2:,.0f}, count {np.median(exact):,.0f}")
        print(f"coverage {np.mean((lows <= exact) & (exact <= highs)):.1%}")
        times = np.percentile(seconds[1:], [50, 99, 100]).round(3)
        print(f"first count {seconds[0]:.2f} s; then p50, p99 and maximum {times} s")
        for label, sql in _OTHER_QUERIES.items():
            durations = []
            for _ in range(5):
                started_at = time.perf_counter()
                reader.query_catalog(request_id, sql)
                durations.append(time.perf_counter() - started_at)
            print(f"{label}: median {np.median(durations):.3f} s, maximum {max(durations):.3f} s")


def main() -> None:
    """Run the benchmark on a temporary cluster."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=12)
    parser.add_argument("--rows", type=int, default=3_000_000, help="per hospital")
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--queries", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, duckdb.connect() as database:
        seeds = range(1000 * options.seed, 1000 * options.seed + options.hospitals)
        settings = ClusterSettings(
            hospital_count=options.hospitals,
            researcher_count=1,
            budget=10 * options.scale,
            snapshot_paths=create_data(database, Path(directory), options.rows, seeds),
        )
        rows = database.sql("SELECT condition FROM cells GROUP BY 1 ORDER BY sum(n) DESC, 1")
        conditions = [condition for (condition,) in rows.fetchall()]
        filters = generate_filters(conditions, options.queries, options.seed)
        with create_temporary_cluster(settings) as cluster:
            cluster.start_cluster()
            measure_queries(cluster, publish_catalog(cluster), database, filters)


if __name__ == "__main__":
    main()
