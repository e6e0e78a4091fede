"""Renewing the budgets before a burst, and reconciling the ledgers with the results after it."""

import asyncio
import collections
import time
from collections.abc import Sequence
from decimal import Decimal

import msgspec

from benchmarks.deployment import connect_data_owner
from benchmarks.load import Outcome
from benchmarks.workload import ALL_RESEARCHERS, PlannedRun, Shard
from riverbend.client.models import Debit
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.documents import get_owner
from riverbend.protocol.ledger import Policy

# The defaults of a new dataset.
_BUDGET = Decimal(10)
_ESCROW_ALLOWANCE = to_decimal(Policy().get_escrow_window())
_SETTLEMENT_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.1


class LedgerMark(msgspec.Struct, frozen=True):
    """A dataset's spending, and the position of its last debit, before a burst."""

    spent: Decimal
    position: int
    # The runs of the burst that read the dataset.
    run_count: int


async def renew_budgets(cluster: LocalCluster, runs: Sequence[PlannedRun]) -> dict[str, LedgerMark]:
    """Leave each dataset what a new one has: a budget of 10, and its default escrow window.

    The budget is larger only if the runs cost more than 10, as they do at ten times the rate.
    The window is at least a hundredth of the budget, so it grows once that is over 50.
    """

    async def renew_budget(dataset: str) -> tuple[str, LedgerMark]:
        epsilons = [run.epsilon for run in runs if dataset in run.datasets]
        async with connect_data_owner(cluster, get_owner(dataset)) as owner:
            budget = await owner.get_budget(dataset)
            renewed = await owner.set_policy(
                dataset,
                budget=budget.spent + budget.reserved + max(_BUDGET, sum(epsilons)),
                escrow_allowance=_ESCROW_ALLOWANCE,
            )
            if renewed.escrow_allowance > _ESCROW_ALLOWANCE:
                print(f"{dataset} has a window of {renewed.escrow_allowance}, above the default")
            debits = await owner.list_debits(dataset, limit=1)
        return dataset, LedgerMark(budget.spent, debits[0].position if debits else 0, len(epsilons))

    return dict(await asyncio.gather(*map(renew_budget, cluster.datasets)))


async def describe_reserve(cluster: LocalCluster, hospital: str) -> str:
    """Return how much of its budget hospital has reserved in all bursts so far."""
    async with connect_data_owner(cluster, hospital) as owner:
        budget = await owner.get_budget(cluster.datasets[cluster.hospitals.index(hospital)])
    return f"{hospital} has reserved epsilon {budget.reserved:f}"


async def reconcile_ledgers(
    cluster: LocalCluster,
    marks: dict[str, LedgerMark],
    outcomes: Sequence[Outcome],
    shard: Shard = ALL_RESEARCHERS,
) -> tuple[dict[str, list[Debit]], list[str]]:
    """Return each hospital's settled debits since its mark, and every discrepancy."""
    settled_debits: dict[str, list[Debit]] = {}
    problems: list[str] = []

    async def reconcile_ledger(dataset: str) -> None:
        hospital, mark = get_owner(dataset), marks[dataset]
        own_outcomes = [outcome for outcome in outcomes if dataset in outcome.run.datasets]
        async with connect_data_owner(cluster, hospital) as owner:
            deadline = time.monotonic() + _SETTLEMENT_TIMEOUT_SECONDS
            while (budget := await owner.get_budget(dataset)).held and time.monotonic() < deadline:
                await asyncio.sleep(_POLL_SECONDS)
            # One more than the runs can explain, so that a surplus debit is seen.
            debits = await owner.list_debits(dataset, limit=mark.run_count + 1)
        debits = [debit for debit in debits if debit.position > mark.position]
        own_debits = [debit for debit in debits if shard.has_researcher(debit.researcher)]
        problems.extend(compare_debits(hospital, own_debits, own_outcomes))
        settled_debits[hospital] = [debit for debit in debits if debit.state == "settled"]
        expected_spent = mark.spent + sum(debit.epsilon for debit in settled_debits[hospital])
        if budget.spent != expected_spent or budget.spent > budget.limit:
            problems.append(
                f"{hospital} spent {budget.spent} of {budget.limit}, expected {expected_spent}"
            )

    await asyncio.gather(*map(reconcile_ledger, cluster.datasets))
    return settled_debits, problems


def compare_debits(
    hospital: str, debits: Sequence[Debit], outcomes: Sequence[Outcome]
) -> list[str]:
    """Require one settled debit with the same values per partial, and no charge without one."""
    counts = collections.Counter(debit.run_id for debit in debits)
    problems = [
        f"{hospital} has {count} debits for run {run_id}"
        for run_id, count in counts.items()
        if count > 1
    ]
    charged_debits = {debit.run_id: debit for debit in debits if debit.state != "voided"}
    for outcome in outcomes:
        run, partial = outcome.run, outcome.partials.get(hospital)
        if partial is None:
            if outcome.state not in ("error", "refused") and hospital not in outcome.excluded:
                problems.append(f"run {outcome.run_id} silently omits {hospital}")
            continue
        debit = charged_debits.pop(outcome.run_id, None)
        expected = ("settled", run.request_id, run.parameters, run.epsilon, partial)
        if debit is None:
            problems.append(f"{hospital} has no debit for its partial of run {outcome.run_id}")
        elif expected != (
            debit.state,
            debit.request_id,
            debit.parameters,
            debit.epsilon,
            debit.partial,
        ):
            problems.append(f"the debit of {hospital} differs from run {outcome.run_id}")
    problems += [
        f"{hospital} charged run {run_id}, whose researcher received no partial"
        for run_id in charged_debits
    ]
    return problems
