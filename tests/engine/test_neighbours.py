"""One patient changes her own contribution, and no error, executor or method of computation."""

import collections
import functools
import itertools

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine import executor
from riverbend.engine.operators import ordering, ranges
from riverbend.engine.operators.storage import get_storage
from riverbend.engine.reference import executor as reference
from riverbend.engine.scalars.encodings import ANY_TEXT
from riverbend.system.errors import InvalidRequestError
from tests.engine.neighbours import check_seed
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import compile_sql

ROWS = generate_rows(0, patient_count=60)
RARE_PATIENT = ROWS[0] | {"patient_id": 10**6, "diagnosis_code": "A81.0", "procedure_code": "A81.0"}
CODE_DOMAIN = {"code": {"type": "text", "values": ["A81.0"]}}
BY_PATIENT = "FROM visits GROUP BY patient_id"
OTHER_VISITS = "FROM visits b WHERE b.patient_id = a.patient_id"


@pytest.fixture(scope="module")
def snapshots(tmp_path_factory):
    datasets = (ROWS, [*ROWS, RARE_PATIENT])
    return [write_rows(rows, tmp_path_factory.mktemp("neighbours")) for rows in datasets]


def execute_checked(plan, snapshot, parameters=None):
    """Return the first component, after comparing all with DuckDB's."""
    assert plan.duckdb_reason is None
    values = executor.prepare_statistic(plan, snapshot).execute(parameters or {})
    np.testing.assert_array_equal(
        values, reference.prepare_statistic(plan, snapshot).execute(parameters or {})
    )
    return values[0]


@pytest.mark.parametrize(
    ("seed", "statistic_count"), [(0, 40), *((seed, 8) for seed in (1, 2, 3, 7))]
)
@pytest.mark.timeout(1800)
def test_generated_neighbours(seed, statistic_count, tmp_path):
    outcomes = list(check_seed(seed, tmp_path, statistic_count))
    assert [description for _, description in outcomes if description] == []
    assert ("nonzero", "") in outcomes


def test_the_sign_of_zero_does_not_depend_on_the_dictionary(snapshots):
    plan = compile_sql(
        f"""SELECT count(*) FROM (SELECT max(round(CASE WHEN diagnosis_code = $code THEN -1
          WHEN diagnosis_code >= 'B' THEN 1 END / 10)) AS score {BY_PATIENT})
        WHERE score::VARCHAR = '0.0'""",
        parameters=CODE_DOMAIN,
    )
    expected = len({row["patient_id"] for row in ROWS if row["diagnosis_code"] >= "B"})
    counts = [execute_checked(plan, snapshot, {"code": "A81.0"}) for snapshot in snapshots]
    assert counts == [expected, expected + 1]


@pytest.mark.parametrize("operator", ["LIKE", "NOT ILIKE"])
def test_a_pattern_that_ends_with_its_escape_is_refused(operator, snapshots):
    def compile_pattern(pattern):
        sql = f"SELECT count(*) FROM visits WHERE diagnosis_code {operator} $pattern ESCAPE '\\'"
        return compile_sql(sql, parameters={"pattern": {"type": "text", "values": ["E%", pattern]}})

    with pytest.raises(InvalidRequestError, match="ends with its escape character"):
        compile_pattern("A81.0\\")
    count = execute_checked(compile_pattern("A81.0\\\\"), snapshots[1], {"pattern": "A81.0\\\\"})
    assert (count == 0) == (operator == "LIKE")


def test_a_column_without_any_text_is_null(tmp_path):
    rows = [row | {"procedure_code": None} for row in ROWS]
    plan = compile_sql(
        f"SELECT count(*) FROM visits a WHERE EXISTS ({OTHER_VISITS} "
        "AND a.procedure_code >= b.procedure_code)"
    )
    assert execute_checked(plan, write_rows(rows, tmp_path)) == 0


@pytest.mark.parametrize(
    "source",
    [
        "visits WHERE diagnosis_code = $code",
        "visits WHERE procedure_code = $code",
        "visits WHERE diagnosis_code IN ('I10', $code)",
        "visits WHERE diagnosis_code LIKE 'A81%' AND diagnosis_code <> $code",
        f"(SELECT mode(diagnosis_code) AS m {BY_PATIENT}) WHERE m = $code",
        f"(SELECT sum((diagnosis_code = $code)::INT * age) AS s {BY_PATIENT}) WHERE s > 0",
        "visits JOIN (VALUES ('A', 1), ($code, 2)) t(p, n) ON starts_with(diagnosis_code, p)",
    ],
)
def test_the_kernels_read_as_much_without_a_rare_code(source, snapshots, monkeypatch):
    plan = compile_sql(f"SELECT count(*) FROM {source}", parameters=CODE_DOMAIN)
    byte_counts = collections.Counter()

    def count_bytes(name, kernel, *arguments):
        byte_counts[name] += sign * sum(
            item.length * item.bit_width // 8
            for item in arguments
            if isinstance(item, kernels.Vector)
        )
        return kernel(*arguments)

    for name, kernel in vars(kernels).items():
        if name.endswith(("_values", "_vector", "_runs", "_bits")) or name.startswith("match_"):
            monkeypatch.setattr(kernels, name, functools.partial(count_bytes, name, kernel))
    for snapshot, sign in zip(snapshots, (1, -1), strict=True):  # noqa: B007
        executor.prepare_statistic(plan, snapshot).execute({"code": "A81.0"})
    assert max(map(abs, byte_counts.values())) < len(ROWS) / 4, byte_counts


@pytest.mark.parametrize(
    "source",
    [
        "visits WHERE total_cost::VARCHAR LIKE '%7'",
        f"(SELECT min(total_cost::VARCHAR) AS m {BY_PATIENT}) WHERE m < '3'",
        "(SELECT patient_id, sex FROM visits "
        "UNION SELECT patient_id, total_cost::VARCHAR FROM visits)",
        "visits WHERE abs(sign(-1e0) - 9223372036854775807) IS NULL",
        "visits WHERE (-9223372036854775807 - length_of_stay) IS NULL",
        "visits WHERE (length_of_stay * -9223372036854775808e0)::BIGINT IS NULL",
        f"(SELECT sum((age - 50) * {10**17}) AS s {BY_PATIENT}) WHERE s IS NULL OR s % 7 = 1",
        *(
            f"""(FROM visits QUALIFY count(*) OVER (PARTITION BY patient_id
              ORDER BY (systolic_bp - 150) * 61489146912365172 + age % 15 - 7 {order}
              RANGE BETWEEN {frame}) % 3 = 1)"""
            for order, frame in itertools.product(
                ["", "NULLS FIRST", "DESC"],
                ["1000000 PRECEDING AND 7 FOLLOWING", "1 FOLLOWING AND 9 FOLLOWING"],
            )
        ),
    ],
)
def test_the_kernels_have_no_limit_on_values(source, snapshots):
    assert execute_checked(compile_sql(f"SELECT count(*) FROM {source}"), snapshots[0]) > 0


@pytest.mark.parametrize(
    "source",
    [
        "visits a JOIN visits b USING (patient_id) WHERE a.age * b.age % 5 = 1",
        f"visits a WHERE (SELECT sum(a.age * b.age) {OTHER_VISITS} AND a.hba1c <> b.hba1c) % 2 = 1",
    ],
)
def test_the_pairs_of_one_patient_are_tested_in_slices(source, snapshots, monkeypatch):
    monkeypatch.setattr(ranges, "MAX_LISTED_PAIRS", 30)
    assert execute_checked(compile_sql(f"SELECT count(*) FROM {source}"), snapshots[0]) > 0


def test_computed_texts_are_renumbered_when_their_codes_run_out(snapshots, monkeypatch):
    monkeypatch.setattr(ANY_TEXT, "count", 2000)
    plan = compile_sql("""SELECT count(*) FROM (SELECT patient_id, total_cost::VARCHAR FROM visits
        UNION SELECT patient_id, '5' || (total_cost * age)::VARCHAR FROM visits)""")
    assert execute_checked(plan, snapshots[0]) > 0


@pytest.mark.parametrize("bit_count", [8, 16, 32])
@pytest.mark.parametrize("code", ["diagnosis_code", "if(total_cost > 9, diagnosis_code, sex)"])
def test_no_parameter_lets_a_rare_code_widen_a_sort_key(code, bit_count, snapshots, monkeypatch):
    plan = compile_sql(
        f"""SELECT count(*) FROM (FROM visits QUALIFY rank() OVER (PARTITION BY patient_id
          ORDER BY {code}, least(total_cost::BIGINT * {10**8}, $limit)) % 3 = 2)""",
        parameters={"limit": {"type": "int", "min": 0, "max": 10**15 - 1}},
    )
    widths = []

    def record_width(operands, combine=ordering.combine_codes):
        widths[-1].append((key := combine(operands)).encoding.bit_width)
        return key

    monkeypatch.setattr(ordering, "combine_codes", record_width)
    code_count = len({row["diagnosis_code"] for row in ROWS})
    for count, snapshot in itertools.product(range(code_count, code_count + 6), snapshots):
        widths.append([])
        execute_checked(plan, snapshot, {"limit": (2**bit_count - 1) // count - 1})
    assert widths[::2] == widths[1::2]


def test_the_range_of_an_identifier_hides_the_row_count(tmp_path_factory):
    rows = [ROWS[0] | {"patient_id": index} for index in range(70_001)]
    snapshots = [write_rows(rows[first:], tmp_path_factory.mktemp("rows")) for first in (0, 1)]
    operands = [get_storage(item).create_operands(["visit_id"])[0] for item in snapshots]
    assert [item.encoding.size for item in operands] == [100_000] * 2


def count_kernel_elements(plan, snapshot, name, monkeypatch):
    """Return the total length of the vectors that one kernel returns in a run."""
    kernel, lengths = getattr(kernels, name), []

    def record_call(*arguments):
        result = kernel(*arguments)
        lengths.append((result[0] if isinstance(result, tuple) else result).length)
        return result

    with monkeypatch.context() as patches:
        patches.setattr(kernels, name, record_call)
        execute_checked(plan, snapshot)
    return sum(lengths)


RARE_KEY = "CASE WHEN procedure_code = 'A81.0' THEN {} ELSE 0 END"
RARE_COST = RARE_KEY.format("total_cost")


@pytest.mark.parametrize(
    ("kernel_name", "clause"),
    [
        ("sort_spans", f"QUALIFY lag(age) OVER (PARTITION BY patient_id ORDER BY {RARE_COST}) > 1"),
        ("sort_spans", f"GROUP BY patient_id HAVING median({RARE_COST}) > 1"),
        ("sort_spans", f"GROUP BY patient_id, {RARE_COST} HAVING sum(age) > 1"),
        ("number_groups", f"GROUP BY patient_id, {RARE_KEY.format('age')} HAVING sum(age) > 1"),
    ],
)
def test_the_only_unsorted_patient_adds_only_her_rows(kernel_name, clause, tmp_path, monkeypatch):
    patient = [
        RARE_PATIENT | {"visit_id": 10**6 + index, "age": value, "total_cost": value}
        for index, value in enumerate((2, 3, 1))
    ]
    plan = compile_sql(f"SELECT count(*) FROM (SELECT 1 FROM visits {clause})")
    counts = [
        count_kernel_elements(plan, write_rows(rows, tmp_path), kernel_name, monkeypatch)
        for rows in (ROWS, ROWS + patient)
    ]
    assert counts == [len(ROWS), len(ROWS) + len(patient)]


@pytest.mark.parametrize("selected_count", [10, 25, 26, 90])
def test_a_computed_filter_reads_only_selected_rows(selected_count, tmp_path, monkeypatch):
    rows = [ROWS[0] | {"patient_id": age, "visit_id": age, "age": age} for age in range(100)]
    plan = compile_sql(
        f"SELECT count(*) FROM visits WHERE age < {selected_count} AND pow(total_cost, 0.3) > 2"
    )
    snapshot = write_rows(rows, tmp_path)
    assert count_kernel_elements(plan, snapshot, "compute_doubles", monkeypatch) == selected_count


@pytest.mark.parametrize("max_cell_count", [1, 2])
def test_a_patient_with_several_cells_adds_only_her_cells(max_cell_count, tmp_path, monkeypatch):
    others = [row | {"sex": "FM"[row["patient_id"] % 2]} for row in ROWS]
    patient = [
        RARE_PATIENT | {"visit_id": 10**6 + index, "age": 50, "sex": sex}
        for index, sex in enumerate("FMU")
    ]
    plan = compile_sql(
        """SELECT sex, count(DISTINCT patient_id) FILTER (diagnosis_code LIKE 'A81%')
            / count(DISTINCT patient_id) FROM visits WHERE age > 20 GROUP BY sex""",
        max_cell_count,
    )
    # Only the bound on a patient's cells calls this kernel.
    counts = [
        count_kernel_elements(plan, write_rows(rows, tmp_path), "mark_last_rows", monkeypatch)
        for rows in (others, others + patient)
    ]
    other_count = len({row["patient_id"] for row in others if row["age"] > 20})
    assert counts == [other_count, other_count + len(patient)]
    assert plan.cost_class == "linear"
