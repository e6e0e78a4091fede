import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend import InvalidRequestError, PermissionDeniedError
from riverbend.protocol.envelope import open_envelope, read_values, seal_values


def test_an_envelope_opens_only_with_its_key_run_and_owner():
    key = X25519PrivateKey.generate()
    partial, *_ = seal_values(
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


@pytest.mark.parametrize("partial_key", [bytes(32), b"\x01" + bytes(31), b"short"])
def test_a_key_of_small_order_or_another_length_is_refused(partial_key):
    with pytest.raises(InvalidRequestError, match="not a valid X25519 key"):
        seal_values([7], bytes(16), b"run", partial_key, "hospital-01")


def test_equal_values_are_sealed_under_different_keys():
    arguments = [7], bytes(16), b"run", b"\x09" + bytes(31), "hospital-01"
    assert seal_values(*arguments).envelope_key != seal_values(*arguments).envelope_key
