"""Changes each node as the environment asks; see docs/fault-testing.md."""

import os
import sys
import time
from pathlib import Path


def inject_bug(name):
    sys.path.append(str(Path(__file__).parents[3]))
    from tests.simulation.mutations import mutate_function
    from tests.simulation.release_mutations import RELEASE_BUGS

    for mutation in RELEASE_BUGS[name][1:]:
        mutate_function(*mutation).start()


def lower_storage_limits():
    from riverbend.consensus import log_storage, snapshots, state_storage
    from riverbend.hub import maintenance_api
    from riverbend.hub.state import machine

    state_storage._CACHE_KIBIBYTES = machine._CACHE_KIBIBYTES = 40
    log_storage.SEGMENT_BYTES = snapshots.CHECKPOINT_BYTES = 2**15
    snapshots.MAX_RETAINED_LOG_BYTES = 0
    initialize = maintenance_api.MaintenanceApi.__init__
    maintenance_api.MaintenanceApi.__init__ = lambda *arguments: initialize(
        *arguments[:-1], archive_run_count=10
    )


def shift_clock(offset_seconds):
    get_nanoseconds = time.time_ns
    time.time_ns = lambda: get_nanoseconds() + offset_seconds * 10**9
    time.time = lambda: time.time_ns() / 10**9


if "FAULTS_CLOCK_OFFSET_SECONDS" in os.environ:
    shift_clock(int(os.environ["FAULTS_CLOCK_OFFSET_SECONDS"]))
if {"riverbend.owner", "riverbend.hub"}.intersection(sys.orig_argv):
    if "FAULTS_BUG" in os.environ:
        inject_bug(os.environ["FAULTS_BUG"])
    if "FAULTS_SMALL_LOGS" in os.environ:
        lower_storage_limits()
