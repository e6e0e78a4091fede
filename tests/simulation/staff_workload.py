"""Simulated operators and data owners, who change and read their hospital's settings."""

import asyncio
import contextlib
import functools

from msgspec.structs import asdict

from riverbend.client.changes import make_change
from riverbend.protocol import owner_calls
from riverbend.protocol.documents import (
    get_owner,
)
from riverbend.system.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.transport.group import GroupClient
from tests.simulation.change_checker import DEPUTY_NAME
from tests.simulation.fakes import SNAPSHOT_IDS, FakeCredentials
from tests.simulation.researcher import is_lost_result

BUDGET = 10 * 10**9
_CALL_TIMEOUT_SECONDS = 6.0


def create_data_owner(owner):
    return FakeCredentials(f"{owner}-data-owner", "data_owner", owner)


def create_operator(owner):
    return FakeCredentials(f"{owner}-operator", "operator", owner)


class StaffWorkload:
    """Each call starts at a random replica, and fails over as the production client does."""

    def __init__(self, deployment):
        self._deployment = deployment
        self._checker = deployment.checker
        self._simulation = deployment.simulation
        self._random = deployment.simulation.random
        self._task_count = 0
        # The budget lasts for about 10, 25 or 100 runs of the largest epsilon.
        self.epsilon = BUDGET // self._random.choice([10, 25, 100])

    def start_task(self, coroutine):
        """Run a coroutine as a client. An exception ends the simulation."""
        task = self._deployment.client_process.create_task(coroutine)
        task.add_done_callback(self._finish_task)
        self._task_count += 1
        return task

    def is_idle(self):
        return self._task_count == 0

    def _finish_task(self, task):
        self._task_count -= 1
        if not self._deployment.client_process.is_closed():
            task.result()

    def start_operation(self, coroutine):
        """Run a coroutine that may end with any error that the faults so far explain."""

        async def run_operation():
            losses = self._checker.losses
            try:
                await coroutine
            except UnavailableError:
                pass
            except (NotFoundError, ConflictError) as error:
                is_lost = isinstance(error, NotFoundError) or is_lost_result(error)
                if not (is_lost and losses.counts["hub"]):
                    raise
            except PermissionDeniedError as error:
                is_lapsed = "data-owner add" in str(error) and any(
                    f"removal of {owner}-" in str(error)
                    for owner in self._checker.ledgers.stopped_owners
                )
                if not (is_lapsed or losses.has_double_loss(losses.erased_groups)):
                    raise

        self._deployment.client_process.activate()
        self.start_task(run_operation()).add_done_callback(lambda _: coroutine.close())

    async def call_group(self, credentials, group, call, on_interim=None):
        client = GroupClient(list(self._deployment.groups[group].replicas), credentials, group)
        return await client.call(call, _CALL_TIMEOUT_SECONDS, on_interim=on_interim)

    async def add_data_owner(self, owner):
        certificate = create_data_owner(owner).certificate
        await make_change(
            functools.partial(self.call_group, create_operator(owner), owner),
            lambda nonce: owner_calls.AddDataOwner(nonce, certificate, ()),
        )

    async def _install_dataset(self, owner):
        await self.add_data_owner(owner)
        assert await self.import_rows(owner, SNAPSHOT_IDS[0]), "an import without faults failed"

    async def _set_up_owner(self, owner):
        choose = self._random.choice
        await self._install_dataset(owner)
        await self.list_deputy(owner, is_listed=True)
        changes = {
            "accountant": choose(["basic", "basic", "zcdp"]),
            "escrow_allowance": choose([None, None, 0, BUDGET]),
        }
        await self.set_policy(owner, changes)

    async def _make_change(self, credentials, owner, values, build_call, may_time_out):
        """Make a change of `values`. A call that times out is delivered once more, much later."""

        async def call_hospital(call):
            if isinstance(call, owner_calls.StartChange) or not may_time_out:
                return await self.call_group(credentials, owner, call)
            try:
                if self._simulation.draw_chance(0.4):
                    raise UnavailableError("every copy of the call is delayed")
                return await self.call_group(credentials, owner, call)
            except UnavailableError:
                self.start_operation(self._deliver_late(credentials, owner, call))
                raise

        def build_recorded_call(nonce):
            record_nonce(nonce)
            return build_call(nonce)

        with self._checker.changes.record_change(owner, values) as record_nonce:
            await make_change(call_hospital, build_recorded_call)

    async def _deliver_late(self, credentials, owner, call):
        """Deliver call after a random delay, or else soon after the hospital's next restore."""
        checker = self._checker
        restore_count, expires_at = checker.losses.counts[owner], self._simulation.now + 4
        checker.on_change_delayed(owner)
        while checker.losses.counts[owner] == restore_count and self._simulation.now < expires_at:
            if self._simulation.draw_chance(0.02):
                break
            await asyncio.sleep(0.1)
        await asyncio.sleep(self._random.choice([0, 0, 1.5]))
        with contextlib.suppress(ConflictError):
            await self.call_group(credentials, owner, call)

    async def set_policy(self, owner, changes, may_time_out=False):
        def build_call(nonce):
            return owner_calls.SetPolicy(nonce, f"{owner}/visits", changes)

        await self._make_change(create_data_owner(owner), owner, changes, build_call, may_time_out)

    async def list_deputy(self, owner, is_listed, may_time_out=False):
        deputy = FakeCredentials(DEPUTY_NAME, "data_owner", owner)

        def build_call(nonce):
            if is_listed:
                return owner_calls.AddDataOwner(nonce, deputy.certificate, ())
            return owner_calls.RemoveDataOwner(nonce, DEPUTY_NAME)

        values = {DEPUTY_NAME: is_listed}
        await self._make_change(create_operator(owner), owner, values, build_call, may_time_out)

    async def _change_deputy(self):
        choose = self._random.choice
        owner, is_listed = choose(self._deployment.owners), choose([True, False])
        # An epoch during a change refuses it.
        with contextlib.suppress(ConflictError):
            try:
                await self.list_deputy(owner, is_listed, may_time_out=True)
            except UnavailableError:
                await self.list_deputy(owner, not is_listed)

    async def _change_policy(self, chosen_changes=None):
        choose = self._random.choice
        changes = [
            {"budget": choose([BUDGET // 4, BUDGET // 2, BUDGET, 2 * BUDGET])},
            {"escrow_allowance": choose([None, 0, 2 * self.epsilon])},
            {choose(["request_cap", "researcher_cap"]): choose([None, 4 * self.epsilon])},
            {"accountant": choose(["basic", "zcdp"])},
        ]
        try:
            await self.set_policy(
                choose(self._deployment.owners),
                chosen_changes or choose(changes),
                may_time_out=True,
            )
        except ConflictError:
            self._simulation.path_counts["policy refused"] += 1

    async def import_rows(self, owner=None, snapshot_id=None):
        """Return whether the import was acknowledged."""
        owner = owner or self._random.choice(self._deployment.owners)
        fields = (f"{owner}/visits", snapshot_id or self._random.choice(SNAPSHOT_IDS), BUDGET)
        call_hospital = functools.partial(self.call_group, create_operator(owner), owner)
        with contextlib.suppress(ConflictError, UnavailableError):
            await make_change(
                call_hospital, lambda nonce: owner_calls.PublishDataset(nonce, *fields)
            )
            return True
        return False

    async def get_budget(self, owner, year=None):
        checker, call = self._checker, owner_calls.GetBudget(f"{owner}/visits", year)
        accepted_ids, read_time = (
            checker.ledgers.list_accepted_ids(owner),
            checker.changes.read_clock(),
        )
        budget = await self.call_group(create_data_owner(owner), owner, call)
        checker.ledgers.check_budget(owner, budget, accepted_ids)
        if year is None:
            checker.changes.check_values(owner, asdict(budget.policy), read_time)
        return budget

    async def confirm_budget(self, budget, divisor=1):
        """State that the remainder which budget shows, divided by divisor, remains."""
        owner = get_owner(budget.dataset)
        remaining = max(budget.policy.budget - budget.spent - budget.reserved, 0) // divisor
        await make_change(
            functools.partial(self.call_group, create_data_owner(owner), owner),
            lambda nonce: owner_calls.ConfirmBudget(nonce, budget.dataset, remaining),
        )

    async def list_debits(self, owner=None):
        owner, ledgers = (
            owner or self._random.choice(self._deployment.owners),
            self._checker.ledgers,
        )
        model = ledgers.models[owner]
        earlier_ids = set(model.debits)
        call = owner_calls.ListDebits(f"{owner}/visits", None, None, None, 1000)
        rows = await self.call_group(create_data_owner(owner), owner, call)
        ledgers.check_debit_rows(rows)
        if model is ledgers.models[owner]:
            listed_ids = {row.hold.run_id for row in rows}
            assert earlier_ids <= listed_ids, "a read omits a committed debit"
        return rows
