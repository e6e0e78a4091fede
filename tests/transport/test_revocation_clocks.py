"""No clock decides whether a revoked node's partial is accepted."""

import asyncio
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from riverbend import UnavailableError, connect
from riverbend.client.revoked_signers import check_partial_signers, compute_revocation_digest
from riverbend.deploy.authority import CertificateAuthority, write_certificate
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Credentials, load_certificate
from tests.console.studies import approve_study, run_study, submit_study
from tests.deploy.test_revocation_finality import copy_authority
from tests.deploy.waiting import wait_until

SLOW_CLOCK_COMMAND = """
import time
from riverbend.cli.main import main
get_time = time.time
time.time = lambda: get_time() - 300
main()
"""


def publish_list(cluster):
    with cluster.connect("admin") as admin:
        admin.publish_revocation_list(cluster.directory / "authority/revocations.crl")
    with cluster.connect("rika") as rika:
        rika.list_datasets()


def publish_unconfirmed_list(cluster):
    """Publish a list that names every node of hospital-01, which therefore cannot store it."""
    with (
        connect(cluster.get_profile_path("admin"), timeout_seconds=12) as admin,
        pytest.raises(UnavailableError, match="too few hospitals have stored"),
    ):
        admin.publish_revocation_list(cluster.directory / "authority/revocations.crl")
    with cluster.connect("rika") as rika:
        rika.list_datasets()
        assert len(rika.asynchronous.credentials.revocations.public_keys) >= 3


def test_results_stay_readable_despite_skewed_clocks(create_cluster):
    cluster = create_cluster(hospital_count=1)
    request = approve_study(cluster, submit_study(cluster))
    results = [run_study(cluster, request, idempotency_key="chosen")]
    with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
        results.append(run_study(cluster, request))
    arguments = ["certificate", "revoke", *cluster.get_node_names("hospital-01")]
    arguments += ["--authority", cluster.directory / "authority"]
    subprocess.run([sys.executable, "-c", SLOW_CLOCK_COMMAND, *arguments], check=True)
    publish_unconfirmed_list(cluster)
    cluster.stop("hub-1")
    with cluster.connect("rika") as rika:
        assert len(rika.asynchronous.credentials.revocations.public_keys) == 3
        for result in results:
            assert rika.wait_for_result(result.run.id).rows == result.rows


@pytest.fixture(scope="module")
def stolen_credentials(cluster):
    authority = CertificateAuthority(cluster.directory / "authority")
    for name in ("hospital-01-7", "hospital-01-8", "hospital-01-9"):
        files = authority.issue_identity(name, "owner", "hospital-01", cluster.directory)
    authority.revoke_certificates("hospital-01-8", "hospital-01-9")
    publish_list(cluster)
    return Credentials(files)


@pytest.mark.parametrize(
    ("key", "dishonest_methods"),
    [
        pytest.param("chosen", ["call_hub"], id="chosen-key-one-replica"),
        pytest.param(None, ["call_hub", "_call_node"], id="generated-key-whole-hub"),
        pytest.param("chosen", ["call_hub", "_call_node"], id="chosen-key-whole-hub"),
    ],
)
def test_backdated_run_does_not_pass_a_revoked_signer(
    cluster, stolen_credentials, monkeypatch, key, dishonest_methods
):
    request = approve_study(cluster, submit_study(cluster))
    with cluster.connect("rika") as rika:
        # A client that has read the result keeps it, and would not ask the hub again.
        run_id = rika.submit_run(request.id, idempotency_key=key).id
        wait_until(lambda: rika.get_run(run_id).state == "complete")
    CertificateAuthority(cluster.directory / "authority").revoke_certificates("hospital-01-7")
    publish_list(cluster)

    def wrap_method(method):
        async def forge_partial(*arguments, **options):
            status = await method(*arguments, **options)
            if not isinstance(status, hub_calls.RunStatus):
                return status
            forged = stolen_credentials.sign("partial", decode(status.partials[0], Signed).payload)
            partials = [encode(forged), *status.partials[1:]]
            return msgspec.structs.replace(status, partials=partials, admitted_at=0)

        return forge_partial

    with cluster.connect("rika") as rika:
        client = rika.asynchronous
        for name in dishonest_methods:
            monkeypatch.setattr(client, name, wrap_method(getattr(client, name)))
        with pytest.raises(PermissionDeniedError, match="revoked before the run started"):
            rika.wait_for_result(run_id)


def test_a_repetition_with_a_newer_list_is_the_same_run(create_cluster):
    cluster = create_cluster(hospital_count=1)
    request = approve_study(cluster, submit_study(cluster))
    first = run_study(cluster, request, idempotency_key="chosen")
    with cluster.connect("hospital-01-owner-1") as data_owner:
        [budget] = data_owner.list_budgets()
        authority = CertificateAuthority(cluster.directory / "authority")
        authority.revoke_certificates("hospital-01-operator")
        publish_list(cluster)
        second = run_study(cluster, request, idempotency_key="chosen")
        assert (second.run.id, second.rows) == (first.run.id, first.rows)
        assert data_owner.list_budgets()[0].remaining == budget.remaining


CONCURRENT_READS = """
import asyncio, resource, sys
import riverbend

async def read_results():
    async with riverbend.connect_async(sys.argv[1]) as client:
        await asyncio.gather(*(client.wait_for_result(sys.argv[2]) for _ in range(200)))

resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
asyncio.run(read_results())
"""


def test_concurrent_confirmations_use_few_descriptors(create_cluster):
    cluster = create_cluster(hospital_count=1)
    run_id = run_study(cluster, approve_study(cluster, submit_study(cluster))).run.id
    authority = CertificateAuthority(cluster.directory / "authority")
    authority.revoke_certificates(*cluster.get_node_names("hospital-01"))
    publish_unconfirmed_list(cluster)
    profile = cluster.get_profile_path("rika")
    assert subprocess.call([sys.executable, "-c", CONCURRENT_READS, profile, run_id]) == 0


@pytest.mark.parametrize("is_renewal", [False, True], ids=["by-issue-limit", "by-key"])
@pytest.mark.parametrize("format_version", [2, 3])
def test_a_run_covers_a_signer_without_a_listed_serial_number(tmp_path, is_renewal, format_version):
    authority = CertificateAuthority.create(tmp_path / "authority")
    researcher = Credentials(authority.issue_identity("rika", "researcher", "", tmp_path))
    files = authority.issue_identity("node", "owner", "hospital-01", tmp_path)
    lost = copy_authority(authority, tmp_path / "lost")
    if is_renewal:
        path = Path(files.certificate)
        write_certificate(path, lost.renew_certificate(load_certificate(path)))
    else:
        files = lost.issue_identity("node", "owner", "hospital-01", tmp_path / "new")
    earlier_digest = compute_revocation_digest(researcher.revocations.serial_numbers)
    authority.revoke_certificates("node")
    pem = authority.revocation_list_path.read_bytes()
    researcher.adopt_revocations(researcher.verifier.load_revocation_list(pem))

    def check_signers(digest):
        fields = {"idempotency_key": "chosen", "revocation_digest": digest}
        if format_version == 2:
            fields = {"idempotency_key": f"generated-{digest}-{'0' * 32}"}
        run = RunDocument(
            researcher="rika",
            request_id="request",
            format_version=format_version,
            **fields,
            parameters={},
            datasets=(),
            epsilon=1,
            deadline_milliseconds=1,
            partial_key=bytes(32),
        )
        partials = [encode(Credentials(files).sign("partial", b""))]
        status = mock.Mock(run=researcher.sign("run", encode(run)), partials=partials)
        fetch_status = mock.AsyncMock(return_value=status)
        asyncio.run(check_partial_signers(researcher, status, ["a", "b"], fetch_status))

    check_signers(earlier_digest)
    with pytest.raises(PermissionDeniedError, match="revoked before the run started"):
        check_signers(compute_revocation_digest(researcher.revocations.serial_numbers))
