"""Reads an estimator's inputs from a result: noised values, each with the variance of its noise."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol

from riverbend.aggregator.cutoffs import CutoffCount
from riverbend.aggregator.totals import Totals
from riverbend.inference.estimates import Z_95
from riverbend.inference.lineage import (
    Origin,
    OriginPlan,
    ScannedMeasure,
    has_noised_condition,
    trace_measures,
)
from riverbend.model.analyses import Analysis
from riverbend.model.relations import Group, walk_relation
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import ParameterValue
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.views.results import Caveats

Columns = str | Sequence[str] | None
ColumnKind = Literal["patients", "total", "mean", "key", "any"]
HOSPITAL, ALL_HOSPITALS = "hospital", "all"
# Noise alone does not raise a count by this many of its deviations.
MIN_DETECTION_DEVIATIONS = 6
NOISED_SELECTION_MESSAGE = (
    "sql selects rows by their noised values, which biases every estimate; remove that "
    "HAVING, QUALIFY, WHERE or LIMIT, and select from the estimates instead"
)
_REQUIREMENTS = {
    "patients": "count each patient at most once in a row, as COUNT(DISTINCT patient_id) does, or "
    "COUNT(*) and COUNT_IF over one row per patient",
    "total": "be a plain SUM or COUNT",
    "mean": "be a plain AVG over one row per patient",
    "key": "be a group key",
}
_REGROUPING_ADVICE = (
    ". It cannot be a sum of released cells by a computed key. Select that key beside the cells "
    "without GROUP BY, since the estimator adds them up"
)


class NoisedTable(Protocol):
    """The result of a run or of a catalog's query."""

    columns: list[str]
    rows: list[dict[str, Any]]
    intervals: list[dict[str, Any]]
    noise_intervals: list[dict[str, Any]]
    cutoff_counts: list[CutoffCount]

    @property
    def release(self) -> ReleaseSpec: ...
    @property
    def caveats(self) -> Caveats: ...
    def list_plan_inputs(
        self, owner: str | None = None
    ) -> list[tuple[Totals, Mapping[str, ParameterValue]]]: ...


class Noised(NamedTuple):
    """A released value, and the variance of its noise.

    It is at least that of the normal noise with the same 95% interval, whose tails are lighter.
    """

    value: float
    variance: float


class Cell(NamedTuple):
    """A row of a result, its noise intervals, and the released cell behind each column."""

    row: Mapping[str, Any]
    intervals: Mapping[str, Any]
    origins: Mapping[str, Origin]

    def read_value(self, column: str) -> Noised:
        """Return a noised column. NULL is NaN."""
        low, high = self.intervals.get(column) or (-math.inf, math.inf)
        value = math.nan if self.row[column] is None else float(self.row[column])
        deviation = (high - low) / 2 / Z_95
        if (origin := self.origins.get(column)) and origin.measure.function in ("count", "sum"):
            # A margin is a whole number, which is 0 for small noise. Many such cells have noise.
            index = origin.measure.component_indexes[0]
            unit = 10.0 ** -origin.table.components[index].scale
            noise = origin.totals.noises[origin.table_index][index]
            deviation = max(deviation, noise.deviation * unit)
        return Noised(value, deviation**2)


def add_values(values: Iterable[Noised]) -> Noised:
    """Return the sum of values with independent noise."""
    return Noised(*map(sum, zip(Noised(0.0, 0.0), *values, strict=True)))


def sum_column(cells: Iterable[Cell], column: str) -> Noised:
    """Return the total of a count or a sum. A row that an outer join added has none."""
    return add_values(cell.read_value(column) for cell in cells if column in cell.origins)


def check_subset(cells: Sequence[Cell], events: str, total: str) -> None:
    """Refuse a count of `events` that exceeds `total` by more than noise can explain."""
    part, whole = sum_column(cells, events), sum_column(cells, total)
    margin = MIN_DETECTION_DEVIATIONS * math.sqrt(part.variance + whole.variance)
    # Very small noise can be a whole patient, which is many of its deviations.
    if part.value - whole.value > margin + 2:
        raise InvalidRequestError(
            f"events ({quote_value(events)}) must count a subset of total ({quote_value(total)}), "
            f"but has {part.value:,.0f} patients of {whole.value:,.0f}; check their order"
        )


def list_names(columns: Columns) -> list[str]:
    """Return an argument that names any number of columns as a list."""
    return [columns] if isinstance(columns, str) else list(columns or ())


def get_analysis(result: NoisedTable) -> Analysis | None:
    """Return what the request of result declares, if anything."""
    request = getattr(result, "request", None)
    return (request.draft.statistic.analysis or None) if request else None


def list_notices(result: NoisedTable) -> list[str]:
    """Return the exclusions and cut-offs of result."""
    return [*result.caveats.list_exclusions(), *result.caveats.cutoff_notices]


def check_columns(result: NoisedTable, kind: ColumnKind, *names: str) -> None:
    """Refuse a column whose noise or sampling error is not what an estimator assumes of kind."""
    for name in names:
        if name not in result.columns:
            raise InvalidRequestError(
                f"the result has no column {quote_value(name)}; it has {', '.join(result.columns)}"
            )
        if not has_column_kind(result.release, name, kind):
            has_groups = any(isinstance(n, Group) for n in walk_relation(result.release.output))
            advice = _REGROUPING_ADVICE if has_groups and kind in ("patients", "total") else ""
            raise InvalidRequestError(
                f"the column {quote_value(name)} must {_REQUIREMENTS[kind]}{advice}"
            )


def has_column_kind(release: ReleaseSpec, name: str, kind: ColumnKind) -> bool:
    """Return whether an estimator accepts the column `name` as one of kind."""
    column = {item.name: item for item in release.columns}.get(name)
    if not (column and column.is_noised):
        return kind in ("key", "any")
    measures = trace_measures(release, column.source)
    return kind == "any" or all(item and _has_kind(kind, item) for item in measures)


def _has_kind(kind: ColumnKind, item: ScannedMeasure) -> bool:
    measure, component = item.measure, item.component
    is_single = component.kind == "patient_count" or component.max_contributions == 1
    if measure.function == "mean":
        return kind == "mean" and is_single
    is_count = (component.lower, component.upper, component.scale) == (0, 1, 0)
    is_valid = kind == "total" or (kind == "patients" and is_count and is_single)
    return is_valid and measure.function in ("count", "sum")


def split_cells(cells: Iterable[Cell], keys: Sequence[str]) -> dict[tuple[Any, ...], list[Cell]]:
    """Return cells by their values of keys, in the order of the result."""
    groups: dict[tuple[Any, ...], list[Cell]] = {}
    for cell in cells:
        groups.setdefault(tuple(cell.row[key] for key in keys), []).append(cell)
    return groups


def read_groups(
    result: NoisedTable,
    by: Columns,
    by_hospital: bool,
    counts: Sequence[str],
    inner_keys: Sequence[str] = (),
    other_columns: Sequence[str] = (),
    shares_patients: bool = False,
) -> tuple[list[str], list[tuple[dict[str, Any], list[Cell]]]]:
    """Return the keys of an estimator's rows, and their values with the cells of each group.

    An estimator separates a group's cells by inner_keys, and adds up its `counts` of patients over
    any other key. other_columns are the sums and means that it also reads. In a group, the values
    of each of those columns must be distinct cells of one aggregation, which no noised value has
    selected. A patient must be in one cell or, with shares_patients, in one for each of inner_keys.
    """
    keys = list_names(by)
    check_columns(result, "key", *keys, *inner_keys)
    check_columns(result, "patients", *counts)
    if reserved := {"estimate", "low", "high", "p_value"}.intersection([*keys, *inner_keys]):
        raise InvalidRequestError(f"a key cannot have the name {min(reserved)}; rename it in sql")
    if has_noised_condition(result.release):
        raise InvalidRequestError(NOISED_SELECTION_MESSAGE)
    if not result.rows:
        raise InvalidRequestError("the result has no rows")
    plan = OriginPlan(result.release, [*counts, *other_columns])
    cells = _read_cells(result, plan, result.rows, result.noise_intervals)
    for group in split_cells(cells, keys).values():
        for name in (*counts, *other_columns):
            _check_origins(group, name)
        for part in split_cells(group, inner_keys if shares_patients else ()).values():
            _check_disjoint_patients(part, counts, inner_keys)
    if by_hospital:
        cells, keys = _add_hospital_cells(result, plan, cells), [HOSPITAL, *keys]
    groups = split_cells(cells, keys).items()
    return keys, [(dict(zip(keys, values, strict=True)), group) for values, group in groups]


def _read_cells(
    result: NoisedTable,
    plan: OriginPlan,
    rows: Sequence[Mapping[str, Any]],
    intervals: Sequence[Mapping[str, Any]],
    owner: str | None = None,
) -> list[Cell]:
    origins = (row for item in result.list_plan_inputs(owner) for row in plan.read_origins(*item))
    return [Cell(*items) for items in zip(rows, intervals, origins, strict=True)]


def _check_origins(cells: Sequence[Cell], name: str) -> None:
    origins = [cell.origins[name] for cell in cells if name in cell.origins]
    if len({(item.table_index, item.measure) for item in origins}) > 1:
        raise InvalidRequestError(
            f"the values of {quote_value(name)} come from several aggregations, as with ROLLUP or "
            "UNION ALL, so they can count the same patients, and cannot be added up or compared; "
            "compute them with one plain GROUP BY, or name the key that separates them in `by`"
        )
    if len({item.cell_id for item in origins}) < len(origins):
        raise InvalidRequestError(
            f"sql repeats a value of {quote_value(name)} in several rows, so they cannot be added "
            "up or compared; name the key that separates them in `by`, or join before GROUP BY"
        )


def _check_disjoint_patients(
    cells: Sequence[Cell], counts: Sequence[str], inner_keys: Sequence[str]
) -> None:
    for name in counts:
        origins = [cell.origins[name] for cell in cells if name in cell.origins]
        # A catalog's query by hospital has the totals of each.
        if len(origins) == len({item.totals for item in origins}):
            continue
        table, measure = origins[0].table, origins[0].measure
        if table.components[measure.component_indexes[0]].max_contributions == 1:
            continue
        if len(split_cells(cells, inner_keys)) < len(cells):
            raise InvalidRequestError(
                "a patient can be in several rows of the result, so they cannot be added up; "
                "name all of its other keys in `by`"
            )
        raise InvalidRequestError(
            f"a patient can be in several rows that differ in {' or '.join(inner_keys)}, so they "
            "are not independent; aggregate over one row per patient in sql"
        )


def _add_hospital_cells(result: Any, plan: OriginPlan, cells: list[Cell]) -> list[Cell]:
    if HOSPITAL in result.columns or not hasattr(result, "intervals_by_owner"):
        raise InvalidRequestError(f"by_hospital needs a run's result without a column {HOSPITAL}")
    tables = {
        name: _read_cells(result, plan, rows, result.intervals_by_owner[name], name)
        for name, rows in result.rows_by_owner.items()
    }
    return [
        cell._replace(row={HOSPITAL: name, **cell.row})
        for name, table in (*tables.items(), (ALL_HOSPITALS, cells))
        for cell in table
    ]
