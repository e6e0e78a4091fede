"""One signature covers a batch of closures, and each verifies alone."""

import pytest
from msgspec.structs import replace

from riverbend import PermissionDeniedError
from riverbend.hub.confirmations import sign_closures
from riverbend.hub.state.commands import Admission
from riverbend.hub.state.run import Phase
from riverbend.hub.state.verdicts import build_run
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.merkle import build_tree
from tests.hub import harness


@pytest.fixture
def hub_signer(network):
    return network.issue_credentials("hub-2", "hub", "hub")


def sign_batch(credentials, run_count):
    documents = [harness.build_run("request", str(index)) for index in range(run_count)]
    admissions = [
        Admission.from_document(harness.wrap_document(item), item, 0, 0) for item in documents
    ]
    runs = [replace(build_run(item, Phase.CLOSED), answers=["deadline"] * 2) for item in admissions]
    return [
        Signed(encode(run.build_closure()), credentials.certificate, signature)
        for run, (_, signature) in zip(runs, sign_closures(credentials, runs), strict=True)
    ]


@pytest.mark.parametrize("run_count", [1, 2, 3, 5, 8, 33])
def test_each_closure_of_a_batch_verifies_only_with_its_own_path(network, hub_signer, run_count):
    closures, verifier = sign_batch(hub_signer, run_count), network.rika.verifier
    assert len({closure.signature[:64] for closure in closures}) == 1
    for closure in closures:
        assert verifier.verify("closure", closure).role == "hub"
        for other in [item for item in closures if item != closure]:
            with pytest.raises(PermissionDeniedError, match="signature of the closure"):
                verifier.verify("closure", replace(closure, signature=other.signature))


def test_no_other_bytes_pass_for_a_closure_of_a_batch(network, hub_signer):
    closures, verifier = sign_batch(hub_signer, 4), network.rika.verifier
    closure, signature = closures[0], closures[0].signature
    root, _ = build_tree([item.payload for item in closures])
    pair, _ = build_tree([item.payload for item in closures[:2]])
    children = b"".join(sorted(build_tree([item.payload])[0] for item in closures[:2]))
    forgeries = [
        (closure.payload + b"\0", signature),
        (closure.payload, signature[:-32]),
        (closure.payload, signature[:-1]),
        (closure.payload, signature + bytes(32)),
        (closure.payload, signature + bytes(32 * 1000)),
        (closure.payload, signature[:64]),
        (root, signature[:64]),
        (pair, signature[:64] + signature[-32:]),
        (children, signature[:64] + signature[-32:]),
    ]
    for payload, forged_signature in forgeries:
        with pytest.raises(PermissionDeniedError):
            verifier.verify("closure", Signed(payload, closure.certificate, forged_signature))


def test_only_the_hub_signs_a_batch_of_closures(network):
    with pytest.raises(PermissionDeniedError, match="cannot sign a closure"):
        network.rika.verifier.verify("closure", sign_batch(network.rika, 2)[0])


def test_a_result_with_a_batched_closure_returns_to_a_restored_hub(network):
    runs = [network.start_run(key) for key in ("first", "second")]
    for hospital in (network.a, network.b):
        hospital.report(answers=[hospital.build_claim(run) for run in runs])
    first, second = map(network.read_run, runs)
    assert first.closure.signature[:64] == second.closure.signature[:64]
    network.a.records, network.b.records = {}, {}
    network.restore("before the run")
    network.sync("abc")
    network.return_result(second)
    assert network.read_run(runs[1]) == second
