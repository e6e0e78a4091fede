"""A revocation covers the keys that followed a lost one, although the restore was not noticed."""

import shutil
import time

import pytest

from riverbend.deploy.authority import CertificateAuthority
from riverbend.transport.identity import read_identity
from tests.deploy.test_authority import create_request
from tests.deploy.test_revocation_finality import merge_lists


@pytest.fixture
def history(tmp_path):
    """A restored backup of release 0.3, the list that it lacks, and a key that followed that."""
    lost = CertificateAuthority.create(tmp_path / "lost")
    lost.sign_request(create_request(tmp_path / "first"))
    restored = CertificateAuthority(shutil.copytree(lost.directory, tmp_path / "restored"))
    (restored.directory / "revocations.json").unlink()
    lost.revoke_certificates("rika")
    unrecorded = lost.sign_request(create_request(tmp_path / "second"), allow_new_key=True)
    return restored, lost.revocation_list_path.read_bytes(), unrecorded


def is_revoked(authority, certificate):
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    return revocations.is_revoked(read_identity(certificate))


def test_a_correct_clock_covers_the_key_without_a_recovery(history):
    restored, _, unrecorded = history
    restored.revoke_certificates("rika")
    assert is_revoked(restored, unrecorded)


@pytest.mark.parametrize("is_rotation", [False, True])
@pytest.mark.parametrize("is_own_list_published", [False, True])
def test_a_recovery_covers_the_key_despite_a_slow_clock(
    history, tmp_path, monkeypatch, is_rotation, is_own_list_published
):
    restored, published, unrecorded = history
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    newest = restored.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    restored.revoke_certificates("rika", keep_newest_key=is_rotation)
    assert not is_revoked(restored, unrecorded)
    published += restored.revocation_list_path.read_bytes() * is_own_list_published
    restored.recover_revocations(published)
    assert is_revoked(restored, unrecorded)
    assert is_revoked(restored, newest)
    replacement = restored.sign_request(create_request(tmp_path / "fourth"), allow_new_key=True)
    restored.recover_revocations(published)
    assert not is_revoked(restored, replacement)


def test_a_recovery_spares_a_key_that_followed_a_sufficient_revocation(history, tmp_path):
    restored, published, _ = history
    restored.revoke_certificates("rika")
    replacement = restored.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    restored.recover_revocations(published)
    assert not is_revoked(restored, replacement)
