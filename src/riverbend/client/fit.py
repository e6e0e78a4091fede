"""A model's fit, computed from the results of its rounds."""

import itertools
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

from riverbend.client.data_dates import describe_data_dates
from riverbend.client.result import (
    DataVersion,
    Result,
    compose_epsilons,
    list_charge_notices,
    sum_charges,
)
from riverbend.client.retries import list_missed_datasets
from riverbend.inference.coefficients import exponentiate_coefficients, tabulate_coefficients
from riverbend.inference.regression import (
    ModelEstimate,
    estimate_cohort_size,
    estimate_model,
    find_early_failure,
)
from riverbend.inference.rounds import Round, list_noise_variances
from riverbend.inference.strata import combine_round
from riverbend.model.design import FIT_ID, Design, build_design
from riverbend.model.epsilon import parse_epsilon, to_decimal
from riverbend.protocol.fits import get_round_number
from riverbend.views.blocks import Block, Fields
from riverbend.views.markup import render_notebook
from riverbend.views.results import Caveats

if TYPE_CHECKING:
    import pandas
    from matplotlib.figure import Figure


_OBJECT_NAMES = ("request", "table", "effects")


class _RoundResult(NamedTuple):
    """The results of a round's run, and of its retry if it has one."""

    results: list[Result]

    @property
    def partials(self) -> dict[str, list[int]]:
        return {name: item for result in self.results for name, item in result.partials.items()}

    @property
    def data_versions(self) -> dict[str, DataVersion]:
        return {name: item for r in self.results for name, item in r.data_versions.items()}

    @property
    def excluded(self) -> dict[str, str]:
        reasons, partials = dict[str, str](), self.partials
        for result in self.results:
            reasons |= {
                name: text for name, text in result.excluded.items() if name not in partials
            }
        return reasons


def _group_rounds(results: Sequence[Result]) -> list[_RoundResult]:
    groups = itertools.groupby(results, lambda result: get_round_number(result.run.parameters))
    return [_RoundResult(list(group)) for _, group in groups]


def read_rounds(results: Sequence[Result], owners: Sequence[str] = ()) -> list[Round]:
    """Return the rounds, summed over owners, by default the hospitals that contributed to all.

    In results, a retry follows the first run of its round.
    """
    owners = owners or list_common_contributors(results)
    rounds: list[Round] = []
    for item in _group_rounds(results):
        request, run, partials = item.results[0].request, item.results[0].run, item.partials
        design = build_design(request.draft.statistic)
        values = [partials[name] for name in owners]
        variances = list_noise_variances(request.release, parse_epsilon(run.epsilon), len(owners))
        versions = list(map(item.data_versions.get, owners))
        rounds.append(combine_round(design, run.parameters, values, variances, rounds, versions))
    return rounds


def list_common_contributors(results: Sequence[Result]) -> list[str]:
    """Return the hospitals that have answered every round in results."""
    partials = [item.partials for item in _group_rounds(results)]
    owners = results[0].contributors if results else []
    return [name for name in owners if all(name in item for item in partials)]


def find_stop_reason(results: Sequence[Result]) -> str | None:
    """Return why no round follows results, if they are the first round and show too few events."""
    request, owner_count = results[0].request, len(list_common_contributors(results))
    design = build_design(statistic := request.draft.statistic)
    if len(_group_rounds(results)) > 1 or design.model.round_count == 1 or not owner_count:
        return None
    size = estimate_cohort_size(statistic, request.release, request.draft.epsilon, owner_count)
    return find_early_failure(design, read_rounds(results)[0], size)


class Fit:
    """A regression over the hospitals that contributed to every one of its rounds.

    Unless is_converged, failure says why, and coefficients, intervals and the tables are empty.
    """

    def __init__(self, results: Sequence[Result]) -> None:
        last, draft, rounds = results[-1], results[-1].request.draft, _group_rounds(results)
        design = build_design(draft.statistic)
        self.id = str(last.run.parameters[FIT_ID])
        self.request_id, self.request = last.run.request_id, last.request
        self.run_ids = [item.results[0].run.id for item in rounds]
        self.retry_run_ids = [result.run.id for item in rounds for result in item.results[1:]]
        self.family, self.formula = design.model.family, design.model.formula
        self.parameters = {
            name: last.run.parameters[name] for name in draft.statistic.own_parameters
        }
        self.datasets = results[0].run.datasets
        self.epsilon = to_decimal(draft.epsilon)
        self.contributors = list_common_contributors(results)
        self.excluded = {name: text for item in rounds for name, text in item.excluded.items()}
        for name in results[0].contributors:
            if name not in self.contributors:
                self.excluded.setdefault(name, "cannot_finish")
        self.data_versions = rounds[-1].data_versions
        # A hospital that a later round excluded has paid for the earlier ones.
        self.charges = sum_charges(results)
        self._charge_notices = list_charge_notices(results, "Its rounds", self.contributors)
        # What the rounds so far have released of epsilon.
        epsilons = [item.results[0].run.epsilon for item in rounds]
        self.spent_epsilon = self.epsilon
        if len(rounds) < design.model.round_count:
            self.spent_epsilon = compose_epsilons(epsilons, last.request.release.is_gaussian)
        last_results = rounds[-1].results
        cutoff_notices = list(
            dict.fromkeys(text for r in last_results for text in r.cutoff_notices)
        )
        self._lacks_retry = len(last_results) == 1 and bool(list_missed_datasets(last))
        self._stop_reason = None if self._lacks_retry else find_stop_reason(results)
        if self._stop_reason:
            estimate = ModelEstimate({}, self._stop_reason)
        elif not (self.contributors or self._lacks_retry):
            estimate = ModelEstimate({}, f"no hospital contributed to round {len(rounds)}")
        elif not self.contributors or len(rounds) < design.model.round_count:
            failure = (
                f"the fit stopped after round {len(rounds)}; continue it with its id {self.id}"
            )
            estimate = ModelEstimate({}, failure)
        elif draft.statistic.version != 4 and any(
            count.cause == "rows" and count.is_detected
            for r in last_results
            for count in r.cutoff_counts
        ):
            # A stored fit of version 4 keeps its estimate, with the notice of its cut-off.
            failure = "sql gives several rows for some patients: group its rows by patient"
            estimate, cutoff_notices = ModelEstimate({}, failure), []
        else:
            estimate = self._estimate_model(design, read_rounds(results))
        self._estimate = estimate
        self.failure, self.is_converged = estimate.failure, estimate.failure is None
        count = estimate.counts.get("patients")
        self.patient_count = max(round(count.value), 0) if count else None
        self.dispersion = estimate.dispersion
        self.covariance: list[list[float]] = estimate.covariance.tolist()
        notices = Caveats(len(results[0].run.datasets), self.excluded).list_exclusions()
        self.table = tabulate_coefficients(design.model, estimate, notices + cutoff_notices)
        self.effects = exponentiate_coefficients(design.model, self.table)
        rows = {row["term"]: row for row in self.table.rows}
        self.coefficients = {term: row["estimate"] for term, row in rows.items()}
        self.intervals = {term: (row["low"], row["high"]) for term, row in rows.items()}
        self.standard_errors = {term: row["standard_error"] for term, row in rows.items()}
        self.p_values = {term: row["p_value"] for term, row in rows.items()}

    @staticmethod
    def _estimate_model(design: Design, rounds: Sequence[Round]) -> ModelEstimate:
        return estimate_model(design, rounds)

    @property
    def is_finished(self) -> bool:
        """Whether no further round or retry can follow."""
        round_count = build_design(self.request.draft.statistic).model.round_count
        has_ended = bool(self._stop_reason) or not self.contributors
        return not self._lacks_retry and (has_ended or len(self.run_ids) == round_count)

    def to_dict(self) -> dict[str, object]:
        """Return the attributes that are plain values, and the notices."""
        names = (name for name in vars(self) if name not in _OBJECT_NAMES and name[0] != "_")
        fields = {name: getattr(self, name) for name in names}
        return fields | {"notices": self.table.notices}

    def to_csv(self) -> str:
        """Return the coefficients as CSV."""
        return self.table.to_csv()

    def to_pandas(self) -> "pandas.DataFrame":
        """Return the coefficients as a data frame. This needs the notebook extra."""
        return self.table.to_pandas()

    def plot(self) -> "Figure":
        """Draw a forest plot of the effects. This needs the notebook extra."""
        return self.effects.plot()

    def list_blocks(self) -> list[Block]:
        """Return the report that a terminal or a notebook shows."""
        blocks = self.table.list_blocks()
        if self.is_converged and self.family != "linear":
            blocks[1:1] = [f"{self.effects.title}:", self.effects.list_blocks()[0]]
        return [*blocks, *self.list_remarks()]

    def list_remarks(self) -> list[str]:
        """Return who contributed."""
        patients = f" about {self.patient_count:,} patients" if self.is_converged else ""
        return [
            f"Fit {self.id}, whose last run is {self.run_ids[-1]}: {len(self.contributors)} of "
            f"{len(self.contributors) + len(self.excluded)} hospitals contributed{patients}. "
            f"A whole fit has epsilon {self.epsilon:f}.",
            *self._charge_notices,
            f"Contributors: {', '.join(self.contributors) or 'none'}",
            *describe_data_dates({k: v.publication_id for k, v in self.data_versions.items()}),
        ]

    def _repr_html_(self) -> str:
        parameters = Fields({"parameters": self.parameters})
        return render_notebook(self.request.draft.title, [parameters, *self.list_blocks()])

    def __repr__(self) -> str:
        outcome = (
            f"failure={self.failure!r}" if self.failure else f"coefficients={self.coefficients}"
        )
        return f"Fit(id={self.id!r}, {outcome}, excluded={self.excluded!r})"
