"""One view of a group, from the statuses of its replicas."""

import datetime
from collections.abc import Mapping
from typing import Any

from riverbend.protocol.calls import NodeStatus
from riverbend.protocol.replica_status import REPLACEMENT_ADVICE, MemberStatus

_UNREACHABLE_PROBLEM = (
    "It does not answer. Start it, or run `riverbend node check` on its machine; it then catches "
    f"up by itself. {REPLACEMENT_ADVICE}"
)


def describe_group(statuses: Mapping[str, NodeStatus | None]) -> list[dict[str, Any]]:
    """Return one row per member, by the membership of the most advanced replica that answers.

    Without a leader that membership may be outdated, so every address of statuses gets a row too.
    """
    views = [status.replica for status in statuses.values() if status and status.replica.members]
    view = max(
        views, key=lambda item: (item.term, item.role == "leader", item.commit_index), default=None
    )
    members: list[tuple[str, MemberStatus | None]]
    members = [(member.address, member) for member in view.members] if view else []
    if not (view and view.leader):
        listed_addresses = {address for address, _ in members}
        members += [(address, None) for address in statuses if address not in listed_addresses]
    rows = []
    for address, member in members:
        status = statuses.get(address)
        if member and status and status.replica.name != member.name:
            # A replacement has taken this member's address.
            status = None
        row: dict[str, Any] = {
            "name": member and member.name,
            "address": address,
            "role": "unreachable",
            "lag": member and member.lag,
            **dict.fromkeys(("term", "applied_index", "version", "hub_silence_seconds")),
            "certificate_expires_on": None,
            "problems": [_UNREACHABLE_PROBLEM],
            "warnings": [],
        }
        if status:
            expiry = datetime.datetime.fromtimestamp(status.certificate_expires_at, datetime.UTC)
            silence_seconds = status.hub_silence_seconds
            row.update(
                name=status.replica.name,
                role=status.replica.role,
                term=status.replica.term,
                applied_index=status.replica.applied_index,
                version=status.software_version,
                hub_silence_seconds=None if silence_seconds is None else round(silence_seconds, 1),
                certificate_expires_on=expiry.date(),
                problems=status.problems,
                warnings=status.warnings,
            )
        rows.append(row)
    return rows
