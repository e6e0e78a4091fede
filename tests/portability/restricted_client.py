"""Runs `riverbend ARGUMENTS` without the kernels, and without what Python lacks on Windows."""

import asyncio  # noqa: F401
import importlib.util
import mmap
import os
import select
import signal
import socket
import sys
import time

import numpy as np

BLOCKED_MODULES = "fcntl resource pwd grp termios tty pty syslog uvloop riverbend.engine._kernels"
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

if __name__ == "__main__":
    # The standard library's modules for Linux have been imported above, with what they need.
    sys.modules.update(dict.fromkeys(BLOCKED_MODULES.split()))
    for module, names in BLOCKED_ATTRIBUTES.items():
        for name in names.split():
            vars(module).pop(name, None)
    os.process_cpu_count = os.cpu_count
    # Its wheels for a new Python appear later than those that Linux needs.
    if importlib.util.find_spec("numpy_quaddtype"):
        np.longdouble = np.float64

    from riverbend.cli.main import main

    main()
