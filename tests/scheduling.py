"""A pytest plugin that divides the tests into passes, and each pass into units of work.

durations.json has the seconds of each long test, and of each file's other tests together. It
decides only the order and the size of the units, so a missing or outdated entry costs only time.
"""

import collections
import functools
import gc
import json
import math
import zlib
from pathlib import Path

import pytest
from xdist.scheduler import LoadScopeScheduling

from tests.recordings import update_recording

DURATIONS_PATH = Path(__file__).with_name("durations.json")
DURATIONS = json.loads(DURATIONS_PATH.read_text())
LONG_TEST_SECONDS = 15
UNIT_SECONDS = 45
GC_THRESHOLD = 20_000
# Unless their file mentions a cluster, these tests only compute.
COMPUTING_DIRECTORIES = (
    "aggregator",
    "cohorts",
    "data",
    "engine",
    "inference",
    "privacy",
    "query",
    "simulation",
)
MARK_NAMES = ("timed",)


@functools.cache
def list_pass_names(path):
    """Return the passes of a file's tests: those of its marks, and last that of the others.

    They follow from the file's text, so that no pass imports the files of the others.
    """
    text = path.read_text()
    directory_name = path.relative_to(DURATIONS_PATH.parent).parts[0]
    is_computing = directory_name in COMPUTING_DIRECTORIES and "cluster" not in text
    names = [name for name in MARK_NAMES if f"mark.{name}" in text]
    return [*names, "computing" if is_computing else "processes"]


def get_pass_name(item):
    *mark_names, default_name = list_pass_names(item.path)
    return next(filter(item.get_closest_marker, mark_names), default_name)


def get_unit(node_id):
    """Return the expected seconds and the name of the unit that has the test."""
    if node_id in DURATIONS:
        return DURATIONS[node_id], node_id
    path = node_id.partition("::")[0]
    seconds = DURATIONS.get(path, UNIT_SECONDS)
    unit_count = max(math.ceil(seconds / UNIT_SECONDS), 1)
    return seconds / unit_count, f"{path}#{zlib.crc32(node_id.encode()) % unit_count}"


class UnitScheduling(LoadScopeScheduling):
    def _split_scope(self, nodeid):
        return get_unit(nodeid)[1]


class DurationRecorder:
    def __init__(self):
        self.seconds_by_test = collections.Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds_by_test[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        totals = collections.Counter()
        for node_id, seconds in self.seconds_by_test.items():
            totals[node_id if seconds > LONG_TEST_SECONDS else node_id.split("::")[0]] += seconds
        with update_recording(DURATIONS_PATH.with_suffix(".new")) as durations:
            for name, seconds in totals.items():
                durations[name] = durations.get(name, 0) + round(seconds)


def pytest_addoption(parser):
    names = ("computing", "processes", *MARK_NAMES)
    parser.addoption("--pass-name", choices=names, help="run only the tests of this pass")
    parser.addoption(
        "--record-durations", action="store_true", help="add the durations to durations.new"
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "timed: has a tight limit on elapsed time")
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return UnitScheduling(config, log) if config.getoption("pass_name") else None


def pytest_ignore_collect(collection_path, config):
    pass_name = config.getoption("pass_name")
    if pass_name and collection_path.match("test_*.py"):
        return pass_name not in list_pass_names(collection_path) or None
    return None


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """The garbage collector would take a quarter of this time, and later revisit all modules."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.set_threshold(GC_THRESHOLD)
        gc.enable()


def pytest_collection_modifyitems(config, items):
    """Start the longest units first, so that none of them runs alone at the end."""
    if pass_name := config.getoption("pass_name"):
        items[:] = [item for item in items if get_pass_name(item) == pass_name]
        items.sort(key=lambda item: get_unit(item.nodeid), reverse=True)
