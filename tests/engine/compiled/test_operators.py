"""Each method of a window, a join, a group and a total equals DuckDB, also for large patients."""

from unittest import mock

import pytest

from riverbend.engine.compiled import program
from riverbend.engine.compiled.operators import merged_joins
from riverbend.engine.compiled.toolchain import list_instruction_sets
from tests.engine.compiled.harness import assert_same_sql
from tests.engine.test_kept_pairs import RANKED_CONDITIONS, TESTED_CONDITIONS
from tests.query.harness import compile_sql

ORDER = "PARTITION BY patient_id ORDER BY admit_date, visit_id"
DAYS = "PARTITION BY patient_id ORDER BY admit_date"
AGGREGATES = (
    "count(*) FILTER (age % 2 = 0) {}",
    "sum(systolic_bp - 150) {}",
    "min(systolic_bp) {}",
    "max(total_cost) FILTER (visit_type = 'emergency') {}",
)
FRAMES = [
    "PARTITION BY patient_id",
    "PARTITION BY patient_id, visit_type ORDER BY year(admit_date) DESC",
    f"{ORDER} ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING",
    f"{ORDER} ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
    f"{ORDER} ROWS BETWEEN 70 PRECEDING AND 2 FOLLOWING",
    f"{DAYS} RANGE BETWEEN INTERVAL 90 DAY PRECEDING AND CURRENT ROW",
    "PARTITION BY patient_id, sex ORDER BY systolic_bp DESC "
    "RANGE BETWEEN 9 PRECEDING AND 30 FOLLOWING",
]
LINKS = [
    "b.admit_date - a.admit_date BETWEEN 0 AND 30",
    "left(b.diagnosis_code, 1) = left(a.diagnosis_code, 1) AND b.admit_date + 9 < a.admit_date",
    "b.visit_type = a.visit_type AND b.hba1c > a.hba1c AND a.age > 30",
    "b.procedure_code >= a.diagnosis_code AND b.age > 30",
]
SEARCHED_COLUMNS = [
    *(f"(SELECT {item.format('')} FROM visits b WHERE {{}})" for item in AGGREGATES),
    "(SELECT b.age FROM visits b WHERE {} ORDER BY b.admit_date DESC LIMIT 1)",
    "EXISTS (FROM visits b WHERE {})",
    "EXISTS (FROM visits b WHERE {} AND b.sex = 'F' AND b.admit_date <> DATE '2020-02-29')",
    "EXISTS (FROM visits b WHERE {} AND b.total_cost < a.total_cost)",
    "(SELECT sum(b.age) FROM visits b WHERE {} AND b.systolic_bp <> a.systolic_bp)",
]


def build_sql(columns, clauses):
    """Return a checksum and the NULL count of each column. The bound depends on the row order."""
    names = [f"c{index}" for index in range(len(columns))]
    checks = ", ".join(f"sum(({name}::BIGINT * 100)::BIGINT % 97), count({name})" for name in names)
    outputs = ", ".join(f"{column} AS {name}" for column, name in zip(columns, names, strict=True))
    return f"SELECT {checks} FROM (SELECT {outputs} {clauses})"


def build_window_sql(frame):
    functions = [*AGGREGATES, "first_value(hba1c IGNORE NULLS) {}", "count(DISTINCT age) {}"]
    columns = [item.format(f"OVER ({frame})") for item in functions]
    return build_sql(columns, "FROM visits WHERE length_of_stay < 30")


def build_search_sql(link):
    columns = [item.format(f"b.patient_id = a.patient_id AND {link}") for item in SEARCHED_COLUMNS]
    return build_sql(columns, "FROM visits a")


@pytest.mark.parametrize("frame", FRAMES)
def test_frames(frame, uneven_snapshot):
    assert_same_sql(uneven_snapshot, build_window_sql(frame), 400)


@pytest.mark.parametrize("link", LINKS)
def test_searched_joins(link, uneven_snapshot):
    assert_same_sql(uneven_snapshot, build_search_sql(link), 400)


# Each link of the dates, with the number of merges that decide it. With 0, it needs a search.
MERGE_COUNTS = {
    "b.admit_date - a.admit_date BETWEEN 1 AND 30": 1,
    "b.admit_date < a.admit_date AND b.admit_date >= a.admit_date - a.length_of_stay": 1,
    "b.admit_date BETWEEN a.admit_date AND a.admit_date + INTERVAL 9 DAY": 2,
    "b.admit_date BETWEEN a.admit_date - 3 AND a.admit_date": 2,
    "b.admit_date BETWEEN a.admit_date + 1 - a.age % 3 AND a.admit_date + a.age % 40 - 1": 2,
    "b.admit_date > a.admit_date": 1,
    "b.admit_date - a.admit_date BETWEEN 2 AND 30": 0,
    "b.admit_date < a.admit_date - 1": 0,
    "b.admit_date > a.admit_date + a.length_of_stay": 0,
    "b.admit_date > a.admit_date AND b.visit_type = a.visit_type": 0,
    "b.age > a.age": 0,
}


@pytest.mark.parametrize(("link", "merge_count"), MERGE_COUNTS.items())
def test_a_merge_finds_matches_that_adjoin_a_row(link, merge_count, uneven_snapshot):
    exists = f"EXISTS (FROM visits b WHERE b.patient_id = a.patient_id AND {link} AND {{}})"
    columns = [exists.format("b.diagnosis_code LIKE 'I%'"), exists.format("b.hba1c > 6")]
    clauses = f"FROM visits a WHERE a.diagnosis_code >= 'F' AND {exists.format('b.age > 5')}"
    with mock.patch.object(merged_joins, "_merge_steps", wraps=merged_joins._merge_steps) as merge:
        assert_same_sql(uneven_snapshot, build_sql(columns, clauses), 400)
    directions = {call.args[-1] for call in merge.call_args_list}
    assert len(directions) == merge_count


def build_pair_sql(condition):
    return f"""SELECT a.sex, b.admit_date > a.admit_date, count(*), sum(b.age)
      FROM visits a JOIN visits b USING (patient_id) WHERE {condition} GROUP BY ALL"""


@pytest.mark.parametrize("condition", RANKED_CONDITIONS[:-1] + TESTED_CONDITIONS[1:2])
def test_kept_pairs(condition, uneven_snapshot):
    assert_same_sql(uneven_snapshot, build_pair_sql(condition), 9)


@pytest.mark.parametrize(
    "sql",
    [
        *map(build_window_sql, FRAMES),
        *map(build_search_sql, LINKS),
        *map(build_pair_sql, RANKED_CONDITIONS),
    ],
    ids=[*FRAMES, *LINKS, *RANKED_CONDITIONS],
)
def test_the_counted_time_is_not_quadratic(sql, uneven_snapshot):
    def count_seconds(row_limit):
        with mock.patch.multiple(program, LIGHT_ROW_LIMIT=row_limit, _MAX_UNCOMPARED_SECONDS=1e9):
            kernel = program.emit_program(compile_sql(sql), {}, uneven_snapshot, "avx2").kernels[0]
        assert kernel.max_step_count == row_limit
        return kernel.count_tile_seconds()

    # A quadratic term would grow 16 times.
    assert count_seconds(4096) < 8 * count_seconds(1024)


@pytest.mark.parametrize(
    ("columns", "clauses"),
    [
        (
            ["median(total_cost)", "quantile_disc(hba1c, 0.9)", "count(DISTINCT admit_date)"],
            "FROM visits GROUP BY patient_id, left(diagnosis_code, 1)",
        ),
        (
            [f"{name} OVER (PARTITION BY patient_id ORDER BY hba1c DESC)" for name in
             ("rank()", "dense_rank()", "lag(age, 2)", "lead(age, 13)")],
            "FROM visits",
        ),
        (
            ["age", "length_of_stay"],
            f"FROM visits QUALIFY row_number() OVER ({DAYS} DESC, hba1c NULLS FIRST) = 1",
        ),
        (
            ["a.age", "b.systolic_bp"],
            """FROM visits a LEFT JOIN visits b ON a.patient_id = b.patient_id
              AND a.age + b.length_of_stay = b.age AND b.sex = 'F'""",
        ),
        (
            ["x"],
            """FROM (SELECT patient_id, age AS x FROM visits WHERE sex = 'F'
              UNION ALL SELECT patient_id, max(systolic_bp) FROM visits GROUP BY 1, visit_type)""",
        ),
        (
            ["weight", "age"],
            """FROM visits LEFT JOIN (VALUES ('E', 1), ('E11', 2), ('I5', 3), ('É', 4))
              c(prefix, weight) ON starts_with(diagnosis_code, prefix)""",
        ),
        (["regr_slope(systolic_bp, age) * 100"], "FROM visits GROUP BY patient_id"),
    ],
)  # fmt: skip
def test_groups_pairs_unions_and_code_lists(columns, clauses, uneven_snapshot):
    assert_same_sql(uneven_snapshot, build_sql(columns, clauses), 40)


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize(
    "select",
    [
        "count(*), sum(total_cost), var_pop(total_cost)",
        "visit_type, count(*), count(DISTINCT patient_id), avg(hba1c), median(total_cost)",
        "age // 10 AS band, sex, count(hba1c), count_if(age % 2 = 0)",
        "age, visit_type, count(DISTINCT patient_id), sum(systolic_bp)",
    ],
)
def test_totals(select, instruction_set, uneven_snapshot):
    sql = f"SELECT {select} FROM visits GROUP BY ALL"
    assert_same_sql(uneven_snapshot, sql, 60, instruction_set=instruction_set)


def test_dates_over_the_whole_calendar(uneven_snapshot):
    first = "(admit_date + ((total_cost * 100)::BIGINT % 9973 - 4000)::INTEGER * 150)"
    second = "(last_day(admit_date) - age % 4)"
    columns = [
        *(
            f"{name}({first})"
            for name in ("year", "month", "day", "quarter", "isodow", "dayofweek")
        ),
        *(f"date_trunc('{x}', {first})::DATE - admit_date" for x in ("year", "month", "week")),
        *(f"date_sub('{x}', {second}, {first})" for x in ("year", "month", "week")),
        f"date_sub('month', admit_date, {second} + length_of_stay)",
        f"({second} + INTERVAL (systolic_bp - 150) MONTH)::DATE - admit_date",
        "make_date(1890 + age, length_of_stay % 14, 28 + age % 4) - admit_date",
        "length(dayname(admit_date)) + length(strftime(admit_date, '%B %Y'))",
    ]
    assert_same_sql(uneven_snapshot, build_sql(columns, "FROM visits"), 1000)


@pytest.mark.parametrize("count", [3, 20, 300])
def test_lists_of_any_length(count, uneven_snapshot):
    numbers, codes = range(0, 3 * count, 3), ["I10", "42", *map(str, range(100, 98 + count))]
    sql = f"""SELECT count_if(systolic_bp IN $numbers), count_if(diagnosis_code IN $codes),
      count_if(systolic_bp * 1000 IN ({", ".join(str(1000 * x) for x in numbers)})) FROM visits"""
    domains = {
        "numbers": {"type": "int[]", "min": 0, "max": 1000, "max_items": 300},
        "codes": {"type": "text[]", "values": codes, "max_items": 300},
    }
    batch = [{"numbers": tuple(numbers[:n]), "codes": tuple(codes[:n])} for n in (count, 1)]
    assert assert_same_sql(uneven_snapshot, sql, 1000, batch, parameters=domains)[:3].all()
