import duckdb
import pytest

from riverbend.engine import synthetic
from riverbend.engine.synthetic import (
    create_synthetic_snapshot,
    create_synthetic_snapshots,
    split_row_counts,
)
from riverbend.model.schema import load_schema
from riverbend.storage.snapshot import open_snapshot
from tests.data.samples import SCHEMA, generate_table, list_histories, read_snapshot, write_schema


@pytest.fixture(scope="module")
def database():
    connection = duckdb.connect(config={"threads": 1})
    connection.register("visits", generate_table(300_000, seed=1))
    return connection


def fetch_row(database, sql):
    return database.sql(sql).fetchall()[0]


def test_hospital_sizes_are_uneven_and_add_up():
    sizes = split_row_counts(1_200_000_000, 40, seed=0)
    assert (round(min(sizes), -4), round(max(sizes), -4)) == (5_000_000, 150_000_000)
    assert sizes != split_row_counts(1_200_000_000, 40, seed=1)
    for total_rows, hospital_count in [(1_200_000_000, 40), (12, 12), (3, 5), (7, 1), (0, 2)]:
        sizes = split_row_counts(total_rows, hospital_count, seed=3)
        assert (sum(sizes), len(sizes)) == (total_rows, hospital_count)
        assert min(sizes) >= min(1, total_rows // hospital_count)


def test_rows_depend_on_seed_and_variant_only():
    table = generate_table(2_000, seed=5)
    assert table.num_rows == 2_000
    assert table == generate_table(2_000, seed=5)
    assert table["age"] != generate_table(2_000, seed=6)["age"]
    assert table["age"] != generate_table(2_000, seed=5, variant=1)["age"]


def test_variant_has_other_frequent_diagnoses():
    def list_frequent_codes(seed, variant):
        counts = generate_table(60_000, seed, variant=variant)["diagnosis_code"].value_counts()
        ranked = sorted(counts.to_pylist(), key=lambda item: -item["counts"])
        return {item["values"] for item in ranked[:20]}

    standard_codes = list_frequent_codes(1, 0)
    assert len(standard_codes & list_frequent_codes(2, 0)) >= 17
    assert len(standard_codes & list_frequent_codes(1, 1)) <= 13


def test_visits_per_patient_and_codes_are_heavy_tailed(database):
    median, percentile_99 = fetch_row(
        database,
        "SELECT median(n), quantile(n, 0.99) "
        "FROM (SELECT count(*) n FROM visits GROUP BY patient_id)",
    )
    assert 4 <= median <= 6 and percentile_99 > 50
    code_count, top_share = fetch_row(
        database,
        "SELECT count(*), max(n) / sum(n) "
        "FROM (SELECT count(*) n FROM visits GROUP BY diagnosis_code)",
    )
    assert 1_900 < code_count <= 2_000 and top_share > 0.03
    assert 480 < fetch_row(database, "SELECT count(DISTINCT procedure_code) FROM visits")[0] <= 500


@pytest.mark.parametrize(
    "violation",
    [
        "sex <> lag(sex) OVER history",
        "admit_date < lag(admit_date + length_of_stay::INT) OVER history",
        "abs(age - first(age) OVER history "
        "- (admit_date - first(admit_date) OVER history) / 365.25) > 1",
        "lag(discharge_status) OVER history = 'died'",
        "diagnosis_code = 'U07.1' AND admit_date < DATE '2020-03-01'",
        "diagnosis_code = 'O80' AND sex = 'M'",
        "year(admit_date) NOT BETWEEN 2015 AND 2026",
        "count(*) OVER (PARTITION BY visit_id) > 1",
    ],
)
def test_histories_are_consistent(database, violation):
    window = "WINDOW history AS (PARTITION BY patient_id ORDER BY visit_id)"
    sql = f"SELECT count_if(is_bad) FROM (SELECT {violation} AS is_bad FROM visits {window})"
    assert fetch_row(database, sql) == (0,)


def test_columns_are_correlated(database):
    def compute_contrast(value, condition):
        return fetch_row(
            database,
            f"SELECT avg({value}) FILTER ({condition}) / avg({value}) FILTER (NOT ({condition})) "
            "FROM (SELECT *, lead(diagnosis_code) OVER history AS next_code, "
            "lead(visit_type) OVER history AS next_type, "
            "lead(admit_date) OVER history - admit_date - length_of_stay AS gap_days FROM visits "
            "WINDOW history AS (PARTITION BY patient_id ORDER BY visit_id))",
        )[0]

    assert compute_contrast("hba1c", "diagnosis_code LIKE 'E11%'") > 1.15
    assert compute_contrast("systolic_bp", "diagnosis_code = 'I10'") > 1.08
    assert compute_contrast("total_cost", "visit_type = 'inpatient'") > 10
    assert compute_contrast("(next_code = 'E11.9')::INT", "diagnosis_code = 'E11.9'") > 10
    readmission = "(next_type = 'inpatient' AND gap_days <= 30)::INT"
    assert compute_contrast(readmission, "visit_type = 'inpatient'") > 5


@pytest.mark.parametrize("name", ["visits", "omop_visit_occurrence", "synthea_encounters", None])
def test_snapshot_holds_the_generated_rows(tmp_path, name):
    schema = name and load_schema(name)
    schema = schema or write_schema(
        tmp_path,
        'flag = { type = "boolean", nullable = true }\nlabel = { type = "text" }\n'
        'day = { type = "date", min = 0001-01-01, max = 1900-01-01 }\n'
        'age = { type = "integer", min = -999999999999999999, max = 999999999999999999 }\n'
        'dose = { type = "decimal(5,4)", min = -1, max = -1 }',
    )
    snapshot_id = create_synthetic_snapshot(schema, 3_000, 7, tmp_path)
    expected_histories = list_histories(generate_table(3_000, 7, schema), schema)
    assert list_histories(read_snapshot(tmp_path, snapshot_id), schema) == expected_histories


def test_workers_write_the_same_snapshots_as_one_process(tmp_path, monkeypatch):
    monkeypatch.setattr(synthetic, "SEGMENT_ROW_COUNT", 200_000)
    monkeypatch.setattr(synthetic, "_MIN_ROWS_PER_WORKER", 1)
    datasets = [(300_000, 1, tmp_path / "a"), (0, 2, tmp_path / "b"), (1, 3, tmp_path / "c")]
    progress = []
    ids = create_synthetic_snapshots(
        SCHEMA, datasets, lambda *p: progress.append(p), max_worker_count=2
    )
    assert ids == create_synthetic_snapshots(SCHEMA, datasets, max_worker_count=1)
    assert progress == sorted(progress) and progress[-1] == (300_001, 300_001)
    snapshot = open_snapshot(tmp_path / "a" / ids[0])
    snapshot.verify()
    assert (snapshot.row_count, len(snapshot.segments)) == (300_000, 2)
    assert sum(segment.description.size for segment in snapshot.segments) <= 42 * 300_000


def test_interruption_leaves_no_files(tmp_path):
    def interrupt(completed, total):
        raise KeyboardInterrupt

    datasets = [(5_000_000, seed, tmp_path) for seed in range(3)]
    with pytest.raises(KeyboardInterrupt):
        create_synthetic_snapshots(SCHEMA, datasets, interrupt, max_worker_count=2)
    assert list(tmp_path.iterdir()) == []
