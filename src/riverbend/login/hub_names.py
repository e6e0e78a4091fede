"""What the hub knows of a name's owner, which a restored issuer may have lost.

An account is identified by the public half of its partial key, which each of its certificates and
runs has. It depends only on the issuer's secret and on the provider's subject.
"""

import asyncio
import tempfile
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from riverbend.client.base import BaseClient
from riverbend.client.renewal import write_identity
from riverbend.login.configuration import IssuerConfig
from riverbend.protocol.comments import CommentCursor, CommentDocument, ListNewComments
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import GetRequestDocument, ListRequests, ListRuns
from riverbend.system.configuration import Profile

# The extension's value is the account's raw X25519 public key.
ACCOUNT_KEY_OID = x509.ObjectIdentifier("2.25.257568615319453034479832071931938320277")
_TIMEOUT_SECONDS = 20.0


def find_account_key(
    config: IssuerConfig, private_key: Ed25519PrivateKey, certificate_pem: str
) -> bytes | None:
    """Return the account key in a request, run or comment of certificate_pem's name."""
    with tempfile.TemporaryDirectory() as directory:
        write_identity(identity_path := Path(directory, "login.key"), private_key, certificate_pem)
        profile = Profile(
            ca_certificate=config.ca_certificate,
            certificate=str(identity_path),
            private_key=str(identity_path),
            hub_addresses=config.hub_addresses,
        )
        (profile_path := Path(directory, "profile.toml")).write_bytes(msgspec.toml.encode(profile))
        return asyncio.run(_fetch_account_key(profile_path))


async def _fetch_account_key(profile_path: Path) -> bytes | None:
    async with BaseClient(profile_path, None, _TIMEOUT_SECONDS) as client:
        if requests := await client.call_hub(ListRequests(None, client.name, None, None, 1)):
            return _read_account_key(await client.call_hub(GetRequestDocument(requests[0].id)))
        if runs := (await client.call_hub(ListRuns(None, None, None, 1))).rows:
            return decode(runs[0].run, RunDocument).partial_key
        records, cursor = await client.call_hub(ListNewComments(CommentCursor()))
        while records:
            for record in records:
                if decode(record.signed.payload, CommentDocument).author == client.name:
                    return _read_account_key(record.signed)
            records, cursor = await client.call_hub(ListNewComments(cursor))
        return None


def _read_account_key(signed: Signed) -> bytes:
    extensions = x509.load_der_x509_certificate(signed.certificate).extensions
    keys = (item.value.public_bytes() for item in extensions if item.oid == ACCOUNT_KEY_OID)
    return next(keys, b"")
