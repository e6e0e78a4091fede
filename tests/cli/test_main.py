import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from riverbend.cli.main import COMMANDS, create_app

HEAVY_MODULES = {"aiohttp", "duckdb", "numpy", "opendp", "pyarrow", "pydantic", "sqlglot"}


def list_imports(*arguments):
    command = [sys.executable, "-X", "importtime", "-m", "riverbend", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    return set(re.findall(r"\| +([\w.]+)$", result.stderr, re.MULTILINE))


def list_commands(name):
    command = create_app(name).commands[name]
    return [f"{name} {child}" for child in getattr(command, "commands", [])] or [name]


def test_help_imports_no_command():
    modules = list_imports("--help")
    assert "click" in modules
    assert not modules & {"asyncio", "cryptography", "rich", *HEAVY_MODULES}


@pytest.mark.parametrize("name", ["run", "request", "dataset", "cluster", "node"])
def test_commands_import_no_compute_library_before_they_need_it(name):
    assert not list_imports(name, "--help") & HEAVY_MODULES


def test_run_commands_import_the_client_only_after_they_have_forked():
    assert not list_imports("run", "--help") & {"asyncio", "cryptography"}


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_has_help_and_is_in_the_manual(cli, name):
    manual = (Path(__file__).parents[2] / "docs" / "cli.md").read_text()
    for command in list_commands(name):
        help_text = " ".join(cli.run(*command.split(), "--help").stdout.split())
        assert f"Usage: riverbend {command}" in help_text
        assert 'default: ""' not in help_text
        assert re.search(rf"^\| `{command}[ `]", manual, re.MULTILINE), command


@pytest.mark.parametrize("name", COMMANDS)
def test_help_truncates_no_summary(cli, name):
    assert not re.search(r"[a-z,]\.\.\.$", cli.run(name, "--help").stdout, re.MULTILINE)


def test_unreadable_profile_gives_one_line(cli, tmp_path):
    path = tmp_path / "\x1b[31m.toml"
    outcome = cli.run("dataset", "list", "--profile", path, expected_exit_code=3)
    assert outcome.stderr.startswith("error: cannot read ")
    assert outcome.stderr.rstrip("\n").isprintable()
    assert not outcome.stdout


def test_missing_profile_names_the_option_and_its_variable(cli):
    assert "--profile" in cli.run("run", "list", expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("signal_number", "exit_code"), [(signal.SIGINT, 130), (signal.SIGTERM, 143)]
)
def test_a_signal_ends_a_command_with_its_exit_code(tmp_path, signal_number, exit_code):
    profile_path = tmp_path / "profile.toml"
    os.mkfifo(profile_path)
    process = subprocess.Popen(
        [sys.executable, "-m", "riverbend", "run", "list", "--profile", profile_path],
        stderr=subprocess.PIPE,
        # A background job inherits an ignored SIGINT.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    # This returns once the command has opened the profile, and blocks its read until the close.
    with profile_path.open("w"):
        process.send_signal(signal_number)
    assert b"Traceback" not in process.communicate()[1]
    assert process.returncode == exit_code
