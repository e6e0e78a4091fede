"""The engine's version, which keeps one noise from meeting two different exact values."""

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
