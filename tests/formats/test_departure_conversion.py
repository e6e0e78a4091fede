"""A hospital that left under release 0.4 has departed once the hub's tables are converted."""

from msgspec.structs import replace

from riverbend.migrations.format5.network_records import MembershipDocument
from riverbend.protocol.encoding import encode
from tests.formats.old_states import MemoryReplica
from tests.owner.state_harness import wrap_document


def test_only_a_removed_and_revoked_hospital_departs():
    replica = MemoryReplica("hub").start_format(4)
    old = replica.machine.old_state
    for name in ("revoked", "removed"):
        old.owners.set_copy_state(name, "confirmed")
        membership = MembershipDocument(owner=name, is_removed=True, number=1)
        old.owners.merge_membership(wrap_document(membership))
    revocations = replace(old.store.revocations, issue_limits={"O=revoked": 1})
    old.store.set_setting("revocations", encode(revocations))
    assert list(replica.migrate().restart().state.owners.get_network_records().departures) == [
        "revoked"
    ]
