"""A hospital's state, receipts and recovery, against a hub that is a list of receipts."""

import asyncio
import os
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.recovery import Recovery
from riverbend.owner.state import commands
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.hub_calls import Session
from riverbend.protocol.ledger import Policy, SaltedDatasetEntry
from riverbend.protocol.owner_calls import GetDatasetSchema
from riverbend.protocol.schema import load_default_schema
from tests.owner.state_harness import DATA_OWNER, DATASET, SENDER, UNIT, OwnerHarness

NARROW_SCHEMA = replace(load_default_schema(), columns=load_default_schema().columns[:-1])
_IDENTITY = SimpleNamespace(group="hospital-01")
_CREDENTIALS = SimpleNamespace(
    identity=_IDENTITY, verifier=SimpleNamespace(verify=lambda *_: _IDENTITY)
)


class RestoreHarness:
    """owner is the current history. verdicts has the hub's last answer on each run."""

    def __init__(self, is_upgraded=True, noise_secret=bytes(32)):
        self.owner = OwnerHarness(is_upgraded=is_upgraded)
        self.owner.integrate(max_runs=10_000)
        if noise_secret:
            self.owner.state.apply(0, encode(commands.PrepareSession(noise_secret)))
        self.receipts, self.verdicts = [], {}

    def restore_hospital(self, backup):
        previous, self.owner = self.owner, backup.copy()
        self.owner.request_id, self.owner.clock = previous.request_id, previous.clock

    def import_snapshot(self, snapshot_id, dataset=DATASET, schema=None):
        entry = SaltedDatasetEntry(
            "op", dataset, snapshot_id, schema or load_default_schema(), os.urandom(16)
        )
        nonce = self.owner.start_change()
        assert self.owner.apply(commands.PublishDataset, nonce, entry, 10 * UNIT) is None

    def set_policy(self, dataset, **changes):
        fields = (self.owner.start_change(), *DATA_OWNER, dataset, changes, True)
        return self.owner.apply(commands.SetPolicy, *fields)

    def answer_claim(self, run_id, outcome, is_unsent=False):
        """Commit the hub's next verdict on the debit of run_id."""
        position = self.owner.state.debits.find_position(run_id)
        is_last_message = bool(self.owner.list_claims()[position].partial)
        unsent_envelopes = [(position, SENDER)] * is_unsent
        self.owner.apply(
            commands.Settle, [(position, outcome, is_last_message)], 0, unsent_envelopes
        )
        self.verdicts[run_id] = outcome

    def run_session(self):
        """Recover, get the verdict on each debit that has one, and send every new receipt."""
        state = self.owner.state
        session = Session(1, self.receipts[-1] if self.receipts else None, len(self.receipts))
        recovery = Recovery(state.restoration, self, self, _CREDENTIALS)
        position, inputs_ids = asyncio.run(recovery.confirm_ledger(session, self.owner.epoch))
        outcomes = [
            (debit.position, self.verdicts[debit.entry.run_id], True)
            for debit in state.debits.outbox.values()
            if debit.entry.run_id in self.verdicts
        ]
        self.owner.apply(commands.Settle, outcomes, 0)
        builder = ReceiptBuilder(
            state, lambda _, payload: Signed(payload, b"", b""), position, inputs_ids
        )
        while receipt := builder.build_report(session=1, number=1).receipt:
            self.receipts.append(receipt)

    def read_schema(self):
        replica = SimpleNamespace(read_barrier=mock.AsyncMock(), epoch=self.owner.epoch)
        api = SimpleNamespace(_state=self.owner.state, _replica=replica)
        return asyncio.run(DatasetApi._get_schema(api, None, GetDatasetSchema(DATASET)))

    async def propose(self, command):
        return self.owner.state.apply(0, command)

    async def call_hub(self, call):
        return list(enumerate(self.receipts[: call.last_sequence], start=1))[::-1]

    def read_facts(self):
        """Return all that the hospital's users can see, other than the escrow allowance's use."""
        state = self.owner.state
        state.flush()
        budgets = [
            budget
            for dataset in sorted(state.governance.datasets)
            for year in range(2027, state.budgets.year + 1)
            if (budget := state.budgets.find_budget(dataset, year))
            and (budget.debit_count or budget.policy != Policy() or year == state.budgets.year)
        ]
        query = "SELECT id, approval_position > 0, block_position > 0, debit_count FROM requests"
        return {
            "budgets": [
                (
                    item.dataset,
                    item.year,
                    item.policy,
                    item.spent,
                    item.privacy_loss,
                    item.debit_count,
                )
                for item in budgets
            ],
            "spending": [state.budgets.list_spending(item, "researcher") for item in budgets],
            "datasets": dict(state.governance.datasets),
            "data_owners": state.governance.list_data_owners(),
            "debits": dict(state.store.execute("SELECT run_id, state FROM debits")),
            "requests": state.store.execute(query).fetchall(),
        }
