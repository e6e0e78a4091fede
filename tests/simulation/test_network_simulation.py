"""Random histories of the whole network. network_campaign runs longer campaigns."""

import contextlib
import multiprocessing
import os
import re
from collections import Counter

import pytest

from tests.simulation.mutations import mutate_function
from tests.simulation.network_campaign import RARE_PATHS, run_seed
from tests.simulation.release_mutations import RELEASE_BUGS

SEEDS = range(200)
# The search for a deliberate bug ends at the first seed that exposes it.
BUG_SEEDS = range(1000)
PROCESS_COUNT = min(8, len(os.sched_getaffinity(0)))


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    path_counts = sum(map(run_seed, SEEDS), Counter())
    assert [path for path in RARE_PATHS if not path_counts[path]] == []


def test_seed_determines_the_network_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


def describe_violation(seed):
    """Return the message and the notes of the seed's error, or None."""
    try:
        run_seed(seed)
    except Exception as error:
        return str(error), error.__notes__
    return None


def find_violation(pattern):
    """Return the notes of the first error that matches pattern. A bug may break other promises."""
    # Forked processes inherit the mutations.
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
        for message, notes in filter(None, pool.imap(describe_violation, BUG_SEEDS)):
            if re.search(pattern, message):
                return notes
    return None


@pytest.mark.parametrize("bug", RELEASE_BUGS)
def test_seeds_catch_deliberate_release_bug(bug):
    pattern, *mutations = RELEASE_BUGS[bug]
    with contextlib.ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutate_function(*mutation))
        notes = find_violation(pattern)
    assert notes, f"no seed exposed the bug with a violation that matches {pattern!r}"
    assert notes[-1].startswith("simulation seed: ")
