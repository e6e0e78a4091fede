"""The configuration file of a login issuer."""

import os
from pathlib import Path
from typing import Annotated

import msgspec

from riverbend.system.configuration import IdentityFiles, resolve_paths, split_address
from riverbend.system.errors import InvalidRequestError
from riverbend.system.toml_files import read_toml_file
from riverbend.transport.https import check_url
from riverbend.transport.routes import is_loopback


class IssuerConfig(IdentityFiles, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """docs/login.md describes each key."""

    address: str
    data_directory: str
    hub_addresses: Annotated[list[str], msgspec.Meta(min_length=1)]
    tls_certificate: str = ""
    tls_private_key: str = ""
    provider_url: str
    client_id: Annotated[str, msgspec.Meta(min_length=1)]
    client_secret: str = ""
    scopes: list[str] = msgspec.field(
        default_factory=lambda: ["openid", "profile", "email", "offline_access"]
    )
    authorization_parameters: dict[str, str] = {}
    name_claim: str = "email"
    required_claims: dict[str, str] = {}
    certificate_seconds: Annotated[int, msgspec.Meta(ge=1, le=86_400)] = 8 * 3600
    session_days: Annotated[int, msgspec.Meta(ge=0, le=365)] = 30


def load_issuer_config(path: str | os.PathLike[str]) -> IssuerConfig:
    """Read and validate the file, with every path made absolute."""
    file_path = Path(path).expanduser().absolute()
    config = read_toml_file(file_path, IssuerConfig, "login issuer's configuration")
    check_url(config.provider_url)
    for address in config.hub_addresses:
        split_address(address)
    if not is_loopback(split_address(config.address)[0]) and not config.tls_certificate:
        raise InvalidRequestError(f"address {config.address!r} requires tls_certificate")
    return resolve_paths(config, file_path.parent, "tls_certificate", "tls_private_key")
