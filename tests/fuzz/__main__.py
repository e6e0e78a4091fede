"""Runs one fuzzer over a range of seeds, with limits on time and memory.

Usage: python -m tests.fuzz TARGET FIRST_SEED CASE_COUNT DIRECTORY

It prints the count of each outcome as JSON, and each distinct failure with its first seed. The exit
code is 1 after any failure. A case of the cluster target also depends on the cases before it.
"""

import collections
import contextlib
import faulthandler
import importlib
import json
import random
import resource
import signal
import sys
import time
import traceback
from pathlib import Path

TARGETS = ("frames", "hub_state", "owner_state", "releases", "sql", "files", "exports", "cluster")
CASE_CPU_SECONDS = 10
# Of each process, the nodes included.
MEMORY_BYTES = 3 << 30


class CpuLimitExceeded(BaseException):
    """Not an Exception, so that no handler in the product can catch it."""


def raise_cpu_limit(*_):
    raise CpuLimitExceeded(f"the case took more than {CASE_CPU_SECONDS} s of CPU time")


def run_cases(run_case, seeds):
    outcomes, failure_locations = collections.Counter(), set()
    max_seconds, slowest_seed = 0.0, None
    for seed in seeds:
        started_at = time.process_time()
        signal.setitimer(signal.ITIMER_PROF, CASE_CPU_SECONDS)
        try:
            outcomes.update(run_case(random.Random(seed)))
        except (Exception, CpuLimitExceeded) as error:
            outcomes["failed"] += 1
            frame = traceback.extract_tb(error.__traceback__)[-1]
            location = (frame.filename, frame.lineno, str(error)[:20])
            if location not in failure_locations:
                failure_locations.add(location)
                print(f"seed {seed}: {traceback.format_exc(-6)[:4000]}", file=sys.stderr)
        signal.setitimer(signal.ITIMER_PROF, 0)
        if (seconds := time.process_time() - started_at) > max_seconds:
            max_seconds, slowest_seed = seconds, seed
    print(f"slowest case: seed {slowest_seed}, {max_seconds:.2f} s of CPU time", file=sys.stderr)
    return outcomes


def main(target, first_seed, case_count, directory):
    if target not in TARGETS:
        sys.exit(f"TARGET must be one of {', '.join(TARGETS)}")
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES, MEMORY_BYTES))
    signal.signal(signal.SIGPROF, raise_cpu_limit)
    faulthandler.enable()
    module = importlib.import_module(f"tests.fuzz.{target}")
    with contextlib.ExitStack() as stack:
        if hasattr(module, "open_fuzzer"):
            run_case = stack.enter_context(module.open_fuzzer(Path(directory))).run_case
        else:
            run_case = module.run_case
        outcomes = run_cases(run_case, range(int(first_seed), int(first_seed) + int(case_count)))
        print(json.dumps(outcomes, sort_keys=True), flush=True)
    return 1 if outcomes["failed"] else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
