"""A short campaign of each fuzzer. `python -m tests.fuzz` runs longer ones."""

import json
import os
import subprocess
import sys
import typing

import pytest

from riverbend.hub.state.commands import HubCommand
from riverbend.owner.state.commands import OwnerCommand

COMMAND_TYPES = {"hub_state": HubCommand, "owner_state": OwnerCommand}


@pytest.mark.parametrize(
    ("target", "case_count"),
    [
        ("frames", 3000),
        ("hub_state", 150),
        ("owner_state", 150),
        ("releases", 1500),
        ("sql", 1500),
        ("files", 1000),
        ("exports", 1500),
        ("cluster", 2500),
    ],
)
def test_input_is_accepted_or_refused(pytestconfig, tmp_path, target, case_count):
    process = subprocess.run(
        [sys.executable, "-m", "tests.fuzz", target, "0", str(case_count), tmp_path],
        cwd=pytestconfig.rootpath,
        # Each thread's stack and buffers count toward the memory limit.
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stderr
    outcomes = json.loads(process.stdout)
    assert min(outcomes["accepted"], outcomes["refused"]) > case_count // 20
    assert {item.__name__ for item in typing.get_args(COMMAND_TYPES.get(target))} <= outcomes.keys()
