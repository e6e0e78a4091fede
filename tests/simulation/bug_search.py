"""Runs seeds in parallel: all of a range, or until one exposes a deliberate bug."""

import functools
import os
import re
from collections import Counter

from tests.simulation.campaign import map_seeds
from tests.simulation.injection import inject_bug

# The search ends at the first seed that exposes the bug.
BUG_SEEDS = range(1000)
PROCESS_COUNT = min(8, len(os.sched_getaffinity(0)))


def count_paths(run_seed, seeds):
    """Return the path counts of all seeds, or raise the error of one."""
    with map_seeds(run_seed, seeds, PROCESS_COUNT) as path_counts:
        return sum(path_counts, Counter())


def _describe_violation(run_seed, seed):
    """Return the message and the notes of the seed's error, or None."""
    try:
        run_seed(seed)
    except Exception as error:
        return repr(error), error.__notes__
    return None


def _find_violation(run_seed, pattern):
    """Return the notes of the first error that matches pattern. A bug may break other promises."""
    describe_violation = functools.partial(_describe_violation, run_seed)
    with map_seeds(describe_violation, BUG_SEEDS, PROCESS_COUNT) as violations:
        for message, notes in filter(None, violations):
            if re.search(pattern, message):
                return notes
    return None


def assert_bug_is_caught(run_seed, pattern, *injections):
    with inject_bug(*injections):
        notes = _find_violation(run_seed, pattern)
    assert notes, f"no seed exposed the bug with a violation that matches {pattern!r}"
    assert notes[-1].startswith("simulation seed: ")
