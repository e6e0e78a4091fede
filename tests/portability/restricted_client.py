"""Runs `riverbend ARGUMENTS` without LLVM and what Python lacks on Windows.

With the argument --import-all it imports every module that a client can use, and prints its path.
"""

import asyncio  # noqa: F401
import ctypes
import importlib
import mmap
import os
import pkgutil
import select
import signal
import socket
import sys
import time

import numpy as np

BLOCKED_MODULES = "fcntl resource pwd grp termios tty pty syslog uvloop llvmlite"
BLOCKED_ATTRIBUTES = {
    os: "fork forkpty register_at_fork getuid geteuid getgid setsid killpg nice sysconf statvfs "
    "pread preadv pwrite fdatasync posix_fadvise posix_fallocate memfd_create sched_getaffinity "
    "getloadavg chown fchown mkfifo WNOHANG O_DIRECTORY O_NOFOLLOW O_CLOEXEC",
    signal: "SIGHUP SIGKILL SIGCHLD SIGALRM SIGPROF SIGPIPE SIGUSR1 SIGCONT alarm setitimer "
    "pthread_kill pthread_sigmask",
    select: "poll epoll POLLRDHUP",
    socket: "SO_REUSEPORT TCP_CORK TCP_INFO TCP_NOTSENT_LOWAT TCP_QUICKACK TCP_USER_TIMEOUT "
    "TCP_CONGESTION MSG_DONTWAIT",
    mmap: "PROT_READ MAP_SHARED MAP_PRIVATE MADV_DONTNEED",
    time: "clock_gettime CLOCK_MONOTONIC CLOCK_BOOTTIME",
}
CLIENT_PACKAGES = "aggregator cli client cohorts console inference library model query views"


def import_client_modules():
    from riverbend.cli.main import NODE_COMMANDS

    for name in CLIENT_PACKAGES.split():
        package = importlib.import_module(f"riverbend.{name}")
        for item in pkgutil.walk_packages(package.__path__, f"riverbend.{name}."):
            if item.name.removeprefix("riverbend.cli.") not in NODE_COMMANDS:
                print(importlib.import_module(item.name).__file__)


def load_library(library, name, *arguments, initialize=ctypes.CDLL.__init__, **options):
    if name is None:
        raise TypeError("Windows cannot load the process's own C library")
    initialize(library, name, *arguments, **options)


if __name__ == "__main__":
    # The standard library's modules for Linux have been imported above, with what they need.
    sys.modules.update(dict.fromkeys(BLOCKED_MODULES.split()))
    for module, names in BLOCKED_ATTRIBUTES.items():
        for name in names.split():
            vars(module).pop(name, None)
    ctypes.CDLL.__init__ = load_library
    os.process_cpu_count = os.cpu_count
    np.longdouble = np.float64

    from riverbend.cli.main import main

    import_client_modules() if sys.argv[1:] == ["--import-all"] else main()
