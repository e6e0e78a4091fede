"""Executes the examples of the researchers', data owners' and audit guides as they are written."""

import csv
import os
import re
import subprocess
import sys
from decimal import Decimal
from pathlib import Path

import pytest

from tests.console.studies import approve_study, run_study, submit_study

DOCS = Path(__file__).parents[2] / "docs"


class Guide:
    """Runs a page's code blocks in order, in a directory where `net` is the cluster."""

    def __init__(self, name, directory):
        self._blocks = re.findall(r"```(sh|python|toml)\n(.*?)```", (DOCS / name).read_text(), re.S)
        self._directory = directory
        self._exports = ""

    def run_blocks(self, count=None, **placeholders):
        """Return the output of the next count blocks, by default of all that remain."""
        blocks = self._blocks[:count]
        del self._blocks[:count]
        return "".join(self._run_block(*block, placeholders) for block in blocks)

    def _run_block(self, language, code, placeholders):
        if language == "toml":
            (self._directory / "study.toml").write_text(code)
            return ""
        code = re.sub(r"\b[A-Z_]+\b", lambda word: str(placeholders.get(word[0], word[0])), code)
        command = [sys.executable, "-c", code]
        if language == "sh":
            command = ["sh", "-ec", self._exports + code]
            self._exports += "".join(re.findall(r"^export .*\n", code, re.M))
        path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
        process = subprocess.run(
            command,
            cwd=self._directory,
            env=os.environ | {"PATH": path},
            capture_output=True,
            text=True,
        )
        assert process.returncode == 0, process.stderr
        return process.stdout


@pytest.fixture
def cluster(create_cluster, tmp_path):
    cluster = create_cluster(budget=10)
    (tmp_path / "net").symlink_to(cluster.directory)
    return cluster


def test_researchers_guide(cluster, tmp_path):
    guide = Guide("researchers.md", tmp_path)
    assert "The request is valid" in guide.run_blocks(2)
    with cluster.connect("rika") as rika:
        (request,) = rika.list_requests()
    approve_study(cluster, request)
    assert "Verified" in guide.run_blocks(REQUEST_ID=request.id[:8])
    rows = csv.DictReader((tmp_path / "stays.csv").read_text().splitlines())
    assert [row["sex"] for row in rows] == ["F", "M", "U"]
    assert (tmp_path / "stays.png").read_bytes().startswith(b"\x89PNG")


def test_data_owners_guide(cluster, tmp_path):
    guide = Guide("data-owners.md", tmp_path)
    other_request = submit_study(cluster, max_runs=50)
    request = submit_study(cluster, purpose="Zero\u200bwidth [red]markup[/red]")
    output = guide.run_blocks(1, REQUEST_ID=request.id[:8], OTHER_REQUEST_ID=other_request.id)
    assert "-max_runs: 50" in output and "No ethics approval yet" in output
    assert "Zero\\u200bwidth [red]markup[/red]" in output
    result = run_study(cluster, approve_study(cluster, request, cluster.hospitals[1:]))
    with cluster.connect("hospital-01-owner-1") as owner:
        (debit,) = owner.list_debits(cluster.datasets[0])
        output = guide.run_blocks(REQUEST_ID=request.id, POSITION=debit.position)
        assert owner.get_budget(cluster.datasets[0]).researcher_cap == Decimal(2)
    assert re.search(rf"count: .*\n-+\n +{result.partials['hospital-01'][0]}\n", output)
    assert "was revoked" in output and "Verified" in output


def test_audit_guide(cluster, tmp_path):
    result = run_study(cluster, approve_study(cluster, submit_study(cluster)))
    assert Guide("audit.md", tmp_path).run_blocks(RUN_ID=result.run.id).count("Verified") == 2
    path = tmp_path / "ledger.jsonl"
    path.write_text(path.read_text().replace('"researcher": "rika"', '"researcher": "other"'))
    arguments = ["audit", "verify", path, "--ca-certificate", tmp_path / "net/authority/ca.pem"]
    process = subprocess.run(
        [sys.executable, "-m", "riverbend", *arguments], capture_output=True, text=True
    )
    with cluster.connect("hospital-01-owner-1") as owner:
        (debit,) = owner.list_debits(cluster.datasets[0])
    assert (process.returncode, process.stdout) == (1, "")
    assert f"failed at position {debit.position} " in process.stderr
