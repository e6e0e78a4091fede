"""Requests of every release stay readable, and only those with today's release still run.

version_1_requests.msgpack.xz holds signed documents of 0.1.0. The two other archives hold the
schemas of 0.2.0, and the releases that 0.2.0 and 0.3.0 compiled for examples and generated SQL.
"""

import functools
import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from riverbend.aggregator.combine import combine_partials
from riverbend.model.release import ReleaseSpec, validate_release
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, decode_parameters
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.query.release_equality import compile_approved_plan
from riverbend.system.errors import InvalidRequestError, NeedsRevisionError
from tests.query.harness import NOISELESS_EPSILON, compile_sql, make_statistic


def load_archive(name):
    path = Path(__file__).with_name(f"{name}.msgpack.xz")
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))


def list_statistics(version):
    archive = load_archive(f"version_{version}_statistics")
    assert len(archive["cases"]) > 200
    for schema_name, encoded_statistic, release, columns_read in archive["cases"]:
        statistic = decode(encoded_statistic, Statistic)
        assert (statistic.version, encode(statistic)) == (version, encoded_statistic)
        schema = decode(archive["schemas"][schema_name], Schema)
        yield statistic, decode(release, ReleaseSpec), columns_read, schema


def plan_request(statistic, release, columns_read, schema=None):
    compile_plan = functools.partial(compile_statistic, statistic, schema or load_default_schema())
    return compile_approved_plan(statistic, release, columns_read, compile_plan)


@pytest.mark.parametrize("case", load_archive("version_1_requests"), ids=lambda case: case["name"])
def test_a_request_of_version_1_is_readable_and_does_not_run(case):
    request = decode(case["payload"], RequestDocument)
    assert encode(request) == case["payload"]
    validate_release(request.release)
    statistic = request.draft.statistic
    parameters = decode_parameters(statistic.parameters, case["parameters"])
    table = combine_partials(request.release, [case["exact_values"]], NOISELESS_EPSILON, parameters)
    assert all(list(row) == [item.name for item in request.release.columns] for row in table.rows)
    with pytest.raises(NeedsRevisionError):
        plan_request(statistic, request.release, request.columns_read)


def test_no_statistic_of_version_2_runs():
    for case in list_statistics(2):
        with pytest.raises(NeedsRevisionError):
            plan_request(*case)


def test_a_statistic_of_version_3_runs_unless_a_correction_changes_its_release():
    declined_indexes = []
    for index, (statistic, *arguments) in enumerate(list_statistics(3)):
        try:
            plan_request(statistic, *arguments)
        except NeedsRevisionError:
            declined_indexes.append(index)
    # These are survival curves, or read cells that now have a count to show whether they are empty.
    assert declined_indexes == [62, 135, 136, 137, 138, 139, 140, 141, 142, 143]


@pytest.mark.parametrize("sql", ["SELECT avg(age) FROM visits", "SELECT max(age) FROM visits"])
@pytest.mark.parametrize(
    ("version", "error"),
    [(3, NeedsRevisionError), (4, NeedsRevisionError), (5, InvalidRequestError)],
)
def test_sql_that_is_refused_or_has_another_release_does_not_run(sql, version, error):
    approved = compile_sql("SELECT sum(age) FROM visits")
    statistic = replace(make_statistic(sql), version=version)
    with pytest.raises(error):
        plan_request(statistic, approved.release, approved.columns_read)
