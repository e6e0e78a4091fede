"""The shipped study, as a notebook and as R Markdown."""

import re
import shutil
import subprocess
import sys

import nbformat
import pytest

from riverbend.model.schema import load_schema
from tests.r.conftest import ROOT


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    row_count = int(re.search(r"--rows (\d+)", (ROOT / "study/study.Rmd").read_text())[1])
    return create_module_cluster(schema=load_schema("omop"), total_rows=row_count, budget=10)


@pytest.fixture
def study_directory(cluster, tmp_path):
    directory = tmp_path / "study"
    shutil.copytree(ROOT / "study", directory, ignore=shutil.ignore_patterns("net"))
    (directory / "net").symlink_to(cluster.directory)
    return directory


def assert_study_outcome(cluster, html):
    """Whichever document runs second reads the first one's results, and spends nothing."""
    with cluster.connect("rika") as rika, cluster.connect("hospital-02-owner-1") as data_owner:
        fit = rika.get_fit(rika.list_runs()[0].id)
        assert 1.999 < data_owner.get_budget("hospital-02/omop").spent <= 2
    assert len(fit.contributors) == 3
    # The generator assigns the drugs at random.
    assert abs(fit.coefficients["drug[glipizide]"]) < 7 * fit.standard_errors["drug[glipizide]"] < 1
    assert fit.coefficients["prior_admission"] > 0
    for text in ("admitted_before", "Log-rank test", "Hazard ratios", fit.request_id):
        assert text in html
    assert html.count("image/png") == 2


def test_the_notebook_runs(cluster, study_directory):
    command = [sys.executable, "-c", "from nbclient.cli import main; main()"]
    subprocess.run([*command, "--inplace", study_directory / "study.ipynb"], check=True)
    cells = nbformat.read(study_directory / "study.ipynb", 4).cells
    assert_study_outcome(cluster, str([cell.get("outputs") for cell in cells]))


def test_the_r_markdown_document_runs(run_r, cluster, study_directory):
    run_r('rmarkdown::render(Sys.getenv("DOCUMENT"))', DOCUMENT=study_directory / "study.Rmd")
    html = (study_directory / "study.html").read_text()
    assert_study_outcome(cluster, html[html.index("<body>") :])
