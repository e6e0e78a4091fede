"""The requests of one design, and what the product's sampler and aggregator give for them."""

import functools
import hashlib
import json
import math
import sqlite3
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.year.profiles import ExactValues, Profile
from benchmarks.year.scoring import RELATIVE_MARGIN, Values, compute_tolerances, sum_measures
from riverbend.aggregator.accuracy import find_total_columns, measure_relative_margins
from riverbend.aggregator.combine import CombinedTable, combine_partials
from riverbend.client.bound_proposals import MAX_BIAS
from riverbend.model.epsilon import MAX_EPSILON_UNITS, UNITS_PER_EPSILON
from riverbend.model.release import Component, ReleaseSpec
from riverbend.model.statistic import MAX_WEIGHT, EncodedParameters, Statistic, decode_parameters
from riverbend.privacy.accountant import sum_squared_shares
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.protocol.encoding import encode
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic

# Cached margins are those of one partial with this many rows, at the same relative noise.
_REFERENCE_ROW_COUNT = 500_000_000
_LEVELS_PER_OCTAVE = 2
SAMPLES_PER_LEVEL = 2
# A column that is less precise than this in a useful result, such as a difference, has no target.
_MAX_TARGET = 0.25


class Design(NamedTuple):
    """The features that the researchers use. bounds is a key of Profile.by_bounds."""

    bounds: str = "clipping"
    is_gaussian: bool = True
    has_weights: bool = True
    has_reuse: bool = True
    is_paced: bool = True


def _compile_release(statistic: Statistic) -> ReleaseSpec:
    return compile_statistic(statistic, load_default_schema()).release


def _list_components(release: ReleaseSpec) -> list[Component]:
    return [item for table in release.aggregate_tables for item in table.components]


def _list_needed_epsilons(release: ReleaseSpec, values: Values) -> list[float]:
    """Return the least useful epsilon of one partial, for each component. It can be infinite."""
    scales = [item for table in compute_noise_scales(release, UNITS_PER_EPSILON) for item in table]
    factor = UNITS_PER_EPSILON * (1 if release.is_gaussian else math.sqrt(2))
    return [
        factor * scale / tolerance if tolerance else math.inf
        for scale, tolerance in zip(
            scales, compute_tolerances(release, values).tolist(), strict=False
        )
    ]


def _add_weights(statistic: Statistic, tuning_values: list[Values]) -> Statistic:
    """Give each component's need in the dry runs to the column that reads the fewest others."""
    release = _compile_release(statistic)
    needs = np.array([_list_needed_epsilons(release, values) for values in tuning_values])
    needs = needs[np.isfinite(needs).all(1)] ** (2 if release.is_gaussian else 1)
    if not len(needs) or needs.shape[1] == 1:
        return statistic
    shares = (needs / needs.max(1, keepdims=True)).mean(0)
    sources = {}
    for column in release.columns:
        if column.is_noised:
            weighted = _compile_release(replace(statistic, weights={column.name: 2}))
            sources[column.name] = [item.weight > 1 for item in _list_components(weighted)]
    weights: dict[str, int] = {}
    for index, share in enumerate(shares.tolist()):
        if names := [name for name in sources if sources[name][index]]:
            name = min(names, key=lambda name: sum(sources[name]))
            weights[name] = max(weights.get(name, 1), math.ceil(share * MAX_WEIGHT / 100))
    return replace(statistic, weights=dict(sorted(weights.items())))


def scale_values(release: ReleaseSpec, values: Values, factor: float) -> list[int]:
    """Return the partial without noise of factor times the rows."""
    units = [
        np.full(table.cell_count * component.bin_count, component.exact_unit)
        for table in release.tables
        for component in table.components
    ]
    return list(map(round, (values * factor / np.concatenate(units)).tolist()))


class TunedRequest:
    """One statistic under a design, with the relative margins that its researchers ask for."""

    def __init__(self, profile: Profile, design: Design) -> None:
        self.profile = profile
        exact, shipped = profile.by_bounds[design.bounds], profile.by_bounds["shipped"]
        statistic = replace(exact.statistic, noise="gaussian" if design.is_gaussian else UNSET)
        if design.has_weights:
            statistic = _add_weights(statistic, exact.tuning_values)
        self.statistic, self.release = statistic, _compile_release(statistic)
        self.shipped_release = _compile_release(shipped.statistic)
        self.squared_shares = sum_squared_shares(self.release)
        self.targets = self._choose_targets(exact, MAX_BIAS * (exact is not shipped))
        questions = [
            Question(self, *items)
            for items in zip(profile.parameters, exact.values, shipped.values, strict=True)
        ]
        # No budget could make a relative margin of an empty total small.
        self.questions = [
            question
            for question in questions
            if compute_tolerances(self.shipped_release, question.shipped_values).min() > 0
        ]

    def combine_partials(
        self, parameters: EncodedParameters, partials: list[list[int]], epsilons: Sequence[int]
    ) -> tuple[CombinedTable, dict[str, float]]:
        """Return the result, and its relative margins."""
        release, decoded = self.release, decode_parameters(self.statistic.parameters, parameters)
        table = combine_partials(release, partials, epsilons, decoded)
        return table, measure_relative_margins(
            release, partials, epsilons, table.rows, table.intervals
        )

    def _choose_targets(self, exact: ExactValues, expected_bias: float) -> dict[str, float]:
        """A column that is no total gets its median margin in dry runs at the useful threshold."""
        samples: dict[str, list[float]] = {}
        for parameters, values in zip(
            self.profile.tuning_parameters, exact.tuning_values, strict=True
        ):
            epsilon = max(_list_needed_epsilons(self.release, values * 100))
            partial = scale_values(self.release, values, 100)
            epsilons = [math.ceil(min(epsilon, MAX_EPSILON_UNITS))]
            for name, margin in self.combine_partials(parameters, [partial], epsilons)[1].items():
                samples.setdefault(name, []).extend([margin] * math.isfinite(epsilon))
        totals = find_total_columns(self.release)
        margins = {
            name: float(np.median(items)) if items and name not in totals else RELATIVE_MARGIN
            for name, items in samples.items()
        }
        targets = {name: margin for name, margin in margins.items() if 0 < margin <= _MAX_TARGET}
        share = 1 - expected_bias / RELATIVE_MARGIN
        return {
            name: margin * share
            for name, margin in (targets or dict.fromkeys(margins, _MAX_TARGET)).items()
        }


class Question:
    """A request with one parameter draw. Its exact values grow in proportion to the rows."""

    def __init__(
        self,
        request: TunedRequest,
        parameters: EncodedParameters,
        values: Values,
        shipped_values: Values,
    ) -> None:
        self.request, self.parameters = request, parameters
        self.values, self.shipped_values = values, shipped_values
        totals = sum_measures(request.shipped_release, shipped_values)
        losses = np.abs(totals - sum_measures(request.release, values))
        self.bias = float((losses / np.maximum(np.abs(totals), 1e-9)).max())
        margin_share = 1 - self.bias / RELATIVE_MARGIN
        needed = max(_list_needed_epsilons(request.release, values)) * request.profile.row_count
        # A result's precision is its row count times the epsilon of one equally noisy partial.
        self.useful_precision = needed / margin_share if margin_share > 0 else math.inf
        self._margins: dict[tuple[int, int], dict[str, float]] = {}

    @functools.cached_property
    def _digest(self) -> bytes:
        fields = self.request.statistic, self.parameters, self.values.tobytes()
        return hashlib.sha256(encode(fields)).digest()

    def draw_values(self, row_count: int, epsilon: int, noise_key: bytes) -> list[int]:
        """Return a hospital's noised values."""
        values = np.rint(self.values * (row_count / self.request.profile.row_count))
        return add_noise(self.request.release, values.astype(np.int64), epsilon, noise_key)

    def get_margins(
        self, precision: float, sample_index: int, cache: sqlite3.Connection
    ) -> dict[str, float]:
        """Return the margins of a noised result at the nearest level, rescaled to precision."""
        level = round(_LEVELS_PER_OCTAVE * math.log2(precision / _REFERENCE_ROW_COUNT))
        epsilon = math.ceil(2 ** (level / _LEVELS_PER_OCTAVE))
        if (margins := self._margins.get((level, sample_index))) is None:
            key = hashlib.sha256(encode((self._digest, level, sample_index))).digest()
            if row := cache.execute("SELECT margins FROM margins WHERE key = ?", [key]).fetchone():
                margins = json.loads(row[0])
            else:
                partial = self.draw_values(_REFERENCE_ROW_COUNT, epsilon, key)
                _, margins = self.request.combine_partials(self.parameters, [partial], [epsilon])
                cache.execute("REPLACE INTO margins VALUES (?, ?)", [key, json.dumps(margins)])
            self._margins[level, sample_index] = margins
        factor = epsilon * _REFERENCE_ROW_COUNT / precision
        return {name: margin * factor for name, margin in margins.items()}


def open_margin_cache(directory: Path) -> sqlite3.Connection:
    """Return the cache of Question.get_margins, which all processes share."""
    cache = sqlite3.connect(directory / "margins.sqlite", timeout=600, isolation_level=None)
    cache.executescript(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; "
        "CREATE TABLE IF NOT EXISTS margins (key BLOB PRIMARY KEY, margins TEXT)"
    )
    return cache
