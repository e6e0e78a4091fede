"""Runs the network while the hub loses a majority of its disks, alone or with a hospital's.

The hub's log is no reference here, so the checker relies on what clients were shown and on the
hospitals' ledgers.

Usage: python -m tests.simulation.hub_loss_campaign --first-seed 0 --seed-count 10000
"""

import asyncio
import collections
import contextlib
import hashlib

from riverbend.hub.state.commands import HubCommand
from riverbend.protocol import hub_calls, ledger
from riverbend.protocol.documents import PartialDocument, RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, decode_union
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    OverloadedError,
)
from tests.simulation.blob_checker import list_report_results
from tests.simulation.campaign import run_campaign
from tests.simulation.consensus_campaign import report_seed
from tests.simulation.deployment import Deployment
from tests.simulation.disk import Disk
from tests.simulation.fakes import install_fakes
from tests.simulation.network_campaign import FAULT_DURATION_SECONDS, wait_until
from tests.simulation.network_faults import NetworkFaultInjector
from tests.simulation.network_workload import NetworkWorkload
from tests.simulation.promise_checker import PromiseChecker
from tests.simulation.scheduler import Simulation

_EXCLUSIONS_BY_HUB = ("deadline", "removed", "revoked")
RARE_PATHS = (
    "blob lost on every disk",
    "complete result lost",
    "decision shown as unknown",
    "hub restored",
    "hub restored after a hospital had recovered",
    "hub restored from one disk",
    "hub restored with a hospital",
    "incomplete result lost",
    "integrated shown after its loss",
    "lost request submitted again",
    "rejected shown after its loss",
    "verdict UNDECIDED",
    "verdict UNKNOWN_RUN",
    "withdrawn shown after its loss",
)


class HubLossChecker(PromiseChecker):
    """Promises 1 to 4, with only the exceptions that docs/guarantees.md lists.

    A hospital has a double loss if it and the hub are restored before the first of them has
    recovered from the other. That excuses only the runs that were submitted until then.
    """

    def __init__(self, deployment):
        super().__init__(deployment)
        self.is_hub_healthy = False
        self.was_network_empty = False
        # The (witness, owner) pairs of admissions. After a double loss of the witness, the hub may
        # not await the owner.
        self._admissions, self._admission_loss_times = set(), {}
        # The time of each owner's last double loss.
        self.double_loss_times = {}
        self._blob_loss_time = -1
        # The owners that the hub has yet to recover from, and the restored ones that have yet to
        # recover their ledger, and to fetch their partials.
        self._unsynced_owners, self._unrecovered_owners, self._fetching_owners = set(), set(), set()
        # What clients were shown: by request id, and by run id.
        self.shown_outcomes, self._shown_results = {}, {}
        # The owners whose ledger has had the outcome of a subject since their last double loss.
        self._witnesses = collections.defaultdict(set)
        self._lost_outcome_ids = set()
        # The (run id, owner) pairs that were shown as contributors, and as late with a witness.
        self._contributions, self._late_pairs = {}, {}
        # The reason of each pair that was shown as declined by its owner.
        self._declines = {}
        # Whether each debit of an owner's outbox is settled, by run id.
        self._outboxes = {}
        # The (run id, owner) pairs of the debits that were held at a loss, and of the settled
        # strict ones. Those join the first if a recovery finds their owner removed.
        self._unconfirmed_pairs, self._settled_pairs = set(), set()

    def observe_hub_loss(self):
        for owner, outbox in self._outboxes.items():
            for run_id, is_settled in outbox.items():
                pairs = self._settled_pairs if is_settled else self._unconfirmed_pairs
                pairs.add((run_id, owner))
        self._applied_indexes["hub"] = 0
        self._unsynced_owners = set(self._deployment.owners)
        for owner in self._unrecovered_owners | self._fetching_owners:
            self._record_double_loss(owner)

    def _record_double_loss(self, owner):
        self.double_loss_times[owner] = self._simulation.now
        names = [name for witness, name in self._admissions if witness == owner]
        self._admission_loss_times |= dict.fromkeys(names, self._simulation.now)
        for subject_id, owners in self._witnesses.items():
            owners.discard(owner)
            if not owners:
                self.shown_outcomes.pop(subject_id, None)

    def _is_excused(self, run_id, owners):
        submitted_at = self.first_submission_times[run_id]
        return any(submitted_at <= self.double_loss_times.get(name, -1) for name in owners)

    def observe_hub_apply(self, index, encoded_command, result, state):
        if index <= self._applied_indexes["hub"]:
            return
        self._applied_indexes["hub"] = index
        if result is True:
            self._path_counts["blob lost on every disk"] += 1
            self._blob_loss_time = self._simulation.now
        if self._unsynced_owners:
            names = state.owners.removed_names
            self._unconfirmed_pairs.update(pair for pair in self._settled_pairs if pair[1] in names)
        if self._unsynced_owners and not state.owners.is_recovering:
            # A replica opens its store only after it has replayed the backup's log.
            nodes = self._deployment.list_nodes("hub")
            if any(node.state is state and node._proposer.get_incarnation() for node in nodes):
                self._unsynced_owners -= {*filter(state.owners.has_reported, state.owners.records)}
        self.was_network_empty |= bool(state.owners.records) and not state.owners.has_members()
        for _, outcomes in list_report_results(decode_union(encoded_command, HubCommand), result):
            for outcome in outcomes if isinstance(outcomes, list) else ():
                self._path_counts[f"verdict {outcome.name}"] += 1
        if any(record.is_open and not record.is_synced for record in state.owners.records.values()):
            for request_id in self.shown_outcomes:
                if state.requests.find_state(request_id) in (None, "pending"):
                    self._lost_outcome_ids.add(request_id)

    def observe_restore(self, owner):
        super().observe_restore(owner)
        self._unrecovered_owners.add(owner)
        if owner in self._unsynced_owners:
            self._record_double_loss(owner)

    def observe_owner_apply(self, owner, index, encoded_command, result, state):
        self.observe_owner_state(owner, state)
        if index > self._applied_indexes[owner]:
            self._applied_indexes[owner] = index
            self._fetching_owners.discard(owner)
            if state.debits.released_partials.list_missing(1):
                self._fetching_owners.add(owner)

    def observe_owner_state(self, owner, state, command=None):
        model = self.ledgers[owner]
        if state.ledger.position >= model.position:
            debits = state.debits.outbox.values()
            self._outboxes[owner] = {item.entry.run_id: item.is_settled for item in debits}
        if state.ledger.position > model.position:
            for encoded_record, _ in state.debits.read_ledger(model.position + 1, 2**62):
                entry = model.append_record(encoded_record).entry
                if isinstance(entry, ledger.OutcomeEntry):
                    self._witnesses[entry.subject_id].add(owner)
                    name, _, number = entry.subject_id.partition("/")
                    if entry.outcome == "hospital_admitted" and number != "0":
                        self._admissions.add((owner, name))
                elif isinstance(entry, ledger.HoldEntry):
                    self.on_transition(owner)

    def observe_execution(self, request, run, dataset):
        request_id = hashlib.sha256(request).hexdigest()
        outcome = self.shown_outcomes.get(request_id, "integrated")
        assert outcome == "integrated", f"a request that was {outcome} was executed"
        for name in self.drafts[request_id].datasets:
            assert (request_id, name) in self.signed_approvals, "unapproved code was executed"

    def observe_report(self, owner, report):
        if report.is_complete:
            self._unrecovered_owners.discard(owner)
        if owner not in self.double_loss_times:
            super().observe_report(owner, report)

    def check_budget(self, owner, budget, delivered_ids):
        """A double loss can lose debits and policies."""
        if owner not in self.double_loss_times:
            super().check_budget(owner, budget, delivered_ids)

    def check_request_state(self, request_id, state, earlier_outcome):
        """earlier_outcome is what had been shown at the start of the read, if anything."""
        if state == "pending" and not earlier_outcome:
            return
        outcome = self.shown_outcomes.get(request_id, state)
        assert state == outcome, f"outcome {outcome} became {state}"
        if state != "pending" and (self._witnesses[request_id] or not self.double_loss_times):
            self.shown_outcomes[request_id] = state
        if request_id in self._lost_outcome_ids:
            self._path_counts[f"{state} shown after its loss"] += 1

    def has_recovered_members(self):
        removed_names = self._deployment.get_leader_state("hub").owners.removed_names
        return (self._unrecovered_owners | self._fetching_owners) <= removed_names

    def is_hub_recovered(self):
        return self.are_members_synced() and self._unsynced_owners != set(self._deployment.owners)

    def observe_lost_result(self, run_id):
        state, answers = self._shown_results.get(run_id, ("", {}))
        if state in ("complete", "incomplete"):
            self._path_counts[f"{state} result lost"] += 1
            loss_times = [self._admission_loss_times.get(owner, -1) for owner in answers]
            loss_times.append(self._blob_loss_time)
            assert (
                any(
                    (run_id, owner) in self._unconfirmed_pairs and answer == "delivered"
                    for owner, answer in answers.items()
                )
                or self.first_submission_times[run_id] <= max(loss_times)
                or self._is_excused(run_id, answers)
                or any(self._lacks_witness(run_id, *pair) for pair in answers.items())
            ), f"a result that its hospitals hold was lost: {run_id} {answers}"

    def _lacks_witness(self, run_id, owner, answer):
        has_witness = self._witnesses[f"{run_id}/{owner}"] or (
            answer == "deadline" and self._witnesses[run_id]
        )
        return answer in ("deadline", "removed") and not has_witness

    def check_run_status(self, run_id, status, earlier_answers):
        if status.state not in hub_calls.FINAL_RUN_STATES:
            return
        owners = list(map(get_owner, decode(status.run.payload, RunDocument).datasets))
        is_intact = not self._is_excused(run_id, owners)
        answers = dict(zip(owners, status.answers, strict=True))
        earlier_state = self._shown_results.setdefault(run_id, (status.state, answers))[0]
        if is_intact and earlier_state == "complete":
            assert status.state == "complete", f"a complete run became {status.state}"
        for owner, answer, encoded in zip(owners, status.answers, status.partials, strict=True):
            key = (run_id, owner)
            if encoded:
                commitment = decode(decode(encoded, Signed).payload, PartialDocument).commitment
                is_same = self._contributions.setdefault(key, commitment) == commitment
                assert is_same or not is_intact, "two values were released for one run"
            else:
                assert key not in self._contributions or not is_intact, "a contributor was excluded"
            if not encoded and answer not in _EXCLUSIONS_BY_HUB and is_intact:
                self._declines.setdefault(key, answer)
            if is_intact and key in self._declines:
                assert answer == self._declines[key], f"a decline became {answer}"
            subject_id = {"deadline": run_id, "removed": f"{run_id}/{owner}"}.get(answer)
            if subject_id and self._witnesses[subject_id]:
                self._late_pairs.setdefault(key, set(self._witnesses[subject_id]))

    def check_final_state(self):
        for (run_id, owner), commitment in self._contributions.items():
            if not self._is_excused(run_id, [owner]):
                debit = self.ledgers[owner].debits.get(run_id)
                assert debit and debit.state == "settled", "a released partial has no debit"
                assert debit.hold.commitment == commitment, "a debit's value was not released"
        for run_id, owner in self._declines:
            debit = self.ledgers[owner].debits.get(run_id)
            is_charged = debit and debit.state != "voided"
            assert not is_charged or self._is_excused(run_id, [owner]), "a decline became a charge"
        for (run_id, owner), witnesses in self._late_pairs.items():
            debit = self.ledgers[owner].debits.get(run_id)
            is_exempt = self._is_excused(run_id, [owner]) or all(
                self._is_excused(run_id, [name]) for name in witnesses
            )
            assert is_exempt or not debit or debit.state == "voided", "a refusal became a charge"

    def are_members_synced(self):
        leader = self._deployment.groups["hub"].find_leader()
        return leader and self._deployment.get_leader_state("hub").owners.are_all_synced()

    def has_only_final_runs(self):
        leader = self._deployment.groups["hub"].find_leader()
        return leader and not self._deployment.get_leader_state("hub").runs.unfinished


class HubLossWorkload(NetworkWorkload):
    """Clients that submit again what the hub has lost."""

    def __init__(self, deployment):
        super().__init__(deployment)
        self._submissions = []
        self._expected_removals = {}
        self._started_change_count = self._finished_change_count = 0

    def _start_operation(self, coroutine):
        async def run_operation():
            with (
                contextlib.closing(coroutine),
                contextlib.suppress(NotFoundError, InvalidRequestError),
            ):
                await coroutine

        super()._start_operation(run_operation())

    def start_membership_change(self, owner, is_removed):
        self._deployment.client_process.activate()
        self._start_operation(self._change_membership(owner, is_removed))

    async def _change_membership(self, owner, is_removed):
        """Expect the change to last if no other change of any hospital overlaps it."""
        self._expected_removals.pop(owner, None)
        self._started_change_count += 1
        count = self._started_change_count
        is_alone = self._finished_change_count == count - 1
        try:
            await self.set_membership(owner, is_removed)
            if is_alone and count == self._started_change_count:
                self._expected_removals[owner] = is_removed
        except ConflictError:
            assert not is_alone or count < self._started_change_count, "a lone change was refused"
        finally:
            self._finished_change_count += 1

    def check_membership(self):
        """A change needs another member as its witness, and that member's ledger."""
        if self._checker.double_loss_times or self._checker.was_network_empty:
            return
        removed_names = self._deployment.get_leader_state("hub").owners.removed_names
        for owner, is_removed in self._expected_removals.items():
            assert (owner in removed_names) == is_removed, "a change of membership was undone"

    async def check_progress(self):
        """This admits every hospital."""
        await super().check_progress()
        self._expected_removals = dict.fromkeys(self._deployment.owners, False)

    async def _call(self, credentials, group, call):
        if (
            isinstance(call, hub_calls.SubmitRequest)
            and (credentials, call) not in self._submissions
        ):
            self._submissions.append((credentials, call))
        return await super()._call(credentials, group, call)

    async def _read_request(self, request_id):
        credentials = self._submissions[0][0]
        earlier_outcome = self._checker.shown_outcomes.get(request_id)
        earlier_blocks = set(self._checker.acknowledged_blocks)
        status = await self._call(credentials, "hub", hub_calls.GetRequestStatus(request_id))
        for dataset, decision in status.decisions.items():
            owner = get_owner(dataset)
            self._simulation.path_counts["decision shown as unknown"] += decision.state == "unknown"
            is_intact = owner not in self._checker.double_loss_times
            if (request_id, owner) in earlier_blocks and is_intact:
                is_omitted = decision.state in ("pending", "approved")
                assert not is_omitted, "a status omits an acknowledged rejection"
        self._checker.check_request_state(request_id, status.state, earlier_outcome)
        return status

    def _check_decision(self, status, dataset, kind):
        if get_owner(dataset) not in self._checker.double_loss_times:
            super()._check_decision(status, dataset, kind)

    async def _withdraw_request(self, request_id):
        with contextlib.suppress(ConflictError):
            await self._call(self._submissions[0][0], "hub", hub_calls.WithdrawRequest(request_id))
            self._checker.check_request_state(request_id, "withdrawn", None)

    async def _submit_run(self, researcher, document, allows_conflict=True):
        with contextlib.suppress(*[ConflictError] * allows_conflict, OverloadedError):
            status = await super()._submit_run(researcher, document, allows_conflict)
            if status and status.state == "running":
                call = hub_calls.GetRunStatus(document.compute_id(), wait=True)
                status = await self._call_for_run(researcher, call.run_id, call)
            return status

    async def _read_result(self, researcher, run_id):
        try:
            await self._call_for_run(researcher, run_id, hub_calls.GetRunStatus(run_id))
        except (ConflictError, NotFoundError):
            self._checker.observe_lost_result(run_id)

    async def read_results(self):
        for credentials, call in self._submissions:
            request_id = hashlib.sha256(call.request.payload).hexdigest()
            try:
                await self._read_request(request_id)
            except NotFoundError:
                self._simulation.path_counts["lost request submitted again"] += 1
                await self._call(credentials, "hub", call)
                await self._read_request(request_id)
        reads = (self._read_result(name, document.compute_id()) for name, document in self._runs)
        await asyncio.gather(*reads)


class HubLossInjector(NetworkFaultInjector):
    """Adds restores of the whole hub. Two thirds of the seeds restore no whole hospital."""

    def __init__(self, deployment, workload):
        super().__init__(deployment)
        self._workload = workload
        self._restores_owners = self._simulation.draw_chance(1 / 3)
        for index, fault in enumerate(self._faults):
            if fault.__name__.startswith("_restore") and not self._restores_owners:
                self._weights[index] = 0
        self._hub_backups = []
        self._cut_probability = self._random.choice([0.02, 0.2])

    def start(self):
        super().start()
        self._back_up_hub()
        for _ in range(self._random.choice([1, 1, 2, 3])):
            loss_time = self._random.uniform(1, FAULT_DURATION_SECONDS)
            self._simulation.schedule(loss_time * self._random.random() ** 0.5, self._back_up_hub)
            self._simulation.schedule(loss_time, self._lose_hub)
            if self._simulation.draw_chance(0.15):
                # No admission follows this removal, so it must outlast the restore.
                owner = self._random.choice(self._deployment.owners)
                start_change = self._workload.start_membership_change
                self._simulation.schedule(loss_time - 1, start_change, owner, True)

    def _react_to_delayed_change(self, owner):
        if self._restores_owners:
            super()._react_to_delayed_change(owner)

    def _react_to_transition(self, owner):
        """Cut an owner off just after a hold, until the hub has lost the verdict."""
        super()._react_to_transition(owner)
        if self._is_running and self._simulation.draw_chance(self._cut_probability):
            groups, network = self._deployment.groups, self._simulation.network
            links = {
                (hub, name) for hub in groups["hub"].replicas for name in groups[owner].replicas
            }
            if self._simulation.draw_chance(0.6):
                links |= {(name, hub) for hub, name in links}
            network.blocked_links |= links
            self._cut_probability = 0.01
            if self._simulation.draw_chance(0.5):
                self._simulation.schedule(0, self._back_up_hub)
            self._simulation.schedule(2.2, self._lose_hub, owner)
            self._simulation.schedule(2.3, network.blocked_links.difference_update, links)

    def _remove_owner(self, owner, is_removed=True):
        if self._is_running:
            self._workload.start_membership_change(owner, is_removed)
            if is_removed:
                delay_seconds = self._draw_outage_seconds()
                self._simulation.schedule(delay_seconds, self._remove_owner, owner, False)

    def restore_random_owner(self):
        owner = self._random.choice(self._deployment.owners)
        self._deployment.restore_backup(owner, self._random.choice(self._backups[owner]))

    def restore_first_hub_backup(self):
        self._simulation.path_counts["hub restored after a hospital had recovered"] += 1
        self._deployment.restore_backup("hub", self._hub_backups[0])

    def _back_up_hub(self):
        self._hub_backups.append(self._deployment.create_backup("hub"))

    def _lose_hub(self, first_owner=None):
        if not self._is_running:
            return
        path_counts, backups = self._simulation.path_counts, self._hub_backups
        if self._simulation.draw_chance(0.3):
            del backups[self._random.randrange(len(backups)) + 1 :]
        backup = backups[-1]
        path_counts["hub restored"] += 1
        if self._simulation.draw_chance(0.3):
            path_counts["hub restored from one disk"] += 1
            name = self._random.choice(sorted(backup.disks.keys() - backup.lost_disk_names)[:2])
            disk = backup.disks[name].copy()
            if disk.blobs and self._simulation.draw_chance(0.3):
                blob_id = self._random.choice(list(disk.blobs))
                content = disk.blobs.pop(blob_id)
                if self._simulation.draw_chance(0.5):
                    disk.blobs[blob_id] = content[: self._random.randrange(len(content) + 1)]
            backup = backups[-1] = backup._replace(
                disks={other: disk if other == name else Disk() for other in backup.disks},
                lost_disk_names=backup.disks.keys() - {name},
                committed=backup.committed[: disk.snapshot.position.index],
            )
        if "hub" in self._injectors:
            self._injectors["hub"].stop()
        self._deployment.restore_backup("hub", backup)
        if "hub" in self._injectors:
            self._start_group_faults("hub")
        for owner in self._deployment.owners:
            if self._restores_owners and self._simulation.draw_chance(0.4):
                path_counts["hub restored with a hospital"] += 1
                self._restore_owner(owner)
            if owner != first_owner and self._simulation.draw_chance(0.6):
                self._partition_owner(owner)
            if self._simulation.draw_chance(0.1):
                self._simulation.schedule(self._random.random(), self._remove_owner, owner)


def _check_convergence(deployment, workload):
    simulation, checker = deployment.simulation, deployment.checker
    hub_replicas = deployment.groups["hub"].replicas.values()
    for group in deployment.groups.values():
        wait_until(simulation, group.is_converged, f"the convergence of {group.name}")
    wait_until(simulation, lambda: not any(item.has_lost_blobs for item in hub_replicas), "repairs")
    wait_until(simulation, workload.is_idle, "the replies to earlier calls")
    wait_until(simulation, checker.are_members_synced, "the sync of every member")
    workload.check_membership()
    wait_until(simulation, checker.has_only_final_runs, "the end of every run")
    wait_until(simulation, checker.has_no_held_debit, "the verdict on every hold")
    wait_until(simulation, workload.start_task(workload.check_progress()).done, "a new run")
    wait_until(simulation, workload.start_task(workload.read_results()).done, "the results")
    wait_until(simulation, checker.has_no_held_debit, "the verdict on every hold")
    checker.check_final_state()
    for group in deployment.groups.values():
        group.wait_until_converged()


def run_seed(seed):
    """Run one simulation, and return its path counts."""
    simulation = Simulation(seed)
    with (
        report_seed(seed),
        install_fakes(simulation),
        contextlib.closing(Deployment(simulation, HubLossChecker)) as deployment,
    ):
        workload = HubLossWorkload(deployment)
        faults = HubLossInjector(deployment, workload)
        deployment.start()
        wait_until(simulation, workload.start_task(workload.set_up()).done, "the set-up")
        faults.start()
        workload.start_task(workload.generate_load())
        simulation.run_for(FAULT_DURATION_SECONDS)
        faults.stop()
        workload.is_running = False
        _check_convergence(deployment, workload)
        checker = deployment.checker
        # The random faults rarely leave a restored hospital the time to fetch its partials.
        if not checker.double_loss_times and simulation.draw_chance(0.25):
            faults.restore_random_owner()
        if checker.restore_counts.total():
            wait_until(simulation, checker.has_recovered_members, "the fetch of the partials")
            faults.restore_first_hub_backup()
            wait_until(simulation, checker.is_hub_recovered, "the last recovery")
            _check_convergence(deployment, workload)
    return simulation.path_counts


if __name__ == "__main__":
    run_campaign(__doc__, run_seed, RARE_PATHS)
