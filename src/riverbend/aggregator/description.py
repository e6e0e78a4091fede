"""What a release discloses and how accurate it will be, from its public shape alone."""

import math
from decimal import Decimal

import msgspec

from riverbend.aggregator.margins import compute_margin
from riverbend.model.release import CellTable, Component, Measure, ReleaseSpec
from riverbend.model.scalars import format_scalar
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.system.text import format_count

REFERENCE_ROW_COUNT = 10_000


class ErrorEstimate(msgspec.Struct, frozen=True):
    """The expected 95% noise margin of one aggregate or output column, in each cell.

    The margin of a mean, variance or quantile is inversely proportional to the rows in the cell;
    it is given for at_row_count rows. An expression over aggregates has no margin before a run.
    """

    name: str
    margin: float | None
    at_row_count: int | None = None

    def describe_margin(self) -> str:
        """Return the margin in plain words."""
        if self.margin is None:
            return "depends on the data; a dry run shows an example"
        text = f"±{self.margin:,.0f}" if self.margin >= 100 else f"±{self.margin:.3g}"
        return f"{text} in a cell of {self.at_row_count:,} rows" if self.at_row_count else text


def estimate_errors(release: ReleaseSpec, epsilon: int, owner_count: int) -> list[ErrorEstimate]:
    """Return the margin of each aggregate, then an entry for each other noised output column."""
    output_names = [column.name for column in release.columns if column.is_noised]
    estimates = []
    for table, scales in zip(release.tables, compute_noise_scales(release, epsilon), strict=True):
        for measure in table.measures:
            index = measure.component_indexes[-1]
            component = table.components[index]
            name = measure.name
            if name not in output_names:
                name = _describe_measure(measure, component)
            margin = _estimate_margin(measure, component, scales[index], owner_count)
            is_sum = measure.function in ("count", "sum")
            estimates.append(ErrorEstimate(name, margin, None if is_sum else REFERENCE_ROW_COUNT))
    names = {estimate.name for estimate in estimates}
    return estimates + [ErrorEstimate(name, None) for name in output_names if name not in names]


def _estimate_margin(
    measure: Measure, component: Component, scale: float, owner_count: int
) -> float:
    """Assume that values are spread evenly over their bounds."""
    unit = 10.0**-component.scale
    margin = compute_margin(scale, owner_count * component.bin_count)
    match measure.function:
        case "count" | "sum":
            return margin * unit
        case "mean":
            return margin * unit / (2 * REFERENCE_ROW_COUNT)
        case "var_pop" | "var_samp":
            return margin * component.divisor * unit**2 / (4 * REFERENCE_ROW_COUNT)
    rank_margin = margin * math.sqrt(measure.fraction * (1 - measure.fraction))
    return min(rank_margin / REFERENCE_ROW_COUNT, 1) * (component.upper - component.lower) * unit


def _describe_measure(measure: Measure, component: Component) -> str:
    if measure.function in ("count", "sum"):
        return component.label
    if component.kind == "histogram":
        return f"{measure.fraction:g} quantile of {component.label}"
    return f"{'mean' if measure.function == 'mean' else 'variance'} of {component.label}"


def describe_release(release: ReleaseSpec) -> list[str]:
    """Return sentences that tell a data owner what one run releases from her dataset."""
    sentences = [
        f"Each run releases {format_count(release.value_count, 'number')} per dataset, "
        "with noise added, and no patient records."
    ]
    for table in release.tables:
        sentences += _describe_table(table)
    return sentences


def _describe_table(table: CellTable) -> list[str]:
    sentences = []
    if table.keys:
        keys = " and ".join(
            f"{key.name} ({format_count(len(key.values), 'value')})" for key in table.keys
        )
        sentences.append(
            f"Results are broken down by {keys}. "
            f"All {table.cell_count:,} groups are released, even empty ones."
        )
    return sentences + [_describe_component(component) for component in table.components]


def _describe_component(component: Component) -> str:
    if component.kind == "patient_count":
        groups = format_count(component.max_contributions, "group")
        return f"A count of patients: {component.label}. A patient counts in at most {groups}."
    limit = f"A patient contributes at most {format_count(component.max_contributions, 'row')}"
    if component.kind == "count":
        return f"A count: {component.label}. {limit}."
    subject = {
        "sum": "A total",
        "centered_sum": "A total for an average",
        "centered_square": "A total of squares for a variance",
        "histogram": f"A histogram of {component.bin_count:,} bins",
    }[component.kind]
    return f"{subject}: {component.label}. {limit}, each limited to {describe_range(component)}."


def describe_range(component: Component) -> str:
    """Return the range to which component's values are clamped, in their natural unit."""
    lower, upper = (
        format_scalar(Decimal(end).scaleb(-component.scale))
        for end in (component.lower, component.upper)
    )
    return f"the range {lower} to {upper}"
