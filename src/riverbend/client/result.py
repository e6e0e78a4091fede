"""A run's result: its verified partials, and their combination."""

import datetime
import functools
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import TYPE_CHECKING, Any, NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from riverbend.aggregator.combine import CombinedTable
from riverbend.aggregator.combiner import Combination, Combiner
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import (
    combine_cutoff_counts,
    list_cutoff_notices,
    list_extreme_notices,
    list_omission_notices,
    list_text_notices,
)
from riverbend.aggregator.loss_bounds import LossBound, list_loss_bounds
from riverbend.aggregator.totals import Totals, add_partials
from riverbend.aggregator.verification import verify_draws, verify_partial
from riverbend.client.data_dates import describe_data_dates
from riverbend.client.models import Run
from riverbend.client.result_table import ResultTable
from riverbend.model.epsilon import to_decimal
from riverbend.model.statistic import ParameterValue, decode_parameters
from riverbend.privacy.accountant import sum_squared_shares
from riverbend.protocol.closures import decode_closure
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.envelope import open_envelope, read_draws
from riverbend.protocol.hub_calls import FINAL_RUN_STATES, RunStatus
from riverbend.protocol.publication_ids import parse_data_date
from riverbend.protocol.values import Draw, merge_draws
from riverbend.transport.identity import Verifier
from riverbend.views.blocks import Block, Fields
from riverbend.views.markup import render_notebook

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import AccuracyReport


class DrawCost(msgspec.Struct, frozen=True):
    """One of a hospital's independently noised copies of its values. The run `id` paid for it.

    Results that share a draw have correlated errors, so averaging them gains less, or nothing.
    """

    id: str
    epsilon: Decimal
    rho: float
    is_reused: bool


class DataVersion(NamedTuple):
    """The import that a hospital answered from, and the day through which it is complete."""

    publication_id: str
    # None unless its operator has stated one.
    data_date: datetime.date | None = None


def sum_charges(results: Sequence["Result"]) -> dict[str, Decimal]:
    """Return what each hospital has paid for all of results."""
    names = dict.fromkeys(name for result in results for name in result.charges)
    zero = Decimal(0)
    return {name: sum((r.charges.get(name, zero) for r in results), zero) for name in names}


def list_charge_notices(
    results: Sequence["Result"], subject: str = "", contributors: Sequence[str] | None = None
) -> list[str]:
    """Return what results took from the budgets. By default they are a margin's steps."""
    charges = sum_charges(results)
    names = [name for name in charges if contributors is not None and name not in contributors]
    notices = [
        f"{name} paid {charges.pop(name).normalize():f} before it was left out." for name in names
    ]
    return _describe_charges(charges, len(results), subject) + notices


def _describe_charges(charges: dict[str, Decimal], run_count: int, subject: str = "") -> list[str]:
    if not charges:
        return []
    subject = subject or (f"Its {run_count} runs together" if run_count > 1 else "The run")
    return [f"{subject} took {format_range(charges.values())} of each contributor's budget."]


def compose_epsilons(epsilons: Iterable[Decimal], is_gaussian: bool) -> Decimal:
    """Return the epsilon of one draw that has the privacy loss of draws at epsilons."""
    if is_gaussian:
        return round(sum((item**2 for item in epsilons), Decimal(0)).sqrt(), 9).normalize()
    return sum(epsilons, Decimal(0)).normalize()


def format_range(amounts: Iterable[Decimal]) -> str:
    """Return the least and the greatest of amounts, or their one value."""
    least, *others = sorted({amount.normalize() for amount in amounts})
    return f"{least:f} to {others[-1]:f}" if others else f"{least:f}"


class Result(ResultTable):
    """The answer to a run, computed only from the partials of contributors.

    state is "complete", "incomplete" or "failed". generation identifies the period of the hub,
    between two power losses or restores, that closed the run. is_resumed tells that an earlier one
    had opened it. If the hub lost an earlier result before that, other_generations lists those
    that it has since recovered.

    charges is what the result took of each contributor's budget: 0 if it only reused values.
    Results of releases before 0.4 do not have them.

    If is_provisional, state is "running", and excluded has the reason "pending" for each hospital
    that can still answer.

    cutoff_counts estimates how many patients each limit of the request affected, and
    cutoff_notices says so in sentences. Both are empty if no limit can affect any patient.
    cutoff_notices also says if the request keeps SQL rules that a later release corrected.

    noise_intervals cover only the noise. intervals also allow for what max_rows_per_patient and
    [bounds] have cut off. An end is infinite if a detected cut-off has no bound.
    """

    def __init__(
        self,
        run: Run,
        status: RunStatus,
        signed_request: Signed,
        request: RequestDocument,
        verifier: Verifier,
        partial_key: X25519PrivateKey,
        combiner: Combiner,
        version_notices: Sequence[str],
    ) -> None:
        self.run = run
        # Set by execute_run, if it had a relative_margin.
        self.accuracy: AccuracyReport | None = None
        self.state = run.state
        self.is_provisional = run.state not in FINAL_RUN_STATES
        self.generation = status.generation
        self.other_generations = status.other_generations
        self.request, self._release = request, request.release
        # For a catalog: whether the hub has confirmed that it has this run's key, or a later one.
        self.is_published = False
        self._is_discarded_step = self._is_replaced = False
        draws: dict[str, Draw] = {}
        self.excluded: dict[str, str] = {}
        # The evidence that an export carries. openings holds (signed partial, plaintext) by owner.
        self.verifier = verifier
        self.signed_request = signed_request
        self.signed_run = status.run
        self.openings: dict[str, tuple[Signed, bytes]] = {}
        document = decode(status.run.payload, RunDocument)
        for (owner, answer), encoded in zip(run.owners.items(), status.partials, strict=True):
            if encoded is None:
                self.excluded[owner] = answer
                continue
            signed = decode(encoded, Signed)
            partial = verify_partial(verifier, signed, owner, status.run)
            plaintext = open_envelope(partial, partial_key)
            draws[owner] = merge_draws(verify_draws(plaintext, partial, request.release, document))
            self.openings[owner] = (signed, plaintext)
        self.contributors, self._run_epsilon = list(draws), document.epsilon
        self.charges = {
            owner: to_decimal(charge)
            for owner, charge in zip(run.owners, status.charges, strict=False)
            if charge is not None and owner in draws
        }
        closure = status.closure and decode_closure(status.closure, status.run)
        publication_ids = zip(run.owners, (closure or status).publication_ids, strict=False)
        self.data_versions = {
            owner: DataVersion(text, parse_data_date(text))
            for owner, text in publication_ids
            if owner in draws
        }
        self.is_resumed = bool(closure and closure.is_resumed)
        self.columns = [column.name for column in request.release.columns]
        self._table = CombinedTable(self.columns)
        epsilons = [draw.epsilon for draw in draws.values()]
        if partials := [draw.values for draw in draws.values()]:
            self._table = combiner.combine_partials(self._build_combination(*draws.values()))
        self.cutoff_counts = combine_cutoff_counts(request.release, partials, epsilons)
        self._version_notices = list(version_notices) if partials else []
        counts = {owner: draw.omitted_count for owner, draw in draws.items()}
        self._omission_notices = list_omission_notices(request.release, counts, epsilons)
        notices = self._omission_notices + self._version_notices
        self.cutoff_notices = notices + list_cutoff_notices(self.cutoff_counts)
        self.cutoff_notices += list_extreme_notices(request.release) if partials else []
        pairs = zip(request.release.columns, self._table.decoded_columns, strict=False)
        if any(column.source.type.kind == "text" and decoded.lows for column, decoded in pairs):
            self.cutoff_notices += list_text_notices(self.rows, self.noise_intervals)

    @functools.cached_property
    def loss_bounds(self) -> list[LossBound | None]:
        """For each of cutoff_counts, the most that its limit can have cut off."""
        histogram = self.load_row_histogram() if self.load_row_histogram else None
        return list_loss_bounds(self._release, self.cutoff_counts, histogram)

    @functools.cached_property
    def rows(self) -> list[dict[str, Any]]:  # type: ignore[override]
        """The values of each row, by column name."""
        return self._table.rows

    @property
    def noise_intervals(self) -> list[dict[str, Any]]:  # type: ignore[override]
        """The 95% noise intervals of each row, by column name."""
        return self._table.intervals

    @functools.cached_property
    def intervals(self) -> list[dict[str, Any]]:  # type: ignore[override]
        """noise_intervals, widened for what the request's limits have cut off."""
        if not self.cutoff_counts:
            return self.noise_intervals
        cutoffs = self.cutoff_counts, self.loss_bounds
        return widen_intervals(*self.list_plan_inputs()[0], *cutoffs, self.noise_intervals)

    @functools.cached_property
    def partials(self) -> dict[str, list[int]]:
        """The noised values of each contributor."""
        return {owner: draw.values for owner, draw in self._merged.items()}

    @functools.cached_property
    def _draws(self) -> dict[str, list[Draw]]:
        return {
            owner: read_draws(plaintext, self.run.id, self._run_epsilon)
            for owner, (_, plaintext) in self.openings.items()
        }

    @functools.cached_property
    def _merged(self) -> dict[str, Draw]:
        return {owner: merge_draws(draws) for owner, draws in self._draws.items()}

    def _build_combination(self, *draws: Draw) -> Combination:
        release, domains = self.request.release, self.request.draft.statistic.parameters
        partials, epsilons = [draw.values for draw in draws], [draw.epsilon for draw in draws]
        return Combination(release, partials, epsilons, domains, self.run.parameters)

    @property
    def epsilons(self) -> dict[str, Decimal]:
        """The epsilon of each contributor's noise. Reuse can raise it past the run's."""
        return {owner: to_decimal(draw.epsilon) for owner, draw in self._merged.items()}

    @property
    def draws(self) -> dict[str, list[DrawCost]]:
        """The draws that each contributor's partial merges."""
        factor = float(sum_squared_shares(self.request.release)) / 2

        def describe_draw(draw: Draw) -> DrawCost:
            epsilon = to_decimal(draw.epsilon)
            return DrawCost(draw.id, epsilon, factor * float(epsilon) ** 2, draw.id != self.run.id)

        return {owner: list(map(describe_draw, draws)) for owner, draws in self._draws.items()}

    @functools.cached_property
    def _tables_by_owner(self) -> dict[str, CombinedTable]:
        return {
            name: Combiner().combine_partials(self._build_combination(draw))
            for name, draw in self._merged.items()
        }

    @property
    def rows_by_owner(self) -> dict[str, list[dict[str, Any]]]:
        """The rows that each contributor's partial gives alone."""
        return {name: table.rows for name, table in self._tables_by_owner.items()}

    @property
    def intervals_by_owner(self) -> dict[str, list[dict[str, Any]]]:
        """The 95% noise intervals of rows_by_owner."""
        return {name: table.intervals for name, table in self._tables_by_owner.items()}

    def list_plan_inputs(
        self, owner: str | None = None
    ) -> list[tuple[Totals, Mapping[str, ParameterValue]]]:
        """Return the totals and parameters that gave rows, or rows_by_owner[owner]."""
        item = self._build_combination(*([self._merged[owner]] if owner else self._merged.values()))
        totals = add_partials(item.release, item.partials, item.epsilons)
        return [(totals, decode_parameters(item.domains, item.parameters))]

    def list_remarks(self) -> list[Block]:
        """Return what was cut off, who contributed and who did not."""
        run = self.run
        epsilon = format_range(self.epsilons.values() or [run.epsilon])
        state = "running, and this result is provisional" if self.is_provisional else self.state
        return [
            self.caveats.get_cutoff_section(),
            f"Run {run.id} is {state}: {len(self.contributors)} of "
            f"{len(run.datasets)} hospitals contributed, each at epsilon {epsilon}.",
            f"Contributors: {', '.join(self.contributors) or 'none'}",
            *self.caveats.list_exclusions(),
            *self.list_data_dates(),
            *self._list_charge_remarks(),
            *self.list_reuse_notices(),
            *self.list_resumption_notices(),
            *([self.accuracy.describe_outcome()] if self.accuracy else ()),
            *self.list_catalog_notices(),
        ]

    def list_data_dates(self) -> list[str]:
        """Return a sentence with each contributor's data date, if any has stated one."""
        return describe_data_dates({k: v.publication_id for k, v in self.data_versions.items()})

    def _list_charge_remarks(self) -> list[str]:
        if self.accuracy and self.accuracy.run_ids[1:]:
            return _describe_charges(self.accuracy.charges, len(self.accuracy.run_ids))
        return list_charge_notices([self]) if self.charges != self.epsilons else []

    def list_catalog_notices(self) -> list[str]:
        """Return whether the other researchers can query the result of a catalog."""
        if not (self.request.draft.catalog and self.contributors):
            return []
        if self._is_discarded_step:
            return ["This refinement is not published, since the step before has more hospitals."]
        if self._is_replaced:
            return ["A later run has replaced this one, so queries get that run's cells."]
        if self.is_published:
            return ["The catalog is published: every researcher can query its latest result."]
        return ["The hub did not confirm the catalog's publication. Read this result again."]

    def list_reuse_notices(self) -> list[str]:
        """Return what a reader must know of a result that shares its noise with earlier ones."""
        own_ids = self.accuracy.run_ids if self.accuracy else [self.run.id]
        count = sum(any(draw.id not in own_ids for draw in draws) for draws in self.draws.values())
        free_count = list(self.charges.values()).count(Decimal(0))
        notice = (
            f"{count} of {len(self.contributors)} hospitals reused values of earlier runs, "
            f"{free_count} of them at no charge. Those results have the same noise, so averaging "
            "them gains nothing."
        )
        return [notice] if count else []

    def list_resumption_notices(self) -> list[str]:
        """Return what a reader must know of a run that the hub has opened more than once."""
        notices = []
        if self.is_resumed:
            notices.append("The run was resumed after a power loss or a restore of the hub.")
        for generation in self.other_generations:
            notices.append(
                "It has another result, which may have other contributors: "
                f"riverbend run wait {self.run.id} --generation {generation}"
            )
        return notices

    def _repr_html_(self) -> str:
        parameters = Fields({"parameters": self.run.parameters})
        return render_notebook(self.request.draft.title, [parameters, *self.list_blocks()])

    def __repr__(self) -> str:
        return (
            f"Result(run={self.run.id!r}, state={self.state!r}, "
            f"row_count={self._table.row_count}, "
            f"contributor_count={len(self.contributors)}, excluded={self.excluded!r})"
        )
