"""A whole network on one machine, with every node in a process of its own.

    cluster.json     settings and progress
    authority/       the certificate authority
    nodes/NAME/      node.toml, key, certificate, pid file and log
    data/NAME/       the node's data_directory
    keys/, profiles/ the users' identities

Paths in the files are relative, so the directory can be copied to other machines.
"""

import asyncio
import concurrent.futures
import contextlib
import shutil
import tempfile
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, Self, TypeVar

import msgspec

import riverbend
from riverbend.client.synchronous import Client
from riverbend.deploy.files import write_config
from riverbend.deploy.local.data import (
    ProgressCallback,
    create_snapshots,
    estimate_row_counts,
    link_snapshot,
)
from riverbend.deploy.local.members import (
    fetch_threshold_secrets,
    publish_datasets,
    wait_for_datasets,
)
from riverbend.deploy.local.processes import NodeProcess, get_node_command, stop_processes
from riverbend.deploy.local.watchdog import Watchdog
from riverbend.deploy.probes import probe_nodes
from riverbend.deploy.provisioning import (
    ClusterManifest,
    ClusterSettings,
    ConfigEditor,
    get_profile_path,
    plan_node_sizes,
    provision_network,
    validate_settings,
)
from riverbend.protocol.calls import NodeStatus
from riverbend.system.configuration import HUB_GROUP, Member, NodeConfig, Profile, load_config
from riverbend.system.descriptor_store import DescriptorStore
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.files import read_file, replace_file
from riverbend.system.retries import iterate_attempts
from riverbend.system.toml_files import read_toml_file
from riverbend.transport.identity import Credentials

MANIFEST_NAME = "cluster.json"
# The wait for readiness ends when no further node has become ready for this long.
STALL_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 0.1

Result = TypeVar("Result")


class ClusterNode(msgspec.Struct, frozen=True):
    """One line of `cluster status`.

    role is a ReplicaRole, or "down" without a process, or "unreachable" if it does not answer.
    """

    name: str
    group: str
    role: str
    pid: int | None
    address: str
    peer_address: str
    data_directory: str
    witness_directory: str
    config_path: str
    log_path: str
    problems: list[str]
    is_preparing: bool = False


def _ignore_progress(description: str, completed: int, total: int) -> None:
    pass


def _build_stall_error(node: ClusterNode) -> UnavailableError:
    return UnavailableError(f"{node.name} is not ready: {'; '.join(node.problems)}")


def _delete_cluster_files(directory: Path) -> None:
    for name in ("data", "nodes", "profiles", "keys", "authority"):
        shutil.rmtree(directory / name, ignore_errors=True)
    for name in (".gitignore", f".{MANIFEST_NAME}.tmp", MANIFEST_NAME):
        (directory / name).unlink(missing_ok=True)


def _run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run coroutine to its end, also if the calling thread has a running event loop."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            return executor.submit(asyncio.run, coroutine).result()
    return asyncio.run(coroutine)


class LocalCluster:
    """The cluster in a directory. Every method blocks.

    environment is added to that of each node that this object starts.
    """

    def __init__(self, directory: str | Path, environment: Mapping[str, str] | None = None) -> None:
        self.directory = Path(directory).resolve()
        self.environment = dict(environment or {})
        if not self.exists(self.directory):
            raise NotFoundError(f"{directory} is not a cluster: it has no {MANIFEST_NAME}")
        manifest_path = self.directory / MANIFEST_NAME
        try:
            self._manifest = msgspec.json.decode(read_file(manifest_path), type=ClusterManifest)
        except msgspec.DecodeError as error:
            raise InvalidRequestError(f"cannot read {manifest_path}: {error}") from None
        self.settings = self._manifest.settings
        self.hospitals = self.settings.get_hospital_names()
        self.researchers = self.settings.get_researcher_names()
        self.datasets = [f"{name}/{self.settings.schema.table}" for name in self.hospitals]
        self._processes: dict[str, NodeProcess] = {}
        # By the content of the certificate, since a key can be replaced.
        self._credentials: dict[bytes, Credentials] = {}

    @staticmethod
    def exists(directory: Path) -> bool:
        """Return whether directory holds a cluster."""
        return (directory / MANIFEST_NAME).is_file()

    @classmethod
    def provision(
        cls,
        directory: str | Path,
        settings: ClusterSettings,
        *,
        environment: Mapping[str, str] | None = None,
        edit_config: ConfigEditor | None = None,
        members: Mapping[str, Member] | None = None,
    ) -> Self:
        """Write keys, configurations and profiles into a new directory, and start nothing.

        edit_config may change each node's configuration. members gives the addresses of all of
        settings.get_node_groups(), in place of loopback addresses.
        """
        directory = Path(directory).resolve()
        validate_settings(settings)
        row_counts = estimate_row_counts(settings)
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise InvalidRequestError(f"{directory} is not empty, so no cluster is created in it")
        try:
            provision_network(directory, settings, row_counts, members, edit_config)
            manifest = ClusterManifest(settings=settings)
            replace_file(directory / MANIFEST_NAME, msgspec.json.encode(manifest))
            return cls(directory, environment)
        except BaseException:
            # Otherwise the repeated call would refuse directory as not empty.
            _delete_cluster_files(directory)
            raise

    def get_profile_path(self, name: str) -> Path:
        """Return the profile of a user, such as "rika" or "hospital-01-owner-1"."""
        return get_profile_path(self.directory, name)

    def connect(self, name: str, address: str | None = None) -> Client:
        """Return a client for a user's profile. address pins one replica."""
        return riverbend.connect(self.get_profile_path(name), address)

    def get_config_path(self, name: str) -> Path:
        """Return the configuration file of a node, such as "hub-1" or "hospital-01-3"."""
        return self.directory / "nodes" / name / "node.toml"

    def load_node_config(self, name: str) -> NodeConfig:
        """Return a node's configuration, with absolute paths."""
        if not self.get_config_path(name).is_file():
            raise NotFoundError(f"{self.directory} has no node {name!r}; see `cluster status`")
        return load_config(self.get_config_path(name), NodeConfig)

    def get_node_names(self, group: str | None = None) -> list[str]:
        """Return the nodes of one group or of all, including any that were added to nodes/."""
        groups = self.settings.get_node_groups()
        for path in sorted(self.directory.glob("nodes/*/node.toml")):
            if path.parent.name not in groups:
                groups[path.parent.name] = self.load_node_config(path.parent.name).group
        return [name for name in groups if group in (None, groups[name])]

    def get_pid(self, name: str) -> int | None:
        """Return a node's pid, which is also its process group id, or None if it is down."""
        return self._get_process(name).get_pid()

    def get_status(self, names: Iterable[str] | None = None) -> list[ClusterNode]:
        """Ask the named nodes, by default all, for their role."""
        return self._describe_nodes(self._load_configs(names), are_local=True)

    def find_leader(self, group: str, are_local: bool = True) -> ClusterNode:
        """Wait until exactly one node of group reports that it leads, and return it."""
        for _ in iterate_attempts(STALL_TIMEOUT_SECONDS, _POLL_SECONDS):
            nodes = self._describe_nodes(self._load_configs(self.get_node_names(group)), are_local)
            leaders = [node for node in nodes if node.role == "leader"]
            if len(leaders) == 1:
                return leaders[0]
        raise UnavailableError(f"{group} has no leader after {STALL_TIMEOUT_SECONDS:g} s")

    def start_cluster(self, on_progress: ProgressCallback = _ignore_progress) -> None:
        """Create what is missing, start every node that is down, and wait until all can serve."""
        if not self._manifest.snapshot_ids:
            self.load_data(on_progress=on_progress)
        self._start_nodes(on_progress)
        if not self._manifest.is_initialized:
            self.initialize(self._manifest.snapshot_ids, on_progress)
            self.wait_until_ready(on_progress=on_progress)

    def _start_nodes(self, on_progress: ProgressCallback) -> None:
        names = self.get_node_names()
        for index, name in enumerate(names):
            on_progress("Starting nodes", index, len(names))
            if self.get_pid(name) is None:
                self.start(name)
        self.wait_until_ready(on_progress=on_progress)

    def _fetch_threshold_secrets(self, on_progress: ProgressCallback) -> dict[str, bytes]:
        """Run the nodes only for this, since they would delete the snapshots of a long import."""
        try:
            self._start_nodes(on_progress)
            return _run_coroutine(fetch_threshold_secrets(self.directory, self.datasets))
        finally:
            self.stop(*self.get_node_names(), force=True)

    def load_data(
        self,
        names: Iterable[str] | None = None,
        on_progress: ProgressCallback = _ignore_progress,
        on_note: Callable[[str], None] | None = None,
    ) -> dict[str, str]:
        """Give the named nodes, by default all, their snapshot. Return the ids by hospital."""
        secrets = self._fetch_threshold_secrets(on_progress) if self.settings.data_files else {}
        directories: dict[str, list[Path]] = {}
        for config in self._load_configs(names):
            if config.group in self.hospitals:
                Path(config.data_directory).mkdir(mode=0o700, parents=True, exist_ok=True)
                config.snapshot_directory.mkdir(exist_ok=True)
                directories.setdefault(config.group, []).append(config.snapshot_directory)
        first_directories = {hospital: paths[0] for hospital, paths in directories.items()}
        snapshot_ids = create_snapshots(
            self.settings, first_directories, secrets, on_progress, on_note
        )
        for hospital, (first_directory, *other_directories) in directories.items():
            for directory in other_directories:
                link_snapshot(first_directory / snapshot_ids[hospital], directory)
        if names is None:
            if self.settings.data_files or self.settings.snapshot_paths:
                self.resize_nodes([first_directories[n] / snapshot_ids[n] for n in self.hospitals])
            self._manifest.snapshot_ids = snapshot_ids
            self._save_manifest()
        return snapshot_ids

    def resize_nodes(self, snapshot_paths: list[Path]) -> None:
        """Before the nodes start, size them for each hospital's snapshot. Edited sizes are kept.

        A file's size only estimates its rows, and an import has up to a quarter more segments than
        they need. A node that cannot hold its preferred segments would load some for every scan.
        """
        from riverbend.storage.snapshot import open_snapshot

        snapshots = list(map(open_snapshot, snapshot_paths))
        counts = [item.row_count for item in snapshots], [len(item.segments) for item in snapshots]
        estimated_sizes = plan_node_sizes(self.settings, estimate_row_counts(self.settings))
        sizes = plan_node_sizes(self.settings, *counts)
        for path in map(self.get_config_path, self.get_node_names()):
            config = read_toml_file(path, NodeConfig, "node configuration")
            current_sizes = config.worker_count, config.data_memory_bytes
            if current_sizes == estimated_sizes[config.group] != sizes[config.group]:
                config = msgspec.structs.replace(config, **sizes[config.group]._asdict())
                (new_path := path.with_suffix(".new")).unlink(missing_ok=True)
                write_config(new_path, config)
                new_path.replace(path)

    def get_snapshot_path(self, hospital: str) -> Path:
        """Return the snapshot with which a hospital was created, on its first replica."""
        config = self.load_node_config(f"{hospital}-1")
        return config.snapshot_directory / self._manifest.snapshot_ids[hospital]

    def initialize(
        self, snapshot_ids: Mapping[str, str], on_progress: ProgressCallback = _ignore_progress
    ) -> None:
        """List each hospital's data owners, publish its dataset, and wait for the hub's list."""
        _run_coroutine(publish_datasets(self.directory, self.settings, snapshot_ids, on_progress))
        _run_coroutine(wait_for_datasets(self.directory, self.datasets, on_progress))
        self._manifest.snapshot_ids = dict(snapshot_ids)
        self._manifest.is_initialized = True
        self._save_manifest()

    def start(self, name: str) -> int:
        """Start one node that is down, without waiting for it. Return its pid."""
        command = get_node_command(self.get_config_path(name), self.load_node_config(name).group)
        return self._get_process(name).start(command, self.environment)

    def stop(self, *names: str, force: bool = False) -> None:
        """End the named nodes, by SIGKILL if force is set. Their witnesses remain."""
        stop_processes(map(self._get_process, names), force)

    def stop_cluster(self, force: bool = False) -> None:
        """End every node and keep the data. As in a reboot, witnesses and tiles are lost."""
        names = self.get_node_names()
        self.stop(*names, force=force)
        for config in self._load_configs(names):
            DescriptorStore(config.verification_directory).stop_keeper()
            witness_directory = Path(config.witness_directory)
            for path in witness_directory.glob(f"*@{config.name}.witness"):
                path.unlink()
            with contextlib.suppress(OSError):
                witness_directory.rmdir()

    @contextlib.contextmanager
    def run(self, on_progress: ProgressCallback = _ignore_progress) -> Iterator[Self]:
        """Keep the cluster up for a block. It also goes down if this process is killed."""
        watchdog = Watchdog(self.directory, is_temporary=False)
        try:
            self.start_cluster(on_progress)
            yield self
        finally:
            self.stop_cluster(force=True)
            watchdog.cancel()

    def delete(self) -> None:
        """End every node, and delete all that is in the directory."""
        self.stop_cluster(force=True)
        _delete_cluster_files(self.directory)

    def wait_until_ready(
        self,
        names: Iterable[str] | None = None,
        on_progress: ProgressCallback = _ignore_progress,
        are_local: bool = True,
    ) -> None:
        """Wait until the named nodes, by default all, are healthy or outside their group.

        are_local=False waits for nodes that run on other machines, and so have no pid here.
        """
        pending = self._load_configs(names)
        total_count = len(pending)
        deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
        batch_size = 1
        description = "Waiting for nodes to be ready"
        while pending:
            on_progress(description, total_count - len(pending), total_count)
            nodes = self._describe_nodes(pending[:batch_size], are_local)
            ready_names = {
                node.name
                for node in nodes
                if not node.problems or node.role in ("joining", "removed")
            }
            pending = [config for config in pending if config.name not in ready_names]
            if ready_names:
                deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
            if len(ready_names) == len(nodes):
                batch_size *= 4
                continue
            for config in pending if are_local else ():
                self._check_running(config.name)
            awaited_node = next(node for node in nodes if node.name not in ready_names)
            if time.monotonic() > deadline:
                raise _build_stall_error(awaited_node)
            description = f"Waiting for {awaited_node.name} ({awaited_node.role})"
            # Each probe is a TLS handshake, which takes CPU time from the nodes that are starting.
            batch_size = 1
            time.sleep(_POLL_SECONDS)

    def wait_until_reachable(self, name: str) -> ClusterNode:
        """Wait until a started node answers in any role, since it may need others to recover."""
        for _ in iterate_attempts(STALL_TIMEOUT_SECONDS, _POLL_SECONDS):
            if (node := self.get_status([name])[0]).role not in ("down", "unreachable"):
                return node
            self._check_running(name)
        raise _build_stall_error(node)

    def _load_credentials(self, name: str) -> Credentials:
        profile = load_config(self.get_profile_path(name), Profile)
        if (certificate := Path(profile.certificate).read_bytes()) not in self._credentials:
            self._credentials[certificate] = Credentials(profile)
        return self._credentials[certificate]

    def _probe_nodes(self, configs: list[NodeConfig]) -> dict[str, NodeStatus | RiverbendError]:
        """Ask as each hospital's operator, who sees all problems, or if refused as the admin."""
        replies: dict[str, NodeStatus | RiverbendError] = {}
        for is_admin in (False, True):
            targets = {}
            for config in configs:
                reply = replies.get(config.name)
                if reply is not None and not isinstance(reply, PermissionDeniedError):
                    continue
                if is_admin:
                    credentials = self._load_credentials("admin")
                elif config.group == HUB_GROUP:
                    continue
                else:
                    try:
                        credentials = self._load_credentials(f"{config.group}-operator")
                    except (OSError, RiverbendError):
                        continue
                targets[config.name] = config.get_own_member().address, config.group, credentials
            probes = _run_coroutine(probe_nodes(list(targets.values())))
            replies.update(zip(targets, probes, strict=True))
        return replies

    def _check_running(self, name: str) -> None:
        process = self._get_process(name)
        if process.get_pid() is None:
            cause = process.read_last_log_line()
            raise UnavailableError(f"{name} is down; {process.log_path} ends with: {cause}")

    def _describe_nodes(self, configs: list[NodeConfig], are_local: bool) -> list[ClusterNode]:
        pids = {config.name: self.get_pid(config.name) for config in configs}
        replies = self._probe_nodes([item for item in configs if pids[item.name] or not are_local])
        nodes = []
        for config in configs:
            reply, member = replies.get(config.name), config.get_own_member()
            role, problems = "down", ["no process is running"]
            if isinstance(reply, NodeStatus):
                role, problems = reply.replica.role, reply.problems
            elif reply is not None:
                role, problems = "unreachable", [str(reply)]
            nodes.append(
                ClusterNode(
                    name=config.name,
                    group=config.group,
                    role=role,
                    pid=pids[config.name],
                    address=member.address,
                    peer_address=member.peer_address,
                    data_directory=config.data_directory,
                    witness_directory=config.witness_directory,
                    config_path=str(self.get_config_path(config.name)),
                    log_path=str(self._get_process(config.name).log_path),
                    problems=problems,
                    is_preparing=isinstance(reply, NodeStatus) and reply.is_preparing,
                )
            )
        return nodes

    def _load_configs(self, names: Iterable[str] | None) -> list[NodeConfig]:
        return list(map(self.load_node_config, self.get_node_names() if names is None else names))

    def _get_process(self, name: str) -> NodeProcess:
        if name not in self._processes:
            self._processes[name] = NodeProcess(self.get_config_path(name).parent)
        return self._processes[name]

    def _save_manifest(self) -> None:
        replace_file(self.directory / MANIFEST_NAME, msgspec.json.encode(self._manifest))


@contextlib.contextmanager
def create_temporary_cluster(
    settings: ClusterSettings, edit_config: ConfigEditor | None = None
) -> Iterator[LocalCluster]:
    """Provision a cluster that is stopped and deleted after the block, or if this process dies."""
    directory = Path(tempfile.mkdtemp(prefix="riverbend-"))
    watchdog = Watchdog(directory, is_temporary=True)
    cluster = None
    try:
        cluster = LocalCluster.provision(directory, settings, edit_config=edit_config)
        yield cluster
    finally:
        # If this is interrupted in turn, the watchdog completes it.
        if cluster:
            cluster.stop_cluster(force=True)
        shutil.rmtree(directory)
        watchdog.cancel()
