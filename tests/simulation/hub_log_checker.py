"""Checks each command that the hub commits. The first replica to apply it defines that moment."""

import collections
from dataclasses import dataclass, field

from riverbend.hub.state import commands
from riverbend.protocol.ballots import BallotStatus
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import Outcome
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import ConflictError, RiverbendError
from tests.simulation import blob_checker


@dataclass
class Attempt:
    """One generation's attempt at a run. answers is keyed by owner."""

    generation: int
    answers: dict
    # The bounds on the time of its deadline.
    min_expiry_time: float
    max_expiry_time: float
    refused_owners: set = field(default_factory=set)


class HubLogChecker:
    """It skips the entries that a restored hub replays, which may never have been committed."""

    def __init__(self, deployment, checker):
        self.generation = 0
        # By (run id, generation), over all losses: each attempt, and those with a signed closure.
        self.attempts, self.signed_keys = {}, set()
        # By run id: the answers of its latest attempt.
        self.answers = {}
        # By (run id, owner): the commitment of the partial that some generation has accepted.
        self.accepted_commitments = {}
        # In the hub's present history, by run id: the attempt that awaits its closure, and the
        # contributors of each closure by generation.
        self.open_attempts, self.closures = {}, collections.defaultdict(dict)
        # The owners that have synced in this generation, and those that are removed.
        self.synced_owners, self.removed_owners = set(), set()
        # The blobs that have had items moved into an archive.
        self.archived_blob_ids = set()
        # The hub disks that started empty while a reference was delayed, by name.
        self.emptied_disks = {}
        # The owners whose latest report has overtaken an earlier one.
        self.overtaken_owners = set()
        self._deployment, self._checker = deployment, checker
        self._simulation = deployment.simulation
        self._path_counts = deployment.simulation.path_counts
        self._generation_start_time, self._generations = 0.0, set()
        # Whether each (run id, attempt_id) has admitted its run, or its client has been refused.
        self._submission_outcomes = {}
        # By (owner, session): the owner's loss count at its start, and its last report's number.
        self._session_loss_counts, self._report_numbers = {}, {}
        # By owner: the copy_state of its latest session.
        self._copy_states = {}

    def observe_loss(self):
        self.generation = None
        for view in (self.open_attempts, self.closures, self.synced_owners):
            view.clear()
        # No copy of a call outlasts the processes of the hub, so the client has made a new one.
        self._submission_outcomes.clear()

    def observe_command(self, command, result, state):
        """command is None at the start of an epoch."""
        run_ids = [*self.open_attempts, *state.runs.running, *state.runs.closed]
        self.removed_owners = set(state.owners.removed_names)
        if state.generations.current != self.generation:
            self._start_generation(state.generations.current)
            state.runs.save_rows()
            run_ids = [run_id for (run_id,) in state.store.execute("SELECT id FROM runs")]
        decided_ids = {*self.open_attempts, *(key for key in self.closures if self.closures[key])}
        reports = []
        for logged, outcomes in blob_checker.list_report_results(command, result):
            if isinstance(logged, commands.LoggedReturn):
                run_ids += [returned.run.id for returned in logged.runs]
            elif isinstance(outcomes, RiverbendError):
                self._observe_refused_report(logged, outcomes)
            else:
                self._observe_report(logged.owner, logged)
                reports.append((logged, outcomes))
        self._checker.requests.observe_hub_state(state)
        if not isinstance(result, RiverbendError):
            self._observe_result(command, result, state)
        elif isinstance(command, commands.CommitArchive):
            self._path_counts["archive refused"] += 1
        for run_id in dict.fromkeys(run_ids):
            if entry := state.runs.find_entry(run_id):
                self._observe_run(run_id, entry, isinstance(command, commands.ConfirmOutcomes))
        for logged, outcomes in reports:
            for row in zip(logged.run_ids, logged.answers, outcomes, strict=True):
                self._check_verdict(logged.owner, *row, decided_ids, state)
        for blob in blob_checker.list_refused_blobs(command, result):
            self._observe_refused_blob(blob)
        blob_checker.check_blob_copies(self._deployment.groups[HUB_GROUP], state)

    def _start_generation(self, generation):
        assert not generation or generation not in self._generations, "a generation id is reused"
        self._generations.add(generation)
        self.generation, self._generation_start_time = generation, self._simulation.now
        self._path_counts["run interrupted"] += len(self.open_attempts)
        self.open_attempts.clear()
        self.synced_owners.clear()

    def _observe_result(self, command, result, state):
        match command:
            case commands.ApplyBatch():
                for admission, entry in zip(command.admissions, result.admissions, strict=True):
                    self._observe_admission(admission, entry)
            case commands.StartSession():
                owner = command.leader.group
                loss_count = self._checker.losses.counts[owner]
                self._session_loss_counts.setdefault((owner, result.number), loss_count)
                self._copy_states[owner] = result.copy_state
                self._checker.on_session_opened(owner)
            case commands.MergeNetworkRecords():
                roster = state.owners.get_network_records().roster
                self._checker.ledgers.observe_roster(roster, self.generation)
                if command.is_history_lost and self._copy_states[command.owner] == "rebooted":
                    self._checker.ledgers.observe_proof_of_rollback()
            case commands.CommitArchive():
                self._path_counts["archive"] += 1
                self.archived_blob_ids.update(dict(command.released_counts))
                self._deployment.on_archive_step("commit")
            case commands.DropBlob() if result:
                assert self._checker.losses.counts[HUB_GROUP], "a blob was lost"
                self._path_counts["blob lost on every disk"] += 1
                # The hub ends the session of each owner whose receipts were in the blob.
                owners = [name for name, item in state.owners.records.items() if not item.is_open]
                self.synced_owners.difference_update(owners)
                self._checker.losses.observe_loss(HUB_GROUP, "restore", owners)

    def _observe_admission(self, admission, entry):
        if isinstance(entry, RiverbendError):
            is_refused = (
                self._submission_outcomes.get((admission.run_id, admission.attempt_id)) is False
            )
            is_late = self._checker.requests.states.get(admission.request_id) == "integrated"
            path = "hedge of a refused submission after the integration"
            self._path_counts[path] += is_refused and is_late
        elif isinstance(entry, BallotStatus):
            self._path_counts["ballot"] += 1
        elif admission.run_id in self.answers:
            self._path_counts["run submitted again"] += 1
            self._path_counts["archived run submitted again"] += blob_checker.is_archived(entry)
        elif admission.attempt_id:
            self.observe_submission(admission.run_id, admission.attempt_id, is_admitted=True)

    def observe_submission(self, run_id, attempt_id, is_admitted):
        first_outcome = self._submission_outcomes.setdefault((run_id, attempt_id), is_admitted)
        assert first_outcome == is_admitted, "a submission was both refused and admitted"

    # Reports

    def _observe_refused_blob(self, blob):
        replicas = self._deployment.groups[HUB_GROUP].replicas
        copies = [
            replicas[name].disk.blobs.get(blob.id, b"")
            for name in blob.incarnations
            if replicas[name].disk is self.emptied_disks.get(name)
        ]
        if blob.id in self._deployment.collected_blob_ids:
            self._path_counts["reference to a collected blob"] += 1
        if any(len(copy) < blob.byte_count for copy in copies):
            self._path_counts["reference to a blob that a replaced disk had"] += 1

    def _observe_refused_report(self, logged, error):
        owner, has_partial = logged.owner, bytes in map(type, logged.answers)
        if isinstance(error, ConflictError):
            self._path_counts["report fenced"] += 1
            self._path_counts["report fenced after its blob was synced"] += has_partial
            loss_count = self._session_loss_counts.get((owner, logged.session))
            if has_partial and loss_count not in (None, self._checker.losses.counts[owner]):
                path = "report of a restored hospital fenced after its blob was synced"
                self._path_counts[path] += 1
        elif "is not applied" in str(error):
            self._path_counts["report overtakes another"] += 1
            self.overtaken_owners.add(owner)
            self._checker.on_report_overtaken(owner)
        self._path_counts["blob of an earlier incarnation"] += "collected" in str(error)

    def _observe_report(self, owner, report):
        sessions = [session for name, session in self._session_loss_counts if name == owner]
        assert report.session == sessions[-1], "a report of an ended session was applied"
        last_number = self._report_numbers.get((owner, report.session), 0)
        assert report.number <= last_number + 1, "the hub's receipts have a gap"
        if report.number > last_number:
            self._report_numbers[owner, report.session] = report.number
            self.overtaken_owners.discard(owner)
        if report.changes and report.changes.is_complete:
            self.synced_owners.add(owner)

    def _check_verdict(self, owner, run_id, answer, outcome, decided_ids, state):
        """decided_ids are the runs that were open or final before the command."""
        self._path_counts[f"verdict {outcome.name}"] += 1
        if outcome == Outcome.ACCEPTED:
            assert (run_id, owner) in self.accepted_commitments, (
                "a verdict accepts an excluded owner"
            )
        elif outcome == Outcome.INTERRUPTED:
            assert run_id not in decided_ids, "the hub has no verdict on an open or final run"
        elif outcome == Outcome.REFUSED:
            if attempt := self.open_attempts.get(run_id):
                is_excluded = attempt.answers[owner] not in (PENDING, DELIVERED)
                attempt.refused_owners.add(owner)
            else:
                is_excluded = any(owner not in names for names in self.closures[run_id].values())
            is_decline = isinstance(answer, commands.Decline)
            assert is_excluded or is_decline, "a verdict refuses an included owner"
            is_archived = blob_checker.is_archived(state.runs.find_entry(run_id))
            self._path_counts["claim refused after its blob was synced"] += isinstance(
                answer, bytes
            )
            self._path_counts["claim on an archived run refused"] += is_archived

    # Runs

    def _observe_run(self, run_id, entry, is_signing):
        for final in entry.final:
            if is_signing and final.generation not in self.closures[run_id]:
                assert final.generation == self.generation, "a later generation signed a closure"
                self._check_duration(self.attempts[run_id, final.generation])
            self.signed_keys.add((run_id, final.generation))
            # An archive from before the upgrade shows only which owners did not contribute.
            contributors = [name for name in self.answers[run_id] if name in final.contributors]
            self.closures[run_id][final.generation] = contributors
        previous_attempt, run = self.open_attempts.pop(run_id, None), entry.unfinished
        if run and run.state == "running":
            if run.generation == self.generation:
                self.open_attempts[run_id] = previous_attempt or self._open_attempt(run)
                self._observe_answers(run, self.open_attempts[run_id], not previous_attempt)
            else:
                assert PENDING not in run.answers, "a later generation continues an attempt"
                self.open_attempts[run_id] = self.attempts[run_id, run.generation]
        elif previous_attempt:
            assert entry.final, "an attempt ended without a closure"
            self._path_counts["attempt ended by a returned closure"] += not is_signing

    def _open_attempt(self, run):
        assert (run.id, self.generation) not in self.attempts, "a generation opened a run twice"
        document = decode(decode(run.signed, Signed).payload, RunDocument)
        request_state = self._checker.requests.states[document.request_id]
        assert request_state == "integrated", "an unapproved run is admitted"
        assert not self.closures[run.id], "a final run was opened again"
        submission_time = self._checker.results.submission_times[run.id]
        start_times = max(submission_time, self._generation_start_time), self._simulation.now
        if run.is_resumed:
            self._path_counts["run resumed"] += 1
            self._path_counts["partial inherited"] += run.answers.count(DELIVERED)
        else:
            start_times = submission_time, self._simulation.now
        expiry_times = (time + document.deadline_milliseconds / 1000 for time in start_times)
        attempt = Attempt(self.generation, dict.fromkeys(run.owners, PENDING), *expiry_times)
        self.attempts[run.id, self.generation], self.answers[run.id] = attempt, attempt.answers
        return attempt

    def _check_duration(self, attempt):
        is_late = self._simulation.now >= attempt.max_expiry_time + 1
        assert not (is_late and self._checker.is_hub_healthy), "a run outlasted its deadline by 1 s"

    def _observe_answers(self, run, attempt, is_new):
        if PENDING in attempt.answers.values() and PENDING not in run.answers:
            self._checker.on_run_closed(run.id)
        for owner, answer in zip(run.owners, run.answers, strict=True):
            previous_answer, attempt.answers[owner] = attempt.answers[owner], answer
            if answer == previous_answer:
                continue
            self._path_counts[f"answer {answer}"] += 1
            assert previous_answer == PENDING, f"answer {previous_answer} became {answer}"
            self._check_duration(attempt)
            if answer == "deadline":
                assert self._simulation.now >= attempt.min_expiry_time, "a run closed early"
            elif answer == "restored":
                has_cause = self._checker.ledgers.may_decline_as_restored(owner, run.id)
                assert has_cause, "a committed value was lost"
            elif answer == "hub_restored":
                has_loss = run.is_resumed and self._checker.losses.counts[HUB_GROUP]
                assert has_loss, "a run was declined for a loss that the hub never had"
            elif answer == DELIVERED:
                assert owner not in attempt.refused_owners, "a refused claim was accepted"
                assert is_new or owner in self.synced_owners, "an unsynced owner has delivered"
                commitment = run.get_delivery(owner).commitment
                if commitment:
                    self.accepted_commitments[run.id, owner] = commitment
                self._checker.losses.add_partial_holder(run.id, owner, HUB_GROUP)
                self._checker.on_transition(owner)
