"""A damaged blob or plan file never raises, and never yields other content than was written."""

import contextlib
import functools
from unittest import mock

from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import HEADER, BlobBuilder, measure_intact_prefix
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.schema import load_default_schema
from riverbend.query import plan_files
from riverbend.query.compiler import compile_statistic
from tests.fuzz import corpus
from tests.fuzz.mutation import mutate_bytes


@functools.cache
def compile_request(path):
    statistic = load_request_draft(path).statistic
    return statistic, compile_statistic(statistic, load_default_schema())


def damage_file(path, rng):
    """Return the content before and after the damage, which may be a torn write."""
    original = path.read_bytes()
    prefix = original[: rng.randrange(len(original))]
    torn_contents = [prefix, prefix.ljust(len(original), b"\0")]
    damaged = rng.choice([original, *torn_contents, *[mutate_bytes(original, rng)] * 5])
    path.write_bytes(damaged)
    return original, damaged


class FileFuzzer:
    def __init__(self, directory):
        self._directory = directory

    def run_case(self, rng):
        for path in self._directory.iterdir():
            path.unlink()
        is_intact = rng.choice([self._fuzz_blob, self._fuzz_plan])(rng)
        return ["accepted" if is_intact else "refused"]

    def _fuzz_blob(self, rng):
        files, blob_id = BlobFiles(self._directory), rng.getrandbits(62)
        contents, size = {}, 0
        for _ in range(rng.randint(1, 3)):
            builder = BlobBuilder(blob_id, size)
            for _ in range(rng.randint(1, 3)):
                content = rng.choice([rng.randbytes, bytes])(rng.choice([0, 1, 8, 300]))
                contents[builder.add_item(content)] = content
            assert files.write_chunk(blob_id, size, builder.build_content())
            size += len(builder.build_content())
        original, damaged = damage_file(next(self._directory.iterdir()), rng)
        expected_size = len(HEADER) if damaged.startswith(HEADER) else 0
        for extent, content in contents.items():
            span = slice(extent.offset, extent.end_offset)
            is_intact = damaged[span] == original[span]
            assert files.read_item(extent) == (content if is_intact else None)
            if is_intact and expected_size == extent.offset:
                expected_size = extent.end_offset
        assert measure_intact_prefix(blob_id, damaged, ()) == expected_size
        erased_offsets = {rng.choice(list(contents)).offset}
        assert measure_intact_prefix(blob_id, damaged, erased_offsets) >= expected_size
        return expected_size == size

    def _fuzz_plan(self, rng):
        statistic, plan = compile_request(rng.choice(corpus.PATHS))
        arguments = (statistic, load_default_schema(), self._directory, b"version")
        with mock.patch.object(plan_files, "compile_statistic", return_value=plan) as compiler:
            plan_files.load_plan(*arguments)
            original, damaged = damage_file(next(self._directory.iterdir()), rng)
            assert plan_files.load_plan(*arguments) == plan
        assert compiler.call_count == 1 + (damaged != original)
        return damaged == original


@contextlib.contextmanager
def open_fuzzer(directory):
    (directory / "files").mkdir(parents=True, exist_ok=True)
    yield FileFuzzer(directory / "files")
