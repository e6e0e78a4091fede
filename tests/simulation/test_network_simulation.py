"""Random histories of the whole network. network_campaign runs longer campaigns."""

import contextlib
import re
from collections import Counter

import pytest

from tests.simulation.mutations import mutate_function
from tests.simulation.network_campaign import RARE_PATHS, run_seed
from tests.simulation.release_mutations import RELEASE_BUGS

SEEDS = range(200)
# The search for a deliberate bug ends at the first seed that exposes it.
BUG_SEEDS = range(1000)


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    path_counts = sum(map(run_seed, SEEDS), Counter())
    assert [path for path in RARE_PATHS if not path_counts[path]] == []


def test_seed_determines_the_network_history():
    assert run_seed(3) == run_seed(3) != run_seed(4)


def find_violation(pattern):
    """Return the first error that matches pattern. A bug may also break other promises."""
    for seed in BUG_SEEDS:
        try:
            run_seed(seed)
        except Exception as error:
            if re.search(pattern, str(error)):
                return error
    return None


@pytest.mark.parametrize("bug", RELEASE_BUGS)
def test_seeds_catch_deliberate_release_bug(bug):
    pattern, *mutations = RELEASE_BUGS[bug]
    with contextlib.ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutate_function(*mutation))
        error = find_violation(pattern)
    assert error, f"no seed exposed the bug with a violation that matches {pattern!r}"
    assert error.__notes__[-1].startswith("simulation seed: ")
