"""Simulates one hospital's cache of derived tables, with the costs that estimate.py measured.

    python -m experiments.derived_tables.simulate_days OUTPUT.json

The hospital has 12 in 40 of the consortium's traffic: 90 new requests and 1,500 runs a day, over
1,500 requests. A request's popularity follows Zipf's law. Each of three replicas has its own cache.
"""

import collections
import json
import random
import sys
from pathlib import Path

REQUEST_COUNT, NEW_REQUEST_COUNT, RUN_COUNT, DAY_COUNT, REPLICA_COUNT = 1500, 90, 1500, 200, 3
WEIGHTS = [1 / rank for rank in range(1, REQUEST_COUNT + 1)]


def simulate_days(costs, capacity, batch_size):
    """Return the CPU time with the cache and its builds, relative to the time without it.

    The policy is optimistic: it knows each table's size and gain without building it.
    """
    generator = random.Random(0)
    statistics = [generator.choice(costs) for _ in range(REQUEST_COUNT)]
    requests, run_counts, cache = list(range(REQUEST_COUNT)), collections.Counter(), set()
    plain_key, derived_key, total, plain_total = (
        f"plain_{batch_size}",
        f"derived_{batch_size}",
        0,
        0,
    )

    def get_size(request):
        return statistics[request]["bytes_per_row"]

    def get_gain(request):
        cost = statistics[request]
        return run_counts[request] * (cost[plain_key] - cost[derived_key])

    for _ in range(DAY_COUNT):
        for rank in generator.sample(range(REQUEST_COUNT), NEW_REQUEST_COUNT):
            cache.discard(requests[rank])
            requests[rank] = len(statistics)
            statistics.append(generator.choice(costs))
        for request in generator.choices(requests, WEIGHTS, k=RUN_COUNT):
            cost = statistics[request]
            run_counts[request] += 1
            plain_total += cost[plain_key]
            total += cost[derived_key if request in cache else plain_key]
            build_cost = REPLICA_COUNT * cost["build"]
            if request in cache or not get_size(request) or get_gain(request) < build_cost:
                continue
            kept = sorted({*cache, request}, key=lambda item: -get_gain(item) / get_size(item))
            while sum(map(get_size, kept)) > capacity:
                kept.pop()
            if request in kept:
                cache, total = set(kept), total + build_cost
    return total / plain_total


if __name__ == "__main__":
    costs = json.loads(Path(sys.argv[1]).read_text())
    for capacity in (1, 4, 16):
        ratios = [f"{simulate_days(costs, capacity, size):.2f}" for size in (1, 3)]
        print(f"{capacity} bytes per row: single runs {ratios[0]}, batches of 3 {ratios[1]}")
