"""The messages between a hub replica and its gateways."""

import msgspec

from riverbend.transport.identity import Identity, RevocationList


class ForwardedCall(msgspec.Struct, array_like=True):
    """A call with its authenticated caller."""

    caller: Identity
    body: bytes


class ReloadCertificate(msgspec.Struct, tag=True):
    """Read the certificate files again."""


class SetRevocations(msgspec.Struct, tag=True):
    """Refuse these certificates."""

    revocations: RevocationList


class AnnounceProgress(msgspec.Struct, tag=True):
    """The replica has just completed a proposal or a read barrier, so it is not cut off."""


NodeMessage = ReloadCertificate | SetRevocations | AnnounceProgress
