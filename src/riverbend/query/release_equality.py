"""Compares a plan with an approved release, whatever the columns that neither of them reads."""

from collections.abc import Callable, Iterable
from typing import Any

import msgspec

from riverbend.model.expressions import Column
from riverbend.model.relations import list_scans
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.model.statistic import STATISTIC_VERSION, Statistic
from riverbend.query.plan import Plan
from riverbend.query.rewriting import Part
from riverbend.system.errors import InvalidRequestError, NeedsRevisionError


def has_same_release(plan: Plan, release: ReleaseSpec, columns_read: Iterable[str]) -> bool:
    """Return whether `plan` reads `columns_read`, in any order, and releases `release`."""
    has_same_columns = _reads_columns(plan, set(columns_read))
    # Without column_ranges, as before version 4, a result only keeps noise that is out of range.
    expected = plan.release
    if release.column_ranges is msgspec.UNSET:
        expected = msgspec.structs.replace(expected, column_ranges=msgspec.UNSET)
    # Without truncated_keys, the log-rank test refuses every declared key.
    if release.truncated_keys is msgspec.UNSET:
        expected = msgspec.structs.replace(expected, truncated_keys=msgspec.UNSET)
    return has_same_columns and renumber_columns(expected) == renumber_columns(release)


def compile_approved_plan(
    statistic: Statistic,
    release: ReleaseSpec,
    columns_read: Iterable[str],
    compile_plan: Callable[[], Plan],
) -> Plan:
    """Return compile_plan(), which compiles `statistic`, if a request with `release` may run it.

    Otherwise raise InvalidRequestError or, for an earlier statistic.version, NeedsRevisionError.
    """
    try:
        if statistic.is_before_version_3:
            raise InvalidRequestError("requests of Riverbend 0.1 and 0.2 no longer run")
        plan = compile_plan()
        if not has_same_release(plan, release, columns_read):
            raise InvalidRequestError(
                "the request's release does not follow from its SQL and schema"
            )
    except InvalidRequestError as error:
        if statistic.version == STATISTIC_VERSION:
            raise
        raise NeedsRevisionError(str(error)) from None
    return plan


def _reads_columns(plan: Plan, columns_read: set[str]) -> bool:
    plan_tables, approved_tables = (
        {name.partition(".")[0] for name in names if "." in name}
        for names in (plan.columns_read, columns_read)
    )
    if len(plan_tables) + len(approved_tables) != 1:
        return set(plan.columns_read) == columns_read
    # Only one of the schemas has several tables. Its list is qualified, and adds the privacy unit.
    scans = list_scans(*(aggregation.input for aggregation in plan.aggregations))
    sources = {name for scan in scans for name in scan.sources}
    approved_names = {name.rpartition(".")[2] for name in columns_read}
    return sources <= approved_names and len(approved_names - sources) <= len(approved_tables)


def renumber_columns(part: Part) -> Part:
    """Return a release or a relation with its columns named in the order of their occurrence.

    The binder takes their names from a counter that also counts each column of the schema.
    """
    names: dict[str, str] = {}

    def rename_node(node: Any) -> Any:
        if isinstance(node, Column):
            return Column(names.setdefault(node.name, f"column_{len(names)}"), node.type)
        if isinstance(node, tuple):
            return tuple([rename_node(item) for item in node])
        if isinstance(node, msgspec.Struct) and not isinstance(node, CellTable):
            return type(node)(*rename_node(msgspec.structs.astuple(node)))
        return node

    result: Part = rename_node(part)
    return result
