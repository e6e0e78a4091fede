"""Writing the keys, configurations and profiles of a whole network into one directory."""

import math
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from riverbend.consensus.leadership import MAX_MEMBER_COUNT
from riverbend.deploy.addresses import choose_addresses
from riverbend.deploy.authority import CertificateAuthority
from riverbend.deploy.configuration import (
    MAX_REPLICA_COUNT,
    MIN_REPLICA_COUNT,
    choose_witness_directory,
    get_relative_paths,
    write_profile,
)
from riverbend.deploy.files import write_config
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.schema import Schema
from riverbend.model.statistic import check_count
from riverbend.protocol.budgets import get_preset
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.array_groups import (
    list_part_segments,
)
from riverbend.storage.format import SEGMENT_ROW_COUNT
from riverbend.storage.tiles.groups import count_segment_bytes
from riverbend.system.configuration import HUB_GROUP, Member, NodeConfig, get_node_role
from riverbend.system.cores import count_cores
from riverbend.system.errors import InvalidRequestError
from riverbend.system.memory_limits import read_memory_bytes

MAX_HOSPITAL_COUNT = 1_000
MAX_RESEARCHER_COUNT = 100_000
MAX_TOTAL_ROWS = 10**11
DEFAULT_ROWS_PER_HOSPITAL = 50_000
DATA_OWNERS_PER_HOSPITAL = 2

# More workers than cores, because a worker serves only its own hospital, and is idle while its
# scan is padded.
_WORKERS_PER_CORE = 4
# A replica with fewer rows per worker gains less from a further worker than it costs in memory.
_MIN_ROWS_PER_WORKER = 2_000_000
_MAX_GATEWAY_COUNT = 2
_CORES_PER_GATEWAY = 6
_HOSPITALS_PER_GATEWAY = 6
# Of the memory that the nodes' processes leave, their preferred segments may take the first share.
# Other segments are added only up to the second.
_MAX_DATA_SHARE, _OPTIONAL_DATA_SHARE = 0.9, 0.7
_NODE_BYTES = 200 << 20
# The real size of a full segment, as a share of its nominal size.
_REAL_SIZE_SHARE = 0.64

ConfigEditor = Callable[[NodeConfig], NodeConfig]


class ClusterSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The shape and the data of a cluster. At most one source of rows may be set."""

    hospital_count: int = 12
    replica_count: int = 3
    hub_replica_count: int = 3
    # In addition to rika.
    researcher_count: int = 10
    budget: str | int = "10"
    # Seeds the synthetic data, never the noise.
    seed: int = 0
    schema: Schema = msgspec.field(default_factory=load_default_schema)
    # Synthetic rows, split unevenly.
    total_rows: int | None = None
    # The other sources have one item per hospital: synthetic rows, a snapshot directory to
    # hard-link, or a file to import.
    row_counts: list[int] = []
    snapshot_paths: list[str] = []
    data_files: list[str] = []
    # The mapping file for every one of data_files.
    mapping_path: str = ""
    # Hub machines after the first hub_replica_count, which do not vote.
    hub_learner_count: int = 0
    # The preset of set_policy that every dataset starts with, if any.
    policy_preset: str = ""

    def get_hospital_names(self) -> list[str]:
        """Return hospital-01, hospital-02 and so on."""
        return [f"hospital-{number:02}" for number in range(1, self.hospital_count + 1)]

    def get_researcher_names(self) -> list[str]:
        """Return rika, researcher-0001, researcher-0002 and so on."""
        numbers = range(1, self.researcher_count + 1)
        return ["rika", *(f"researcher-{number:04}" for number in numbers)]

    def get_node_groups(self) -> dict[str, str]:
        """Return the group of every node, by node name, the hub first."""
        counts = {HUB_GROUP: self.hub_replica_count + self.hub_learner_count}
        counts |= dict.fromkeys(self.get_hospital_names(), self.replica_count)
        return {
            f"{group}-{number}": group
            for group, count in counts.items()
            for number in range(1, count + 1)
        }


class ClusterManifest(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """The content of cluster.json."""

    format_version: Literal[1] = 1
    settings: ClusterSettings
    # By hospital, once its snapshot is in the data directories.
    snapshot_ids: dict[str, str] = {}
    # True once the data owners are registered and the datasets are published.
    is_initialized: bool = False


class NodeSize(NamedTuple):
    """The fields of NodeConfig that divide one machine among a cluster's nodes."""

    worker_count: int = 0
    data_memory_bytes: int = 0


def get_profile_path(directory: Path, name: str) -> Path:
    """Return the profile of a user of the cluster in directory."""
    return directory / "profiles" / f"{name}.toml"


def get_data_owner_names(hospital: str) -> list[str]:
    """Return the names of a hospital's data owners."""
    return [f"{hospital}-owner-{number}" for number in range(1, DATA_OWNERS_PER_HOSPITAL + 1)]


def validate_settings(settings: ClusterSettings) -> None:
    """Raise InvalidRequestError if a value is out of range or the sources of rows conflict."""
    check_count(settings.hospital_count, "hospital_count", MAX_HOSPITAL_COUNT)
    if settings.policy_preset:
        get_preset(settings.policy_preset)
    check_count(settings.researcher_count, "researcher_count", MAX_RESEARCHER_COUNT, 0)
    check_count(settings.seed, "seed", 2**32 - 1, 0)
    for name in ("replica_count", "hub_replica_count"):
        check_count(getattr(settings, name), name, MAX_REPLICA_COUNT, MIN_REPLICA_COUNT)
    max_learner_count = MAX_MEMBER_COUNT - settings.hub_replica_count
    check_count(settings.hub_learner_count, "hub_learner_count", max_learner_count, 0)
    parse_epsilon(settings.budget, "budget")
    sources = [
        name for name in ("row_counts", "snapshot_paths", "data_files") if getattr(settings, name)
    ]
    for name in sources:
        count = len(getattr(settings, name))
        if count != settings.hospital_count:
            raise InvalidRequestError(
                f"{name} has {count} items, and hospital_count is {settings.hospital_count}"
            )
    if settings.total_rows is not None:
        check_count(settings.total_rows, "total_rows", MAX_TOTAL_ROWS, settings.hospital_count)
        sources.append("total_rows")
    if len(sources) > 1:
        raise InvalidRequestError(f"{' and '.join(sources)} exclude each other")


def provision_network(
    directory: Path,
    settings: ClusterSettings,
    row_counts: list[int],
    members: Mapping[str, Member] | None,
    edit_config: ConfigEditor | None,
) -> None:
    """Write authority/, keys/, nodes/ and profiles/. members gives addresses by node name."""
    node_groups = settings.get_node_groups()
    # Nodes on other machines derive their sizes from their own machine.
    sizes = {}
    if members is None:
        sizes = plan_node_sizes(settings, row_counts)
        addresses = iter(choose_addresses(2 * len(node_groups)))
        members = {name: Member(name, next(addresses), next(addresses)) for name in node_groups}
    groups: dict[str, list[Member]] = {}
    for name, group in node_groups.items():
        replicas = groups.setdefault(group, [])
        is_learner = group == HUB_GROUP and len(replicas) >= settings.hub_replica_count
        replicas.append(msgspec.structs.replace(members[name], is_learner=is_learner))

    # The directory holds private keys and patient rows, and is often created inside a work tree.
    (directory / ".gitignore").write_text("*\n")
    authority = CertificateAuthority.create(directory / "authority")
    hub_addresses = [member.address for member in groups[HUB_GROUP]]
    for name, group in node_groups.items():
        node_directory = directory / "nodes" / name
        files = authority.issue_identity(name, get_node_role(group), group, node_directory)
        config = NodeConfig(
            name=name,
            group=group,
            members=groups[group],
            data_directory=f"../../data/{name}",
            witness_directory=choose_witness_directory(name),
            hub_addresses=[] if group == HUB_GROUP else hub_addresses,
            worker_count=sizes.get(group, NodeSize()).worker_count,
            data_memory_bytes=sizes.get(group, NodeSize()).data_memory_bytes,
            **get_relative_paths(files, node_directory),
        )
        write_config(node_directory / "node.toml", edit_config(config) if edit_config else config)

    (directory / "profiles").mkdir()
    for name, role, group in _list_users(settings):
        files = authority.issue_identity(name, role, group, directory / "keys")
        replicas = [] if group == HUB_GROUP else groups.get(group, [])
        owner_addresses = [member.address for member in replicas]
        profile_path = get_profile_path(directory, name)
        write_profile(profile_path, files, role, hub_addresses, owner_addresses)


def plan_node_sizes(
    settings: ClusterSettings, row_counts: list[int], segment_counts: list[int] | None = None
) -> dict[str, NodeSize]:
    """Return the size of each group's nodes on this machine. By default, segments are full."""
    data_bytes = plan_data_memory(settings, row_counts, read_memory_bytes(), segment_counts)
    counts = plan_worker_counts(settings, row_counts, count_cores())
    return {group: NodeSize(count, data_bytes.get(group, 0)) for group, count in counts.items()}


def plan_worker_counts(
    settings: ClusterSettings, row_counts: list[int], core_count: int
) -> dict[str, int]:
    """Return worker_count for the nodes of each group, when all share core_count cores."""
    gateway_count = min(
        _MAX_GATEWAY_COUNT,
        core_count // _CORES_PER_GATEWAY,
        settings.hospital_count // _HOSPITALS_PER_GATEWAY,
    )
    worker_counts = {HUB_GROUP: max(1, gateway_count)}
    workers_per_row = _WORKERS_PER_CORE * core_count / max(1, sum(row_counts))
    for row_count, hospital in zip(row_counts, settings.get_hospital_names(), strict=True):
        share = round(workers_per_row * row_count / settings.replica_count)
        worker_counts[hospital] = max(1, min(share, math.ceil(row_count / _MIN_ROWS_PER_WORKER)))
    return worker_counts


def _list_hospitals(
    settings: ClusterSettings, row_counts: list[int], segment_counts: list[int] | None
) -> list[tuple[int, str, int]]:
    """Return each hospital's row count, name and segment count, which is at least 1."""
    counts = segment_counts or [math.ceil(count / SEGMENT_ROW_COUNT) for count in row_counts]
    names = settings.get_hospital_names()
    return list(zip(row_counts, names, (max(count, 1) for count in counts), strict=True))


def plan_data_memory(
    settings: ClusterSettings,
    row_counts: list[int],
    memory_bytes: int,
    segment_counts: list[int] | None = None,
) -> dict[str, int]:
    """Return data_memory_bytes for the nodes of each hospital, when all share memory_bytes.

    Every node gets its preferred segments. With the rest, the nodes of the smallest hospitals get
    all segments, which spares them a job on each replica. Any remainder is for later imports.
    """
    replica_count, sizes = settings.replica_count, {}
    segment_bytes = count_segment_bytes(settings.schema)
    spare_bytes = memory_bytes - _NODE_BYTES * len(settings.get_node_groups())
    spare_bytes = max(spare_bytes, memory_bytes // 8)
    # From here on, the unit is a full segment on each replica of one hospital.
    capacity = spare_bytes / (_REAL_SIZE_SHARE * segment_bytes * replica_count)
    for row_count, name, count in sorted(_list_hospitals(settings, row_counts, segment_counts)):
        parts = (list_part_segments(count, index, replica_count) for index in range(replica_count))
        preferred_count = count if count < replica_count else max(map(len, parts))
        sizes[name] = preferred_count, count, row_count / SEGMENT_ROW_COUNT / count
    optional_capacity = capacity * _OPTIONAL_DATA_SHARE
    counts = {name: preferred_count for name, (preferred_count, _, _) in sizes.items()}
    used = sum(count * fill_ratio for count, _, fill_ratio in sizes.values())
    for name, (preferred_count, count, fill_ratio) in sizes.items():
        if used + (added := (count - preferred_count) * fill_ratio) <= optional_capacity:
            counts[name], used = count, used + added
    scale = min(capacity * _MAX_DATA_SHARE / used, 1) if used else 1
    remainder = max(optional_capacity - used, 0) / len(sizes)
    return {
        name: math.ceil((count * scale + remainder) * segment_bytes)
        for name, count in counts.items()
    }


def _list_users(settings: ClusterSettings) -> list[tuple[str, str, str]]:
    users = [("admin", "admin", ""), ("hub-operator", "operator", HUB_GROUP)]
    users += [(name, "researcher", "") for name in settings.get_researcher_names()]
    for hospital in settings.get_hospital_names():
        users.append((f"{hospital}-operator", "operator", hospital))
        users += [(name, "data_owner", hospital) for name in get_data_owner_names(hospital)]
    return users
