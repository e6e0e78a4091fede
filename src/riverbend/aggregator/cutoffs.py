"""The noised counts of the patients whom a statistic's limits affected, and their notices."""

from collections.abc import Mapping, Sequence

import msgspec

from riverbend.aggregator.lineage import list_extreme_columns, list_presence_columns
from riverbend.aggregator.margins import Epsilons, TotalNoise, compute_total_noises, list_epsilons
from riverbend.model.release import CutoffCause, ReleaseSpec
from riverbend.model.statistic import Statistic
from riverbend.privacy.sensitivity import compute_omission_scale

VERSION_1_NOTICE = (
    "This request was written for Riverbend 0.1, which does not count the patients whom "
    "max_rows_per_patient, [bounds] or the join limit cut off, so any value may be biased, far "
    "beyond its interval. The intervals also leave out rounding, overflow and the errors of 0.1's "
    "SQL compiler. To correct this, use `riverbend request resubmit`."
)
VERSION_2_NOTICE = (
    "This request keeps the rules of Riverbend 0.2, under which its SQL can give another result "
    "than DuckDB, beyond its intervals. To correct this, use `riverbend request resubmit`."
)
# The probability that noise alone makes a result state that it is biased.
_FALSE_DETECTION_RATE = 1e-4
# The same for each test of the omitted patients, whose notice asks for a report to the operators.
_FALSE_OMISSION_RATE = 1e-8
# The effect of each cause on a patient, and its remedy.
_EXPLANATIONS: dict[CutoffCause, tuple[str, str]] = {
    "rows": ("their other rows were cut off", "Raise max_rows_per_patient"),
    "groups": ("their other groups were cut off", "Raise max_rows_per_patient"),
    "clamping": ("it was cut off at that range", "Widen [bounds]"),
    "rounding": ("its other digits were cut off", "Narrow [bounds], or lower max_rows_per_patient"),
    "keys": ("those rows were cut off from totals and ranks over the groups", "Extend [keys]"),
    "join": (
        "all their rows were cut off",
        "Filter or aggregate before joining, use EXISTS, or use fewer costly functions",
    ),
}
_CLIPPING_EXPLANATION = (
    "their rows were cut off or scaled down",
    "Raise max_row_norm or max_rows_per_patient",
)


class CutoffCount(msgspec.Struct, frozen=True, omit_defaults=True):
    """About `patient_count` patients have what `description` says, which biases `columns`.

    `low` and `high` are the ends of the count's 95% noise interval. None of the three is negative.
    `is_detected` says that noise cannot explain the count. A positive `low` does not prove that:
    noise alone gives one to 2.5% of counts.
    """

    cause: CutoffCause
    description: str
    columns: tuple[str, ...]
    patient_count: int
    low: int
    high: int
    is_detected: bool
    # Whether the cause "rows" includes max_row_norm.
    is_clipped: bool = False

    def describe_count(self) -> str:
        """Return the count, its effect and, if its interval excludes 0, the remedy."""
        subject = ", ".join(self.columns) or "The choice and order of rows"
        effect, remedy = _CLIPPING_EXPLANATION if self.is_clipped else _EXPLANATIONS[self.cause]
        interval = f"95% noise interval {self.low:,} to {self.high:,}"
        if self.is_detected:
            return (
                f"{subject}: biased. About {self.patient_count:,} patients ({interval}) have "
                f"{self.description}, and {effect}. {remedy}."
            )
        if self.low > 0:
            return (
                f"{subject}: may be biased. About {self.patient_count:,} patients ({interval}) may "
                f"have {self.description}; if so, {effect}. Noise alone sometimes gives such a "
                f"count. If it recurs, {remedy[0].lower()}{remedy[1:]}."
            )
        return (
            f"{subject}: up to {self.high:,} patients ({interval}) may have {self.description}; "
            f"if so, {effect}."
        )


def combine_cutoff_counts(
    release: ReleaseSpec, partials: Sequence[Sequence[int]], epsilons: Epsilons
) -> list[CutoffCount]:
    """Return the cut-off counts of partials, added up."""
    components = release.cutoff_components
    if not components or not partials:
        return []
    noises, counts = compute_total_noises(release, list_epsilons(epsilons, len(partials)))[-1], []
    has_norm = any(item.max_norm for table in release.tables for item in table.components)
    detection_tail = _FALSE_DETECTION_RATE / len(components)
    for index, component in enumerate(components, -len(components)):
        assert component.cutoff_cause is not None
        total = sum(partial[index] for partial in partials)
        margin = noises[index].compute_margin()
        # A total far below 0 must not read as a proof that no patient is affected.
        estimate = max(total, 0)
        # A release names only the columns that derive from a measure.
        names = *component.affected_columns, *list_presence_columns(release, component.cutoff_cause)
        fields = component.cutoff_cause, component.label, tuple(dict.fromkeys(names))
        interval = max(total - margin, 0), estimate + margin
        is_detected = total > noises[index].compute_threshold(detection_tail)
        is_clipped = has_norm and component.cutoff_cause == "rows"
        counts.append(CutoffCount(*fields, estimate, *interval, is_detected, is_clipped))
    return counts


def list_version_notices(statistic: Statistic) -> list[str]:
    """Return the notice of a statistic that keeps the SQL rules of an earlier release."""
    if statistic.is_version_1:
        return [VERSION_1_NOTICE]
    return [VERSION_2_NOTICE] if statistic.is_before_version_3 else []


def list_text_notices(
    rows: Sequence[Mapping[str, object]], intervals: Sequence[Mapping[str, object]]
) -> list[str]:
    """Return a notice if a result has text that derives from noised values and has no interval."""
    names = dict.fromkeys(
        name
        for row, row_intervals in zip(rows, intervals, strict=True)
        for name, interval in row_intervals.items()
        if interval is None and isinstance(row[name], str)
    )
    notice = "text made from noised numbers, without an interval. Select those numbers too."
    return [f"{', '.join(names)}: {notice}"] if names else []


def list_extreme_notices(release: ReleaseSpec) -> list[str]:
    """Return a notice if a result has MIN, MAX or COUNT(DISTINCT) of values that noise can hide."""
    notice = (
        "biased if some values are rare, since noise hides them. A maximum or a distinct count is "
        "then too low, and a minimum too high. The interval covers those values, so report it."
    )
    return [f"{', '.join(names)}: {notice}"] if (names := list_extreme_columns(release)) else []


def list_omission_notices(
    release: ReleaseSpec, omitted_counts: Mapping[str, int | None], epsilons: Epsilons
) -> list[str]:
    """Return a notice if noise cannot explain the total of omitted_counts, or one owner's."""
    counts = {owner: count for owner, count in omitted_counts.items() if count is not None}
    if not counts:
        return []
    by_owner = dict(zip(omitted_counts, list_epsilons(epsilons, len(omitted_counts)), strict=True))
    scales = {item: compute_omission_scale(release, item) for item in set(by_owner.values())}

    def compute_threshold(*items: int) -> float:
        noise = TotalNoise.from_scales(release.is_gaussian, [scales[item] for item in items])
        return noise.compute_threshold(_FALSE_OMISSION_RATE)

    thresholds = {epsilon: compute_threshold(epsilon) for epsilon in scales}
    owners = [owner for owner, count in counts.items() if count > thresholds[by_owner[owner]]]
    if (total := sum(counts.values())) <= compute_threshold(*(by_owner[name] for name in counts)):
        if not owners:
            return []
        total = sum(counts[owner] for owner in owners)
    subject = f", above all of {', '.join(owners)}" if owners else ""
    return [
        f"Any value may be biased: an error in Riverbend left out about {total:,} patients"
        f"{subject}. Report this SQL to the operators, whose logs name the error."
    ]


def list_cutoff_notices(counts: Sequence[CutoffCount]) -> list[str]:
    """Return the sentences that go with every form of a result, the detected counts first."""
    # Each grouping set has its own count of one limit. The largest one stands for all.
    groups: dict[tuple[object, ...], list[CutoffCount]] = {}
    for count in counts:
        groups.setdefault((count.cause, count.description, count.columns), []).append(count)
    largest = [max(group, key=lambda item: (item.low, item.high)) for group in groups.values()]
    largest.sort(key=lambda item: not item.is_detected)
    return [item.describe_count() for item in largest]
