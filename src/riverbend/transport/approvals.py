"""Verification that every dataset of a request has approved its exact hash."""

import functools
import math

from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RequestDocument,
    RunDocument,
    compute_request_id,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.delegation import get_issuer_name
from riverbend.transport.identity import Credentials, DocumentKind, Identity, Verifier

# A worker gets a run for each part of its scan, and again to seal it.
_MAX_VERIFIED_RUN_COUNT = 256
# A login's certificate lasts hours, and a run that it signed may be resumed all its budget year.
_LOGIN_RUN_GRACE_SECONDS = 366 * 86_400


def verify_integration(verifier: Verifier, integration: IntegrationEntry) -> RequestDocument:
    """Return the request if a data owner and a node of each hospital have signed its approval."""
    request = decode(integration.request.payload, RequestDocument)
    if verifier.verify("request", integration.request).name != request.author:
        raise PermissionDeniedError(f"the request is not signed by its author, {request.author}")
    request_id = compute_request_id(integration.request.payload)
    unapproved_datasets = set(request.draft.datasets)
    for signed in integration.endorsements:
        node = verifier.verify("endorsement", signed)
        endorsement = decode(signed.payload, EndorsementDocument)
        data_owner = verifier.verify("decision", endorsement.decision)
        decision = decode(endorsement.decision.payload, DecisionDocument)
        is_own_hospital = node.group == data_owner.group == get_owner(decision.dataset)
        if is_own_hospital and (decision.kind, decision.request_id) == ("approve", request_id):
            unapproved_datasets.discard(decision.dataset)
    if unapproved_datasets:
        raise PermissionDeniedError(f"{min(unapproved_datasets)} has not approved {request_id}")
    return request


def verify_own_document(
    credentials: Credentials, caller: Identity, kind: DocumentKind, signed: Signed
) -> Identity:
    """Return the signer, if that is caller or another unrevoked certificate of her login name.

    A renewal or another login may lie between the signature and the call.
    """
    signer = credentials.verifier.verify(kind, signed)
    if signer != caller:
        if signer.name != caller.name or not get_issuer_name(caller.name):
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's {kind}")
        credentials.revocations.check_identity(signer, grace_seconds=math.inf)
    return signer


def verify_run(credentials: Credentials, signed: Signed) -> tuple[RunDocument, Identity]:
    """Return a run and its signer, if its researcher signed it with a valid certificate."""
    signer = _verify_run_signature(credentials.verifier, signed)
    grace_seconds = _LOGIN_RUN_GRACE_SECONDS if get_issuer_name(signer.name) else 0
    credentials.revocations.check_identity(signer, grace_seconds)
    run = decode(signed.payload, RunDocument)
    if signer.name != run.researcher:
        raise PermissionDeniedError(f"{signer.name} signed a run in another's name")
    return run, signer


@functools.lru_cache(_MAX_VERIFIED_RUN_COUNT)
def _verify_run_signature(verifier: Verifier, signed: Signed) -> Identity:
    return verifier.verify("run", extract_signed_part(signed))
