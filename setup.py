"""Builds the C extension, which only nodes need. Everything else is declared in pyproject.toml."""

import os
import shlex
import shutil
import sys
import sysconfig
from glob import glob

from setuptools import Extension, setup


def can_build_kernels() -> bool:
    """Return whether this is Linux with a compiler and headers. A compile error stays fatal."""
    if sys.platform != "linux" or os.environ.get("RIVERBEND_CLIENT_ONLY") == "1":
        return False
    compiler = shlex.split(os.environ.get("CC") or sysconfig.get_config_var("CC"))[0]
    header_path = os.path.join(sysconfig.get_path("include"), "Python.h")
    return bool(shutil.which(compiler)) and os.path.exists(header_path)


# No -march flag: each source file names its instruction set, and one is chosen at run time.
kernels = Extension(
    "riverbend.engine._kernels",
    sources=sorted(glob("src/riverbend/engine/native/*.c")),
    depends=sorted(glob("src/riverbend/engine/native/*.h")),
    libraries=["m"],
    extra_compile_args=["-std=gnu11", "-O3", "-fno-strict-aliasing", "-fvisibility=hidden"],
)
setup(ext_modules=[kernels] if can_build_kernels() else [])
