"""Reads a mean, a variance, their noise and the number of their values from a cell."""

import math
from typing import NamedTuple

from riverbend.inference.cells import Cell, Noised, NoisedTable, check_columns
from riverbend.inference.estimates import Z_95
from riverbend.inference.lineage import (
    Origin,
    ScannedMeasure,
    get_source,
    list_measures,
    trace_measures,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value


def check_deviation(result: NoisedTable, mean: str, deviation: str) -> None:
    """Refuse a column `deviation` that is not the STDDEV of the values that `mean` averages."""

    def identify_values(item: ScannedMeasure) -> tuple[object, ...]:
        # [bounds] can give AVG and STDDEV of one argument different components.
        count_index, sum_index = item.measure.component_indexes[:2]
        return item.scan, count_index, item.table.components[sum_index].label

    check_columns(result, "any", deviation)
    release = result.release
    variances = [
        identify_values(item) if item and item.measure.function.startswith("var_") else None
        for item in trace_measures(release, get_source(release, deviation), is_root=True)
    ]
    if variances != list(map(identify_values, list_measures(release, mean))):
        raise InvalidRequestError(
            f"the column {quote_value(deviation)} must be the STDDEV of the values that "
            f"{quote_value(mean)} averages, with the same FILTER and in the same SELECT"
        )


def _read_components(origin: Origin) -> list[Noised]:
    """Return the cell's total of each of the measure's components."""
    totals, cell_index = origin.totals, 0
    for key, value in zip(origin.table.keys, origin.key_values, strict=True):
        cell_index = cell_index * len(key.values) + key.values.index(value)
    spans, noises = totals.spans[origin.table_index], totals.noises[origin.table_index]
    return [
        Noised(
            totals.values[spans[i].start + cell_index],
            max(noises[i].compute_margin() / Z_95, noises[i].deviation) ** 2,
        )
        for i in origin.measure.component_indexes
    ]


def read_mean(cell: Cell, mean: str, deviation: str) -> tuple[Noised, Noised, Noised]:
    """Return the arguments of intervals.bound_mean.

    A result's interval of a mean is clipped to the bounds, so it does not show the noise.
    """
    value = cell.read_value(mean).value
    if (origin := cell.origins.get(mean)) is None or math.isnan(value):
        return Noised(math.nan, 0), Noised(math.nan, 0), Noised(0, 0)
    count, centered_sum = _read_components(origin)
    component = origin.table.components[origin.measure.component_indexes[1]]
    unit, width = 10.0**-component.scale, component.upper - component.lower
    ratio = min(abs(centered_sum.value / count.value), width)
    variance = (centered_sum.variance + ratio**2 * count.variance) / (2 * count.value) ** 2
    variance += (component.rounding_margin / Z_95) ** 2
    # Noise can clip a variance to 0, so it counts as at least one deviation of that noise.
    spread = cell.read_value(deviation).value
    _, high = cell.intervals.get(deviation) or (0, spread)
    spread = max(spread, math.sqrt(max(high**2 - spread**2, 0) / Z_95))
    return Noised(value, variance * unit**2), Noised(spread, 0), count


class Variance(NamedTuple):
    """A variance that noise may have made negative, and a bound on its sampling variance.

    That is sampling_unit times the true variance. It holds for any values within their bounds.
    """

    estimate: Noised
    sampling_unit: float


def read_variance(cell: Cell, deviation: str) -> Variance | None:
    """Return the square of the STDDEV column `deviation`, or None if noise hides its count."""
    if (origin := cell.origins.get(deviation)) is None or cell.row[deviation] is None:
        return None
    count, centered_sum, centered_square = _read_components(origin)
    component = origin.table.components[origin.measure.component_indexes[2]]
    width, divisor = component.upper - component.lower, component.divisor
    # All of these are in half units of the values, as Component defines them.
    mean, square = centered_sum.value / count.value, centered_square.value / count.value * divisor
    mean = min(max(mean, -width), width)
    value = square + width**2 // divisor // 2 * divisor - mean**2
    noise = divisor**2 * centered_square.variance + 4 * mean**2 * centered_sum.variance
    noise += (square - 2 * mean**2) ** 2 * count.variance
    noise = noise / count.value**2 + (divisor / Z_95) ** 2 * (divisor > 1)
    # The noise of the mean adds its variance to the mean's square, and varies that by itself too.
    mean_noise = (centered_sum.variance + mean**2 * count.variance) / count.value**2
    value, noise = value + mean_noise, noise + 2 * mean_noise**2
    noise += max(value, 0) * (4 * component.rounding_margin / Z_95) ** 2
    if origin.measure.function == "var_samp":
        value *= count.value / max(count.value - 1, 1)
    unit = (10.0**-component.scale / 2) ** 2
    sampling_unit = (width + abs(mean)) ** 2 / count.value * unit
    return Variance(Noised(value * unit, noise * unit**2), sampling_unit)
