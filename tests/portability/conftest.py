"""Builds the client's wheel, and unpacks it for the tests."""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def wheel_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wheel")
    ignored = shutil.ignore_patterns("__pycache__", "*.egg-info")
    shutil.copytree(ROOT / "src", directory / "src", ignore=ignored)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, directory)
    command = [sys.executable, "-m", "pip", "wheel", "--no-deps", "--no-build-isolation", "."]
    subprocess.run([*command, "--no-index", "--quiet"], cwd=directory, check=True)
    (path,) = directory.glob("*.whl")
    return path


@pytest.fixture(scope="session")
def client_environment(wheel_path):
    """The environment of a process that imports riverbend from the wheel."""
    with zipfile.ZipFile(wheel_path) as archive:
        archive.extractall(directory := wheel_path.with_name("site-packages"))
    return os.environ | {"PYTHONPATH": str(directory)}
