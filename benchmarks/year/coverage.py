"""A call with real noise at every hospital, and whether its intervals cover the exact values."""

import collections
import functools
import math
import random
from collections.abc import Sequence
from typing import Any

from benchmarks.year.questions import Question, scale_values
from benchmarks.year.scoring import Values
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.cutoff_intervals import widen_intervals
from riverbend.aggregator.cutoffs import combine_cutoff_counts
from riverbend.aggregator.loss_bounds import list_loss_bounds
from riverbend.aggregator.totals import add_partials
from riverbend.model.epsilon import MAX_EPSILON_UNITS
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import decode_parameters
from riverbend.protocol.values import Draw, merge_draws


class NoisedCall:
    """A draw keeps its noise through the steps of the call."""

    def __init__(self, question: Question, row_counts: list[int], seed: int) -> None:
        self._question, self._row_counts = question, row_counts
        self._generator = random.Random(seed)
        self._get_draw = functools.cache(self._create_draw)

    def _create_draw(self, hospital_index: int, draw_index: int, epsilon: int) -> Draw:
        row_count, noise_key = self._row_counts[hospital_index], self._generator.randbytes(32)
        values = self._question.draw_values(row_count, epsilon, noise_key)
        return Draw(str(draw_index), epsilon, values, 0)

    def execute_step(self, draw_epsilons: Sequence[Sequence[int]]) -> dict[str, float]:
        """Combine each hospital's draws, and return the relative margins."""
        draws = [
            merge_draws([self._get_draw(index, *item) for item in enumerate(epsilons)])
            for index, epsilons in enumerate(draw_epsilons)
        ]
        self._partials = [draw.values for draw in draws]
        self._epsilons = [draw.epsilon for draw in draws]
        self._table, margins = self._question.request.combine_partials(
            self._question.parameters, self._partials, self._epsilons
        )
        return margins

    def _find_exact_rows(self, release: ReleaseSpec, values: Values) -> list[dict[str, Any]]:
        """Return the exact row with the keys of each noised row, or {} unless there is just one."""
        question, request = self._question, self._question.request
        partials = [
            scale_values(release, values, row_count / request.profile.row_count)
            for row_count in self._row_counts
        ]
        parameters = decode_parameters(request.statistic.parameters, question.parameters)
        names = [column.name for column in release.columns if not column.is_noised]
        rows: dict[tuple[object, ...], dict[str, Any]] = {}
        for row in combine_partials(release, partials, MAX_EPSILON_UNITS, parameters).rows:
            key = tuple(row[name] for name in names)
            rows[key] = {} if key in rows else row
        return [rows.get(tuple(row[name] for name in names), {}) for row in self._table.rows]

    def measure_coverage(self) -> dict[str, float]:
        """Return shares of the last step's values that have both an interval and an exact value."""
        question, release = self._question, self._question.request.release
        counts = combine_cutoff_counts(release, self._partials, self._epsilons)
        totals = add_partials(release, self._partials, self._epsilons)
        parameters = decode_parameters(question.request.statistic.parameters, question.parameters)
        bounds = list_loss_bounds(release, counts)
        outcomes = collections.defaultdict(list)
        for noise_intervals, intervals, bounded, shipped in zip(
            self._table.intervals,
            widen_intervals(totals, parameters, counts, bounds, self._table.intervals),
            self._find_exact_rows(release, question.values),
            self._find_exact_rows(question.request.shipped_release, question.shipped_values),
            strict=True,
        ):
            for name, ends in noise_intervals.items():
                if ends and bounded.get(name) is not None:
                    outcomes["noise_intervals"].append(ends[0] <= bounded[name] <= ends[1])
                if (ends := intervals[name]) and shipped.get(name) is not None:
                    is_covered = ends[0] <= shipped[name] <= ends[1]
                    is_infinite = ends[0] == -math.inf or ends[1] == math.inf
                    outcomes["intervals"].append(is_covered)
                    outcomes["infinite"].append(is_infinite)
                    outcomes["widened"].append(ends != noise_intervals[name])
                    if ends == noise_intervals[name]:
                        outcomes["intervals that are not widened"].append(is_covered)
        return {name: sum(items) / len(items) for name, items in outcomes.items()}
