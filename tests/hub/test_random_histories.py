"""Random calls, restores from any earlier backup, and syncs in any order."""

import contextlib
import random

import pytest

from riverbend import ConflictError, NotFoundError, UnavailableError
from riverbend.protocol.hub_calls import GetRunStatus, ListRuns, Outcome
from tests.hub.histories import LOSSES, get_run_id

STEP_COUNT = 150


class RandomHistory:
    """Checks each reply against the earlier ones."""

    def __init__(self, network, seed):
        network.submit_request("abc", max_runs=10)
        self._network, self._random = network.integrate(), random.Random(seed)
        self._runs = [
            network.sign_run(str(i), names) for i, names in enumerate(["ab", "bc", "abc"])
        ]
        self._backups = list(network.backups.values())
        # By run id and generation.
        self.results = {}

    def take_step(self):
        network, choose = self._network, self._random.choice
        hospital, run = choose([*network.hospitals.values()]), choose(self._runs)
        steps_by_weight = [
            (lambda: self._observe_status(network.submit_run(run)), 4),
            (lambda: self._observe_status(network.read_run(run)), 3),
            (lambda: self._observe_status(network.resume_run(run)), 2),
            (lambda: self._answer_runs(hospital) if hospital.session else hospital.sync(), 12),
            (lambda: hospital.session and hospital.fetch_closures(), 1),
            (lambda: self.results and network.return_result(choose([*self.results.values()])), 1),
            (lambda: self._backups.append(network.hub.create_backup()), 3),
            (lambda: network.restore(choose(self._backups), choose(LOSSES)), 1),
            (lambda: network.hub.replica.dropped_types.add("ConfirmOutcomes"), 0.3),
            (network.reboot, 0.5),
            (network.restart_process, 1),
            (network.pass_deadline, 1),
        ]
        with contextlib.suppress(UnavailableError, NotFoundError):
            try:
                self._random.choices(*zip(*steps_by_weight, strict=True))[0]()
            except ConflictError as error:
                # An image is old until a hospital shows it, and its request may be pending.
                assert "the request is pending" in str(error)

    def _answer_runs(self, hospital):
        run_ids = hospital.pull_work()
        for run in (run for run in self._runs if get_run_id(run) in run_ids):
            if (choice := self._random.random()) < 0.5:
                assert hospital.claim(run, stores_verdict=choice < 0.3) == Outcome.ACCEPTED
            elif choice < 0.7:
                hospital.build_claim(run)

    def _observe_status(self, status):
        if status.closure:
            first = self.results.setdefault((get_run_id(status.run), status.generation), status)
            assert (status.closure, status.partials) == (first.closure, first.partials)

    def check_recovery(self):
        """Once every holder has returned, the verdicts are those of the union of the closures."""
        network = self._network
        network.reboot()
        network.sync("abc")
        for status in self.results.values():
            network.return_result(status)
        network.pull_work()
        for status in list(self.results.values()):
            shown = network.read_run(status.run, generation=status.generation)
            for generation in (shown.generation, *shown.other_generations):
                self._observe_status(network.read_run(status.run, generation=generation))
        for run in self._runs:
            statuses = [item for item in self.results.values() if item.run == run]
            partials = {partial for item in statuses for partial in item.partials if partial}
            for hospital in network.hospitals.values() if statuses else ():
                is_listed = hospital.partials.get(get_run_id(run)) in partials
                assert hospital.query(run) == (Outcome.ACCEPTED if is_listed else Outcome.REFUSED)
        rows = network.call(ListRuns(None, None, None, 9)).rows
        assert len(rows) == network.get_request_status().run_count <= len(self._runs)
        assert all(row.state == network.call(GetRunStatus(row.id)).state for row in rows)


@pytest.mark.parametrize("hub_options", [{}, {"archive_run_count": 1}])
@pytest.mark.parametrize("seed", range(20))
def test_every_result_that_was_read_stays_readable_and_decides_the_charges(pending_network, seed):
    history = RandomHistory(pending_network, seed)
    for _ in range(STEP_COUNT):
        history.take_step()
    while not history.results:
        history.take_step()
    history.check_recovery()
