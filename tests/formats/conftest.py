import json
import tarfile

import pytest

from tests.formats import fixture
from tests.formats.archives import ARCHIVE_NAMES, CURRENT_ARCHIVE_NAME, replace_addresses
from tests.formats.fixture import ARCHIVE_DIRECTORY


@pytest.fixture(scope="session")
def current_archive_path(tmp_path_factory):
    """Until its release, the current version's format can change, so each test run records it."""
    path = ARCHIVE_DIRECTORY / CURRENT_ARCHIVE_NAME
    if not path.exists():
        path = tmp_path_factory.mktemp("archive") / CURRENT_ARCHIVE_NAME
        fixture.write_archive(path)
    return path


@pytest.fixture(params=sorted({*ARCHIVE_NAMES, CURRENT_ARCHIVE_NAME}))
def directory(request, tmp_path):
    path = ARCHIVE_DIRECTORY / request.param
    if request.param == CURRENT_ARCHIVE_NAME:
        path = request.getfixturevalue("current_archive_path")
    with tarfile.open(path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    replace_addresses(tmp_path)
    return tmp_path


@pytest.fixture
def expected(directory):
    defaults = {"charged_run_count": 1, "run_count": 1}
    return defaults | json.loads((directory / "expected.json").read_text())
