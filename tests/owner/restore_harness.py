"""A hospital's state, receipts and recovery, against a hub that is a list of receipts."""

import asyncio
import os
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from riverbend.owner.dataset_api import DatasetApi
from riverbend.owner.leader.receipts import ReceiptBuilder
from riverbend.owner.leader.recovery import LedgerSync
from riverbend.owner.state import commands
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.network_records import NetworkRecords
from riverbend.protocol.owner_calls import GetDatasetSchema
from riverbend.protocol.schema import load_default_schema
from riverbend.transport.identity import RevocationList
from tests.owner.state_harness import DATASET, OwnerHarness

NARROW_SCHEMA = replace(load_default_schema(), columns=load_default_schema().columns[:-1])
_IDENTITY = SimpleNamespace(group="hospital-01")
_CREDENTIALS = SimpleNamespace(
    identity=_IDENTITY,
    verifier=SimpleNamespace(
        verify=lambda *_: _IDENTITY,
        load_revocation_list=lambda pem: RevocationList(1, frozenset([pem.decode()]), pem),
    ),
)


class RestoreHarness:
    """owner is the current history. The hub is receipts, copy_state and origins."""

    def __init__(self):
        self.owner = OwnerHarness()
        self.owner.integrate(max_runs=10_000)
        self.receipts, self.copy_state, self.origins = [], "new", []
        self.returned_records, self.open_run_ids = [], []
        # The one serial number that the hub's list revokes.
        self.revocation_list = b""
        # The hospital's wall clock.
        self.year = 2027
        self.run_session()

    def restore_hospital(self, backup, is_history_lost=True):
        """Without is_history_lost, the restore looks like a power loss."""
        previous, self.owner = self.owner, backup.copy()
        self.owner.request_id, self.owner.clock = previous.request_id, previous.clock
        self.owner.state.begin_epoch(is_history_lost)

    def reboot_hospital(self):
        self.restore_hospital(self.owner, is_history_lost=False)

    def restore_hub(self, receipts, copy_state="lost"):
        self.receipts, self.copy_state = list(receipts), copy_state

    def run_session(self):
        """Sync as a new leader does."""
        state, session_id = self.owner.state, os.urandom(16)
        head = self.receipts[-1] if self.receipts else None
        fields = (self.copy_state, head, len(self.receipts), self.open_run_ids)
        session = hub_calls.Session(1, 1, *fields)
        sync = LedgerSync(state, self, self, _CREDENTIALS)
        with mock.patch("riverbend.owner.leader.recovery.get_utc_year", lambda _: self.year):
            position = asyncio.run(sync.start_session(session, session_id))
        self._builder = ReceiptBuilder(state, lambda _, data: Signed(data, b"", b""), position)
        asyncio.run(sync.return_records(self._allow_receipts))
        self.copy_state = "confirmed"
        asyncio.run(
            self.propose(encode(commands.ConfirmLedger(session_id, self._builder.position)))
        )

    def _allow_receipts(self, position):
        self._builder.max_position = position
        self.send_receipts()

    def send_receipts(self):
        """Send the records that the current session has not sent."""
        while receipt := self._builder.build_report(session=1, number=1).receipt:
            self.interrupt()
            self.receipts.append(receipt)
        self.owner.settle(receipted_position=self._builder.position)

    def interrupt(self):
        """Called before each step of a session. A test replaces it to end the session there."""

    async def propose(self, command):
        self.interrupt()
        return self.owner.state.apply(0, command)

    async def call_hub(self, call):
        if isinstance(call, hub_calls.ExchangeNetworkRecords):
            return NetworkRecords(1, self.revocation_list, roster={_IDENTITY.group: self.origins})
        if isinstance(call, hub_calls.ReturnRecords):
            return self.returned_records.append(call)
        return list(enumerate(self.receipts[: call.last_sequence], start=1))[:-4:-1]

    def release_partial(self, run_id, *arguments, **options):
        """Debit a run, send its receipt, and commit its acceptance."""
        assert self.owner.hold(run_id, *arguments, **options) == "held"
        self.send_receipts()
        self.owner.answer_claims(run_id=run_id)

    def read_schema(self):
        replica = SimpleNamespace(read_barrier=mock.AsyncMock())
        api = SimpleNamespace(_state=self.owner.state, _replica=replica)
        return asyncio.run(DatasetApi._get_schema(api, None, GetDatasetSchema(DATASET)))

    def read_facts(self):
        """Return all that the hospital's users can see, other than released values."""
        state = self.owner.state
        state.flush()
        query = "SELECT id, approval_position > 0, block_position > 0, debit_count FROM requests"
        return {
            "year": state.budgets.year,
            "budgets": dict(state.budgets.statuses),
            "needs_confirmation": state.budgets.needs_confirmation(DATASET),
            "spending": list(state.store.execute("SELECT * FROM spending WHERE cost")),
            "datasets": dict(state.governance.datasets),
            "data_owners": state.governance.list_data_owners(),
            "debits": dict(state.store.execute("SELECT run_id, state FROM debits")),
            "requests": list(state.store.execute(query)),
        }
