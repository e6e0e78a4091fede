"""Statistics of version 2 still compile to the release that 0.2.0 gave them.

version_2_statistics.msgpack.xz holds that release's schemas, and its results for its examples, its
benchmark requests, and SQL from tests/query/generated_shapes.py, much of which version 3 corrects.
"""

import lzma
from pathlib import Path

import msgspec

from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.protocol.encoding import decode, encode
from riverbend.query.compiler import compile_statistic
from riverbend.query.release_equality import has_same_release

CASES_PATH = Path(__file__).with_name("version_2_statistics.msgpack.xz")


def test_each_statistic_keeps_its_approved_release():
    archive = msgspec.msgpack.decode(lzma.decompress(CASES_PATH.read_bytes()))
    schemas = {name: decode(schema, Schema) for name, schema in archive["schemas"].items()}
    assert len(archive["cases"]) > 200
    for schema_name, encoded_statistic, release, columns_read in archive["cases"]:
        statistic = decode(encoded_statistic, Statistic)
        assert (statistic.version, encode(statistic)) == (2, encoded_statistic)
        plan = compile_statistic(statistic, schemas[schema_name])
        assert has_same_release(plan, decode(release, ReleaseSpec), columns_read), statistic.sql
