"""Repeats the kernel and damage tests under AddressSanitizer and UndefinedBehaviorSanitizer."""

import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from tests.engine.cases import ROOT

LOADER = """
import importlib.util, sys
import riverbend.engine
spec = importlib.util.spec_from_file_location("riverbend.engine._kernels", sys.argv[1])
kernels = sys.modules[spec.name] = riverbend.engine._kernels = importlib.util.module_from_spec(spec)
"""
# The buffer is shorter than the memoryview claims, which no length check can see.
OVERFLOW = """
import ctypes
library = ctypes.CDLL(None)
library.malloc.restype = ctypes.c_void_p
buffer = (ctypes.c_char * 9000).from_address(library.malloc(1000))
kernels.sum_values(kernels.map_vector(memoryview(buffer), 0, 8000, 8))
"""


def find_library(name):
    return subprocess.check_output(["gcc", f"-print-file-name={name}"], text=True).strip()


@pytest.mark.timeout(1800)
def test_kernels_under_sanitizers(tmp_path):
    if not shutil.which("gcc") or not Path(find_library("libasan.so")).is_absolute():
        pytest.skip("GCC with AddressSanitizer is not installed")
    library = tmp_path / "_kernels.so"
    flags = "-std=gnu11 -O1 -g1 -shared -fPIC -fno-strict-aliasing"
    flags += " -fsanitize=address,undefined -fno-sanitize-recover"
    sources = sorted(ROOT.glob("src/riverbend/engine/native/*.c"))
    gcc = ["gcc", *flags.split(), f"-I{sysconfig.get_path('include')}"]
    compilers = [subprocess.Popen([*gcc, "-c", source], cwd=tmp_path) for source in sources]
    assert [compiler.wait() for compiler in compilers] == [0] * len(sources)
    subprocess.run([*gcc, *sorted(tmp_path.glob("*.o")), "-o", library], check=True)
    environment = os.environ | {
        # AddressSanitizer needs the C++ library at start-up to intercept its exceptions.
        "LD_PRELOAD": f"{find_library('libasan.so')} {find_library('libstdc++.so.6')}",
        "ASAN_OPTIONS": "detect_leaks=0:quarantine_size_mb=32",
    }

    def run_python(code):
        command = [sys.executable, "-c", LOADER + code, library]
        return subprocess.run(
            command, cwd=ROOT, env=environment, capture_output=True, text=True, check=False
        )

    assert "heap-buffer-overflow" in run_python(OVERFLOW).stderr
    arguments = ["-qxs", "-p", "no:cacheprovider", f"--basetemp={tmp_path / 'tests'}"]
    arguments += ["tests/engine/test_kernels.py", "tests/engine/test_engine_damage.py"]
    arguments += ["tests/engine/test_storage_structures.py"]
    arguments += ["tests/engine/test_cell_kernels.py"]
    result = run_python(f"import pytest; sys.exit(pytest.main({arguments}))")
    assert result.returncode == 0, result.stdout[-3000:] + result.stderr[:3000]
