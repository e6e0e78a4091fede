"""A process exits with its own exit code, after its output has been written."""

import os
import subprocess
import sys

import pytest

# The C exit handler extends the time between the interpreter's finalization and the process's end.
LATE_EVENT_SCRIPT = """
import asyncio, ctypes, sys, riverbend

async def schedule_late_event():
    asyncio.get_running_loop().call_later(0.7, int)

with riverbend.connect(sys.argv[1]) as client:
    client.list_datasets()
    client.run_coroutine(schedule_late_event())
library = ctypes.CDLL(None)
library.__cxa_atexit(library.sleep, ctypes.c_void_p(1), None)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="the script calls __cxa_atexit")
def test_event_after_finalization_does_not_crash_the_process(cluster):
    command = [sys.executable, "-c", LATE_EVENT_SCRIPT, cluster.get_profile_path("rika")]
    process = subprocess.run(command, capture_output=True, text=True)
    assert (process.returncode, process.stderr) == (0, "")


def test_command_with_a_child_prints_the_result_of_the_python_api(cluster):
    request = {"title": "x", "purpose": "x", "datasets": cluster.datasets[:1], "epsilon": 1}
    request |= {"max_runs": 1, "max_rows_per_patient": 1}
    request |= {"sql": "SELECT lower(sex) AS label, AVG(age) AS age FROM visits GROUP BY sex"}
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        request_id = owner.approve_request(rika.submit_request(request).id).id
        command = [sys.executable, "-m", "riverbend", "run", "submit", request_id, "--format=csv"]
        command += ["--profile", cluster.get_profile_path("rika")]
        process = subprocess.run(command, capture_output=True, text=True, check=True)
        assert process.stdout == rika.wait_for_result(rika.list_runs()[0].id).to_csv()


HANDLER_SCRIPT = """
import atexit, sys
from riverbend.cli import main

def run_command(arguments):
    atexit.register(print, "from the handler", end="")
    sys.exit(5)

main.run_command = run_command
main.main()
"""


def test_exit_runs_handlers_flushes_and_keeps_the_exit_code():
    command = [sys.executable, "-c", HANDLER_SCRIPT]
    environment = os.environ | {"PYTHONUNBUFFERED": ""}
    process = subprocess.run(command, capture_output=True, text=True, env=environment)
    assert (process.returncode, process.stdout, process.stderr) == (5, "from the handler", "")


@pytest.mark.skipif(sys.platform != "linux", reason="the test writes to /dev/full")
@pytest.mark.parametrize("output_format", ["table", "json", "csv"])
def test_full_disk_is_a_failure(cluster, output_format):
    command = [sys.executable, "-m", "riverbend", "dataset", "list", "--format", output_format]
    environment = os.environ | {
        "PYTHONUNBUFFERED": "",
        "RIVERBEND_PROFILE": str(cluster.get_profile_path("rika")),
    }
    with open("/dev/full", "w") as output:
        process = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, env=environment)
    assert process.returncode != 0
    assert b"error: [Errno 28]" in process.stderr
