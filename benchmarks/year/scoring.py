"""When a run is useful.

In the cells that hold 90% of the total, its 95% margin plus its bias must be within 10% for counts,
sums, means and deviations, and 5 rank points for quantiles. For a mean, 10% is clamped to 0.2% to
2% of its range. The bias is the largest share of a total that tighter bounds cut off.
"""

import math

import numpy as np
from numpy.typing import NDArray

from riverbend.model.release import CellTable, Measure, ReleaseSpec

RELATIVE_MARGIN = 0.1
_RANK_MARGIN = 0.05
_NORMAL_QUANTILE = 1.96

Values = NDArray[np.int64]
_Cells = NDArray[np.float64]


def _split_cells(release: ReleaseSpec, values: Values) -> list[list[_Cells]]:
    """Return the total of each cell in released units, by table and then by component."""
    tables: list[list[_Cells]] = []
    end = 0
    for table in release.aggregate_tables:
        tables.append([])
        for component in table.components:
            start, end = end, end + table.cell_count * component.bin_count
            cells = values[start:end].reshape(table.cell_count, -1)
            tables[-1].append(cells.sum(1) / component.exact_unit)
    return tables


def _list_margins(table: CellTable, measure: Measure, cells: list[_Cells]) -> list[_Cells]:
    """Return the largest useful margin in each cell, for each component of measure."""
    indexes = measure.component_indexes
    sizes = np.abs(cells[indexes[0]])
    if measure.function in ("count", "sum"):
        return [RELATIVE_MARGIN * sizes]
    if measure.function.startswith("quantile"):
        return [2 * _RANK_MARGIN * sizes / math.sqrt(table.components[indexes[0]].bin_count)]
    component, counts = table.components[indexes[1]], np.maximum(sizes, 1)
    width, centered_mean = component.upper - component.lower, cells[indexes[1]] / counts
    gradients: list[_Cells | int]
    if measure.function == "mean":
        mean = np.abs(centered_mean + component.lower + component.upper) / 2
        margin = 2 * np.clip(RELATIVE_MARGIN * mean, 0.002 * width, 0.02 * width)
        gradients = [centered_mean, 1]
    else:
        divisor = table.components[indexes[2]].divisor
        square_mean = cells[indexes[2]] * divisor / counts
        margin = 2 * RELATIVE_MARGIN * np.maximum(square_mean + width**2 / 2 - centered_mean**2, 0)
        gradients = [2 * centered_mean**2 - square_mean, 2 * centered_mean, divisor]
    total_margin = margin * sizes / math.sqrt(len(gradients))
    return [total_margin / np.maximum(np.abs(gradient), 1e-9) for gradient in gradients]


def _find_weighted_decile(values: _Cells, weights: _Cells) -> float:
    order = np.argsort(values)
    totals = np.cumsum(weights[order])
    if not totals[-1]:
        return 0.0
    return float(values[order][np.searchsorted(totals, 0.1 * totals[-1], side="right")])


def compute_tolerances(release: ReleaseSpec, values: Values) -> _Cells:
    """Return the largest useful standard deviation of the noise of each aggregate component."""
    tolerances = []
    for table, cells in zip(release.aggregate_tables, _split_cells(release, values), strict=True):
        margins = [math.inf] * len(cells)
        for measure in table.measures:
            indexes = measure.component_indexes
            for index, margin in zip(indexes, _list_margins(table, measure, cells), strict=True):
                decile = _find_weighted_decile(margin, np.abs(cells[indexes[0]]))
                margins[index] = min(margins[index], decile)
        tolerances += margins
    return np.array(tolerances) / _NORMAL_QUANTILE


def sum_measures(release: ReleaseSpec, values: Values) -> _Cells:
    """Return the total of each count and sum, and the row count of each other measure."""
    return np.array(
        [
            cells[index].sum() / 10.0 ** table.components[index].scale
            for table, cells in zip(
                release.aggregate_tables, _split_cells(release, values), strict=True
            )
            for index in (measure.component_indexes[0] for measure in table.measures)
        ]
    )
