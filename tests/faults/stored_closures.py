"""Finds a run's closure in its contributors' logs, since no call shows when they have stored it."""

from pathlib import Path

from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import GetRunStatus

# The contributors of a run that has ended store its closure within this time.
CLOSURE_TIMEOUT_SECONDS = 3


def build_status_call(run_id):
    return GetRunStatus(run_id, omits_partials=True)


def _has_signature(config, signature):
    paths = Path(config.data_directory, "consensus").glob("log-*.segment")
    return any(signature in path.read_bytes() for path in paths)


def is_closure_stored(cluster, status):
    """Tell whether every replica of each contributor has logged the closure of a RunStatus."""
    owners = map(get_owner, decode(status.run.payload, RunDocument).datasets)
    return all(
        _has_signature(cluster.load_node_config(name), status.closure.signature)
        for owner, answer in zip(owners, status.answers, strict=True)
        if answer == DELIVERED
        for name in cluster.get_node_names(owner)
    )
