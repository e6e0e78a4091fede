"""Builds releases directly, for tests that need no SQL."""

from riverbend.model.expressions import INTEGER, Column
from riverbend.model.relations import Scan
from riverbend.model.release import CellTable, Component, Key, Measure, OutputColumn, ReleaseSpec

COUNT = Component("count", "COUNT(*)", max_contributions=1)
COUNT_MEASURE = Measure("n", "count", (0,), INTEGER)


def build_release(components=(COUNT,), measures=(COUNT_MEASURE,), cell_count=1):
    """Return a release of one table whose output is its key `cell` and its measures."""
    key = Key("cell", INTEGER, tuple(range(cell_count)))
    columns = tuple(Column(item.name, item.type) for item in (key, *measures))
    return ReleaseSpec(
        tables=(CellTable((key,), tuple(components), tuple(measures)),),
        output=Scan(columns, tuple(column.name for column in columns)),
        columns=tuple(OutputColumn(item.name, item, item.name != "cell") for item in columns),
        order_by=(),
    )
