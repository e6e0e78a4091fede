"""Valid commands and calls between the hub's groups. None holds an address that can be dialed."""

from riverbend.hub.groups import calls
from riverbend.hub.state import commands
from riverbend.hub.state.groups.records import GovernanceRecords, Lease, LeaseKey, LeaseUsage
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import encode
from riverbend.protocol.routing import GroupCall, RoutingDocument
from riverbend.protocol.routing_calls import GetRouting
from riverbend.system.configuration import GOVERNANCE_GROUP
from riverbend.transport.identity import RevocationList
from tests.hub.harness import STORE, build_leader, wrap_document

GROUP = "runs-1"


def list_group_commands(rng, state, request_id):
    """Return (command, weight) pairs."""
    key, generation = LeaseKey(request_id, ""), state.groups.held_leases.get_generation()
    usage, number = LeaseUsage(key, rng.randrange(3), rng.randrange(4)), rng.randrange(3)
    slot, group = rng.randrange(4), rng.choice([GROUP, GOVERNANCE_GROUP])
    routing = [wrap_document(RoutingDocument(number=number, group=group, slots=[slot]))]
    records = GovernanceRecords(number, 1, RevocationList(), routing, ["a", "c"], ["c"], True)
    group_commands = [
        commands.MergeRouting(routing),
        commands.EndUsageWindow(STORE),
        commands.StoreRunLocations(STORE, GROUP, ["0" * 32]),
        commands.AcquireSlots(STORE, [(slot, 2)], rng.choice([[], ["c"]])),
        commands.GrantLease(STORE, GROUP, usage, 1),
        commands.StoreLease(STORE, Lease(key, generation, number, 2, 1, "pending", [])),
        commands.EndLease(STORE, key, generation, number),
        commands.ReleaseLease(STORE, GROUP, usage, number),
        commands.RecordUsages(STORE, GROUP, [usage], state.generations.current),
        commands.CopyGovernance(STORE, GROUP, state.groups.get_copy_number(), records, [usage]),
    ]
    return [(command, 0.3) for command in group_commands]


def list_group_calls(request_id):
    """Return (role, call) pairs. Their leases are of a request that no run has."""
    key, listing = LeaseKey("0" * 64, ""), hub_calls.ListRuns(request_id, None, None, 10)
    usage, owner_call = LeaseUsage(key, 0, 1), hub_calls.FetchRunRecords([])
    read = encode(hub_calls.GetRequestDocument(request_id))
    group_calls = [
        calls.SyncWithGovernance(GROUP, [], [usage], 0),
        calls.RequestLease(GROUP, usage, 1, False),
        calls.RecallLease(key, 1, 1),
        calls.ListBasicDatasets(("hospital-02/visits",)),
        calls.RefreshGroup(),
        calls.DescribeGroup([1]),
        calls.HandOverSlots([], [1], ""),
        calls.CallReplica(build_leader("hospital-02"), read),
        calls.FindGroupRuns("0", True),
        calls.ListGroupRuns(listing, (1, 1, "")),
    ]
    return [
        ("admin", GetRouting()),
        ("owner", GroupCall(GROUP, owner_call)),
        ("owner", calls.ReceivedGroupCall(GOVERNANCE_GROUP, owner_call)),
        *(("hub", call) for call in group_calls),
        *(("hub", GroupCall(GOVERNANCE_GROUP, call)) for call in group_calls),
    ]
