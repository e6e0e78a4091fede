"""Tells a partial from before its signer's revocation from a later forgery, without any clock."""

import asyncio
import contextlib
import functools
import hashlib
import re
from collections.abc import Awaitable, Callable, Sequence

from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import RunStatus
from riverbend.system.errors import PermissionDeniedError, UnavailableError
from riverbend.system.futures import discard_outcome
from riverbend.transport.identity import Credentials, Identity, RevocationList, read_revocations

# A run of format version 2 has its revocation digest in the idempotency key, if that was generated.
_VERSION_2_KEY_PATTERN = re.compile(r"generated-([0-9]{1,9}-[0-9a-f]{16})-[0-9a-f]{32}")
_DIGEST_PATTERN = re.compile(r"([0-9]{1,9})-[0-9a-f]{16}")
_CONFIRMATION_COUNT = 2


@functools.lru_cache(maxsize=16)
def compute_revocation_digest(serial_numbers: frozenset[str]) -> str:
    """Return RunDocument.revocation_digest: the count and the hash of a list's serial_numbers."""
    digest = hashlib.sha256(encode(sorted(serial_numbers))).hexdigest()[:16]
    return f"{len(serial_numbers)}-{digest}"


async def check_partial_signers(
    credentials: Credentials,
    status: RunStatus,
    hub_addresses: Sequence[str],
    fetch_status: Callable[[str], Awaitable[RunStatus]],
) -> None:
    """Raise PermissionDeniedError if a partial's signer was revoked before its run started.

    An honest hub takes no partial from a revoked node, so two replicas must have each such
    partial. Against a wholly dishonest hub, the signed run tells what was already revoked.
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
    """The authority only appends, so the list that a run names is a prefix of the present one."""
    run = decode(status.run.payload, RunDocument)
    key_match = _VERSION_2_KEY_PATTERN.fullmatch(run.idempotency_key)
    digest = run.revocation_digest or (key_match[1] if key_match else "")
    if not (match := _DIGEST_PATTERN.fullmatch(digest)):
        return []
    prefix = revocations.list_serial_numbers()[: int(match[1])]
    return prefix if compute_revocation_digest(frozenset(prefix)) == digest else []


def _build_refusal(signer: Identity) -> PermissionDeniedError:
    return PermissionDeniedError(
        f"the partial of {signer.group} is signed by {signer.name}, whose certificate was "
        "revoked before the run started"
    )
