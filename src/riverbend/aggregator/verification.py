"""Checks that a partial comes from its owner and answers exactly one run."""

import hashlib
import os
import re
import time

from riverbend.protocol.documents import PartialDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import RunStatus
from riverbend.system.errors import PermissionDeniedError
from riverbend.transport.identity import Credentials, Verifier

_GENERATED_KEY_PATTERN = re.compile(r"generated-([0-9]{13})-[0-9a-f]{32}")


def generate_idempotency_key() -> str:
    """Return a new key with the Unix time in milliseconds, which the researcher then signs."""
    return f"generated-{time.time_ns() // 1_000_000}-{os.urandom(16).hex()}"


def check_partial_signers(credentials: Credentials, status: RunStatus) -> None:
    """Raise PermissionDeniedError if a partial's signer was revoked before its run started.

    The start is the hub's time of admission, but no earlier than the time in a generated key.
    """
    if not credentials.revocations.serial_numbers:
        return
    key = decode(status.run.payload, RunDocument).idempotency_key
    match = _GENERATED_KEY_PATTERN.fullmatch(key)
    start_time = max(status.admitted_at, int(match[1]) if match else 0) / 1000
    for encoded in filter(None, status.partials):
        signer = credentials.verifier.identify(decode(encoded, Signed).certificate)
        revocation_time = credentials.revocations.find_revocation_time(signer)
        if revocation_time is not None and revocation_time <= start_time:
            raise PermissionDeniedError(
                f"the partial of {signer.group} is signed by {signer.name}, whose certificate was "
                "revoked before the run started"
            )


def verify_partial(verifier: Verifier, signed: Signed, owner: str, run: Signed) -> PartialDocument:
    """Return the partial if a node of owner signed it for this run document."""
    signer = verifier.verify("partial", signed)
    partial = decode(signed.payload, PartialDocument)
    if not signer.group == partial.owner == owner:
        raise PermissionDeniedError(f"the partial of {owner} is signed by {signer.name}")
    if partial.run_digest != hashlib.sha256(run.payload).digest():
        raise PermissionDeniedError(f"the partial of {owner} answers another run")
    return partial
