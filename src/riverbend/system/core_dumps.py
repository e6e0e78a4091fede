"""Keeps a process's patient rows and private keys out of core dumps."""

import ctypes
import os
import sys

_PR_SET_DUMPABLE = 4


def disable_core_dumps() -> None:
    """Forbid dumps of this process and its forks. A program that it executes must call this too.

    Linux ignores RLIMIT_CORE if dumps go to a pipe, as under systemd. Without the dumpable flag,
    only root can trace the process, or read its memory, descriptors or environment in /proc.
    """
    try:
        import resource
    except ImportError:
        # Windows has no resource limits.
        return
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if sys.platform == "linux":
        prctl = ctypes.CDLL(None, use_errno=True).prctl
        if prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0)):
            number = ctypes.get_errno()
            raise OSError(number, f"cannot disable core dumps: {os.strerror(number)}")
