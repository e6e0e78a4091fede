"""The margins of a release's output columns: from public values, or relative to a result."""

import bisect
import math
from collections.abc import Container, Mapping, Sequence
from typing import Any, NamedTuple

from riverbend.aggregator.join_bounds import find_full_left_join
from riverbend.aggregator.margins import TAIL_PROBABILITY, Epsilons, compute_total_noises
from riverbend.aggregator.selection_keys import (
    find_subquery_rows,
    has_identified_rows,
    has_optional_cells,
)
from riverbend.aggregator.totals import Totals, add_partials
from riverbend.model.epsilon import MAX_EPSILON_UNITS
from riverbend.model.expressions import Column, Expression, get_column_names
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    get_columns,
    get_inputs,
    list_column_sources,
    walk_relation,
)
from riverbend.model.release import ReleaseSpec

# A relative margin holds in the largest groups, which together have this share of the total.
COVERED_SHARE = 0.9

# The index of a table, and that of one of its components.
_ComponentId = tuple[int, int]


def find_total_columns(
    release: ReleaseSpec, uncertain_join_ids: Container[int] = ()
) -> dict[str, list[_ComponentId]]:
    """Return the output columns that are a cell's count or sum in each row, with their components.

    Only their margins do not depend on the data. The right side of an uncertain join has none.
    """

    def trace_totals(node: Relation) -> dict[Expression, set[_ComponentId]]:
        if isinstance(node, Scan):
            measures = {item.name: item for item in release.tables[node.table_index].measures}
            return {
                column: {(node.table_index, measures[name].component_indexes[0])}
                for column, name in zip(node.columns, node.sources, strict=True)
                if name in measures and measures[name].function in ("count", "sum")
            }
        inputs = get_inputs(node)[: 1 if id(node) in uncertain_join_ids else None]
        totals = {column: ids for item in inputs for column, ids in trace_totals(item).items()}
        sources: Mapping[Expression, Sequence[Expression]] = {}
        if isinstance(node, Project):
            sources = {item.output: [item.expression] for item in node.definitions}
        elif isinstance(node, UnionAll):
            sources = dict(zip(node.columns, zip(*node.sources, strict=True), strict=True))
        elif find_subquery_rows(node):
            sources = _map_copied_columns(node)
        return ({} if isinstance(node, Group | UnionAll) else totals) | {
            column: set().union(*(totals[item] for item in items))
            for column, items in sources.items()
            if all(item in totals for item in items)
        }

    totals = trace_totals(release.output)
    return {
        item.name: sorted(totals[item.source]) for item in release.columns if item.source in totals
    }


def _map_copied_columns(group: Relation) -> dict[Expression, list[Expression]]:
    """Return the source of each column that a subquery's group copies from its outer row."""
    assert isinstance(group, Group) and isinstance(group.input, Join)
    columns = set(get_columns(group.input.left))
    return {
        item.output: [item.argument]
        for item in group.aggregates
        if item.function == "first" and item.condition is None
        if isinstance(item.argument, Column) and item.argument in columns
    }


class _Selection(NamedTuple):
    """Upper bounds on a relation's rows, and on the candidates from which noise selects each."""

    row_count: int
    candidate_count: int = 1
    # Whether one of its last filters depends on noise. Consecutive filters select together.
    is_filtered: bool = False

    @property
    def total_candidate_count(self) -> int:
        """The candidates of each row, including those of the last filters."""
        return self.candidate_count * (self.row_count if self.is_filtered else 1)


def _count_candidates(release: ReleaseSpec) -> int | None:
    """Return an upper bound on 1 / Table.selected_share for the rows of any result.

    It is None if the result does not identify those rows, whose intervals then depend on the data.
    """
    noised_names: set[str] = set()
    selections: list[Relation] = []
    uncertain_join_ids: set[int] = set()
    full_joins: list[Join] = []

    def bound_selection(node: Relation) -> _Selection:
        if isinstance(node, Scan):
            table = release.tables[node.table_index]
            key_names = {key.name for key in table.keys}
            pairs = zip(node.columns, node.sources, strict=True)
            noised_names.update(column.name for column, source in pairs if source not in key_names)
            return _Selection(table.cell_count)
        if isinstance(node, Values):
            return _Selection(max(len(node.rows), 1))
        left = find_subquery_rows(node)
        inputs = list(map(bound_selection, [left] if left else get_inputs(node)))
        for column, sources in list_column_sources(node):
            if noised_names & get_column_names(*sources):
                noised_names.add(column.name)
        # Noise hides which cells are empty, and so can change any aggregate or window.
        functions = (*getattr(node, "aggregates", ()), *getattr(node, "functions", ()))
        copies = _map_copied_columns(node) if left else {}
        noised_names.update(item.output.name for item in functions if item.output not in copies)
        row_counts = [item.row_count for item in inputs]
        candidate_counts = [item.total_candidate_count for item in inputs]
        match node:
            case UnionAll():
                # A key can move between two branches that noise selects. A join can also take
                # the key of another branch's cell that may be empty.
                selected = [b for b, n in zip(node.inputs, candidate_counts, strict=True) if n > 1]
                has_join = any(isinstance(r, Join) for b in selected for r in walk_relation(b))
                has_join |= has_optional_cells(node)
                selections.extend([node] * (len(selected) > 1 or has_join))
                full_joins.extend(filter(None, [find_full_left_join(release, node)]))
                return _Selection(sum(row_counts), max(candidate_counts))
            case Join():
                is_noised = bool(noised_names & get_column_names(node.condition))
                selections.extend([node] * is_noised)
                if node.kind == "left" and (is_noised or candidate_counts[1] > 1):
                    # An uncertain match has the bounds of all rows that it could be.
                    uncertain_join_ids.add(id(node))
                return _Selection(math.prod(row_counts), math.prod(candidate_counts), is_noised)
            case Group():
                return _Selection(row_counts[0] if node.keys else 1, candidate_counts[0])
            case Filter() if noised_names & get_column_names(node.condition):
                selections.append(node)
                return inputs[0]._replace(is_filtered=True)
        return inputs[0]

    count = bound_selection(release.output).total_candidate_count
    if find_total_columns(release, uncertain_join_ids).keys() != find_total_columns(release).keys():
        return None
    return count if not full_joins and has_identified_rows(release, selections) else None


class PublicMargins:
    """The 95% noise margins of a release's counts and sums, if owner_count hospitals contribute.

    Where noised values select the rows, they are the widest margins that a result can have. If it
    does not show the keys of those rows, no column has one.
    """

    def __init__(self, release: ReleaseSpec, owner_count: int) -> None:
        self._release = release
        self._owner_count = owner_count
        candidate_count = _count_candidates(release)
        self._components = find_total_columns(release) if candidate_count else {}
        self._tail = TAIL_PROBABILITY / (candidate_count or 1)
        self.column_names = list(self._components)

    def compute_margins(self, epsilon: int) -> dict[str, float]:
        """Return each column's margin in its own unit. epsilon is in units of 1e-9."""
        noises = compute_total_noises(self._release, [epsilon])

        def compute_margin(table_index: int, index: int) -> float:
            noise = noises[table_index][index].sum_copies(self._owner_count)
            margin = noise.compute_margin(self._tail)
            scale = self._release.tables[table_index].components[index].scale
            return float(f"{margin}e{-scale}")

        return {
            name: max(compute_margin(*item) for item in items)
            for name, items in self._components.items()
        }

    def find_least_epsilon(self, targets: Mapping[str, float]) -> int:
        """Return the least epsilon at which no column's margin exceeds its target."""

        def is_sufficient(epsilon: int) -> bool:
            margins = self.compute_margins(epsilon)
            return all(margins[name] <= target for name, target in targets.items())

        return bisect.bisect_left(range(MAX_EPSILON_UNITS), True, lo=1, key=is_sufficient)


def list_numeric_columns(release: ReleaseSpec) -> list[str]:
    """Return the output columns that can have a relative margin."""
    return [
        column.name
        for column in release.columns
        if column.is_noised and column.source.type.kind in ("integer", "decimal", "double")
    ]


def measure_relative_margins(
    release: ReleaseSpec,
    partials: Sequence[Sequence[int]],
    epsilons: Epsilons,
    rows: Sequence[Mapping[str, Any]],
    noise_intervals: Sequence[Mapping[str, Any]],
) -> dict[str, float]:
    """Return each numeric column's largest margin over value, in groups with COVERED_SHARE.

    It is infinite if too much of the total is in groups that noise hides. A column without
    intervals, such as a rank, is omitted. rows and noise_intervals are the result of partials.
    """
    totals, total_names = add_partials(release, partials, epsilons), find_total_columns(release)
    margins = {}
    for name in list_numeric_columns(release):
        sizes = [
            _measure_size(row[name], *intervals[name])
            for row, intervals in zip(rows, noise_intervals, strict=True)
            if intervals.get(name)
        ]
        if rows and not sizes:
            continue
        visible_sizes, hidden_share = _split_sizes(totals, sizes)
        # Only counts and sums add up over the groups that noise hides.
        if name not in total_names and len(visible_sizes) < len(sizes):
            hidden_share = _estimate_hidden_row_share(totals)
        margins[name] = _find_covered_margin(visible_sizes, hidden_share)
    return margins


def _measure_size(value: float | None, low: float, high: float) -> float:
    """Return value in units of its margin. For a mean too, that grows with the group's rows."""
    if value is None:
        return 0
    margin = max(value - low, high - value)
    return value / margin if margin else math.inf


def _split_sizes(totals: Totals, sizes: Sequence[float]) -> tuple[list[float], float]:
    """Return the magnitudes that noise cannot explain, and an upper bound on the others' share."""
    noise = totals.get_heaviest_noise()
    tail = TAIL_PROBABILITY / max(len(sizes), 1)
    threshold = noise.compute_unit_margin(tail) / noise.compute_unit_margin()
    visible_sizes = [abs(size) for size in sizes if abs(size) > threshold]
    hidden_sizes = [size for size in sizes if abs(size) <= threshold]
    hidden_total = abs(sum(hidden_sizes)) + math.sqrt(len(hidden_sizes))
    if not hidden_sizes:
        return visible_sizes, 0
    return visible_sizes, hidden_total / (hidden_total + sum(visible_sizes))


def _estimate_hidden_row_share(totals: Totals) -> float:
    """Return the largest share of a table's rows that is in cells whose count noise can explain."""
    shares = [0.0]
    for table_index, table in enumerate(totals.release.aggregate_tables):
        all_sizes = []
        for index, component in enumerate(table.components):
            if component.kind in ("count", "patient_count", "histogram"):
                values, step = totals.values[totals.spans[table_index][index]], component.bin_count
                margin = totals.noises[table_index][index].sum_copies(step).compute_margin() or 0.5
                starts = range(0, len(values), step)
                all_sizes.append([sum(values[start : start + step]) / margin for start in starts])
        shares.append(_split_sizes(totals, max(all_sizes, key=sum, default=[]))[1])
    return max(shares)


def _find_covered_margin(visible_sizes: Sequence[float], hidden_share: float) -> float:
    sizes = sorted(filter(math.isfinite, visible_sizes), reverse=True)
    if visible_sizes and not sizes:
        return 0.0
    remainder = COVERED_SHARE * sum(sizes)
    for size in sizes:
        if (remainder := remainder - size * (1 - hidden_share)) <= 0:
            return 1 / size
    return math.inf
