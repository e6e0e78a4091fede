"""The periods of a Cox model's baseline hazard, and how they adapt to the events.

See journal/model-fits.md.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from riverbend.model.design import EDGE_UNITS, LAST_PERIOD, PERIOD_FIELDS, TIME_STEP, Design

Array = NDArray[np.floating[Any]]
MIN_HAZARD = 1e-6
# The share of the first round's baseline hazard that is at time 0.
_START_SHARE = 0.02
# Periods are merged only for a split that gains this many times the cost, so that edges settle.
_MIN_GAIN_RATIO = 2
# The cost of an event that a merge is known to misplace, relative to any event of its period.
_MISPLACED_EVENT_COST = 4
# In EDGE_UNITS. Narrower periods would lose their width when a parameter is rounded.
_MIN_WIDTH = 1e-6
# A steeper Weibull shape is a cluster of events, which says nothing about the hazard after it.
_MAX_SHAPE = 4


class Baseline(NamedTuple):
    """A round's parameters for each of PERIOD_FIELDS, and its TIME_STEP."""

    edges: Array
    hazards: Array
    tie_shares: Array
    time_step: float

    @property
    def increments(self) -> Array:
        """The hazard that accumulates in each period."""
        return np.diff(self.hazards, prepend=0)

    @property
    def is_single_time(self) -> NDArray[np.bool_]:
        """Whether all times in each period are equal."""
        return np.diff(self.edges, prepend=0) <= 1.5 * self.time_step


def build_first_baseline() -> Baseline:
    """Return a baseline that resolves follow-up of any length down to 1e-6 of the time's bounds."""
    positions = np.linspace(0, 1, LAST_PERIOD + 1)
    tie_shares = np.full(positions.size, 0.5)
    return Baseline(positions**4 * EDGE_UNITS, positions**2 + _START_SHARE, tie_shares, 0)


def encode_baseline(design: Design, baseline: Baseline) -> dict[str, float]:
    """Return the parameters of baseline. Unused periods repeat the last edge, and stay empty."""
    values = {TIME_STEP: baseline.time_step}
    for field, array in zip(PERIOD_FIELDS, baseline[:3], strict=True):
        padded = np.pad(array, (0, LAST_PERIOD + 1 - array.size), "edge")
        values |= zip(design.list_period_parameters(field), padded, strict=True)
    return values


def decode_baseline(design: Design, values: Mapping[str, float]) -> Baseline:
    """Return the baseline in a round's parameters, without its unused periods."""
    names = map(design.list_period_parameters, PERIOD_FIELDS)
    arrays = np.array([[values[name] for name in group] for group in names])
    edges, hazards, tie_shares = arrays[:, : arrays[0].argmax() + 1]
    return Baseline(edges, hazards, tie_shares, values[TIME_STEP])


def extrapolate_hazards(
    baseline: Baseline, visible_count: int, risk: float, mean_limit: float
) -> Baseline:
    """Return baseline with a Weibull tail after visible_count periods, if events end the follow-up.

    Noise hides the last patients at risk, so the tail would otherwise keep the first round's shape.
    `risk` is that of a typical patient.
    """
    edges, hazards = baseline.edges, baseline.hazards.copy()
    last = visible_count - 1
    if last < 2 or hazards[last] * risk < 1:
        return baseline
    half_time = max(np.interp(hazards[last] / 2, hazards, edges), _MIN_WIDTH)
    shape = np.log(2) / np.log(edges[last] / half_time)
    if shape > _MAX_SHAPE:
        return baseline
    growth = np.exp(np.minimum(shape * np.log(edges[last:] / edges[last]), np.log(1 + mean_limit)))
    hazards[last:] = hazards[last] * growth
    return baseline._replace(hazards=np.maximum(np.diff(hazards, prepend=0), MIN_HAZARD).cumsum())


def adapt_periods(design: Design, baseline: Baseline, events: Array, turnovers: Array) -> Baseline:
    """Return baseline with its costliest periods split, and its cheapest neighbors merged.

    A period's cost bounds its bias: its `events`, times the share of the risk set that leaves in it
    (`turnovers`). Unlike quantiles, this keeps the edge between a cluster and an empty interval.
    """
    step, old_edges = baseline.time_step, _round_edges(design, baseline.edges, baseline.time_step)
    widths = np.diff(old_edges, prepend=0)
    periods = np.array([widths, events, turnovers])[:, widths > 0]
    ends, part_counts = old_edges[widths > 0], np.ones(periods.shape[1], int)
    while True:
        costs = _compute_costs(periods, part_counts, step)
        gains = costs - _compute_costs(periods, part_counts + 1, step)
        if gains[split_index := int(gains.argmax())] <= 0:
            break
        new_counts = part_counts + (np.arange(ends.size) == split_index)
        if new_counts.sum() > LAST_PERIOD:
            merged = periods[:, :-1] + periods[:, 1:]
            misplaced_events = np.abs(periods[1, 1:] - merged[1] * periods[0, 1:] / merged[0])
            losses = _compute_costs(merged, 1, step) - costs[:-1] - costs[1:]
            losses += _MISPLACED_EVENT_COST * misplaced_events * merged[2]
            losses[new_counts[:-1] + new_counts[1:] > 2] = np.inf
            if not gains[split_index] > _MIN_GAIN_RATIO * losses.min(initial=np.inf):
                break
            index = losses.argmin()
            periods[:, index + 1] = merged[:, index]
            periods, ends = np.delete(periods, index, 1), np.delete(ends, index)
            new_counts = np.delete(new_counts, index)
        part_counts = new_counts
    starts = np.append(0, ends[:-1])
    edges = np.concatenate(list(map(_split_period, starts, ends, part_counts)))
    edges = np.unique(_round_edges(design, edges, step))
    overlaps = compute_overlaps(edges, old_edges)
    increments = np.maximum(overlaps @ baseline.increments, MIN_HAZARD)
    tie_shares = overlaps @ baseline.tie_shares / overlaps.sum(1)
    return Baseline(edges, increments.cumsum(), tie_shares, step)


def _split_period(start: float, end: float, part_count: int) -> Array:
    """Return the edges of equal parts, on a log scale if the period spans orders of magnitude."""
    if 0 < start < end / 8:
        return np.geomspace(start, end, part_count + 1)
    return np.linspace(start, end, part_count + 1)


def _compute_costs(periods: Array, part_counts: NDArray[np.int_] | int, step: float) -> Array:
    widths, events, turnovers = periods
    is_divisible = widths / part_counts > step + _MIN_WIDTH
    return np.where(is_divisible, events * turnovers / part_counts**2, 0)


def _round_edges(design: Design, edges: Array, step: float) -> Array:
    """Round inner edges down to whole times if step > 0. No whole time changes its period."""
    if not step:
        return edges
    assert design.formula.time
    low, _ = design.get_range(design.formula.time)
    rounded = np.maximum((np.floor(low + edges / step + 1e-3) - low) * step, 0)
    return np.where(np.maximum(edges, rounded) > EDGE_UNITS - _MIN_WIDTH, EDGE_UNITS, rounded)


def compute_overlaps(edges: Array, old_edges: Array) -> Array:
    """Return the share of each old period (column) that lies in each new period (row)."""
    lengths = np.diff(np.clip(edges[:, None], old_edges[:-1], old_edges[1:]), axis=0)
    overlaps = np.pad(lengths / np.maximum(np.diff(old_edges), 1e-300), (1, 0))
    overlaps[0, 0] = 1
    return overlaps
