"""Runs seeds in parallel: all of a range, or until one exposes a deliberate bug."""

import functools
import json
import os
import re
from collections import Counter
from pathlib import Path

from tests.recordings import update_recording
from tests.simulation.campaign import map_seeds
from tests.simulation.injection import inject_bug

# A search ends at the first seed that exposes its bug.
SEARCH_SEEDS = range(1000)
PROCESS_COUNT = min(8, len(os.sched_getaffinity(0)))
_EXPOSING_SEEDS_PATH = Path(__file__).with_name("exposing_seeds.json")
_EXPOSING_SEEDS = json.loads(_EXPOSING_SEEDS_PATH.read_text())


def count_paths(run_seed, seeds):
    """Return the path counts of all seeds, or raise the error of one."""
    with map_seeds(run_seed, seeds, PROCESS_COUNT) as path_counts:
        return sum(path_counts, Counter())


def assert_paths_are_reached(run_seed, min_seed_count, rare_paths, seed_limits=()):
    """Require no violation, and each of rare_paths within min_seed_count seeds.

    seed_limits has a higher count for some paths. Any change of the product draws every history
    again, so a path's count must be one in which about 12 seeds or more are expected to reach it.
    """
    limits = dict.fromkeys(rare_paths, min_seed_count) | dict(seed_limits)
    assert limits.keys() == set(rare_paths), "seed_limits names a path that is not in rare_paths"
    seeds = range(max(min_seed_count, *limits.values()))
    with map_seeds(run_seed, seeds, PROCESS_COUNT) as results:
        for seed_count, path_counts in enumerate(results, 1):
            limits = {path: limit for path, limit in limits.items() if path_counts[path] <= 0}
            late_paths = sorted(path for path, limit in limits.items() if limit <= seed_count)
            assert not late_paths, f"none of {seed_count} seeds reached {late_paths}"
            if seed_count >= min_seed_count and not limits:
                return


def _describe_violation(run_seed, seed):
    """Return the message and the notes of the seed's error, or None."""
    try:
        run_seed(seed)
    except Exception as error:
        return repr(error), error.__notes__
    return None


def _find_violation(run_seed, pattern, seeds):
    """Return the first seed whose error matches pattern, and its notes, or None.

    A bug may break other promises.
    """
    describe_violation = functools.partial(_describe_violation, run_seed)
    with map_seeds(describe_violation, seeds, min(PROCESS_COUNT, len(seeds))) as violations:
        for seed, violation in zip(seeds, violations, strict=True):
            if violation and re.search(pattern, violation[0]):
                return seed, violation[1]
    return None


def assert_bug_is_caught(run_seed, pattern, *injections):
    """Try the seed that last exposed the bug, and then all of SEARCH_SEEDS."""
    test_name = os.environ["PYTEST_CURRENT_TEST"].removesuffix(" (call)").split("/", 2)[-1]
    last_seed = _EXPOSING_SEEDS.get(test_name)
    with inject_bug(*injections):
        found = last_seed in SEARCH_SEEDS and _find_violation(run_seed, pattern, [last_seed])
        found = found or _find_violation(run_seed, pattern, SEARCH_SEEDS)
    assert found, f"no seed exposed the bug with a violation that matches {pattern!r}"
    seed, notes = found
    assert notes[-1].startswith("simulation seed: ")
    if os.environ.get("RIVERBEND_RECORD_SEEDS"):
        with update_recording(_EXPOSING_SEEDS_PATH) as seeds:
            seeds[test_name] = seed
