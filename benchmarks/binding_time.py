"""The CPU time of binding on full private dictionaries, as a share of the time it is padded to.

    python -m benchmarks.binding_time DIRECTORY... [--text-count 2047] [--text-length 8]

Each function's calls start with cold caches of results. The exit code is 1 if the median share of
any function exceeds 1.
"""

import argparse
import collections
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

from benchmarks.engine import draw_parameters
from riverbend.engine.compiled.ir import derived
from riverbend.engine.compiled.program import emit_program
from riverbend.engine.compiled.toolchain import list_instruction_sets
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import Snapshot, open_snapshot


def fill_dictionary(texts: Sequence[str], count: int, length: int) -> list[str]:
    """Return count texts of one length, each of which starts with one of texts."""
    return sorted(f"{texts[x % len(texts)]}{x // len(texts)}".ljust(length) for x in range(count))


def measure_calls(snapshot: Snapshot, options: argparse.Namespace) -> dict[str, list[Any]]:
    """Return the measured and the padded seconds of each call, by function."""
    sizes, durations = (options.text_count, options.text_length), collections.defaultdict(list)
    texts = {
        (snapshot.schema.table, name): fill_dictionary(column.dictionary, *sizes)
        for name, column in snapshot.columns.items()
        if column.dictionary
    }

    def call_measured(function: Callable[..., Any], arguments: Any, lengths: Any) -> Any:
        pairs = zip(arguments, lengths, strict=True)
        lengths = [len(x) if any(x is y for y in texts.values()) else n for x, n in pairs]
        cost, start_time = derived.count_cost(function, arguments, lengths), time.thread_time()
        result = function(*arguments)
        if cost.seconds:
            durations[function.__name__].append((time.thread_time() - start_time, cost.seconds))
        return result, cost.length

    for path in (path for item in options.directories for path in sorted(item.rglob("*.toml"))):
        draft = load_request_draft(path)
        if draft.datasets[0].endswith("/visits"):
            plan = compile_statistic(draft.statistic, snapshot.schema)
            domains = draft.statistic.parameters
            program = emit_program(plan, domains, snapshot, list_instruction_sets()[0])
            parameters = draw_parameters(draft.statistic, random.Random(path.stem))
            with mock.patch.object(derived, "call_padded", call_measured):
                derived.Resolver(texts).resolve_inputs(program.kernels[0].arguments, parameters)
    return durations


def main() -> int:
    """Run the benchmark from the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+", help="each with request files")
    parser.add_argument("--text-count", type=int, default=2047)
    parser.add_argument("--text-length", type=int, default=8)
    options, medians = parser.parse_args(), [0.0]
    with tempfile.TemporaryDirectory() as name:
        snapshot_id = create_synthetic_snapshot(load_schema("visits"), 60_000, 1, name)
        durations = measure_calls(open_snapshot(Path(name, snapshot_id)), options)
    print(f"{'function':24} calls, median padded us; measured share: median and maximum")
    for name, pairs in sorted(durations.items()):
        shares = [seconds / padded for seconds, padded in pairs]
        medians.append(statistics.median(shares))
        padded = statistics.median(item for _, item in pairs) * 1e6
        print(f"{name:24} {len(pairs):5} {padded:9.0f} {medians[-1]:6.2f} {max(shares):6.2f}")
    return int(max(medians) > 1)


if __name__ == "__main__":
    sys.exit(main())
