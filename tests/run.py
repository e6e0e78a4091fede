"""Runs all passes of the tests: `python -m tests.run [PYTEST_ARGUMENT...]`.

On a large machine the tests that only compute run beside the others. They have the idle scheduling
policy, so they fill the cores that the others leave, and delay none of them.
"""

import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

import pytest

CORE_COUNT = len(os.sched_getaffinity(0))
MIN_CONCURRENT_CORE_COUNT = 16
# A test with the idle policy can wait for a core until the other passes end.
IDLE_TIMEOUT_SECONDS = 1800


def run_pass(name, worker_count, is_idle=False):
    """Return pytest's exit code, and print its output in one piece."""
    command = ["chrt", "--idle", "0"] if is_idle else []
    command += [sys.executable, "-m", "pytest", "-q", "-rfEs", f"--pass-name={name}"]
    command += [f"--numprocesses={worker_count}", "--no-loadscope-reorder", *sys.argv[1:]]
    command += [f"--timeout={IDLE_TIMEOUT_SECONDS}"] if is_idle else []
    # Each process would otherwise start a busy-waiting thread for every core.
    environment = {"OPENBLAS_NUM_THREADS": "1"} | os.environ
    print(f"Starting the {name} tests", flush=True)
    with tempfile.TemporaryFile() as output:
        process = subprocess.run(command, env=environment, stdout=output, stderr=subprocess.STDOUT)
        output.seek(0)
        print(f"The {name} tests:\n{output.read().decode(errors='replace')}", flush=True)
    return process.returncode


def run_passes():
    if CORE_COUNT < MIN_CONCURRENT_CORE_COUNT:
        passes = [("computing", CORE_COUNT), ("processes", CORE_COUNT), ("timed", 0)]
        return {run_pass(*arguments) for arguments in passes}
    core_count = min(CORE_COUNT, 32)
    with ThreadPoolExecutor(1) as executor:
        computing = executor.submit(run_pass, "computing", core_count * 3 // 4, is_idle=True)
        exit_codes = {run_pass("timed", core_count * 3 // 16)}
        return exit_codes | {run_pass("processes", core_count * 3 // 4), computing.result()}


if __name__ == "__main__":
    # The arguments may select no test of some passes.
    sys.exit(run_passes() - {pytest.ExitCode.NO_TESTS_COLLECTED} != {pytest.ExitCode.OK})
