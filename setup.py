"""Builds the C extension. Everything else is declared in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

# No -march flag: each source file names its instruction set, and one is chosen at run time.
setup(
    ext_modules=[
        Extension(
            "riverbend.engine._kernels",
            sources=sorted(glob("src/riverbend/engine/native/*.c")),
            depends=sorted(glob("src/riverbend/engine/native/*.h")),
            libraries=["m"],
            extra_compile_args=["-std=gnu11", "-O3", "-fno-strict-aliasing", "-fvisibility=hidden"],
        ),
    ]
)
