"""SQL over a catalog's cells gives DuckDB's rows, with intervals that cover them."""

import datetime
import functools
import itertools
import tomllib
from decimal import Decimal
from importlib.resources import files

import duckdb
import numpy as np
import pyarrow
import pytest

from riverbend import inference
from riverbend.client.catalog_cells import CatalogCells, CatalogResult
from riverbend.client.models import Run
from riverbend.model.catalog_columns import map_catalog_columns
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.protocol.values import Draw
from riverbend.query.cell_queries import analyze_catalog_keys, compile_cell_query
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError

KEYS = {"code": ["E10", "E11", "I10", "I50", "J45"], "band": {"min": 0, "max": 80, "step": 20}}
VISITS = """SELECT left(diagnosis_code, 3) AS code, age // 20 * 20 AS band, sex,
    hba1c > 7 AS is_high, count(*) AS n, sum(length_of_stay) AS days FROM visits GROUP BY ALL"""
PATIENTS = """WITH last AS (
    SELECT patient_id, left(diagnosis_code, 3) AS code, max(age) AS age, max(sex) AS sex
    FROM visits GROUP BY ALL)
    SELECT code, age // 20 * 20 AS band, sex, count(DISTINCT patient_id) AS n
    FROM last GROUP BY ALL"""
OVERLAPPING = """SELECT left(diagnosis_code, 3) AS code, age // 20 * 20 AS band, sex,
    count(DISTINCT patient_id) AS n FROM visits GROUP BY ALL"""
NO_NOISE = 10**18


@functools.cache
def compile_catalog(sql, noise="laplace", max_rows=4):
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    source |= {"max_rows_per_patient": max_rows, "sql": sql, "keys": KEYS, "noise": noise}
    draft, schema = load_request_draft(source), load_default_schema()
    release = compile_statistic(draft.statistic, schema).release
    request = RequestDocument(author="rika", draft=draft, release=release, columns_read=())
    return request, analyze_catalog_keys(draft.statistic, release.tables[0], [schema])


class RandomCatalog:
    """Two hospitals with fixed random cells, and noise that depends on seed."""

    def __init__(
        self,
        sql,
        epsilon=NO_NOISE,
        seed=0,
        noise="laplace",
        cutoff_count=0,
        is_open=False,
        max_rows=4,
    ):
        request, keys = compile_catalog(sql, noise, max_rows)
        keys = keys if is_open else keys._replace(open_keys={})
        release, table = request.release, request.release.tables[0]
        fields = {"parameters": {}, "datasets": [], "epsilon": Decimal(1), "deadline_seconds": 1}
        now = datetime.datetime.now(datetime.UTC)
        run = Run(id="r", request_id="q", state="complete", submitted_at=now, **fields)
        self.cells = CatalogCells(request, run, None, keys)
        exact = np.random.default_rng(0).integers(500, 5000, (2, release.value_count))
        exact[:, table.value_count :] = cutoff_count
        random = np.random.default_rng(seed)
        for owner, values, owner_epsilon in zip("ab", exact, (epsilon, epsilon // 2), strict=True):
            scales = np.repeat(compute_noise_scales(release, owner_epsilon)[0], table.cell_count)
            noised = values.copy()
            sample = random.normal if release.is_gaussian else random.laplace
            noised[: table.value_count] += np.rint(sample(0, scales)).astype(int)
            self.cells.add_partial(owner, Draw("r", owner_epsilon, noised.tolist(), 0))
        columns = list(zip(*itertools.product(*(key.values for key in table.keys)), strict=True))
        columns += list(exact.sum(axis=0)[: table.value_count].reshape(-1, table.cell_count))
        self.table = pyarrow.table(columns, names=[column.name for column in release.columns])

    def query(self, sql):
        return CatalogResult(self.cells, sql, dict.fromkeys("ab", "delivered"), False)

    def query_duckdb(self, sql):
        with duckdb.connect() as connection:
            return connection.register("cells", self.table).sql(sql).fetchall()

    def check_rows(self, sql):
        rows = [tuple(row.values()) for row in self.query(sql).rows]
        assert rows == [pytest.approx(row) for row in self.query_duckdb(sql)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(n) FROM cells",
        "SELECT count(*), max(n), avg(days) FROM cells WHERE sex = 'F'",
        "SELECT * FROM cells WHERE code = 'E11' AND band > 40 ORDER BY ALL",
        "SELECT sex, sum(n) AS n FROM cells GROUP BY sex ORDER BY 1;",
        "SELECT sum(n) FROM cells WHERE code LIKE 'E1%' AND band BETWEEN 20 AND 60 AND is_high",
        "SELECT sum(n) FROM cells WHERE is_high IS NULL OR NOT is_high",
        "SELECT sum(n) FROM cells WHERE code = 'E11' OR sex = 'F'",
        "SELECT sum(n) FROM cells WHERE code IS NULL",
        "SELECT sum(n) FROM cells WHERE code NOT LIKE 'V%' AND sex <> ''",
        "SELECT sum(n) FROM cells WHERE left(code, 1) NOT IN ('I', 'V', 'Z')",
        "SELECT CASE WHEN band < 0 THEN 'invalid' ELSE 'valid' END, sum(n) FROM cells GROUP BY 1",
        "SELECT sum(n), sum(n) FILTER (sex = 'M' AND band > 40) FROM cells WHERE sex = 'F'",
        """SELECT sum(n) FROM (FROM cells WHERE band < 20 UNION ALL FROM cells WHERE band > 50)
        WHERE band < 55""",
        """SELECT sum(a.n) FROM cells a LEFT JOIN (SELECT DISTINCT sex FROM cells WHERE sex = 'F') b
        ON a.sex = b.sex WHERE coalesce(b.sex, 'none') = 'none'""",
        "SELECT sum(n) FROM cells WHERE n > 5000",
        "SELECT sum(n) FILTER (sex = 'F' AND band = 0), count(*) FILTER (band = 20) FROM cells",
        "SELECT sum(n) FILTER (sex = 'F'), sum(n) FROM cells WHERE band = 0",
        "SELECT sum(n), count(*) FROM cells WHERE band = 20",
        "SELECT sum(n * band), sum(days) FROM cells",
        "SELECT band > 20, sum(n) FROM cells WHERE band > 20 GROUP BY 1",
        "SELECT band >= 40 AS old, sum(days) / sum(n) FROM cells GROUP BY 1 ORDER BY 1",
        "SELECT sum(n) FILTER (WHERE sex = 'F') / sum(n) FROM cells WHERE code IN ('E10', 'I10')",
        "SELECT code, sum(n) AS n FROM cells GROUP BY 1 ORDER BY n DESC LIMIT 3",
        "SELECT code, sum(n) FROM cells GROUP BY 1 HAVING code < 'I' ORDER BY 1",
        "SELECT band, sum(sum(n)) OVER (ORDER BY band) FROM cells GROUP BY 1 ORDER BY 1",
        "SELECT code, sex, sum(n) FROM cells GROUP BY ROLLUP (code, sex) ORDER BY ALL",
        "SELECT DISTINCT code FROM cells WHERE band = 0 ORDER BY 1",
        "SELECT sum(n) / (SELECT sum(n) FROM cells WHERE sex = 'F') FROM cells WHERE sex = 'M'",
        "SELECT sum(n) FROM (SELECT * FROM cells ORDER BY 1, 2, 3, 4 LIMIT 100) WHERE sex = 'F'",
        """WITH t AS (SELECT code, sex, sum(n) AS n FROM cells WHERE band > 0 GROUP BY ALL)
        SELECT code, f.n - m.n FROM t f JOIN t m USING (code)
        WHERE f.sex = 'F' AND m.sex = 'M' ORDER BY 1""",
    ],
)
def test_rows_equal_those_of_duckdb(sql):
    RandomCatalog(VISITS).check_rows(sql)


@pytest.mark.parametrize("noise", ["laplace", "gaussian"])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT code, sex, sum(n) AS x FROM cells WHERE band > 0 GROUP BY ALL ORDER BY ALL",
        "SELECT code, band // 40, sum(n) AS x FROM cells GROUP BY ALL ORDER BY ALL",
        """SELECT code, sex, sum(n) FILTER (band = 0) / sum(n) AS x FROM cells
        GROUP BY ALL ORDER BY ALL""",
    ],
)
def test_intervals_cover_95_percent(sql, noise):
    expected, outcomes = RandomCatalog(VISITS).query_duckdb(sql), []
    for seed in range(80):
        intervals = RandomCatalog(VISITS, 10**9, seed, noise).query(sql).noise_intervals
        for interval, row in zip(intervals, expected, strict=True):
            outcomes.append(interval["x"][0] <= row[-1] <= interval["x"][1])
    assert 0.93 <= np.mean(outcomes) <= 0.98


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(n) FROM cells WHERE code = 'E11'",
        "SELECT sex, sum(n) FROM cells WHERE code LIKE 'J%' GROUP BY 1 ORDER BY 1",
        "SELECT code, sum(n) FROM cells GROUP BY 1 ORDER BY 2 DESC LIMIT 2",
        "SELECT sum(n) FILTER (code = 'E11') / sum(n) FILTER (code = 'I10') FROM cells",
        "SELECT sum(CASE WHEN code = 'E11' THEN n ELSE 0 END) FROM cells",
        "SELECT max(n) FROM (SELECT code, sum(n) AS n FROM cells GROUP BY 1)",
        """SELECT code, sex, sum(n) / sum(sum(n)) OVER (PARTITION BY code) FROM cells
        GROUP BY 1, 2 ORDER BY 1, 2""",
        """SELECT code, sum(n) FILTER (sex = 'F') + sum(n) FILTER (sex = 'M') FROM cells
        GROUP BY 1 ORDER BY 1""",
        """SELECT n / (SELECT sum(n) FROM cells WHERE code = c.code) FROM cells c
        WHERE band = 0 ORDER BY code, sex""",
    ],
)
def test_distinct_patients_add_up_over_disjoint_cells(sql):
    RandomCatalog(PATIENTS).check_rows(sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(n) FROM cells",
        "SELECT sex, sum(n) FROM cells WHERE code IN ('E10', 'E11') GROUP BY 1",
        "SELECT left(code, 1), sum(coalesce(n, 0)::DOUBLE) FROM cells GROUP BY 1",
        "SELECT sum(n * 1) FROM cells WHERE code = 'E11' OR sex = 'F'",
        "SELECT sum(n) FROM (SELECT code, sum(n) AS n FROM cells GROUP BY 1)",
        "SELECT code, sum(sum(n)) OVER () FROM cells GROUP BY 1",
        "SELECT sum(n) FILTER (code = 'E11') + sum(n) FILTER (code = 'I10') FROM cells",
        "SELECT (SELECT sum(n) FROM cells WHERE sex = c.sex) FROM cells c",
        """SELECT sum(n) FROM (SELECT n FROM cells WHERE code = 'E10'
        UNION ALL SELECT n FROM cells WHERE code = 'E11')""",
        """SELECT a.n + b.n FROM cells a JOIN cells b USING (band, sex)
        WHERE a.code = 'E10' AND b.code = 'E11'""",
    ],
)
def test_a_sum_of_distinct_patients_across_conditions_is_refused(sql):
    with pytest.raises(InvalidRequestError, match="distinct patients across code, and"):
        RandomCatalog(PATIENTS).query(sql)


def test_a_patient_can_be_in_two_age_bands_unless_the_catalog_chooses_one():
    with pytest.raises(InvalidRequestError, match="across band, sex,"):
        RandomCatalog(OVERLAPPING).query("SELECT sum(n) FROM cells WHERE code = 'E11'")


def test_a_detected_cutoff_widens_the_interval_of_a_sum():
    result = RandomCatalog(VISITS, cutoff_count=1000).query("SELECT sum(n) AS total FROM cells")
    total = result.rows[0]["total"]
    assert result.intervals == [{"total": (total, total + 2000 * 100_000)}]
    assert result.cutoff_notices[0].startswith("total: biased. About 2,000 patients")


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT count(*) FROM visits", "only the table cells"),
        ("SELECT * FROM read_csv('cells.csv')", "only the table cells"),
        ("SELECT 1", "must read the table cells"),
        ("SELECT age FROM cells", "the columns here are code, band, sex"),
        ("SELECT sum(n) FROM cells WHERE band = $band", "band"),
        ("", "character count of sql"),
    ],
)
def test_invalid_sql_is_refused(sql, message):
    with pytest.raises(InvalidRequestError, match=message):
        RandomCatalog(VISITS).query(sql)


def test_an_estimator_adds_up_the_cells_of_a_computed_key_itself():
    catalog = RandomCatalog(OVERLAPPING, max_rows=1)
    summed = catalog.query("SELECT band >= 60 AS is_old, sum(n) AS n FROM cells GROUP BY 1")
    with pytest.raises(InvalidRequestError, match="Select that key beside the cells"):
        inference.build_table_one(summed, "n", group="is_old")
    cells = catalog.query("SELECT band >= 60 AS is_old, n FROM cells")
    rows = inference.build_table_one(cells, "n", group="is_old").rows
    assert {r["is_old"]: r["estimate"] for r in rows} == {r["is_old"]: r["n"] for r in summed.rows}


def test_a_catalog_has_a_variance_in_place_of_a_deviation():
    sql = VISITS.replace("sum(length_of_stay)", "{}(length_of_stay)")
    assert "days" in map_catalog_columns(compile_catalog(sql.format("variance"))[0].release)
    with pytest.raises(InvalidRequestError, match="For STDDEV, select VARIANCE"):
        map_catalog_columns(compile_catalog(sql.format("stddev"))[0].release)


@pytest.mark.parametrize("suffix", ["HAVING n > 5", "LIMIT 3"])
def test_a_catalog_has_plain_cells(suffix):
    with pytest.raises(InvalidRequestError, match="only the keys and the plain aggregates"):
        map_catalog_columns(compile_catalog(f"{VISITS} {suffix}")[0].release)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(n) FROM cells WHERE code = 'W19'",
        "SELECT code, sum(n) FROM cells WHERE code IN ('W19', 'E11') GROUP BY code",
        "SELECT sum(n) FILTER (band = 65) FROM cells",
        "SELECT code AS c, sum(n) FROM cells GROUP BY c HAVING 'e11' = c",
        "SELECT sum(n) FROM cells WHERE code LIKE 'E11.%'",
        "SELECT sex, sum(n) FROM cells WHERE band > 200 GROUP BY sex",
        "SELECT sum(CASE WHEN code = 'E11' AND band >= 90 THEN n ELSE 0 END) FROM cells",
        "SELECT sum(n) FROM cells WHERE band BETWEEN 25 AND 35",
        "SELECT sum(n) FROM cells WHERE band = 65.0",
        "SELECT sum(n) FROM cells WHERE lower(sex) = 'female'",
        "SELECT sum(n) FROM cells WHERE code = 'E11' OR code LIKE 'W%'",
        "SELECT n * (band > 80)::INT FROM cells",
        "SELECT sum(n) FROM (SELECT left(code, 1) AS chapter, n FROM cells) WHERE chapter = 'W'",
        "SELECT sum(n) FROM cells JOIN (VALUES ('E11'), ('W19')) v(c) ON code = c",
        "SELECT sum(n) FROM cells WHERE NOT band < 90",
        "SELECT sum(n) FROM cells WHERE code IN (SELECT upper(c) FROM (VALUES ('e11.9')) v(c))",
        "SELECT sum(n) FROM cells WHERE sex <> 'male'",
        "SELECT sum(n) FROM cells JOIN (SELECT 'E11.9' AS c UNION ALL SELECT 'I10') ON code = c",
        """SELECT (SELECT sum(n) FROM cells WHERE code = c)
        FROM (SELECT 'E11.9' AS c UNION ALL SELECT 'I10')""",
        """SELECT sum(n) FROM (FROM cells WHERE sex = 'F' UNION ALL FROM cells WHERE sex = 'M')
        WHERE code = 'E11.9'""",
        "SELECT sum(n) FROM (FROM cells WHERE band >= 65) WHERE band <= 69",
        "SELECT sum(n) FILTER (band < 70) FROM cells WHERE band > 64",
    ],
)
def test_a_value_without_a_cell_is_refused(sql):
    with pytest.raises(InvalidRequestError, match="the catalog has no cell whose"):
        RandomCatalog(VISITS).query(sql)


def test_a_subtraction_does_not_hide_overlapping_patients():
    with pytest.raises(InvalidRequestError, match="adds counts of distinct patients"):
        RandomCatalog(PATIENTS).query("SELECT sum(n - 1) FROM cells")


@pytest.mark.parametrize(
    ("sql", "keys"),
    [
        ("SELECT sum(n) AS x FROM cells", "code and band"),
        ("SELECT sum(n) AS x FROM cells WHERE code LIKE 'E1%' AND band = 20", "code"),
        ("SELECT sum(n) AS x FROM cells WHERE code <> 'E11' AND band IN (0, 20)", "code"),
        ("SELECT sum(n) AS x FROM cells GROUP BY code", "band"),
        ("SELECT sum(n) AS x FROM cells GROUP BY left(code, 1), band", "code"),
        ("SELECT n / sum(n) OVER (PARTITION BY band) AS x FROM cells", "code"),
        ("SELECT (SELECT sum(n) FROM cells WHERE code = c.code) AS x FROM cells c", "band"),
        (
            """SELECT sum(a.n) AS x FROM cells a JOIN (FROM cells WHERE band IN (0, 80)) b
            ON a.code = b.code AND a.band = b.band + 20 GROUP BY a.code""",
            "band",
        ),
        ("SELECT sum(n) AS x FROM cells WHERE code LIKE 'E1_' AND band = 20", "code"),
        ("SELECT sum(n) AS x FROM cells WHERE code NOT LIKE 'E11%' AND band = 20", "code"),
        ("SELECT sum(n) AS x FROM cells WHERE code LIKE 'E11%' AND band >= 60", "band"),
        ("SELECT sum(n) AS x FROM cells WHERE code LIKE 'E11%' AND band < 60", ""),
        ("SELECT sum(n) AS x FROM cells WHERE code LIKE 'E11' AND band BETWEEN 20 AND 80", ""),
        ("SELECT sum(n) FILTER (starts_with(code, 'E11')) AS x FROM cells GROUP BY band", ""),
        ("SELECT sum(n) AS x FROM cells GROUP BY code, band", ""),
        ("SELECT sum(n) AS x FROM cells WHERE code IN ('E10', 'E11') GROUP BY band", ""),
        ("SELECT sum(n) FILTER (code = 'E10' OR code = 'E11') AS x FROM cells GROUP BY band", ""),
        ("SELECT sum(CASE WHEN code = 'E11' THEN n ELSE 0 END) AS x FROM cells GROUP BY band", ""),
        ("SELECT sum(n) AS x FROM cells JOIN (VALUES ('E11')) v(c) ON code = c GROUP BY band", ""),
        ("SELECT sum(a.n) AS x FROM cells a JOIN cells USING (code, band) GROUP BY code, band", ""),
    ],
)
def test_a_total_across_keys_that_lack_cells_is_open_above(sql, keys):
    result = RandomCatalog(VISITS, is_open=True).query(sql)
    notices = [text for text in result.cutoff_notices if "only some values" in text]
    assert [f"values of {keys}," in text for text in notices] == [True] * bool(keys)
    assert (result.intervals[0]["x"][1] > result.noise_intervals[0]["x"][1]) == bool(keys)


def test_a_ranking_across_keys_that_lack_cells_has_a_notice():
    sql = "SELECT code, sum(n) AS x FROM cells WHERE band = 0 GROUP BY 1 ORDER BY x DESC LIMIT 2"
    result = RandomCatalog(VISITS, is_open=True).query(sql)
    assert result.cutoff_notices[-1].startswith("The choice and order of rows: may be biased")


def test_the_interval_of_a_patient_count_covers_those_who_were_cut_off():
    catalog = RandomCatalog(PATIENTS, cutoff_count=100)
    result = catalog.query("SELECT sum(n) AS x, sum(2 * n) AS y FROM cells WHERE code = 'E11'")
    x, y = result.rows[0].values()
    assert result.intervals[0]["x"] == (x, x + 200)
    # In a weighted sum, each of 200 patients can be missing from each of the 15 cells.
    assert result.intervals[0]["y"] == (y, y + 2 * 200 * 15)


@pytest.mark.parametrize("schema_name", ["visits", "omop"])
def test_the_starter_catalog_counts_the_patients_with_too_many_conditions(schema_name):
    release = compile_starter_catalog(schema_name)[0]
    assert [item.affected_columns for item in release.cutoff_components] == [("n",)]


def compile_starter_catalog(schema_name):
    text = (files("riverbend.library") / schema_name / "conditions.toml").read_text()
    draft = load_request_draft(tomllib.loads(text) | {"datasets": [f"a/{schema_name}"]})
    schema = load_schema(schema_name)
    release = compile_statistic(draft.statistic, schema).release
    return release, analyze_catalog_keys(draft.statistic, release.tables[0], [schema])


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT * FROM cells WHERE condition = 'E11'
        UNION ALL SELECT * FROM cells WHERE condition IN ('I10', 'I11')""",
        "FROM cells WHERE condition LIKE 'E1%' UNION ALL FROM cells WHERE sex = 'F'",
        "SELECT * FROM cells JOIN (VALUES ('E11'), ('I10'), ('J45')) v(c) ON condition = c",
    ],
)
def test_the_limit_on_rows_applies_to_the_selected_cells(sql):
    release, keys = compile_starter_catalog("visits")
    assert compile_cell_query(sql, release, keys).release.columns
    with pytest.raises(InvalidRequestError, match="more than 250000 rows"):
        compile_cell_query("SELECT n FROM cells UNION ALL SELECT n FROM cells", release, keys)


def test_a_sum_allows_for_every_cell_if_only_the_row_limit_keeps_a_patient_in_one():
    catalog = RandomCatalog(OVERLAPPING, cutoff_count=100, max_rows=1)
    result = catalog.query("SELECT sum(n) AS x, count(*) AS cell_count FROM cells")
    total, cell_count = result.rows[0].values()
    assert result.intervals[0]["x"][1] == total + 200 * cell_count


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) AS x FROM cells",
        "SELECT count(DISTINCT code) AS x FROM cells WHERE band = 20",
        "SELECT count(*) AS x FROM (SELECT code, sum(n) FROM cells GROUP BY 1)",
        "SELECT count(*) OVER (PARTITION BY sex) AS x FROM cells",
    ],
)
def test_a_count_of_cells_is_exact_if_noise_hides_their_patients(sql):
    catalog = RandomCatalog(VISITS, epsilon=10**6)
    catalog.check_rows(sql)
    result = catalog.query(sql)
    assert result.intervals[0].get("x") in (None, (result.rows[0]["x"],) * 2)
