"""The network campaign, with calls that arrive or are repeated seconds late, also after a restore.

Usage: python -m tests.simulation.delayed_call_campaign --first-seed 0 --seed-count 2000
"""

from unittest import mock

import msgspec

from tests.simulation import network_campaign
from tests.simulation.campaign import run_campaign
from tests.simulation.connection import SimulatedConnection
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.network_scenario import has_envelope

_CHANGING_CALLS = (
    "AddDataOwner",
    "Decide",
    "ExchangeNetworkRecords",
    "OpenSession",
    "PublishDataset",
    "PullWork",
    "RemoveDataOwner",
    "Report",
    "ResumeRun",
    "ReturnRecords",
    "ReturnResult",
    "SetMembership",
    "SetPolicy",
    "StartChange",
    "SubmitRequest",
    "SubmitRun",
    "WithdrawRequest",
)
RARE_PATHS = tuple(f"late {name}" for name in _CHANGING_CALLS)
_MEAN_DELAY_SECONDS = 3


class DelayedCallInjector(NetworkFaultInjector):
    def __init__(self, deployment, workload):
        super().__init__(deployment, workload)
        self._delay_probability = self._random.choice([0.1, 0.5])
        # By hospital: the delayed reports with an envelope.
        self._reports = {owner: [] for owner in deployment.owners}

    def intercept_call(self, connection, call_id, body):
        """Perhaps deliver an arriving call later. Return whether to deliver it now too."""
        simulation = self._simulation
        if not self._is_running or not simulation.draw_chance(self._delay_probability):
            return True
        self._checker.is_hub_healthy = False
        call, owner = (connection, call_id, body), connection._identity.group
        self._deliver_later(call, _MEAN_DELAY_SECONDS)
        if has_envelope(body) and simulation.draw_chance(0.3):
            self._reports[owner].append(call)
            simulation.schedule(0, self._restore_if_running, owner)
            return False
        if simulation.draw_chance(0.1):
            connection.reset()
            return False
        return True

    def _deliver_later(self, call, mean_delay_seconds, dispatch=SimulatedConnection._dispatch_call):
        connection, _, body = call

        def deliver_call():
            self._simulation.path_counts[f"late {msgspec.msgpack.decode(body)[0]}"] += 1
            dispatch(*call)

        delay_seconds = self._random.expovariate(1 / mean_delay_seconds)
        connection._server.call_later(delay_seconds, deliver_call)

    def _unblock_session_links(self, owner):
        """Aim the reports of a lost history at the recovery that follows a session's start."""
        super()._unblock_session_links(owner)
        while self._reports[owner]:
            self._deliver_later(self._reports[owner].pop(), self._random.choice([0.01, 0.1]))


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    injectors = []

    def create_injector(*arguments):
        injectors.append(DelayedCallInjector(*arguments))
        return injectors[0]

    def dispatch_call(*call, dispatch=SimulatedConnection._dispatch_call):
        if injectors[0].intercept_call(*call):
            dispatch(*call)

    with (
        mock.patch.object(network_campaign, "NetworkFaultInjector", create_injector),
        mock.patch.object(SimulatedConnection, "_dispatch_call", dispatch_call),
    ):
        return network_campaign.run_seed(seed)


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
