"""Requests that release 0.1.0 signed still compile to their approved release and its values.

version_1_requests.msgpack.xz holds that release's documents for its examples, benchmark requests
and acceptance statistics, each with its exact values on the snapshot in releases/0.1.0.tar.xz.
"""

import lzma
import tarfile
from pathlib import Path

import msgspec
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.model.release import validate_release
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.query.compiler import compile_statistic
from riverbend.storage.format import MANIFEST_NAME
from riverbend.storage.snapshot import open_snapshot
from tests.formats.fixture import ARCHIVE_DIRECTORY

CASES_PATH = Path(__file__).with_name("version_1_requests.msgpack.xz")
CASES = msgspec.msgpack.decode(lzma.decompress(CASES_PATH.read_bytes()))


@pytest.fixture(scope="module")
def stored_snapshot(tmp_path_factory):
    directory = tmp_path_factory.mktemp("version_1")
    with tarfile.open(ARCHIVE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    return open_snapshot(next(directory.rglob(MANIFEST_NAME)).parent)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_a_request_releases_exactly_what_was_approved(case, stored_snapshot):
    request = decode(case["payload"], RequestDocument)
    assert encode(request) == case["payload"]
    validate_release(request.release)
    statistic = request.draft.statistic
    plan = compile_statistic(statistic, stored_snapshot.schema)
    assert (plan.release, plan.columns_read) == (request.release, request.columns_read)
    parameters = decode_parameters(statistic.parameters, case["parameters"])
    values = prepare_statistic(plan, stored_snapshot).execute(parameters)
    assert values.tolist() == case["exact_values"]
