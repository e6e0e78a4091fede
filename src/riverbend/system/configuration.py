"""Node configuration and user profile files.

Relative paths in either file are resolved against the file's own directory.
"""

import os
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

from riverbend.system.errors import InvalidRequestError
from riverbend.system.toml_files import read_toml_file

HUB_GROUP = "hub"
CONSORTIUM_GROUP = "consortium"
# What `riverbend login` writes, and commands read, by default.
LOGIN_PROFILE_PATH = Path("~/.riverbend/profile.toml")


def get_node_role(group: str) -> Literal["hub", "owner"]:
    """Return the role in the certificates of a group's nodes."""
    return "hub" if group == HUB_GROUP else "owner"


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One replica. address serves the API and peer_address serves consensus, both host:port."""

    name: str
    address: str
    peer_address: str
    # A learner applies the log and serves calls, but counts toward no majority.
    is_learner: bool = False


class IdentityFiles(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The PEM files that make up an identity."""

    format_version: Literal[1] = 1
    ca_certificate: str
    certificate: str
    private_key: str


class NodeConfig(IdentityFiles, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The configuration of one hub or owner replica."""

    name: str
    group: str
    # The founding members. After a membership change the replicated log says who is a member, but
    # the addresses here still override the log's.
    members: list[Member]
    # True for a replica that waits for `group add`. members then also lists the replica itself.
    joining: bool = False
    # The host to bind. Empty means the host of this replica's own addresses.
    listen_host: str = ""
    data_directory: str
    # Never copied or restored together with data_directory.
    witness_directory: str
    hub_addresses: list[str] = []
    # HTTP CONNECT proxies, as http://[user:password@]host:port, for the hub and for peers.
    proxy: str = ""
    peer_proxy: str = ""
    # Query workers of an owner, or gateways of the hub. 0 derives the count from the CPU count.
    worker_count: int = 0
    # An owner's memory for verified arrays, at their nominal sizes (docs/memory.md). 0 derives it
    # from the memory of the machine or of the control group.
    data_memory_bytes: Annotated[int, msgspec.Meta(ge=0)] = 0
    # Whether the padding of loads ignores their waits for a core, which can then reveal the size of
    # arrays. Turn it on only where many nodes share one machine, as in tests: there, each such wait
    # lengthens later loads (journal/timing-evidence.md). Scans do not read it.
    shares_cores: bool = False
    # host:port of the HTTP endpoints /metrics and /health. Empty disables them.
    metrics_address: str = ""
    # Where the node records when each run passes each step, for `python -m benchmarks.phases`.
    # Empty disables that, because a trace grows without a limit and has unpadded scan times. Set it
    # while finding out why runs are slow (journal/time-table-0.5.md).
    trace_directory: str = ""
    # The hub refuses a run while one of its owners, or its researcher, has this many open runs.
    # It refuses earlier if an owner's measured speed would make the run late.
    max_open_runs_per_owner: int = 20_000
    max_open_runs_per_researcher: int = 1000
    # The hub moves final runs from its state into an archive once it has this many.
    archive_run_count: Annotated[int, msgspec.Meta(ge=1)] = 1000

    @property
    def consensus_directory(self) -> Path:
        """The directory of the log and the applied state."""
        return Path(self.data_directory, "consensus")

    @property
    def snapshot_directory(self) -> Path:
        """The directory that holds one subdirectory per snapshot id."""
        return Path(self.data_directory, "snapshots")

    @property
    def verification_directory(self) -> Path:
        """The directory that records which snapshots have been hashed since the boot."""
        return Path(self.data_directory, "verified")

    @property
    def padding_directory(self) -> Path:
        """The directory that counts a hospital node's late loads and mappings of arrays."""
        return Path(self.data_directory, "padding")

    @property
    def blob_directory(self) -> Path:
        """The directory of a hub node's partials, receipts and archives."""
        return Path(self.data_directory, "blobs")

    @property
    def lock_path(self) -> Path:
        """The file that a running node locks."""
        return Path(self.data_directory, "lock")

    def get_own_member(self) -> Member:
        """Return the entry of members that describes this replica."""
        for member in self.members:
            if member.name == self.name:
                return member
        raise InvalidRequestError(f"members does not list this node, {self.name!r}")


class Profile(IdentityFiles, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A user's identity and the addresses that it calls. The certificate gives name and role."""

    hub_addresses: list[str]
    # The replicas of a data owner's or an operator's hospital.
    owner_addresses: list[str] = []
    # A researcher's X25519 private key, which opens partials.
    partial_key: str = ""
    # For a researcher's copies of her results. The default is NAME.results, beside partial_key.
    result_directory: str = ""
    # The issuer that renews the certificate, if `riverbend login` wrote this profile.
    login_url: str = ""
    proxy: str = ""


_PATH_FIELDS = (
    "ca_certificate",
    "certificate",
    "private_key",
    "partial_key",
    "result_directory",
    "data_directory",
    "witness_directory",
    "trace_directory",
)
_Files = TypeVar("_Files", bound=IdentityFiles)
ConfigType = TypeVar("ConfigType", NodeConfig, Profile)


def load_config(path: str | os.PathLike[str], config_type: type[ConfigType]) -> ConfigType:
    """Read a TOML file as config_type, with every path made absolute."""
    file_path = Path(path).expanduser().absolute()
    description = "profile" if config_type is Profile else "node configuration"
    return resolve_paths(read_toml_file(file_path, config_type, description), file_path.parent)


def resolve_paths(config: _Files, directory: Path, *other_fields: str) -> _Files:
    """Return config with its path fields, and other_fields, resolved against directory."""
    absolute_paths = {
        field: os.path.normpath(directory / getattr(config, field))
        for field in (*_PATH_FIELDS, *other_fields)
        if getattr(config, field, "")
    }
    return msgspec.structs.replace(config, **absolute_paths)


def split_address(address: str) -> tuple[str, int]:
    """Return the host and port of a host:port address."""
    host, _, port = address.rpartition(":")
    host = host.strip("[]")
    if not _is_valid_host(host) or not port.isdecimal() or len(port) > 5 or int(port) > 65535:
        raise InvalidRequestError(f"address {address[:300]!r} is not of the form host:port")
    return host, int(port)


def _is_valid_host(host: str) -> bool:
    """The resolver raises UnicodeError, not OSError, for an empty or overlong label."""
    try:
        return 0 < len(host) <= 253 and host.isprintable() and b" " not in host.encode("idna")
    except UnicodeError:
        return False
