"""Runs R code with the package of r/ installed."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def run_r(tmp_path_factory):
    """A function that runs an R script, and returns its standard output."""
    probe = ["Rscript", "-e", "library(reticulate); library(knitr)"]
    if not shutil.which("Rscript") or subprocess.run(probe, capture_output=True).returncode:
        report = pytest.fail if os.environ.get("RIVERBEND_REQUIRES_R") else pytest.skip
        report("needs R with reticulate and knitr")
    directory = tmp_path_factory.mktemp("r")
    subprocess.run(["R", "CMD", "INSTALL", "-l", directory, ROOT / "r"], check=True)
    environment = os.environ | {
        "R_LIBS": str(directory),
        "RETICULATE_PYTHON": sys.executable,
        "LC_ALL": "C.UTF-8",
    }

    def run_script(code, **variables):
        (path := directory / "script.R").write_text(f"library(riverbend)\n{code}", "utf-8")
        process = subprocess.run(
            ["Rscript", path],
            env=environment | {name: str(value) for name, value in variables.items()},
            cwd=directory,
            capture_output=True,
            encoding="utf-8",
        )
        assert process.returncode == 0, process.stderr
        return process.stdout

    return run_script
