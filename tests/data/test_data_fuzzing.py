import json
import os
import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("target", "case_count"),
    [("schema", 400), ("snapshot", 1000), ("tables", 500), ("import", 300)],
)
def test_mutated_file_is_read_or_refused(pytestconfig, tmp_path, target, case_count):
    process = subprocess.run(
        [sys.executable, "-m", "tests.data.fuzzing", target, "0", str(case_count), tmp_path],
        cwd=pytestconfig.rootpath,
        # Each thread's stack and buffers count toward the memory limit.
        env=os.environ | {"OMP_NUM_THREADS": "1"},
        capture_output=True,
        text=True,
    )
    assert process.returncode == 0, process.stderr[process.stderr.rfind("\nseed ") :]
    outcomes = json.loads(process.stdout)
    assert min(outcomes["accepted"], outcomes["refused"]) > case_count // 20
