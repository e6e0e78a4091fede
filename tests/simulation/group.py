"""A simulated group. Any number of them can share one Simulation."""

from riverbend.consensus.election import get_majority
from riverbend.consensus.records import DiskStatus
from riverbend.consensus.status import describe_problem
from riverbend.system.configuration import Member
from tests.simulation.checker import SafetyChecker
from tests.simulation.replica import SimulatedReplica

CONVERGENCE_TIMEOUT_SECONDS = 60


class SimulatedGroup:
    """Replicas named <name>-1, <name>-2 and so on, which the caller starts.

    create_state_machine(replica_name) returns a new StateMachine for each process start.
    snapshot_interval is the number of applied entries between checkpoints.
    """

    def __init__(
        self,
        simulation,
        name,
        member_count,
        create_state_machine,
        snapshot_interval=20,
        learner_count=0,
    ):
        self.simulation = simulation
        self.name = name
        self.create_state_machine = create_state_machine
        self.snapshot_interval = snapshot_interval
        # The names of the replicas that have a subscriber whenever they run.
        self.subscribed_names = set()
        self.compares_speeds = False
        self.checker = SafetyChecker(self)
        members = tuple(
            self._create_member(number + 1, number >= member_count)
            for number in range(member_count + learner_count)
        )
        self.checker.members = members
        self.replicas = {item.name: SimulatedReplica(self, item.name, members) for item in members}

    def _create_member(self, number, is_learner=False):
        return Member(f"{self.name}-{number}", "", "", is_learner)

    def start(self):
        for replica in self.replicas.values():
            replica.start()
        lost_replicas = [replica for replica in self.replicas.values() if replica.has_lost_disk]
        voter_names = [member.name for member in self.checker.members if not member.is_learner]
        lost_voters = [replica for replica in lost_replicas if replica.name in voter_names]
        self._vouch_on_request(lost_voters[get_majority(len(voter_names)) - 1 :])

    def _vouch_on_request(self, replicas):
        """Act as the operator of a group that was restored without a majority of its disks."""
        if not replicas or self.find_leader():
            return
        for replica in replicas:
            core = replica.node and replica.node.core
            if core and core.disk_status is DiskStatus.STALE and "vouch`" in describe_problem(core):
                replica.run_event(core.vouch)
        self.simulation.schedule(1, self._vouch_on_request, replicas)

    def create_joining_replica(self, is_learner=False):
        """Return a replica that is not started and not a member, and its Member."""
        member = self._create_member(len(self.replicas) + 1, is_learner)
        self.replicas[member.name] = SimulatedReplica(self, member.name, ())
        return self.replicas[member.name], member

    def get_members(self):
        """Return the replicas of the committed membership."""
        return [self.replicas[member.name] for member in self.checker.members]

    def find_leader(self):
        """Return the leader with the highest term, or None."""
        leaders = [replica for replica in self.replicas.values() if replica.is_leader]
        return max(leaders, key=lambda replica: replica.node.core.term, default=None)

    def can_lose_disk(self, replica, min_member_count):
        """Return whether fewer than a majority would then have unrecovered disks."""
        lost_count = sum(
            item.has_lost_disk or item.has_lost_blobs or item is replica
            for item in self.replicas.values()
        )
        return lost_count < get_majority(min_member_count)

    def is_converged(self):
        """Return whether every member is active and has applied the leader's whole log."""
        leader = self.find_leader()
        return leader is not None and all(
            replica.is_active
            and replica.node.core.leader == leader.name
            and replica.node.applied_index == leader.node.core.log.last_index
            for replica in self.get_members()
        )

    def wait_until_converged(self):
        """Require convergence, with equal databases on all members."""
        is_converged = self.simulation.run_until(self.is_converged, CONVERGENCE_TIMEOUT_SECONDS)
        assert is_converged, f"{self.name} did not converge"
        for replica in self.get_members():
            replica.flush_state()
        dumps = {replica.dump_database() for replica in self.get_members()}
        assert len(dumps) == 1, f"the databases of {self.name} differ"
