import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend import PermissionDeniedError
from riverbend.protocol.envelope import open_envelope, read_values, seal_values


def test_an_envelope_opens_only_with_its_key_run_and_owner():
    key = X25519PrivateKey.generate()
    partial, _ = seal_values(
        [7, -1], bytes(16), b"run", key.public_key().public_bytes_raw(), "hospital-01"
    )
    assert read_values(open_envelope(partial, key), partial.commitment) == [7, -1]
    for other_partial, other_key in [
        (partial, X25519PrivateKey.generate()),
        (replace(partial, owner="hospital-02"), key),
        (replace(partial, run_digest=bytes(32)), key),
    ]:
        with pytest.raises(PermissionDeniedError):
            open_envelope(other_partial, other_key)
