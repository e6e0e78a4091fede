"""What a release discloses and how accurate it will be, from its public shape alone."""

import bisect
import math
from collections.abc import Sequence

import msgspec

from riverbend.aggregator.margins import compute_total_noises
from riverbend.model.release import CellTable, Component, Key, Measure, ReleaseSpec
from riverbend.system.text import format_count

REFERENCE_ROW_COUNT = 10_000
_MAX_LISTED_KEY_VALUES = 12


class ErrorEstimate(msgspec.Struct, frozen=True):
    """The expected 95% noise margin of one aggregate or output column, in each cell.

    The margin of a mean, variance or quantile is inversely proportional to the rows in the cell;
    it is given for at_row_count rows. An expression over aggregates has no margin before a run.
    A quantile's margin includes its bin, and assumes values spread evenly over their bounds.
    """

    name: str
    margin: float | None
    at_row_count: int | None = None
    # For a quantile, whatever the distribution: the noise in its level, and the width of its bins.
    percentile_margin: float | None = None
    bin_width: str | None = None

    def describe_margin(self) -> str:
        """Return the margin in plain words."""
        if self.margin is None:
            return "depends on the data; a dry run shows an example"
        if self.percentile_margin is not None:
            text = f"±{self.percentile_margin:.3g} percentiles"
            text += f" in a cell of {self.at_row_count:,} rows"
            return f"a bin width of {self.bin_width}, and {text}" if self.bin_width else text
        text = f"±{self.margin:,.0f}" if self.margin >= 100 else f"±{self.margin:.3g}"
        return f"{text} in a cell of {self.at_row_count:,} rows" if self.at_row_count else text


_OMISSION_SENTENCE = (
    "Each run releases one more noised number, at no further cost: the patients whom an error in "
    "Riverbend left out, normally none."
)
_GAUSSIAN_SENTENCE = (
    "The noise is Gaussian, so a run needs the zcdp accountant at every dataset, and costs a rho "
    "of half the square of its epsilon."
)


def estimate_errors(release: ReleaseSpec, epsilon: int, owner_count: int) -> list[ErrorEstimate]:
    """Return the margin of each aggregate, then an entry for each other noised output column."""
    output_names = [column.name for column in release.columns if column.is_noised]
    estimates = []
    table_noises = compute_total_noises(release, [epsilon] * owner_count)
    for table, noises in zip(release.tables, table_noises, strict=True):
        for measure in table.measures:
            index = measure.component_indexes[-1]
            component = table.components[index]
            name = measure.name
            if name not in output_names:
                name = _describe_measure(measure, component)
            margin = noises[index].sum_copies(component.bin_count).compute_margin()
            estimates.append(_estimate_error(name, measure, component, margin))
    names = {estimate.name for estimate in estimates}
    return estimates + [ErrorEstimate(name, None) for name in output_names if name not in names]


def _estimate_error(
    name: str, measure: Measure, component: Component, margin: int
) -> ErrorEstimate:
    """Return the error of measure, given the margin of the sum of a cell's values of component."""
    unit, row_count = 10.0**-component.scale, REFERENCE_ROW_COUNT
    match measure.function:
        case "count" | "sum":
            return ErrorEstimate(name, margin * unit)
        case "mean":
            mean_margin = margin / (2 * row_count) + component.rounding_margin
            return ErrorEstimate(name, mean_margin * unit, row_count)
        case "var_pop" | "var_samp":
            variance_margin = margin * component.divisor * unit**2 / (4 * row_count)
            return ErrorEstimate(name, variance_margin, row_count)
    share = min(margin * math.sqrt(measure.fraction * (1 - measure.fraction)) / row_count, 1)
    width, starts = component.upper - component.lower, component.bin_starts
    index = bisect.bisect_right(starts, component.lower + measure.fraction * width) - 1
    value_margin = (share * width + component.bin_ends[index] - starts[index]) * unit
    return ErrorEstimate(name, value_margin, row_count, 100 * share, _describe_bins(component))


def _describe_bins(component: Component) -> str | None:
    """Return the width of a histogram's bins, or None if each holds one value."""
    widths = [component.format_amount(component.divisor)] if component.divisor > 1 else []
    if component.octave_bins:
        widths.append(f"up to {100 / component.octave_bins:.2g}% of the value")
    return " or ".join(widths) or None


def _describe_measure(measure: Measure, component: Component) -> str:
    if measure.function in ("count", "sum"):
        return component.label
    if component.kind == "histogram":
        return f"{measure.fraction:g} quantile of {component.label}"
    return f"{'mean' if measure.function == 'mean' else 'variance'} of {component.label}"


def describe_release(release: ReleaseSpec, cohorts: Sequence[list[str]] = ()) -> list[str]:
    """Return sentences that tell a data owner what one run releases from her dataset.

    cohorts holds, for each table, the sentences that say which rows it counts.
    """
    sentences = [
        f"Each run releases {format_count(release.value_count, 'number')} per dataset, "
        "with noise added, and no patient records."
    ]
    for index, table in enumerate(release.aggregate_tables):
        sentences += (cohorts[index] if cohorts else []) + _describe_table(table)
    sentences.append(_OMISSION_SENTENCE)
    if release.is_gaussian:
        sentences.append(_GAUSSIAN_SENTENCE)
    return sentences + [
        f"A cut-off count: the patients with {component.label}. A patient counts once."
        for component in release.cutoff_components
    ]


def _describe_table(table: CellTable) -> list[str]:
    sentences = []
    if table.keys:
        keys = " and ".join(map(_describe_key, table.keys))
        sentences.append(
            f"Results are broken down by {keys}. "
            f"All {table.cell_count:,} groups are released, even empty ones."
        )
    return sentences + [_describe_component(component) for component in table.components]


def _describe_key(key: Key) -> str:
    """List few texts, since declared keys such as one diagnosis select the cohort too."""
    text = format_count(len(key.values), "value")
    if key.type.kind == "text" and len(key.values) <= _MAX_LISTED_KEY_VALUES:
        text += ": " + ", ".join("NULL" if item is None else repr(item) for item in key.values)
    return f"{key.name} ({text})"


def _describe_component(component: Component) -> str:
    if component.kind == "patient_count":
        groups = format_count(component.max_contributions, "group")
        return f"A count of patients: {component.label}. A patient counts in at most {groups}."
    limit = f"A patient contributes at most {format_count(component.max_contributions, 'row')}"
    limit += f", scaled down to {component.describe_norm()}" if component.max_norm else ""
    if component.kind == "count":
        return f"A count: {component.label}. {limit}."
    subject = {
        "sum": "A total",
        "centered_sum": "A total for an average",
        "centered_square": "A total of squares for a variance",
        "histogram": f"A histogram of {component.bin_count:,} bins",
    }[component.kind]
    return f"{subject}: {component.label}. {limit}, each limited to {component.describe_range()}."
