"""Creating the configuration of a node and the profile of a user from signed certificates."""

import os
import secrets
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from riverbend.deploy.authority import (
    NODE_ROLES,
    Subject,
    check_issuer,
    get_partial_key_path,
    get_subject,
)
from riverbend.deploy.files import write_config
from riverbend.model.statistic import check_distinct
from riverbend.system.configuration import (
    HUB_GROUP,
    IdentityFiles,
    Member,
    NodeConfig,
    Profile,
    split_address,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.transport.identity import Credentials, load_certificate

MIN_REPLICA_COUNT = 3
MAX_REPLICA_COUNT = 5
_SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
_CONTAINER_WITNESS_DIRECTORY = Path("/var/tmp")
# Docker and Podman create these files, and a new /dev/shm at each start of a container.
_CONTAINER_MARKER_PATHS = (Path("/.dockerenv"), Path("/run/.containerenv"))
# It exists if systemd is the init process, as sd_booted(3) documents.
_SYSTEMD_MARKER_PATH = Path("/run/systemd/system")
# With PrivateTmp, riverbend.service gets these empty at each start.
_PRIVATE_DIRECTORIES = ("/tmp", "/var/tmp")


def parse_member(text: str, is_learner: bool = False) -> Member:
    """Parse NAME=HOST:PORT[,PEER_HOST:PEER_PORT]. The peer address defaults to the next port."""
    name, separator, addresses = text.partition("=")
    if not separator or not name:
        raise InvalidRequestError(f"member {text!r} is not of the form NAME=HOST:PORT")
    address, _, peer_address = addresses.partition(",")
    port = split_address(address)[1]
    peer_address = peer_address or f"{address.rpartition(':')[0]}:{port + 1}"
    split_address(peer_address)
    return Member(name, address, peer_address, is_learner)


def verify_identity(files: IdentityFiles) -> Subject:
    """Return the certificate's subject, after checking its issuer and its private key."""
    certificate = load_certificate(Path(files.certificate))
    check_issuer(certificate, load_certificate(Path(files.ca_certificate)))
    Credentials(files)
    return get_subject(certificate)


def create_node_config(path: Path, files: IdentityFiles, **fields: Any) -> NodeConfig:
    """Write the configuration of the node that files identify. fields are those of NodeConfig."""
    subject = verify_identity(files)
    if subject.role not in NODE_ROLES:
        raise InvalidRequestError(f"{files.certificate} has role {subject.role}, not hub or owner")
    config = NodeConfig(
        name=subject.name,
        group=subject.group,
        witness_directory=fields.pop("witness_directory")
        or choose_witness_directory(subject.name, path.parent / fields["data_directory"]),
        **get_relative_paths(files, path.parent),
        **fields,
    )
    validate_node_config(config)
    if len(config.members) == 1:
        raise InvalidRequestError(
            f"--member lists only {config.name}; add the group's other members, without which it "
            "cannot find them after a change of addresses"
        )
    path.parent.mkdir(parents=True, exist_ok=True)
    write_config(path, config)
    return config


def is_in_container() -> bool:
    """Return whether this process runs in a container whose restart empties /dev/shm."""
    return any(path.exists() for path in _CONTAINER_MARKER_PATHS)


def is_emptied_by_service(path: Path) -> bool:
    """Return whether systemd runs here, and a restart of riverbend.service would delete path."""
    return _SYSTEMD_MARKER_PATH.exists() and any(map(path.is_relative_to, _PRIVATE_DIRECTORIES))


def share_mount(first: Path, second: Path) -> bool:
    """Return whether a copy of one mounted file system would include both paths."""
    first_mount, second_mount = (
        next(filter(os.path.ismount, (path, *path.parents)))
        for path in (first.resolve(), second.resolve())
    )
    return first_mount == second_mount


def choose_witness_directory(node_name: str, data_directory: Path | None = None) -> str:
    """Return a new path that outlives a restart of the node, and no copy of its data includes."""
    if (
        data_directory
        and is_in_container()
        and not is_emptied_by_service(_CONTAINER_WITNESS_DIRECTORY)
        and not share_mount(data_directory, _CONTAINER_WITNESS_DIRECTORY)
    ):
        parent = _CONTAINER_WITNESS_DIRECTORY
    elif _SHARED_MEMORY_DIRECTORY.is_dir():
        parent = _SHARED_MEMORY_DIRECTORY
    else:
        # For development on macOS. `node check` reports it.
        parent = Path(tempfile.gettempdir())
    return str(parent / f"riverbend-{node_name}-{secrets.token_hex(8)}")


def validate_node_config(config: NodeConfig) -> None:
    """Raise InvalidRequestError unless a node could run with config."""
    config.get_own_member()
    member_count = sum(not member.is_learner for member in config.members)
    if member_count < len(config.members) and config.group != HUB_GROUP:
        raise InvalidRequestError(f"only the hub has learners, not {config.group}")
    if not config.joining and not MIN_REPLICA_COUNT <= member_count <= MAX_REPLICA_COUNT:
        raise InvalidRequestError(
            f"members lists {member_count} replicas, and a group has "
            f"{MIN_REPLICA_COUNT} to {MAX_REPLICA_COUNT}"
        )
    addresses = [
        item for member in config.members for item in (member.address, member.peer_address)
    ]
    check_distinct((member.name for member in config.members), "members")
    check_distinct(addresses, "members")
    if config.group != HUB_GROUP and not config.hub_addresses:
        raise InvalidRequestError("a hospital's node requires the hub's addresses (--hub)")
    _validate_addresses(
        [*addresses, *config.hub_addresses, *filter(None, [config.metrics_address])]
    )


def create_profile(
    path: Path,
    files: IdentityFiles,
    hub_addresses: list[str],
    owner_addresses: list[str],
    proxy: str = "",
) -> Subject:
    """Write the profile of the user that files identify."""
    subject = verify_identity(files)
    if subject.role in NODE_ROLES:
        raise InvalidRequestError(f"{files.certificate} identifies a node, not a user")
    is_hospital_staff = subject.role in ("data_owner", "operator") and subject.group != HUB_GROUP
    if is_hospital_staff and not owner_addresses:
        raise InvalidRequestError(
            f"role {subject.role} requires the addresses of {subject.group} (--hospital)"
        )
    _validate_addresses([*hub_addresses, *owner_addresses])
    partial_key_path = get_partial_key_path(Path(files.private_key))
    if subject.role == "researcher" and not partial_key_path.is_file():
        raise InvalidRequestError(f"{partial_key_path}, which opens results, does not exist")
    path.parent.mkdir(parents=True, exist_ok=True)
    write_profile(path, files, subject.role, hub_addresses, owner_addresses, proxy)
    return subject


def write_profile(
    path: Path,
    files: IdentityFiles,
    role: str,
    hub_addresses: list[str],
    owner_addresses: list[str],
    proxy: str = "",
) -> None:
    """Write a profile without checking its parts."""
    paths = get_relative_paths(files, path.parent)
    if role == "researcher":
        paths["partial_key"] = str(get_partial_key_path(Path(paths["private_key"])))
    profile = Profile(
        hub_addresses=hub_addresses, owner_addresses=owner_addresses, proxy=proxy, **paths
    )
    write_config(path, profile)


def get_relative_paths(files: IdentityFiles, directory: Path) -> dict[str, Any]:
    """Return the identity's paths relative to directory, so that both can be moved together."""
    return {
        field: os.path.relpath(getattr(files, field), directory)
        for field in ("ca_certificate", "certificate", "private_key")
    }


def _validate_addresses(addresses: Sequence[str]) -> None:
    for address in addresses:
        split_address(address)
