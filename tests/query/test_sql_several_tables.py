"""SQL over several tables. --query-seeds N runs a longer campaign of generated statistics."""

import collections

import numpy as np
import pytest

from benchmarks.duckdb_cache import create_cache_file
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoffs import combine_cutoff_counts
from riverbend.engine.reference import executor as reference
from riverbend.model.expressions import TEXT, Column, Constant
from riverbend.privacy.sensitivity import compute_sensitivity
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.analysis.warnings import list_warnings
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.engine.test_engine_differential import (
    assert_same_batch_values,
    assert_same_values,
    prepare_quickly,
)
from tests.query import clinic
from tests.query.generator import generate_case
from tests.query.harness import (
    NOISELESS_EPSILON,
    assert_same_rows,
    make_statistic,
    remove_bound,
    run_plain,
)
from tests.query.test_sql_properties import (
    SEEDS_PER_DATASET,
    get_rounding_tolerance,
    measure_changes,
    pytest_generate_tests,  # noqa: F401
)


def compile_sql(sql, max_rows_per_patient=50):
    return compile_statistic(make_statistic(sql, max_rows_per_patient), clinic.SCHEMA)


def generate_cases(first_seed, is_portable=False):
    for seed in range(first_seed, first_seed + SEEDS_PER_DATASET):
        statistic, plan, parameters = generate_case(seed, is_portable, clinic.ClinicGenerator)
        yield plan, parameters, f"seed {seed}: {parameters}\n{statistic.sql}"


def test_both_executors_agree(first_seed, tmp_path):
    shape = first_seed // SEEDS_PER_DATASET % 6
    tables = clinic.generate_tables(first_seed, 300 if shape == 5 else 30)
    if shape < len(tables):
        tables[sorted(tables)[shape]] = []
    snapshot = clinic.write_tables(tables, tmp_path, segment_row_count=300 * (1 + shape))
    for plan, parameters, context in generate_cases(first_seed):
        assert_same_values(plan, snapshot, parameters, context)
        assert_same_batch_values(plan, snapshot, parameters, context)


def test_generated_statistics_equal_plain_duckdb(first_seed, tmp_path):
    tables = clinic.generate_tables(first_seed)
    snapshot = clinic.write_tables(tables, tmp_path)
    create_cache_file(snapshot)
    with clinic.load_database(tables) as database:
        for plan, parameters, context in generate_cases(first_seed, is_portable=True):
            partials = [
                reference.prepare_statistic(remove_bound(plan), snapshot)
                .execute(parameters)
                .tolist()
            ]
            counts = combine_cutoff_counts(plan.release, partials, NOISELESS_EPSILON)
            if any(item.cause == "join" and item.patient_count for item in counts):
                # On these rows, only a join of three or four tables can pass its limit.
                assert len(plan.aggregations[0].row_limits) > 1, context
                continue
            table = combine_partials(plan.release, partials, NOISELESS_EPSILON, parameters)
            _, expected_rows = run_plain(database, context.partition("\n")[2], parameters)
            try:
                assert_same_rows(plan, table, expected_rows, get_rounding_tolerance(plan))
            except AssertionError as error:
                pytest.fail(f"{error}\n{context}")


def test_each_patient_alone_adds_up_and_stays_within_the_sensitivity(first_seed, tmp_path):
    tables = clinic.generate_tables(first_seed, 12)
    snapshot = clinic.write_tables(tables, tmp_path)
    single_snapshots = [
        clinic.write_tables(clinic.select_patients(tables, patient.__eq__), tmp_path)
        for patient in {row["patient_id"] for rows in tables.values() for row in rows}
    ]
    tight_count = 0
    for plan, parameters, context in generate_cases(first_seed):
        values = [prepare_quickly(plan, s).execute(parameters) for s in single_snapshots]
        expected = prepare_quickly(plan, snapshot).execute(parameters)
        np.testing.assert_array_equal(sum(values), expected, context)
        for contribution in values:
            for component, distance in measure_changes(plan.release, contribution, 0 * expected):
                assert distance <= compute_sensitivity(component), context
                tight_count += distance == compute_sensitivity(component)
    assert tight_count > 0


def test_every_table_that_is_read_is_listed_for_approval():
    plan = compile_sql("""SELECT count(*) FROM visits
        WHERE hba1c > 7 AND patient_id IN (SELECT patient_id FROM drugs)""")
    assert plan.columns_read == ("visits.patient_id", "visits.hba1c", "drugs.patient_id")


def test_a_table_with_one_row_per_patient_needs_no_bound():
    (table,) = compile_sql("SELECT sex, count(*) FROM people GROUP BY sex").release.tables
    assert list(map(compute_sensitivity, table.components)) == [1]


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("clinic", "only the tables people, visits, drugs"),
        ("visits, drugs", "patient_id"),
        ("visits JOIN drugs ON admit_date = start_date", "patient_id"),
        ("visits v JOIN drugs d ON v.patient_id = d.visit_id", "identifier"),
        ("people WHERE EXISTS (FROM drugs)", "patient_id"),
        ("people WHERE age IN (SELECT refills FROM drugs)", "patient_id"),
    ],
)
def test_sql_that_mixes_patients_across_tables_is_refused(source, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_sql(f"SELECT count(*) FROM {source}")


def test_a_text_that_its_table_never_has_is_a_warning():
    plan = compile_sql("SELECT count(*) FROM drugs JOIN people USING (patient_id) WHERE sex = 'f'")
    (warning,) = list_warnings(plan, clinic.SCHEMA)
    assert warning.startswith("sex is never")


def test_the_join_limit_multiplies_the_rows_of_both_tables(tmp_path):
    rows = {name: table[0] for name, table in clinic.generate_tables(0).items()}
    tables = collections.defaultdict(list, people=[])
    for patient, counts in enumerate([(3, 20_000), (5000, 5000), (9000, 0)]):
        for name, count in zip(("visits", "drugs"), counts, strict=True):
            tables[name] += [rows[name] | {"patient_id": patient, "visit_id": patient}] * count
    plan = compile_sql("SELECT count(*) FROM visits JOIN drugs USING (patient_id)", 100_000)
    values = assert_same_values(plan, clinic.write_tables(tables, tmp_path), {})
    assert values.tolist() == [60_000, 0, 1]
    plan = compile_sql("""SELECT count(DISTINCT patient_id) FROM visits a JOIN visits b
        USING (patient_id) JOIN drugs d USING (patient_id)
        WHERE d.refills * a.length_of_stay * b.length_of_stay >= 0""")
    assert assert_same_values(plan, clinic.write_tables(tables, tmp_path), {}).tolist() == [1, 2]


def test_a_text_column_that_the_optimizer_adds_has_a_length():
    texts = TextLengthCheck(DomainInference({}))
    texts.measure_text(Constant("x" * 300, TEXT), [])
    assert texts.bound_length(Column("matches#0", TEXT), []) == 300
