"""Checks that a partial comes from its owner and answers exactly one run."""

import hashlib

from riverbend.protocol.documents import PartialDocument
from riverbend.protocol.encoding import Signed, decode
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
