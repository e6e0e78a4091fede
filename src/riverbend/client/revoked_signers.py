"""Tells a partial from before its signer's revocation from a later forgery, without any clock."""

import asyncio
import contextlib
import hashlib
import os
import re
from collections.abc import Awaitable, Callable, Sequence

from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import RunStatus
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from riverbend.system.futures import discard_outcome
from riverbend.transport.identity import Credentials, Identity, RevocationList, read_revocations

_GENERATED_KEY_PATTERN = re.compile(r"generated-([0-9]{1,9})-([0-9a-f]{16})-[0-9a-f]{32}")
_CONFIRMATION_COUNT = 2


def generate_idempotency_key(revocations: RevocationList) -> str:
    """Return a new key that names the known revocations, which the researcher then signs."""
    digest = _hash_serial_numbers(list(revocations.serial_numbers))
    return f"generated-{len(revocations.serial_numbers)}-{digest}-{os.urandom(16).hex()}"


async def check_partial_signers(
    credentials: Credentials,
    status: RunStatus,
    hub_addresses: Sequence[str],
    fetch_status: Callable[[str], Awaitable[RunStatus]],
) -> None:
    """Raise PermissionDeniedError if a partial's signer was revoked before its run started.

    An honest hub takes no partial from a revoked node, so two replicas must have each such
    partial. Against a wholly dishonest hub, a generated key tells what was already revoked.
    """
    revocations = credentials.revocations
    signers = {}
    for encoded in filter(None, status.partials) if revocations.serial_numbers else ():
        signer = credentials.verifier.identify(decode(encoded, Signed).certificate)
        if revocations.is_revoked(signer):
            signers[encoded] = signer
    if not signers:
        return
    known_serials = set(_list_known_revocations(revocations, status))
    known_revocations = read_revocations(revocations.encoded, known_serials)
    for signer in signers.values():
        if known_revocations.is_revoked(signer):
            raise _build_refusal(signer)
    fetches = [asyncio.ensure_future(fetch_status(address)) for address in set(hub_addresses)]
    try:
        await _confirm_partials(signers, fetches)
    finally:
        for fetch in fetches:
            fetch.cancel()
            fetch.add_done_callback(discard_outcome)


async def _confirm_partials(
    signers: dict[bytes, Identity], fetches: Sequence[Awaitable[RunStatus]]
) -> None:
    missing_count = min(_CONFIRMATION_COUNT, len(fetches))
    for fetch in asyncio.as_completed(fetches):
        with contextlib.suppress(UnavailableError):
            for encoded in signers.keys() - set((await fetch).partials):
                raise _build_refusal(signers[encoded])
            missing_count -= 1
            if not missing_count:
                return
    raise UnavailableError(
        "a signer of the result has been revoked, so two of the profile's hub_addresses must "
        "confirm it, and fewer answered; repeating the call is safe"
    )


def _list_known_revocations(revocations: RevocationList, status: RunStatus) -> list[str]:
    """The authority only appends, so the list that a key names is a prefix of the present one."""
    key = decode(status.run.payload, RunDocument).idempotency_key
    if not (match := _GENERATED_KEY_PATTERN.fullmatch(key)):
        return []
    prefix = revocations.list_serial_numbers()[: int(match[1])]
    return prefix if _hash_serial_numbers(prefix) == match[2] else []


def _hash_serial_numbers(serial_numbers: list[str]) -> str:
    return hashlib.sha256(encode(sorted(serial_numbers))).hexdigest()[:16]


def _build_refusal(signer: Identity) -> PermissionDeniedError:
    return PermissionDeniedError(
        f"the partial of {signer.group} is signed by {signer.name}, whose certificate was "
        "revoked before the run started"
    )
