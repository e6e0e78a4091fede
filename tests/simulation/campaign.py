"""The command line of a campaign over many seeds."""

import argparse
import multiprocessing
import sys
from collections import Counter
from functools import partial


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
    with multiprocessing.Pool(arguments.process_count) as pool:
        results = pool.imap_unordered(partial(_try_seed, run_seed), seeds, chunksize=5)
        path_counts = sum(results, Counter())
    for path in (*rare_paths, "failed seeds"):
        print(f"{path_counts[path]:12,} {path}")
    sys.exit(path_counts["failed seeds"] > 0 or not all(map(path_counts.get, rare_paths)))
