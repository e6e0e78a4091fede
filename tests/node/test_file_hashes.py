import hashlib
import os

import pytest

from riverbend.system.files import hash_file


@pytest.mark.parametrize("byte_count", [0, 1, 2**23 - 1, 2**23, 2**24 + 1])
def test_a_file_of_any_size_has_its_sha256(tmp_path, byte_count):
    content = os.urandom(byte_count)
    (tmp_path / "file").write_bytes(content)
    assert hash_file(tmp_path / "file") == hashlib.sha256(content).hexdigest()
