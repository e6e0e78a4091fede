"""Checks that a partial comes from its owner and answers exactly one run."""

import hashlib

from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import PartialDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.envelope import check_commitment, read_draws
from riverbend.protocol.values import Draw
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Verifier


def verify_partial(verifier: Verifier, signed: Signed, owner: str, run: Signed) -> PartialDocument:
    """Return the partial if a node of owner signed it for this run document."""
    signer = verifier.verify("partial", signed)
    partial = decode(signed.payload, PartialDocument)
    if not signer.group == partial.owner == owner:
        raise PermissionDeniedError(f"the partial of {owner} is signed by {signer.name}")
    if partial.run_digest != hashlib.sha256(run.payload).digest():
        raise PermissionDeniedError(f"the partial of {owner} answers another run")
    return partial


def verify_draws(
    plaintext: bytes, partial: PartialDocument, release: ReleaseSpec, run: RunDocument
) -> list[Draw]:
    """Return the draws in plaintext if partial commits to it, and they fit release."""
    check_commitment(plaintext, partial.commitment)
    draws = read_draws(plaintext, run.compute_id(), run.epsilon)
    if len(draws[0].values) != release.value_count:
        raise PermissionDeniedError(f"the partial of {partial.owner} has the wrong length")
    if len(draws) > 1 and not release.is_gaussian:
        raise PermissionDeniedError(f"the partial of {partial.owner} has several Laplace draws")
    return draws
