"""A confirmed certificate revocation applies to the chosen keys, and is never lost."""

import contextlib
import itertools
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from riverbend.deploy.authority import CertificateAuthority
from riverbend.system.errors import ConflictError, PermissionDeniedError, RiverbendError
from riverbend.transport.identity import Credentials, RevocationList, Verifier, read_identity
from tests.deploy.test_authority import create_request, load_revocations
from tests.deploy.waiting import wait_until


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority.create(tmp_path / "authority")


def copy_authority(authority, directory):
    """Return a copy that takes itself for current, as a disk image does."""
    copy = CertificateAuthority(shutil.copytree(authority.directory, directory))
    recover_list(copy, authority)
    return copy


def recover_list(authority, publisher):
    return authority.recover_revocations(publisher.revocation_list_path.read_bytes())


def test_overlapping_commands_keep_every_revocation(authority, tmp_path):
    names = [f"researcher-{index}" for index in range(4)]
    certificates = [authority.sign_request(create_request(tmp_path, name)) for name in names]
    command = [sys.executable, "-m", "riverbend", "certificate", "revoke"]
    processes = [
        subprocess.Popen([*command, name, "--authority", authority.directory]) for name in names
    ]
    assert [process.wait() for process in processes] == [0] * len(names)
    assert load_revocations(authority)[1] == {item.serial_number for item in certificates}


def test_a_failed_write_of_a_certificate_record_does_not_block_revocation(authority, tmp_path):
    files = authority.issue_identity("rika", "researcher", "", tmp_path)
    size_limit = (authority.directory / "issued/rika.pem").stat().st_size // 2
    create_request(tmp_path, "admin", "admin")
    command = [sys.executable, "-B", "-m", "riverbend", "certificate", "sign"]
    command += [tmp_path / "admin.csr", "--role", "admin", "--authority", authority.directory]
    limited_command = ["prlimit", f"--fsize={size_limit}", *command]
    assert b"too large" in subprocess.run(limited_command, capture_output=True).stderr
    assert len(authority.list_members()) == 1
    subprocess.run(command, check=True)
    assert authority.revoke_certificates("admin", Credentials(files).identity.name) == 2


def test_renewing_a_replaced_key_does_not_make_it_the_newest(authority, tmp_path):
    old_request = create_request(tmp_path / "old")
    old_certificate = authority.sign_request(old_request)
    authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    renewed = authority.renew_certificate(old_certificate)
    with pytest.raises(ConflictError, match="was replaced"):
        authority.sign_request(old_request, allow_new_key=True)
    authority.revoke_certificates("rika", keep_newest_key=True)
    assert load_revocations(authority)[1] == {old_certificate.serial_number, renewed.serial_number}
    assert [is_revoked for _, is_revoked in authority.list_members()] == [False]


def test_a_member_keeps_the_union_of_diverged_lists(authority, tmp_path):
    names = ["rika", "first", "second", "third"]
    files = {name: authority.issue_identity(name, "researcher", "", tmp_path) for name in names}
    serial_numbers = {Credentials(files[name]).identity.serial_number for name in names[1:]}
    restored = copy_authority(authority, tmp_path / "restored")
    # Each stands for another process of the same member.
    processes = [Credentials(files["rika"]) for _ in range(3)]
    for source, name, user in zip(
        (authority, restored, restored), names[1:], processes, strict=True
    ):
        source.revoke_certificates(name)
        pem = source.revocation_list_path.read_bytes()
        user.adopt_revocations(user.verifier.load_revocation_list(pem))
    stored = Credentials(files["rika"]).revocations
    assert stored.serial_numbers > serial_numbers
    assert set(stored.issue_limits) == {f"CN={name}" for name in names[1:]}
    assert stored.number == 6
    assert stored.encoded.count(b"BEGIN X509 CRL") == 2


def test_a_list_that_release_0_2_stored_is_renumbered_by_a_merge():
    fields = {"number": 1, "serial_numbers": ["a", "b"], "encoded": b""}
    stored = msgspec.convert(fields, RevocationList)
    assert (stored.format_version, RevocationList().merge(stored).number) == (1, 2)


def test_lists_of_a_restored_authority_add_to_the_published_ones(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, researcher_count=3)
    authority = CertificateAuthority(cluster.directory / "authority")
    restored = copy_authority(authority, tmp_path / "restored")
    names = ["researcher-0001", "hospital-01-owner-2", "researcher-0002"]

    def is_refused(name, method_name):
        try:
            with cluster.connect(name) as client:
                getattr(client, method_name)()
        except RiverbendError as error:
            return isinstance(error, PermissionDeniedError) and "revoked" in str(error)
        return False

    with cluster.connect("admin") as admin:
        for index, source in enumerate((authority, restored, restored)):
            source.revoke_certificates(names[index])
            refusal = pytest.raises(ConflictError, match="certificate recover")
            with refusal if source is restored else contextlib.nullcontext():
                admin.publish_revocation_list(source.revocation_list_path)
            if index == 1:
                wait_until(lambda: is_refused(names[1], "list_budgets"))
    assert [is_refused(name, "list_datasets") for name in [*names, "rika"]] == [True] * 3 + [False]


@pytest.mark.parametrize("torn_length", [10, 200, -3])
def test_a_record_that_release_0_2_tore_hides_no_certificate(authority, tmp_path, torn_length):
    torn = authority.sign_request(create_request(tmp_path))
    current = authority.renew_certificate(torn)
    record = torn.public_bytes(Encoding.PEM)[:torn_length] + current.public_bytes(Encoding.PEM)
    (authority.directory / "issued/rika.pem").write_bytes(record)
    authority.revoke_certificates("rika")
    assert load_revocations(authority)[1] == {current.serial_number}


def test_a_revocation_covers_renewals_that_its_authority_does_not_know(authority, tmp_path):
    user = Credentials(authority.issue_identity("admin", "admin", "", tmp_path))
    certificate = authority.sign_request(create_request(tmp_path))
    renewed = copy_authority(authority, tmp_path / "lost").renew_certificate(certificate)
    authority.revoke_certificates("rika")
    pem = authority.revocation_list_path.read_bytes()
    user.adopt_revocations(user.verifier.load_revocation_list(pem))
    with pytest.raises(PermissionDeniedError, match="revoked"):
        user.revocations.check_identity(read_identity(renewed))


def test_an_ambiguous_record_of_release_0_2_has_no_newest_key(authority, tmp_path):
    authority.sign_request(create_request(tmp_path / "first"))
    path = authority.directory / "issued/rika.pem"
    first_block = path.read_bytes()
    authority.sign_request(create_request(tmp_path / "second"), allow_new_key=True)
    path.write_bytes(path.read_bytes() + first_block)
    with pytest.raises(ConflictError, match="newest key"):
        authority.revoke_certificates("rika", keep_newest_key=True)


def merge_lists(authority, *contents):
    verifier = Verifier(authority.certificate_path.read_bytes())
    return verifier.load_revocation_list(b"".join(contents))


@pytest.mark.parametrize("was_revoked", [False, True])
def test_a_restored_authority_revokes_a_key_that_it_signed_after_its_backup(
    authority, tmp_path, was_revoked
):
    authority.sign_request(create_request(tmp_path / "old"))
    lost = copy_authority(authority, tmp_path / "lost")
    if was_revoked:
        lost.revoke_certificates("rika")
    certificate = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    published = lost.revocation_list_path.read_bytes()
    assert not merge_lists(authority, published).is_revoked(read_identity(certificate))
    authority.revoke_certificates("rika")
    with pytest.raises(ConflictError, match="is revoked"):
        authority.renew_certificate(certificate)
    replacement = authority.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    merged = merge_lists(authority, published, authority.revocation_list_path.read_bytes())
    for revocations in (merged, merge_lists(authority, merged.encoded)):
        assert revocations.is_revoked(read_identity(certificate))
        assert not revocations.is_revoked(read_identity(replacement))


@pytest.mark.parametrize(
    ("is_rotation", "skew_seconds"),
    list(itertools.product([True, False], [0, 600, 2 * 86_400, 3650 * 86_400])),
)
def test_a_restored_authority_covers_an_unrecorded_key_whatever_its_clock(
    authority, tmp_path, monkeypatch, is_rotation, skew_seconds
):
    authority.sign_request(create_request(tmp_path / "old"))
    lost, signed_at = copy_authority(authority, tmp_path / "lost"), time.time_ns()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: signed_at + skew_seconds * 10**9)
        unrecorded = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    newest = authority.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    authority.revoke_certificates("rika", keep_newest_key=is_rotation)
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert revocations.is_revoked(read_identity(newest)) != is_rotation
    assert revocations.is_revoked(read_identity(unrecorded))


def test_revoking_a_group_covers_members_without_a_record(authority, tmp_path):
    authority.issue_identity("node-1", "owner", "hospital-01", tmp_path)
    lost = copy_authority(authority, tmp_path / "lost")
    member = Credentials(lost.issue_identity("node-2", "owner", "hospital-01", tmp_path))
    other = Credentials(lost.issue_identity("node-3", "owner", "hospital-02", tmp_path))
    command = [sys.executable, "-m", "riverbend", "certificate", "revoke", "--group", "hospital-01"]
    subprocess.run([*command, "--authority", authority.directory], check=True)
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert revocations.is_revoked(member.identity)
    assert not revocations.is_revoked(other.identity)


def test_a_clock_that_was_ahead_at_a_revocation_spares_the_next_key(
    authority, tmp_path, monkeypatch
):
    authority.sign_request(create_request(tmp_path / "old"))
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: 2**63)
        authority.revoke_certificates("rika")
    certificate = authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert not revocations.is_revoked(read_identity(certificate))


@pytest.mark.parametrize("is_rotation", [False, True])
def test_a_restored_authority_renews_only_the_current_key(
    authority, tmp_path, monkeypatch, is_rotation
):
    authority.sign_request(create_request(tmp_path / "first"))
    restored = copy_authority(authority, tmp_path / "restored")
    unrecorded = restored.sign_request(create_request(tmp_path / "second"), allow_new_key=True)
    if not is_rotation:
        authority.revoke_certificates("rika")
    current = authority.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    if is_rotation:
        authority.revoke_certificates("rika", keep_newest_key=True)
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    renewal_time = time.time_ns() + 365 * 86_400 * 10**9
    monkeypatch.setattr(time, "time_ns", lambda: renewal_time)
    assert revocations.is_revoked(read_identity(restored.renew_certificate(unrecorded)))
    assert not revocations.is_revoked(read_identity(restored.renew_certificate(current)))


def test_each_rotation_spares_only_its_own_key(authority, tmp_path):
    certificates = []
    for index in range(3):
        request = create_request(tmp_path / str(index))
        certificates.append(authority.sign_request(request, allow_new_key=True))
        if index:
            authority.revoke_certificates("rika", keep_newest_key=True)
    certificates.append(authority.renew_certificate(certificates[-1]))
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    limits = RevocationList(issue_limits=revocations.issue_limits)
    outcomes = [limits.is_revoked(read_identity(item)) for item in certificates]
    assert outcomes == [True, True, False, False]


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_restored_authority_signs_only_with_the_published_list(authority, tmp_path, is_in_place):
    old = authority.sign_request(create_request(tmp_path / "old"))
    backup = shutil.copytree(authority.directory, tmp_path / "backup")
    authority.revoke_certificates("rika")
    published = authority.revocation_list_path.read_bytes()
    if is_in_place:
        backup = shutil.copytree(backup, authority.directory, dirs_exist_ok=True)
    restored, request = CertificateAuthority(backup), create_request(tmp_path / "new")
    for call in (
        lambda: restored.sign_request(request, allow_new_key=True),
        lambda: restored.renew_certificate(old),
        lambda: restored.revoke_certificates("rika"),
    ):
        with pytest.raises(ConflictError, match="certificate recover"):
            call()
    with pytest.raises(PermissionDeniedError, match="did not sign"):
        recover_list(restored, CertificateAuthority.create(tmp_path / "other"))
    assert restored.recover_revocations(published) == 2
    certificate = restored.sign_request(request, allow_new_key=True)
    assert not merge_lists(authority, published).is_revoked(read_identity(certificate))


def test_a_list_of_a_disk_image_is_not_confirmed_until_it_is_recovered(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1)
    lost = CertificateAuthority(cluster.directory / "authority")
    image = copy_authority(lost, tmp_path / "image")

    def revoke_and_publish(authority):
        authority.revoke_certificates("rika")
        with cluster.connect("admin") as admin:
            admin.publish_revocation_list(authority.revocation_list_path)
            return Path(admin.asynchronous.profile.certificate).with_suffix(".crl")

    published_path = revoke_and_publish(lost)
    unrecorded = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    # The admin's new machine has only what the hub tells it.
    published_path.unlink()
    for _ in range(2):
        with pytest.raises(ConflictError, match=str(published_path)):
            revoke_and_publish(image)
    command = [sys.executable, "-m", "riverbend", "certificate", "recover", published_path]
    subprocess.run([*command, "--authority", image.directory], check=True)
    revoke_and_publish(image)
    assert merge_lists(image, published_path.read_bytes()).is_revoked(read_identity(unrecorded))


def test_the_counter_continues_from_the_times_of_release_0_3(authority, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("riverbend.transport.identity._FIRST_COUNTER_VALUE", 2 * time.time_ns())
        first = authority.sign_request(create_request(tmp_path / "first"))
        authority.revoke_certificates("rika")
        lost = copy_authority(authority, tmp_path / "lost")
        second = lost.sign_request(create_request(tmp_path / "second"), allow_new_key=True)
    (authority.directory / "revocations.json").unlink()
    renewed = lost.renew_certificate(second)

    def list_outcomes(*certificates):
        revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
        return [revocations.is_revoked(read_identity(item)) for item in certificates]

    assert list_outcomes(first, second, renewed) == [True, False, False]
    authority.revoke_certificates("rika")
    third = authority.sign_request(create_request(tmp_path / "third"), allow_new_key=True)
    assert list_outcomes(second, renewed, third) == [True, True, False]


def test_a_list_that_release_0_2_stored_is_enforced_with_its_issue_limits(authority, tmp_path):
    credentials = Credentials(authority.issue_identity("hub-1", "hub", "", tmp_path))
    authority.sign_request(create_request(tmp_path / "old"))
    lost = copy_authority(authority, tmp_path / "lost")
    unrecorded = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    authority.revoke_certificates("rika")
    published = merge_lists(authority, authority.revocation_list_path.read_bytes())
    credentials.adopt_revocations(RevocationList(1, published.serial_numbers, published.encoded))
    assert credentials.revocations.is_revoked(read_identity(unrecorded))


@pytest.mark.parametrize("lost_rotation_count", [1, 2])
def test_a_rotation_works_after_the_authority_has_lost_others(
    authority, tmp_path, lost_rotation_count
):
    authority.sign_request(create_request(tmp_path / "first"))
    lost, certificates = copy_authority(authority, tmp_path / "lost"), []
    for index, signer in enumerate([lost] * lost_rotation_count + [authority]):
        request = create_request(tmp_path / str(index))
        certificates.append(signer.sign_request(request, allow_new_key=True))
        signer.revoke_certificates("rika", keep_newest_key=True)
    lists = [item.revocation_list_path.read_bytes() for item in (lost, authority)]
    revocations = merge_lists(authority, *lists)
    outcomes = [revocations.is_revoked(read_identity(item)) for item in certificates]
    assert outcomes == [True] * lost_rotation_count + [False]


@pytest.mark.parametrize("earlier_rotation_count", [0, 1])
@pytest.mark.parametrize("has_published_list", [False, True])
def test_a_rotation_without_a_record_of_the_new_key_spares_that_key(
    authority, tmp_path, earlier_rotation_count, has_published_list
):
    for index in range(earlier_rotation_count + 1):
        authority.sign_request(create_request(tmp_path / str(index)), allow_new_key=True)
        if index:
            authority.revoke_certificates("rika", keep_newest_key=True)
    lost = copy_authority(authority, tmp_path / "lost")
    current = lost.sign_request(create_request(tmp_path / "current"), allow_new_key=True)
    if has_published_list:
        lost.revoke_certificates("rika", keep_newest_key=True)
        recover_list(authority, lost)
    refusal = pytest.raises(ConflictError, match="no replaced key")
    with contextlib.nullcontext() if earlier_rotation_count else refusal:
        assert authority.revoke_certificates("rika", keep_newest_key=True) == 0
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert not revocations.is_revoked(read_identity(current))


def test_a_rotation_spares_the_unrecorded_certificate_that_was_renewed(authority, tmp_path):
    authority.sign_request(create_request(tmp_path / "old"))
    lost = copy_authority(authority, tmp_path / "lost")
    installed = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    authority.renew_certificate(installed)
    assert authority.revoke_certificates("rika", keep_newest_key=True) == 1
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert not revocations.is_revoked(read_identity(installed))


@pytest.mark.parametrize("skew_seconds", [0, 600])
def test_a_rotation_covers_the_old_key_of_a_member_without_a_record(
    authority, tmp_path, monkeypatch, skew_seconds
):
    lost, signed_at = copy_authority(authority, tmp_path / "lost"), time.time_ns()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: signed_at + skew_seconds * 10**9)
        old = lost.sign_request(create_request(tmp_path / "old"))
    authority.sign_request(create_request(tmp_path / "only"), allow_new_key=True)
    with pytest.raises(ConflictError, match="sign a new key"):
        authority.revoke_certificates("rika", keep_newest_key=True)
    new = authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    authority.revoke_certificates("rika", keep_newest_key=True)
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert not revocations.is_revoked(read_identity(new))
    assert revocations.is_revoked(read_identity(old))


def test_a_slow_clock_covers_a_key_that_followed_a_lost_revocation(
    authority, tmp_path, monkeypatch
):
    authority.sign_request(create_request(tmp_path / "old"))
    lost, slow_time = copy_authority(authority, tmp_path / "lost"), time.time_ns() - 600 * 10**9
    lost.revoke_certificates("rika")
    unrecorded = lost.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    monkeypatch.setattr(time, "time_ns", lambda: slow_time)
    recover_list(authority, lost)
    authority.revoke_certificates("rika")
    lists = [item.revocation_list_path.read_bytes() for item in (lost, authority)]
    assert merge_lists(authority, *lists).is_revoked(read_identity(unrecorded))


def test_a_rotation_that_cannot_order_an_unrecorded_key_is_refused(authority, tmp_path):
    lost = copy_authority(authority, tmp_path / "lost")
    lost.sign_request(create_request(tmp_path / "first"))
    lost.revoke_certificates("rika")
    old = lost.sign_request(create_request(tmp_path / "old"), allow_new_key=True)
    recover_list(authority, lost)
    authority.sign_request(create_request(tmp_path / "new"), allow_new_key=True)
    with pytest.raises(ConflictError, match="no replaced key of 'rika' is recorded"):
        authority.revoke_certificates("rika", keep_newest_key=True)
    authority.revoke_certificates("rika")
    revocations = merge_lists(authority, authority.revocation_list_path.read_bytes())
    assert revocations.is_revoked(read_identity(old))
