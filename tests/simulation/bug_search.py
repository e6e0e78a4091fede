"""Runs seeds in parallel: all of a range, or until one exposes a deliberate bug."""

import functools
import os
import re
from collections import Counter

from tests.simulation.campaign import map_seeds
from tests.simulation.injection import inject_bug

# A search ends at the first seed that exposes its bug or reaches its last path.
SEARCH_SEEDS = range(1000)
PROCESS_COUNT = min(8, len(os.sched_getaffinity(0)))


def count_paths(run_seed, seeds):
    """Return the path counts of all seeds, or raise the error of one."""
    with map_seeds(run_seed, seeds, PROCESS_COUNT) as path_counts:
        return sum(path_counts, Counter())


def assert_paths_are_reached(run_seed, min_seed_count, rare_paths, seeds=SEARCH_SEEDS):
    """Require no violation in min_seed_count seeds, or in the more that reach each rare path.

    Any change of the product changes every seed's history, and so which seeds reach a path.
    SEARCH_SEEDS suit a path that 1% of seeds reach. A campaign without one should give fewer seeds.
    """
    missing_paths = set(rare_paths)
    with map_seeds(run_seed, seeds, PROCESS_COUNT) as results:
        for seed_count, path_counts in enumerate(results, 1):
            missing_paths -= (+path_counts).keys()
            if seed_count >= min_seed_count and not missing_paths:
                return
    raise AssertionError(f"no seed reached {sorted(missing_paths)}")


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
    with map_seeds(describe_violation, SEARCH_SEEDS, PROCESS_COUNT) as violations:
        for message, notes in filter(None, violations):
            if re.search(pattern, message):
                return notes
    return None


def assert_bug_is_caught(run_seed, pattern, *injections):
    with inject_bug(*injections):
        notes = _find_violation(run_seed, pattern)
    assert notes, f"no seed exposed the bug with a violation that matches {pattern!r}"
    assert notes[-1].startswith("simulation seed: ")
