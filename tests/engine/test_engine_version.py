"""The engine's version, which keeps one noise from meeting two different exact values."""

import math
import shutil
from pathlib import Path

import pytest

import riverbend
from riverbend.engine import version


@pytest.mark.parametrize("name", ["engine/executor.py", "privacy/sampler.py", "query/compiler.py"])
def test_the_version_follows_the_sources_and_not_their_location(name, tmp_path, monkeypatch):
    root = shutil.copytree(Path(riverbend.__file__).parent, tmp_path / "riverbend")
    monkeypatch.setattr(version, "__file__", root / "engine" / "version.py")
    assert version._compute_engine_version() == version.ENGINE_VERSION
    with (root / name).open("a") as file:
        file.write("\n")
    assert version._compute_engine_version() != version.ENGINE_VERSION


@pytest.mark.parametrize("name", ["exp", "log", "pow"])
def test_the_version_follows_the_rounding_of_the_c_library(name, monkeypatch):
    function = getattr(math, name)

    def round_one_result_up(value, *arguments):
        result = function(value, *arguments)
        return math.nextafter(result, math.inf) if value == 2 else result

    monkeypatch.setattr(math, name, round_one_result_up)
    assert version._compute_engine_version() != version.ENGINE_VERSION
