"""Finds the columns of an output plan that derive from certain measures or aggregates."""

from collections.abc import Iterable, Iterator

from riverbend.model.expressions import get_column_names
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Relation,
    Window,
    WindowFunction,
    list_column_sources,
    list_scans,
    walk_relation,
)
from riverbend.model.release import CutoffCause, ReleaseSpec


def _find_derived_names(output: Relation, source_names: Iterable[str]) -> set[str]:
    """Return source_names, and the columns of output's operators whose values read one of them."""
    names = set(source_names)
    for node in reversed(list(walk_relation(output))) if names else ():
        for column, expressions in list_column_sources(node):
            if names & get_column_names(*expressions):
                names.add(column.name)
    return names


def list_extreme_columns(release: ReleaseSpec) -> list[str]:
    """Return the result's columns that derive from MIN, MAX or COUNT(DISTINCT) of cells' keys."""
    items = (item for item, _ in _list_key_aggregates(release))
    functions = "min", "max", "count_distinct"
    return _list_derived_columns(release, [item for item in items if item.function in functions])


def list_presence_columns(release: ReleaseSpec, cause: CutoffCause) -> list[str]:
    """Return the result's columns that aggregate the keys of cells which cause can leave empty."""

    def can_empty_cells(table_index: int) -> bool:
        table = release.tables[table_index]
        kinds = {"groups" if item.kind == "patient_count" else "rows" for item in table.components}
        return bool(table.keys) and cause in ("keys", "join", *kinds)

    items = [
        item
        for item, source in _list_key_aggregates(release)
        if any(can_empty_cells(scan.table_index) for scan in list_scans(source))
    ]
    return _list_derived_columns(release, items)


def _list_derived_columns(
    release: ReleaseSpec, items: Iterable[Aggregate | WindowFunction]
) -> list[str]:
    names = _find_derived_names(release.output, (item.output.name for item in items))
    return [column.name for column in release.columns if column.source.name in names]


def _list_key_aggregates(
    release: ReleaseSpec,
) -> Iterator[tuple[Aggregate | WindowFunction, Relation]]:
    """Yield each aggregate that depends only on which cells are empty, with its input."""
    for node in walk_relation(release.output) if release.has_value_tables else ():
        if not isinstance(node, Group | Window | Join):
            continue
        source = node.right if isinstance(node, Join) else node.input
        for item in node.functions if isinstance(node, Window) else node.aggregates:
            if (isinstance(item, WindowFunction) and item.is_positional) or not list_scans(source):
                continue
            tests = (part.condition for part in walk_relation(source) if type(part) is Filter)
            names = get_column_names(item.argument, item.condition, *tests)
            # A noised test, as in a percentile, selects the cells by their estimates.
            if not names & _find_derived_names(source, _list_measures(release, source)):
                yield item, source


def _list_measures(release: ReleaseSpec, relation: Relation) -> Iterator[str]:
    for scan in list_scans(relation):
        key_names = {key.name for key in release.tables[scan.table_index].keys}
        pairs = zip(scan.columns, scan.sources, strict=True)
        yield from (column.name for column, source in pairs if source not in key_names)
