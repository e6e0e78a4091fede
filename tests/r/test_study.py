"""The study in study/, as a notebook and as R Markdown, against estimators on the pooled rows."""

import ast
import json
import re
import shutil
from decimal import Decimal

import duckdb
import lifelines
import numpy as np
import pyarrow as pa
import pytest
import statsmodels.api as sm

from riverbend import inference
from riverbend.cohorts.conversion import convert_cohort
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.model.schema import load_schema
from tests.r.conftest import ROOT

SCHEMA, ROW_COUNT, SEEDS = load_schema("omop"), 100_000, range(4)
STUDY_DIRECTORY = ROOT / "study"
# With Laplace noise at this epsilon, noise is negligible.
EPSILON = 200_000


@pytest.fixture(scope="module")
def cluster(create_module_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("snapshots")
    ids = [create_synthetic_snapshot(SCHEMA, ROW_COUNT, seed, directory) for seed in SEEDS]
    return create_module_cluster(
        hospital_count=len(ids),
        schema=SCHEMA,
        snapshot_paths=[str(directory / item) for item in ids],
        budget=1_000_000,
    )


@pytest.fixture
def study_directory(cluster, tmp_path):
    directory = tmp_path / "study"
    shutil.copytree(STUDY_DIRECTORY, directory, ignore=shutil.ignore_patterns("net"))
    (directory / "net").symlink_to(cluster.directory)
    for path in directory.glob("*.toml"):
        pattern = 'epsilon = .*\nnoise = "gaussian"'
        path.write_text(re.sub(pattern, f"epsilon = {EPSILON}", path.read_text()))
    return directory


def load_pooled_patients():
    """Return the rows of patients.sql at all hospitals, by DuckDB."""
    cohort = convert_cohort(STUDY_DIRECTORY / "new_users.json", "synthetic")
    parts = []
    for seed in SEEDS:
        with duckdb.connect(config={"threads": 1}) as database:
            for name in ("person", "observation_period", "drug_exposure", "visit_occurrence"):
                batches = generate_batches(SCHEMA, ROW_COUNT, seed, table=name)
                database.from_arrow(pa.Table.from_batches(batches)).create(name)
            database.sql("ALTER TABLE drug_exposure ALTER days_supply TYPE INTEGER")
            database.sql(cohort.sql).create("new_users")
            database.sql((STUDY_DIRECTORY / "patients.sql").read_text()).create("patients")
            sql = """SELECT *, admission_day - start_day AS admission, end_day - start_day AS stay
                     FROM patients"""
            parts.append(database.sql(sql).to_arrow_table())
    return pa.concat_tables(parts).to_pandas()


def execute_notebook(path):
    """Run the code cells, render each last expression as a notebook does, and return the names."""
    namespace = {}
    for cell in json.loads(path.read_text())["cells"]:
        if cell["cell_type"] == "code":
            *statements, last = ast.parse("".join(cell["source"])).body
            exec(compile(ast.Module(statements, []), cell["id"], "exec"), namespace)
            value = eval(compile(ast.Expression(last.value), cell["id"], "eval"), namespace)
            renderers = (getattr(value, f"_repr_{kind}_", None) for kind in ("png", "html"))
            assert value is None or isinstance(value, dict) or next(filter(None, renderers))()
    return namespace


def test_the_notebook_equals_the_estimators_on_pooled_rows(study_directory, monkeypatch):
    monkeypatch.chdir(study_directory)
    names, patients = execute_notebook(study_directory / "study.ipynb"), load_pooled_patients()
    names["rika"].close()
    rates = inference.estimate_rate(names["incidence"]).rows
    curves = inference.estimate_survival(names["life_table"]).rows
    for index, (is_treated, group) in enumerate(patients.groupby("glipizide")):
        counts = names["characteristics"].rows[index]
        assert (counts["patients"], counts["women"]) == (len(group), group.female.sum())
        days, has_event = np.fmin(group.admission, group.stay), group.admission <= group.stay
        rate = (has_event & (days <= 365)).sum() / (days.clip(0, 365).sum() / 365)
        assert rates[index]["estimate"] == pytest.approx(rate, rel=1e-3)
        curve = lifelines.KaplanMeierFitter().fit(days // 60, has_event)
        actual = [row["estimate"] for row in curves if row["glipizide"] == is_treated]
        assert actual == pytest.approx(list(curve.predict(range(12))), abs=1e-6)

    treated, admitted = patients.glipizide.astype(float), (patients.admission <= 365).astype(float)
    covariates = sm.add_constant(patients[["age", "female", "prior_admission"]].astype(float))
    weights = abs(treated - sm.Logit(treated, covariates).fit(disp=False).predict())
    expected = sm.WLS(admitted, sm.add_constant(treated), weights).fit(cov_type="HC0")
    actual = [names["comparison"].differences[name] for name in ("estimate", "low", "high")]
    interval = expected.conf_int().loc["glipizide"]
    assert actual == pytest.approx([expected.params["glipizide"], *interval], abs=5e-5)
    *hospitals, pooled, random_effects = names["heterogeneity"].rows
    assert len(hospitals) == len(SEEDS)
    assert random_effects["low"] < pooled["estimate"] < random_effects["high"]


def test_the_r_markdown_document_gives_the_same_study(run_r, cluster, study_directory):
    code = (
        'setwd(Sys.getenv("STUDY")); knitr::opts_chunk$set(error = FALSE); knitr::knit("study.Rmd")'
    )
    run_r(code, STUDY=study_directory)
    text = (study_directory / "study.md").read_text()
    with cluster.connect("rika") as rika:
        # Whichever document runs second reads the first one's results.
        assert [item.run_count for item in rika.list_requests()] == [1] * 4
        comparison = rika.get_fit(rika.list_runs()[0].id)
    heterogeneity = inference.estimate_heterogeneity(comparison.ratios_by_hospital)
    for line in (*repr(heterogeneity).splitlines(), comparison.request_id, "Log-rank test"):
        assert line.rstrip() in text
    assert len(list((study_directory / "figure").glob("*.png"))) == 2


def test_the_shipped_requests_take_at_most_2_percent_of_a_year(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, schema=SCHEMA, budget=10, policy_preset="consortium")
    directory = tmp_path / "study"
    shutil.copytree(STUDY_DIRECTORY, directory, ignore=shutil.ignore_patterns("net"))
    for path in directory.glob("*.toml"):
        path.write_text(re.sub(r', "hospital-0[2-4]/omop"', "", path.read_text()))
    with cluster.connect("rika") as rika:
        study = rika.check_study(directory)
    assert len(study.requests) == 4 and not any(item.warnings for item in study.requests.values())
    assert study.is_affordable and Decimal("0.19") < study.costs[0].max_charge <= Decimal("0.2")
