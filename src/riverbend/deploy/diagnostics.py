"""The checks of `riverbend node check`. They work before the first start and beside a live node."""

import asyncio
import datetime
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec

from riverbend.deploy.backup import is_node_running
from riverbend.deploy.configuration import (
    is_emptied_by_service,
    share_mount,
    validate_node_config,
    verify_identity,
)
from riverbend.deploy.probes import probe_node, probe_nodes
from riverbend.protocol.calls import NodeStatus
from riverbend.system.configuration import HUB_GROUP, Member, NodeConfig, get_node_role
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Credentials, load_certificate
from riverbend.transport.sockets import PROXY_ADVICE, bind_socket, dial

_EXPIRY_WARNING = datetime.timedelta(days=30)
_MIN_FREE_BYTES = 2**30
_SLOW_SYNC_SECONDS = 0.05
_SYNC_SAMPLE_COUNT = 5
# Larger than the probe's timeout, which bounds the error of the measurement.
_MAX_CLOCK_OFFSET_SECONDS = 10.0


class Finding(msgspec.Struct, frozen=True):
    """The outcome of one check. With a warning the node can run; with a failure it cannot work."""

    check: str
    result: Literal["ok", "warning", "failed"]
    detail: str


def check_node(config: NodeConfig) -> list[Finding]:
    """Check the configuration, certificate, disk, datasets, links and clock of a node."""
    try:
        validate_node_config(config)
    except RiverbendError as error:
        return [Finding("configuration", "failed", str(error))]
    certificate_finding = _check_certificate(config)
    findings = [
        Finding("configuration", "ok", f"{config.name} of {config.group}"),
        certificate_finding,
        _check_disk(config),
        _check_witness(config),
    ]
    if config.group != HUB_GROUP:
        findings += _check_snapshots(config)
    if certificate_finding.result != "failed":
        findings += asyncio.run(_check_network(config))
    return findings


def _check_certificate(config: NodeConfig) -> Finding:
    try:
        subject = verify_identity(config)
    except RiverbendError as error:
        return Finding("certificate", "failed", str(error))
    role = get_node_role(config.group)
    if (subject.name, subject.role, subject.group) != (config.name, role, config.group):
        detail = f"it identifies {subject.role} {subject.name} of {subject.group}"
        return Finding("certificate", "failed", detail)
    certificate = load_certificate(Path(config.certificate))
    now, expiry = datetime.datetime.now(datetime.UTC), certificate.not_valid_after_utc
    if not certificate.not_valid_before_utc <= now <= expiry:
        period = f"{certificate.not_valid_before_utc:%F} to {expiry:%F}"
        return Finding("certificate", "failed", f"it is valid from {period}, and today is {now:%F}")
    if expiry - now < _EXPIRY_WARNING:
        return Finding("certificate", "warning", f"it expires on {expiry:%F}; renew it")
    if os.stat(config.private_key).st_mode & 0o077:
        return Finding("certificate", "warning", f"other users can access {config.private_key}")
    return Finding("certificate", "ok", f"valid until {expiry:%F}")


def _find_existing_directory(path: Path) -> Path:
    """Return path or its nearest ancestor. The check creates nothing that the node must own."""
    return next(directory for directory in (path, *path.parents) if directory.exists())


def _describe_write_error(path: Path) -> str:
    """Return why no file can be created in the directory path, or "" if one can."""
    try:
        tempfile.TemporaryFile(dir=_find_existing_directory(path)).close()
    except OSError as error:
        return f"cannot write to {path}: {error.strerror}"
    return ""


def _check_disk(config: NodeConfig) -> Finding:
    for path in (config.consensus_directory, config.blob_directory, config.snapshot_directory):
        if problem := _describe_write_error(path):
            return Finding("disk", "failed", problem)
    data_directory, durations = Path(config.data_directory), []
    try:
        directory = _find_existing_directory(data_directory)
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            for _ in range(_SYNC_SAMPLE_COUNT):
                start_time = time.perf_counter()
                file.write(bytes(512))
                os.fsync(file.fileno())
                durations.append(time.perf_counter() - start_time)
    except OSError as error:
        return Finding("disk", "failed", f"cannot write to {data_directory}: {error.strerror}")
    free_bytes, sync_seconds = shutil.disk_usage(directory).free, statistics.median(durations)
    is_adequate = free_bytes >= _MIN_FREE_BYTES and sync_seconds <= _SLOW_SYNC_SECONDS
    detail = f"{free_bytes / 2**30:.1f} GiB free; fsync takes {sync_seconds * 1000:.1f} ms"
    return Finding("disk", "ok" if is_adequate else "warning", detail)


def _check_witness(config: NodeConfig) -> Finding:
    path = Path(config.witness_directory).resolve()
    if path.is_relative_to(Path(config.data_directory).resolve()):
        detail = f"{path} is inside data_directory, so a restored copy would count as current"
        return Finding("witness", "failed", detail)
    if problem := _describe_write_error(path):
        return Finding("witness", "failed", problem)
    if share_mount(path, Path(config.data_directory)):
        detail = f"{path} must be on another file system than data_directory, such as /dev/shm"
        return Finding("witness", "warning", detail)
    if is_emptied_by_service(path):
        detail = f"the service's PrivateTmp deletes {path} at each restart; use /dev/shm instead"
        return Finding("witness", "warning", detail)
    return Finding("witness", "ok", str(path))


def _check_snapshots(config: NodeConfig) -> Iterator[Finding]:
    from riverbend.storage.format import SnapshotError
    from riverbend.storage.snapshot import open_snapshot

    paths = sorted(config.snapshot_directory.glob("[0-9a-f]" * 64))
    if not paths:
        yield Finding("dataset", "warning", "this replica has no snapshot yet")
    for path in paths:
        check = f"dataset {path.name[:12]}"
        try:
            snapshot = open_snapshot(path)
            snapshot.verify()
        except (OSError, SnapshotError) as error:
            (config.verification_directory / path.name).unlink(missing_ok=True)
            yield Finding(check, "failed", f"{error}; the node fetches it from a peer")
        else:
            yield Finding(check, "ok", f"{snapshot.row_count:,} rows of {snapshot.schema.table}")


async def _check_network(config: NodeConfig) -> list[Finding]:
    credentials = Credentials(config)
    node_finding, members = await _check_own_node(config, credentials)
    peers = [member for member in members if member.name != config.name]
    hub_targets = [(address, HUB_GROUP, credentials) for address in config.hub_addresses]
    peer_results, hub_replies = await asyncio.gather(
        asyncio.gather(*(_check_peer(config, credentials, peer) for peer in peers)),
        probe_nodes(hub_targets, config.proxy),
    )
    findings = [node_finding, *(finding for finding, _ in peer_results)]
    offsets = [offset for _, offset in peer_results if offset is not None]
    is_hub_reachable = any(isinstance(reply, NodeStatus) for reply in hub_replies)
    for address, reply in zip(config.hub_addresses, hub_replies, strict=True):
        if isinstance(reply, NodeStatus):
            findings.append(Finding(f"hub {address}", "ok", _describe_status(reply)))
            offsets.append(reply.clock - time.time())
        else:
            result: Literal["warning", "failed"] = "warning" if is_hub_reachable else "failed"
            advice = "" if is_hub_reachable or config.proxy else f"; {PROXY_ADVICE}"
            findings.append(Finding(f"hub {address}", result, f"{reply}{advice}"))
    return [*findings, _check_clock(offsets)]


async def _check_own_node(
    config: NodeConfig, credentials: Credentials
) -> tuple[Finding, list[Member]]:
    """Also return the group's members, which a running node knows better than its file does."""
    member = config.get_own_member()
    if not is_node_running(config):
        try:
            for address in filter(None, (member.address, member.peer_address)):
                bind_socket(address, config.listen_host).close()
        except RiverbendError as error:
            return Finding("node", "failed", str(error)), config.members
        return Finding("node", "ok", "not running; its ports are free"), config.members
    reply = await probe_node(member.address, config.group, credentials)
    if not isinstance(reply, NodeStatus):
        return Finding("node", "failed", f"running, but {reply}"), config.members
    members = [Member(item.name, item.address, item.peer_address) for item in reply.replica.members]
    needs_attention = reply.problems or reply.warnings
    finding = Finding("node", "warning" if needs_attention else "ok", _describe_status(reply))
    return finding, members or config.members


async def _check_peer(
    config: NodeConfig, credentials: Credentials, peer: Member
) -> tuple[Finding, float | None]:
    """Also return the peer's clock less the local one."""
    reply = await probe_node(peer.address, config.group, credentials, config.peer_proxy)
    if not isinstance(reply, NodeStatus):
        return Finding(f"peer {peer.name}", "warning", str(reply)), None
    offset = reply.clock - time.time()
    if reply.replica.name != peer.name:
        detail = f"{peer.address} is {reply.replica.name}"
        return Finding(f"peer {peer.name}", "failed", detail), offset
    try:
        (await dial(peer.peer_address, credentials, config.group, config.peer_proxy)).close()
    except RiverbendError as error:
        return Finding(f"peer {peer.name}", "failed", str(error)), offset
    return Finding(f"peer {peer.name}", "ok", _describe_status(reply)), offset


def _describe_status(status: NodeStatus) -> str:
    summary = f"{status.replica.role}, version {status.software_version}"
    return "; ".join([summary, *status.problems, *status.warnings])


def _check_clock(offsets: list[float]) -> Finding:
    if not offsets:
        return Finding("clock", "warning", "no other node answered, so it was not compared")
    offset = statistics.median(offsets)
    if abs(offset) > _MAX_CLOCK_OFFSET_SECONDS:
        direction = "behind" if offset > 0 else "ahead of"
        return Finding("clock", "warning", f"{abs(offset):.0f} s {direction} the other nodes")
    return Finding("clock", "ok", f"within {_MAX_CLOCK_OFFSET_SECONDS:g} s of the other nodes")
