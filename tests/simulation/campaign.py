"""The command line of a campaign over many seeds."""

import argparse
import contextlib
import gc
import multiprocessing
import sys
from collections import Counter
from functools import partial


def _run_without_collection(run_seed, seed):
    """Collecting garbage only between seeds saves a fifth of their CPU time."""
    gc.disable()
    gc.collect()
    return run_seed(seed)


@contextlib.contextmanager
def map_seeds(run_seed, seeds, process_count):
    """Yield an iterator of the seeds' results. The forked processes inherit any injected bug."""
    with multiprocessing.get_context("fork").Pool(process_count, gc.freeze) as pool:
        yield pool.imap(partial(_run_without_collection, run_seed), seeds)


def _try_seed(run_seed, seed):
    try:
        return run_seed(seed)
    except Exception as error:
        print(f"seed {seed} failed: {error!r}\n", end="", flush=True)
        return Counter({"failed seeds": 1})


def run_campaign(description, run_seed, rare_paths):
    """Run seeds in parallel, and exit with status 1 on a failure or a path never reached."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000)
    parser.add_argument("--process-count", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with map_seeds(partial(_try_seed, run_seed), seeds, arguments.process_count) as results:
        path_counts = sum(results, Counter())
    for path in (*rare_paths, "failed seeds"):
        print(f"{path_counts[path]:12,} {path}")
    sys.exit(path_counts["failed seeds"] > 0 or not all(map(path_counts.get, rare_paths)))
