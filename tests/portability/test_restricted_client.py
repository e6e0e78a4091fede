"""The client and the console work without LLVM and without Linux's modules."""

import email
import json
import subprocess
import sys
import urllib.request
import zipfile
from pathlib import Path

import msgspec
import pytest
from packaging.requirements import Requirement

from riverbend.cli.main import NODE_COMMANDS

CLIENT_COMMAND = [sys.executable, "-P", str(Path(__file__).with_name("restricted_client.py"))]
FIRST_KEY = 900_000_000_000_207_007
REQUEST_TEXT = f'''
title = "Stays by age"
purpose = "A key that no double equals, and functions of doubles"
datasets = ["hospital-01/visits"]
epsilon = 1
max_runs = 5
max_rows_per_patient = 1
sql = """
SELECT {FIRST_KEY} + age // 40 AS code, count(*) AS stays, round(ln(count(*)), 3) AS logarithm,
    CASE WHEN count(*) > 5 THEN count(*) ELSE 0 END / sum(count(*)) OVER () AS share,
    rank() OVER (ORDER BY count(*)) AS position
FROM visits WHERE age < 80 GROUP BY 1 ORDER BY 1
"""
'''


@pytest.fixture
def run_client(client_environment):
    def run_command(*arguments, expected_exit_code=0):
        command = [*CLIENT_COMMAND, *map(str, arguments)]
        process = subprocess.run(command, capture_output=True, text=True, env=client_environment)
        assert process.returncode == expected_exit_code, process.stderr
        return process

    return run_command


@pytest.fixture
def read_json(run_client):
    return lambda *arguments: json.loads(run_client(*arguments, "--format", "json").stdout)


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1, keeps_results=True)


@pytest.fixture
def request_path(tmp_path):
    (path := tmp_path / "request.toml").write_text(REQUEST_TEXT)
    return path


def test_the_wheel_is_pure_and_only_linux_needs_llvm(wheel_path):
    assert wheel_path.name.endswith("-py3-none-any.whl")
    with zipfile.ZipFile(wheel_path) as archive:
        assert not [name for name in archive.namelist() if name.endswith((".so", ".o"))]
        (metadata_name,) = (name for name in archive.namelist() if name.endswith("/METADATA"))
        metadata = email.message_from_bytes(archive.read(metadata_name))
    requirements = list(map(Requirement, metadata.get_all("Requires-Dist")))
    for platform in ("win32", "darwin"):
        environment = {"sys_platform": platform, "platform_machine": "arm64", "extra": ""}
        names = {r.name for r in requirements if not r.marker or r.marker.evaluate(environment)}
        assert "numpy-quaddtype" in names and not names & {"llvmlite", "uvloop"}


def test_every_client_module_imports_from_the_wheel(run_client, client_environment):
    paths = run_client("--import-all").stdout.splitlines()
    assert len(paths) > 200
    assert all(path.startswith(client_environment["PYTHONPATH"]) for path in paths)


@pytest.mark.parametrize("name", NODE_COMMANDS)
def test_a_node_command_names_what_is_missing(run_client, name):
    error = run_client(name, "--help", expected_exit_code=3).stderr
    assert error.startswith(f"error: `riverbend {name}` requires Linux and llvmlite")


def test_a_study_gives_the_result_of_the_full_installation(
    run_client, read_json, cluster, request_path, tmp_path
):
    authority, profile = cluster.directory / "authority", cluster.get_profile_path("laptop")
    run_client(
        "certificate", "request", "laptop", "--role", "researcher", "--output-directory", tmp_path
    )
    signing_options = ["--authority", authority, "--role", "researcher"]
    run_client("certificate", "sign", tmp_path / "laptop.csr", *signing_options)
    options = [f"--hub={item.address}" for item in cluster.load_node_config("hub-1").members]
    options += ["--certificate", tmp_path / "laptop.pem", "--ca-certificate", authority / "ca.pem"]
    run_client("profile", "init", profile, *options)

    request_id = read_json("request", "submit", request_path, "--profile", profile)["id"]
    owner_profile = cluster.get_profile_path("hospital-01-owner-1")
    run_client("request", "approve", request_id, "--profile", owner_profile)
    run_client("request", "wait", request_id, "--profile", profile)
    result = read_json("run", "submit", request_id, "--profile", profile)

    assert [row["code"] for row in result["rows"]] == [FIRST_KEY, FIRST_KEY + 1]
    with cluster.connect("laptop") as client:
        expected = client.wait_for_result(client.list_runs()[0].id)
    assert result["rows"] == expected.rows
    assert result["intervals"] == json.loads(msgspec.json.encode(expected.intervals))
    export_path = tmp_path / "ledger.jsonl"
    run_client("audit", "export", "--output", export_path, "--profile", owner_profile)
    run_client("audit", "verify", export_path, "--ca-certificate", authority / "ca.pem")


def test_a_dry_run_counts_what_the_full_installation_counts(read_json, cluster, request_path):
    profile = cluster.get_profile_path("rika")
    dry_run = read_json("request", "dry-run", request_path, "--profile", profile)
    with cluster.connect("rika") as client:
        expected = client.dry_run(request_path)
    expected_counts = [item.affected_count for item in expected.cutoffs]
    assert [item["affected_count"] for item in dry_run["cutoffs"]] == expected_counts
    assert any(expected_counts)


@pytest.mark.parametrize(
    ("name", "pages"),
    [
        ("rika", ["requests", "runs", "datasets", "new", "library"]),
        ("hospital-01-owner-1", ["inbox", "budget", "ledger", "export"]),
    ],
)
def test_the_console_serves_its_pages(client_environment, cluster, name, pages):
    arguments = ["console", "--no-browser", "--profile", cluster.get_profile_path(name)]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with subprocess.Popen(
        [*CLIENT_COMMAND, *arguments], stdout=subprocess.PIPE, env=client_environment
    ) as process:
        try:
            url = process.stdout.readline().decode().strip().rstrip("/")
            for page in pages:
                with opener.open(f"{url}/{page}") as response:
                    assert response.status == 200
        finally:
            process.terminate()
