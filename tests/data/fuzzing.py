"""Feeds mutated files to the readers of schemas, snapshots and import sources.

Usage: python -m tests.data.fuzzing TARGET FIRST_SEED CASE_COUNT DIRECTORY

Each case has a CPU time limit, and the process has a memory limit. It prints the number of accepted
and refused cases as JSON. Any other outcome ends the process with the case's seed.
"""

import collections
import faulthandler
import functools
import gzip
import hashlib
import io
import json
import random
import resource
import shutil
import signal
import sys
from pathlib import Path

import pyarrow.parquet as pq

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.importing.importer import import_files
from riverbend.model.schema import SCHEMA_DIRECTORY, load_schema
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.data.samples import SCHEMA, format_csv, generate_records, generate_table

CASE_CPU_SECONDS = 10
MEMORY_BYTES = 3 << 30
TOKENS = [
    *(
        b'"',
        b"\n",
        b"\r",
        b",",
        b";",
        b"\0",
        b"\xff",
        b"\xef\xbb\xbf",
        b"[",
        b"{",
        b"=",
        b"-",
        b".",
    ),
    *(b"9" * 30, b"1e99", b"1e-999999999", b"nan", b"inf", b"true", b"0001-01-01", b"9999-12-31"),
    *(b"00:00:00", b"\\u0000", b"\xe2\x80\xae", b"\xd9\xa3", b"31/12/2020", b"[]", b'""', b"0"),
]
TYPE_NAMES = ("identifier", "integer", "date", "text", "boolean", "decimal(18,9)", "decimal(1,1)")
JSON_VALUES = [
    0,
    1,
    -1,
    7,
    64,
    2**31,
    2**63,
    -(2**63),
    10**30,
    "",
    "..",
    "\0",
    "age",
    [],
    {},
    None,
    True,
]


def mutate_bytes(content, rng):
    content = bytearray(content)
    for _ in range(rng.choice([1, 1, 2, 5])):
        start, length = rng.randrange(len(content) + 1), rng.choice([0, 1, 1, 4, 40])
        source = rng.randrange(len(content) + 1)
        candidates = [b"", rng.choice(TOKENS), rng.randbytes(length), content[source : source + 40]]
        content[start : start + length] = rng.choice(candidates)
    return bytes(content)


def mutate_document(node, rng):
    """Replace, adjust or remove one randomly chosen value within node."""
    key = rng.choice(list(node) if isinstance(node, dict) else range(len(node)))
    value = node[key]
    if value and isinstance(value, dict | list) and rng.random() < 0.9:
        mutate_document(value, rng)
    elif type(value) is int and rng.random() < 0.5:
        node[key] += rng.choice([-64, -1, 1, 64])
    elif rng.random() < 0.2:
        del node[key]
    else:
        node[key] = rng.choice(JSON_VALUES)


def read_all_rows(snapshot):
    snapshot.verify()
    for batch in snapshot.read_batches():
        batch.validate(full=True)


def fuzz_schema(rng, directory):
    """An accepted schema must also give a readable synthetic snapshot."""
    content = rng.choice(sorted(SCHEMA_DIRECTORY.glob("*.toml"))).read_bytes()
    if rng.random() < 0.5:
        content = mutate_bytes(content, rng)
    else:
        old, new = rng.choice(
            [
                (b"min = 0", b"min = " + rng.choice(TOKENS)),
                (b"max = 2050-12-31", b"max = " + rng.choice(TOKENS)),
                (b"min = 2015-01-01", b"min = " + rng.choice(TOKENS)),
                (rng.choice(TYPE_NAMES).encode(), rng.choice(TYPE_NAMES).encode()),
            ]
        )
        content = content.replace(old, new)
    (directory / "schema.toml").write_bytes(content)
    try:
        schema = load_schema(directory / "schema.toml")
    except InvalidRequestError:
        return "refused"
    read_all_rows(open_snapshot(directory / create_synthetic_snapshot(schema, 50, 0, directory)))
    return "accepted"


def fuzz_snapshot(schema, row_count, rng, directory):
    """The hashes are recomputed after the mutation, so that they do not hide the other checks."""
    original = directory.parent / "original"
    if not original.exists():
        snapshot_id = create_synthetic_snapshot(schema, row_count, 0, directory)
        (directory / snapshot_id).rename(original)
    manifest = json.loads((original / "manifest.json").read_bytes())
    content = bytearray((original / "segment-0000.bin").read_bytes())
    if rng.random() < 0.4:
        for _ in range(rng.choice([1, 3])):
            content[rng.randrange(len(content))] = rng.choice([0, 255, rng.randrange(256)])
        manifest["segments"][0]["sha256"] = hashlib.sha256(content).hexdigest()
    else:
        mutate_document(manifest, rng)
    manifest_bytes = json.dumps(manifest).encode()
    if rng.random() < 0.1:
        manifest_bytes = rng.choice([mutate_bytes(manifest_bytes, rng), b'{"a":' + b"[" * 100_000])
    path = directory / hashlib.sha256(manifest_bytes).hexdigest()
    path.mkdir()
    (path / "manifest.json").write_bytes(manifest_bytes)
    (path / "segment-0000.bin").write_bytes(content)
    try:
        snapshot = open_snapshot(path)
        snapshot.verify()
    except SnapshotError:
        return "refused"
    read_all_rows(snapshot)
    return "accepted"


def fuzz_import(rng, directory):
    name = rng.choice(["a.csv", "a.csv", "a.csv.gz", "a.parquet"])
    content = format_csv(generate_records(20), delimiter=rng.choice(",;")).encode()
    if name.endswith(".gz"):
        content = gzip.compress(content, mtime=0)
    elif name.endswith(".parquet"):
        output = io.BytesIO()
        pq.write_table(generate_table(20), output, compression="none")
        content = output.getvalue()
    (directory / name).write_bytes(mutate_bytes(content, rng))
    try:
        on_invalid = rng.choice(["stop", "skip"])
        report = import_files([directory / name], SCHEMA, directory, on_invalid=on_invalid)
    except InvalidRequestError:
        return "refused"
    snapshot = open_snapshot(directory / report.snapshot_id)
    assert snapshot.row_count == report.row_count
    read_all_rows(snapshot)
    return "accepted"


TARGETS = {
    "schema": fuzz_schema,
    "snapshot": functools.partial(fuzz_snapshot, SCHEMA, 300),
    "tables": functools.partial(fuzz_snapshot, load_schema(SCHEMA_DIRECTORY / "omop.toml"), 1000),
    "import": fuzz_import,
}


def run_cases(target, seeds, directory):
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_BYTES, MEMORY_BYTES))
    faulthandler.enable()
    faulthandler.register(signal.SIGPROF, chain=True)
    outcomes = collections.Counter()
    for seed in seeds:
        print(f"seed {seed}", file=sys.stderr, flush=True)
        signal.setitimer(signal.ITIMER_PROF, CASE_CPU_SECONDS)
        case_directory = directory / "case"
        case_directory.mkdir(parents=True)
        outcomes[TARGETS[target](random.Random(seed), case_directory)] += 1
        shutil.rmtree(case_directory)
    return outcomes


if __name__ == "__main__":
    first_seed, case_count = int(sys.argv[2]), int(sys.argv[3])
    seeds = range(first_seed, first_seed + case_count)
    print(json.dumps(run_cases(sys.argv[1], seeds, Path(sys.argv[4]))))
