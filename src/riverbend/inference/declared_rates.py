"""Widens the interval of a declared rate for events that cluster in patients."""

import functools
import math
from collections.abc import Callable, Sequence

from riverbend.inference.cells import Cell, NoisedTable, get_analysis, sum_column
from riverbend.inference.intervals import Interval
from riverbend.model.analyses import (
    EVENT_YEARS,
    EVENTS,
    EVENTS_SQUARED,
    PERSON_YEARS,
    YEARS_SQUARED,
    Rate,
)


def list_product_columns(result: NoisedTable) -> list[str]:
    """Return the columns of a declared rate that bind_rate reads beside its totals."""
    return [name for name in (EVENTS_SQUARED, EVENT_YEARS, YEARS_SQUARED) if name in result.columns]


def bind_rate(
    result: NoisedTable, cells: Sequence[Cell], bound_rate: Callable[..., Interval]
) -> Callable[[float], Interval]:
    """Return the interval of the rate in cells as a function of z. bound_rate gives Poisson's."""
    if not isinstance(get_analysis(result), Rate):
        return bound_rate
    return functools.partial(bound_rate, dispersion=_estimate_dispersion(result, cells))


def _estimate_dispersion(result: NoisedTable, cells: Sequence[Cell]) -> float:
    """Return the sandwich variance of the events in cells, over that of a Poisson count.

    It is at least 1, and includes one deviation of its noise.
    """
    events, years = sum_column(cells, EVENTS), sum_column(cells, PERSON_YEARS)
    count = max(events.value, math.sqrt(events.variance), 1)
    rate = count / max(years.value, math.sqrt(years.variance), 1e-9)
    # The sum over patients of (events - rate * years)**2. One event is its own square.
    factors = {EVENTS_SQUARED: 1.0, EVENT_YEARS: -2 * rate, YEARS_SQUARED: rate**2}
    terms = [(factors[name], sum_column(cells, name)) for name in list_product_columns(result)]
    variance = 0 if EVENTS_SQUARED in result.columns else count
    variance += sum(factor * total.value for factor, total in terms)
    variance += math.sqrt(sum(factor**2 * total.variance for factor, total in terms))
    # Cauchy-Schwarz bounds the missing products of a patient's rows in different cells.
    origin = cells[0].origins[PERSON_YEARS]
    row_limit = origin.table.components[origin.measure.component_indexes[0]].max_contributions
    return max(variance / count, 1) * min(row_limit, len(cells))
