"""The network's promises, checked on every committed entry, execution, report and client reply.

The first replica to apply an entry defines the moment of its commit.
"""

import collections
import datetime
import hashlib
import math

from riverbend.aggregator.verification import verify_partial
from riverbend.hub.state import commands as hub_commands
from riverbend.owner.state import commands as owner_commands
from riverbend.protocol import hub_calls, ledger
from riverbend.protocol.documents import PartialDocument, RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.owner_calls import get_nonce_position
from riverbend.system.errors import ConflictError, RiverbendError
from tests.simulation import blob_checker
from tests.simulation.change_checker import ChangeChecker
from tests.simulation.envelope_checker import EnvelopeChecker
from tests.simulation.fakes import FakeVerifier
from tests.simulation.ledger_model import LedgerModel, are_covered, get_charge

# "lost" is an accepted strict claim whose value a restore has destroyed. It stays charged.
_ACCEPTED_ANSWERS = ("accepted", "delivered", "lost")
_REPORT_TAG = encode("Report")
_PULL_TAG = encode("PullWork")


class PromiseChecker:
    """Raises AssertionError at the first violation."""

    def __init__(self, deployment):
        self.ledgers = {owner: LedgerModel() for owner in deployment.owners}
        # Called with an owner at the start of a short window that deserves a fault.
        self.on_transition = lambda owner: None
        self.on_change_delayed = self.on_report_overtaken = lambda owner: None
        self.on_session_opened = self.on_restore = lambda owner: None
        # The bounds on a run's duration hold only while the hub and its clocks are healthy.
        self.is_hub_healthy = self.are_clocks_accurate = True
        self.restore_counts = collections.Counter()
        # What users have signed: the drafts by request id, and (request id, dataset) approvals.
        self.drafts, self.signed_approvals = {}, set()
        # The (request id, owner) pairs with an acknowledged rejection or revocation.
        self.acknowledged_blocks = set()
        self.changes = ChangeChecker(deployment.simulation)
        self.envelopes = EnvelopeChecker(deployment.simulation)
        self.first_submission_times = {}
        # The hub's committed state: by request id, and by run id and then owner.
        self.request_states, self.answers = {}, {}
        # The blobs that have had items moved into an archive.
        self.archived_blob_ids = set()
        # Whether each attempt_id has admitted a run, or its client has been refused.
        self._attempt_outcomes = {}
        # The owner's restore count at the start of each (owner, session).
        self._session_restore_counts = {}
        self._overtaken_owners = set()
        # The hub disks that started empty while a reference was delayed, by name.
        self.emptied_disks = {}
        self._deployment = deployment
        self._simulation = deployment.simulation
        self._path_counts = deployment.simulation.path_counts
        self._applied_indexes = collections.Counter()
        self._deadlines = {}
        # A removal can end an accepted strict claim before its settlement is committed.
        self._accepted_pairs = set()
        self._tentative_outcomes, self._decided_outcomes = {}, set()
        # (run id, owner) of each acceptance. A removal can still refuse its delivery.
        self._accepted_keys = set()
        self._unfinished_ids = {}
        self._refused_keys, self._deferred_keys = set(), set()
        self._receipted_hashes = set()
        self._sent_commitments = set()
        # By (owner, session, report number).
        self._sent_receipts = {}
        self._report_numbers = {}
        # (record hash, budget) of each committed change of a budget, by owner.
        self._budget_changes = collections.defaultdict(list)
        # The hash of the record with which each such change started, by the hash of its own.
        self._start_hashes = {}
        # The debits whose envelopes were sent, by owner and commitment, over all restores.
        self._sent_holds = collections.defaultdict(dict)
        # The owner's restore count when each candidate was drawn, by commitment.
        self._candidate_restore_counts = {}
        self._plaintexts = {}
        # Commitments by (run id, owner).
        self._receipted_values, self._released_values = {}, {}
        self._receipted_charges = {}
        self._follower_pull_times = collections.defaultdict(set)
        self._max_clock_times = collections.defaultdict(float)

    # The hub's log

    def observe_hub_apply(self, index, encoded_command, result, state):
        if index <= self._applied_indexes["hub"]:
            return
        self._applied_indexes["hub"] = index
        command = decode_union(encoded_command, hub_commands.HubCommand)
        if isinstance(command, hub_commands.ApplyBatch) and not isinstance(result, RiverbendError):
            for admission, entry in zip(command.admissions, result.admissions, strict=True):
                if not isinstance(entry, RiverbendError):
                    self._path_counts["archived run submitted again"] += not entry.run
                    if admission.attempt_id and admission.run_id not in self.answers:
                        self.observe_attempt(admission.attempt_id, is_admitted=True)
                    payload = decode(admission.signed, Signed).payload
                    self._observe_admission(decode(payload, RunDocument))
                elif self._attempt_outcomes.get(admission.attempt_id) is False:
                    is_late = self.request_states[admission.request_id] == "integrated"
                    path = "hedge of a refused submission after the integration"
                    self._path_counts[path] += is_late
        elif isinstance(command, hub_commands.StartSession):
            if not isinstance(result, RiverbendError):
                key, restore_count = (
                    (command.owner, result.number),
                    self.restore_counts[command.owner],
                )
                self._session_restore_counts.setdefault(key, restore_count)
            self.on_session_opened(command.owner)
        elif isinstance(command, hub_commands.CommitArchive):
            self._path_counts["archive refused" if result else "archive"] += 1
            if not result:
                self.archived_blob_ids.update(dict(command.released_counts))
                self._deployment.on_archive_step("commit")
        for blob in blob_checker.list_refused_blobs(command, result):
            self._observe_refused_blob(blob)
        for logged, outcomes in blob_checker.list_report_results(command, result):
            self._observe_applied_report(logged, outcomes, state)
        assert not isinstance(command, hub_commands.DropBlob) or not result, "a blob was lost"
        blob_checker.check_blob_copies(self._deployment.groups["hub"], state)
        tentative_outcomes = dict(state.store.execute("SELECT * FROM tentative_outcomes"))
        for request_id, outcome in tentative_outcomes.items() - self._tentative_outcomes.items():
            # A new epoch announces an outcome again.
            if (request_id, outcome) not in self._decided_outcomes:
                self._check_outcome(request_id, outcome)
            self._decided_outcomes.add((request_id, outcome))
        self._tentative_outcomes = tentative_outcomes
        for request_id, request_state in state.store.execute("SELECT id, state FROM requests"):
            self._observe_request_state(request_id, request_state)
        for run_id in list(self._unfinished_ids):
            self._observe_run(state.runs.find_entry(run_id).run)

    def observe_attempt(self, attempt_id, is_admitted):
        first_outcome = self._attempt_outcomes.setdefault(attempt_id, is_admitted)
        assert first_outcome == is_admitted, "a submission was both refused and admitted"

    def _observe_refused_blob(self, blob):
        replicas = self._deployment.groups["hub"].replicas
        copies = [
            replicas[name].disk.blobs.get(blob.id, b"")
            for name in blob.incarnations
            if replicas[name].disk is self.emptied_disks.get(name)
        ]
        if blob.id in self._deployment.collected_blob_ids:
            self._path_counts["reference to a collected blob"] += 1
        if any(len(copy) < blob.byte_count for copy in copies):
            self._path_counts["reference to a blob that a replaced disk had"] += 1

    def _observe_applied_report(self, logged, outcomes, state):
        owner, report = logged.owner, logged.report
        if isinstance(outcomes, ConflictError):
            self._path_counts["report fenced"] += 1
            self._path_counts["report fenced after its blob was synced"] += any(logged.partials)
            restore_count = self._session_restore_counts.get((owner, report.session), math.inf)
            if any(logged.partials) and restore_count < self.restore_counts[owner]:
                path = "report of a restored hospital fenced after its blob was synced"
                self._path_counts[path] += 1
        elif isinstance(outcomes, RiverbendError):
            if "is not applied" in str(outcomes):
                self._path_counts["report overtakes another"] += 1
                self._overtaken_owners.add(owner)
                self.on_report_overtaken(owner)
            self._path_counts["blob of an earlier incarnation"] += "collected" in str(outcomes)
        else:
            last_number = self._report_numbers.get((owner, report.session), 0)
            assert report.number <= last_number + 1, "the hub's receipts have a gap"
            self._report_numbers[owner, report.session] = max(report.number, last_number)
            if receipt := self._sent_receipts.get((owner, report.session, report.number)):
                self._observe_receipt(owner, receipt)
            if report.number > last_number:
                self._overtaken_owners.discard(owner)
            for partial, outcome in zip(logged.partials, outcomes, strict=True):
                if partial and outcome == hub_calls.Outcome.REFUSED:
                    self._path_counts["claim refused after its blob was synced"] += 1
            for answer, outcome in zip(report.answers, outcomes, strict=True):
                self._observe_verdict(owner, answer, outcome, state)
                is_archived = state.runs.find_entry(answer.run_id).archived_record
                if is_archived and outcome == hub_calls.Outcome.REFUSED:
                    self._path_counts["claim on an archived run refused"] += 1

    def _observe_verdict(self, owner, answer, outcome, state):
        run_id, is_known = answer.run_id, outcome != hub_calls.Outcome.UNKNOWN_RUN
        assert is_known, "a debit would be settled without the hub's acceptance"
        if outcome == hub_calls.Outcome.REFUSED:
            self._refused_keys.add((run_id, owner))
            last_sequence = state.store.get_setting("last_inherited_sequence")
            # An inherited run records a decline only once its witnesses are synced.
            if answer.decline_reason and state.runs.find_entry(run_id).sequence <= last_sequence:
                self._deferred_keys.add((run_id, owner))

    def _observe_admission(self, run):
        run_id = run.compute_id()
        if run_id in self.answers:
            self._path_counts["run submitted again"] += 1
            return
        assert self.request_states[run.request_id] == "integrated", "an unapproved run is admitted"
        self.answers[run_id] = dict.fromkeys(map(get_owner, run.datasets), "pending")
        self._unfinished_ids[run_id] = None
        self._deadlines[run_id] = self._simulation.now + run.deadline_milliseconds / 1000

    def _observe_receipt(self, owner, signed):
        for encoded_record in decode(signed.payload, ledger.ReceiptDocument).records:
            self._receipted_hashes.add(hashlib.sha256(encoded_record).digest())
            entry = decode(encoded_record, ledger.LedgerRecord).entry
            if isinstance(entry, ledger.HoldEntry):
                self._receipted_charges.setdefault((entry.run_id, owner), (entry.year, entry.cost))
                first = self._receipted_values.setdefault((entry.run_id, owner), entry.commitment)
                assert first == entry.commitment, "receipts carry two values for one run"

    def _observe_request_state(self, request_id, state):
        previous_state = self.request_states.get(request_id, "pending")
        self.request_states[request_id] = state
        if state == previous_state:
            return
        assert previous_state == "pending", f"outcome {previous_state} became {state}"
        self._path_counts[f"request {state}"] += 1
        if (request_id, state) not in self._decided_outcomes:
            self._check_outcome(request_id, state)

    def _check_outcome(self, request_id, state):
        """Check an outcome at the moment that the log decides it."""
        for dataset in self.drafts[request_id].datasets if state == "integrated" else ():
            assert (request_id, dataset) in self.signed_approvals, "integrated without an approval"
            is_blocked = (request_id, get_owner(dataset)) in self.acknowledged_blocks
            assert not is_blocked, "integrated after an acknowledged rejection"

    def _observe_run(self, run):
        answers, now = self.answers[run.id], self._simulation.now
        for owner, answer in zip(run.owners, run.answers, strict=True):
            previous_answer, answers[owner] = answers[owner], answer
            if answer == previous_answer:
                continue
            self._path_counts[f"answer {answer}"] += 1
            is_final = previous_answer != "pending"
            is_delivery = previous_answer == "accepted" and answer in (
                *_ACCEPTED_ANSWERS,
                "removed",
            )
            assert is_delivery or not is_final, f"answer {previous_answer} became {answer}"
            assert answer != "lost" or self.restore_counts[owner], "a committed value was lost"
            if self.is_hub_healthy and not is_final:
                assert now < self._deadlines[run.id] + 1, "a run outlasted its deadline by 1 s"
            if answer == "deadline" and self.are_clocks_accurate:
                seconds = now - self.first_submission_times[run.id]
                assert seconds * 1000 >= run.deadline_milliseconds, "a run closed early"
            if answer in _ACCEPTED_ANSWERS:
                assert (run.id, owner) not in self._refused_keys, "a refused claim was accepted"
                self._accepted_pairs.add((run.id, owner))
                self._accepted_keys.add((run.id, owner))
                self.on_transition(owner)
        if run.state in hub_calls.FINAL_RUN_STATES:
            del self._unfinished_ids[run.id]

    # An owner's log

    def observe_restore(self, owner):
        self.restore_counts[owner] += 1
        if owner in self._overtaken_owners:
            self._path_counts["restore after a report overtook another"] += 1
        self.ledgers[owner] = LedgerModel()
        self._applied_indexes[owner] = 0
        self.envelopes.observe_restore(owner)
        self.on_restore(owner)

    def observe_owner_apply(self, owner, index, encoded_command, result, state):
        if index <= self._applied_indexes[owner]:
            return
        self._applied_indexes[owner] = index
        model = self.ledgers[owner]
        previous_position, previous_debit_count = model.position, len(model.debits)
        command = decode_union(encoded_command, owner_commands.OwnerCommand)
        if isinstance(command, owner_commands.FinishRecovery):
            self._refuse_low_budgets(owner)
        self.observe_owner_state(owner, state, command)
        if isinstance(command, owner_commands.DebitBatch):
            self._path_counts.update(f"candidate dropped: {item}" for item in result)
            self._path_counts["candidate dropped: held"] -= len(model.debits) - previous_debit_count
        elif model.position == previous_position:
            return
        elif isinstance(command, owner_commands.PublishDataset):
            if not self._budget_changes[owner]:
                self._observe_budget_change(owner, command.budget)
        elif isinstance(command, owner_commands.SetPolicy) and "budget" in command.changes:
            self._observe_budget_change(owner, command.changes["budget"])
            start_position = get_nonce_position(command.nonce)
            self._start_hashes[model.record_hash] = state.ledger.find_record_hash(start_position)

    def _observe_recovered_policy(self, owner, entry, is_repetition):
        changes = self._budget_changes[owner]
        if entry.author == "recovery":
            # The restoration of a policy is no user's change, and makes none stale.
            return
        if not is_repetition:
            # A change that started before this receipted one, and has no receipt, must not undo it.
            changes[:] = [
                (record_hash, budget)
                for record_hash, budget in changes
                if record_hash in self._receipted_hashes
                or self._start_hashes.get(record_hash) not in self._receipted_hashes
            ]
        elif "budget" in entry.changed_fields:
            # Receipts carry the repetition in place of the original.
            assert entry.policy.budget in dict(changes).values(), "a recovery invented a budget"
            self._observe_budget_change(owner, entry.policy.budget)
        elif entry.policy.budget == self._get_last_budget(owner):
            # The repetition of another change also carries the budget to the hub.
            self._observe_budget_change(owner, entry.policy.budget)

    def _refuse_low_budgets(self, owner):
        """A recovery refuses an unreceipted change whose budget the recovered debits exceed."""
        model = self.ledgers[owner]
        for record_hash, budget in self._budget_changes[owner]:
            if record_hash not in self._receipted_hashes and not model.is_covered(
                model.year, budget
            ):
                model.record_hashes.discard(record_hash)

    def _get_last_budget(self, owner):
        """Return the budget of the last change that the ledger or a receipt holds."""
        return next(
            budget
            for record_hash, budget in reversed(self._budget_changes[owner])
            if record_hash in self.ledgers[owner].record_hashes
            or record_hash in self._receipted_hashes
        )

    def _observe_budget_change(self, owner, budget):
        change = (self.ledgers[owner].record_hash, budget)
        # A backup's log repeats its changes and recoveries, which keep their first order.
        if change not in self._budget_changes[owner]:
            self._budget_changes[owner].append(change)
        if self._lacks_accepted_debit(owner):
            self._path_counts["budget set before recovery"] += 1

    def _lacks_accepted_debit(self, owner):
        return any(
            answers.get(owner) in _ACCEPTED_ANSWERS and run_id not in self.ledgers[owner].debits
            for run_id, answers in self.answers.items()
        )

    def observe_owner_state(self, owner, state, command=None):
        model = self.ledgers[owner]
        if state.ledger.position <= model.position:
            return
        for encoded_record, _ in state.debits.read_ledger(model.position + 1, 2**62):
            record = model.append_record(encoded_record)
            if record.is_recovered:
                self._path_counts[f"recovered {type(record.entry).__name__}"] += 1
                self.on_transition(owner)
                if isinstance(record.entry, ledger.SettlementEntry):
                    self._check_settlement(owner, record.entry)
                elif isinstance(record.entry, ledger.UnsentEntry):
                    self._check_settlement(owner, ledger.SettlementEntry([], record.entry.run_ids))
                elif command and isinstance(record.entry, ledger.PolicyEntry):
                    is_repetition = isinstance(command, owner_commands.FinishRecovery)
                    self._observe_recovered_policy(owner, record.entry, is_repetition)
            elif isinstance(record.entry, ledger.HoldEntry):
                self._check_hold(owner, record.entry)
            elif isinstance(record.entry, ledger.SettlementEntry):
                self._check_settlement(owner, record.entry)
            elif isinstance(record.entry, ledger.UnsentEntry):
                self._check_settlement(owner, ledger.SettlementEntry([], record.entry.run_ids))
                for run_id in record.entry.run_ids:
                    self.envelopes.observe_refund(owner, model.debits[run_id].hold)
            elif isinstance(record.entry, ledger.YearEntry):
                self._check_year(owner, record.entry.year)
            elif isinstance(record.entry, ledger.SupersessionEntry):
                self._check_supersession(owner, model.superseded_holds[-1])
        for hold in model.superseded_holds:
            assert hold.run_id in model.debits, "a superseded debit has no replacement"
            debit = model.debits[hold.run_id]
            is_receipted = debit.hold.commitment == self._receipted_values[hold.run_id, owner]
            assert debit.is_recovered and is_receipted, "a replacement is not the receipted debit"

    def _check_supersession(self, owner, hold):
        self._path_counts["debit superseded"] += 1
        commitment = self._receipted_values.get((hold.run_id, owner), hold.commitment)
        if commitment == hold.commitment:
            charge = hold.year, hold.cost
            is_equal = self._receipted_charges.get((hold.run_id, owner), charge) == charge
            assert not is_equal, "a debit was superseded without a receipted one"
        else:
            assert hold.commitment not in self._sent_commitments, "a superseded value was sent"

    def _check_hold(self, owner, hold):
        """Check a new debit against what no restore may undo."""
        if self._candidate_restore_counts[hold.commitment] != self.restore_counts[owner]:
            return
        model = self.ledgers[owner]
        policy = model.get_policy(hold.year)
        self._path_counts["escrow hold" if hold.is_escrow else "strict hold"] += 1
        self._path_counts[f"{policy.accountant} hold"] += 1
        blocked_ids = {key[0] for key in self.acknowledged_blocks if owner in key}
        assert blocked_ids <= model.blocked_ids, "a restore undid an acknowledged revocation"
        assert (hold.run_id, owner) not in self._receipted_values, "a run was noised again"
        assert not self._lacks_accepted_debit(owner), "a hold precedes the recovery of a debit"
        last_budget = self._get_last_budget(owner)
        assert policy.budget <= last_budget, "a restore undid the reduction of a budget"
        self.changes.check_values(owner, policy, model.listed_names)
        self._check_collusion_loss(owner, hold.year, policy)
        self.on_transition(owner)

    def _check_collusion_loss(self, owner, year, policy):
        """The budget covers the debits and every envelope that ever left, whatever its verdict."""
        debits = self.ledgers[owner].debits.values()
        charged = {item.hold.commitment: item.hold for item in debits if item.state != "voided"}
        holds = [hold for hold in (charged | self._sent_holds[owner]).values() if hold.year == year]
        if any(hold.commitment not in charged for hold in holds):
            self._path_counts["hold after a refused envelope"] += 1
        assert are_covered(holds, policy.budget), "the sent envelopes exceed the budget"

    def _check_settlement(self, owner, settlement):
        model = self.ledgers[owner]
        for run_id in settlement.voided:
            answer = self.answers[run_id][owner]
            is_refused = answer not in _ACCEPTED_ANSWERS and (
                answer != "pending" or (run_id, owner) in self._deferred_keys
            )
            assert is_refused, "a debit was voided without the hub's refusal"
            mode = "escrow" if model.debits[run_id].hold.is_escrow else "strict"
            self._path_counts[f"{mode} debit voided"] += 1
        for run_id in settlement.settled:
            is_accepted = (run_id, owner) in self._accepted_keys
            assert is_accepted, "a debit was settled without the hub's acceptance"
        for run_id in (*settlement.settled, *settlement.voided):
            if model.debits[run_id].hold.year < model.year:
                self._path_counts["verdict after the new year"] += 1

    def observe_clocks(self):
        """Note the current clocks. Called before any of them jumps."""
        for group in self._deployment.groups.values():
            for name in group.replicas:
                time = self._deployment.get_unix_time(name)
                self._max_clock_times[name] = max(self._max_clock_times[name], time)

    def _check_year(self, owner, year):
        self.observe_clocks()
        start_time = datetime.datetime(year, 1, 1, tzinfo=datetime.UTC).timestamp()
        hub_votes, owner_votes = (
            [self._max_clock_times[name] >= start_time for name in group.replicas]
            for group in (self._deployment.groups["hub"], self._deployment.groups[owner])
        )
        is_agreed = any(hub_votes) and 2 * sum(owner_votes) > len(owner_votes)
        assert is_agreed, f"{year} opened without a majority of clocks and the hub's"

    # What an owner executes and sends

    def observe_execution(self, request, run, dataset):
        request_id = hashlib.sha256(request).hexdigest()
        assert request_id == run.request_id, "a run executed another request's code"
        assert self.request_states[request_id] == "integrated", "unapproved code was executed"
        assert dataset in self.drafts[request_id].datasets, "code ran on an unapproved dataset"

    def observe_candidate(self, owner, commitment, plaintext):
        self._plaintexts[commitment] = plaintext
        self._candidate_restore_counts[commitment] = self.restore_counts[owner]

    def observe_report(self, owner, report):
        """Called when a session passes report to its hub client."""
        for answer in report.answers:
            debit = self.ledgers[owner].debits.get(answer.run_id)
            has_deadline = self.is_hub_healthy and debit and debit.hold.is_escrow
            latest_time = self._deadlines[answer.run_id] + 1 if has_deadline else math.inf
            self.envelopes.observe_answer(owner, answer, latest_time)

    def observe_owner_call(self, owner, replica, body):
        if replica.is_leader:
            self._follower_pull_times[replica.name].clear()
        elif body.startswith(_PULL_TAG, 1):
            # Pulls that were queued before the replica stepped down may still leave, all at once.
            self._follower_pull_times[replica.name].add(self._simulation.now)
            assert len(self._follower_pull_times[replica.name]) < 4, "a follower has a hub session"
        if not body.startswith(_REPORT_TAG, 1):
            return
        if replica is not self._deployment.groups[owner].find_leader():
            self._path_counts["report of a deposed leader"] += 1
        report = decode(body, hub_calls.Report)
        self._sent_receipts[owner, report.session, report.number] = report.receipt
        for answer in report.answers:
            if answer.decline_reason:
                continue
            debit = self.ledgers[owner].debits.get(answer.run_id)
            assert debit, "a claim was sent without a committed debit"
            if answer.partial:
                partial = decode(decode(answer.partial, Signed).payload, PartialDocument)
                assert partial.commitment == debit.hold.commitment, "a second value was sent"
                self._sent_commitments.add(partial.commitment)
                self._sent_holds[owner][partial.commitment] = debit.hold
                # HubLossChecker follows no receipts, since its hub loses them.
                if self._receipted_hashes:
                    is_receipted = (answer.run_id, owner) in self._receipted_values
                    assert is_receipted, "an envelope left before the receipt of its debit"
                is_allowed = debit.hold.is_escrow or debit.state == "settled"
                assert is_allowed, "a strict partial was sent before its settlement"

    # What clients see

    def list_delivered_ids(self, owner):
        return [key for key, answers in self.answers.items() if answers.get(owner) == "delivered"]

    def check_budget(self, owner, budget, delivered_ids):
        """delivered_ids are the runs with the owner's partial at the start of the read."""
        debits, policy = self.ledgers[owner].debits, budget.policy
        assert debits.keys() >= set(delivered_ids), "a budget omits a released partial"
        holds = [debits[run_id].hold for run_id in delivered_ids]
        released_cost = sum(get_charge(hold) for hold in holds if hold.year == budget.year)
        assert budget.spent >= released_cost, "a budget omits a released partial"
        assert budget.spent <= policy.budget, "a read exceeds the budget"

    def check_run_status(self, run_id, status, earlier_answers):
        """earlier_answers are the hub's committed answers at the start of the call."""
        document = decode(status.run.payload, RunDocument)
        owners = [get_owner(dataset) for dataset in document.datasets]
        assert owners == list(self.answers[run_id]), "a result does not list every owner"
        for owner, answer in zip(owners, status.answers, strict=True):
            earlier_answer = earlier_answers.get(owner, "pending")
            allowed_answers = {earlier_answer, self.answers[run_id][owner]}
            if earlier_answer == "pending" and allowed_answers & {"delivered", "lost", "removed"}:
                allowed_answers.add("accepted")
            assert answer in allowed_answers, "a run's status is stale or invented"
        if status.state == "running":
            assert not status.partials, "an open run shows partials"
            return
        self._path_counts[f"{status.state} result"] += 1
        is_complete = set(status.answers) == {"delivered"}
        assert (status.state == "complete") == is_complete, "a result hides an exclusion"
        for owner, answer, encoded in zip(owners, status.answers, status.partials, strict=True):
            assert bool(encoded) == (answer == "delivered"), "the partials are not the listed ones"
            if encoded:
                partial = verify_partial(FakeVerifier(), decode(encoded, Signed), owner, status.run)
                commitment = self._released_values.setdefault((run_id, owner), partial.commitment)
                assert commitment == partial.commitment, "two values were released for one run"

    def check_final_state(self):
        """Compare what was released with what was charged. Every result has been read."""
        for owner, model in self.ledgers.items():
            charged = {
                run_id: debit.hold.commitment
                for run_id, debit in model.debits.items()
                if debit.state != "voided"
            }
            released = {key[0]: item for key, item in self._released_values.items() if owner in key}
            assert released.keys() <= charged.keys(), "a released partial has no debit"
            for run_id in charged.keys() - released.keys():
                answer = self.answers[run_id][owner]
                # A strict envelope that may have left stays charged.
                is_strict_removal = answer == "removed" and not model.debits[run_id].hold.is_escrow
                assert answer == "lost" or is_strict_removal, "an excluded owner was charged"
            assert released.items() <= charged.items(), "a debit's value is not the released one"
            state = self._deployment.get_leader_state(owner)
            self.changes.check_values(owner, model.get_policy(model.year), model.listed_names)
            for year in {debit.hold.year for debit in model.debits.values()}:
                policy, spent = model.get_policy(year), model.sum_costs(year)
                assert model.is_covered(year, policy.budget), "the budget is overspent"
                budget = state.budgets.get_budget(f"{owner}/visits", year)
                assert (budget.spent, budget.held) == (spent, 0), "the totals contradict the ledger"
            state.flush()
            dump = self._deployment.groups[owner].find_leader().dump_database()
            for run_id in model.debits.keys() - charged.keys():
                plaintext = self._plaintexts[model.debits[run_id].hold.commitment]
                assert plaintext.hex().upper() not in dump, "a voided value is still stored"
            for hold in model.superseded_holds:
                plaintext = self._plaintexts[hold.commitment]
                assert plaintext.hex().upper() not in dump, "a superseded value is still stored"

    def has_no_unpaid_refund(self):
        deployment = self._deployment
        return not any(
            self.envelopes.has_unpaid_refund(owner, node)
            for owner in deployment.owners
            for node in deployment.list_nodes(owner)
        )

    def has_only_final_runs(self):
        return not self._unfinished_ids

    def has_no_held_debit(self):
        debits = (debit for model in self.ledgers.values() for debit in model.debits.values())
        return all(debit.state != "held" for debit in debits)

    def has_no_refused_envelope(self):
        """Tell whether the hub's disks hold only envelopes that it accepted."""
        commitments = self._sent_commitments - {
            commitment
            for (run_id, owner), commitment in self._receipted_values.items()
            if self.answers[run_id][owner] == "delivered"
        }
        plaintexts = [self._plaintexts[commitment] for commitment in commitments]
        return not blob_checker.has_envelope(self._deployment.groups["hub"], plaintexts)
