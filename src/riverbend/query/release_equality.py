"""Compares a plan with an approved release, whatever the columns that neither of them reads."""

from collections.abc import Iterable
from typing import Any

import msgspec

from riverbend.model.expressions import Column
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.query.plan import Plan


def has_same_release(plan: Plan, release: ReleaseSpec, columns_read: Iterable[str]) -> bool:
    """Return whether `plan` reads `columns_read`, in any order, and releases `release`."""
    has_same_columns = sorted(plan.columns_read) == sorted(columns_read)
    return has_same_columns and renumber_columns(plan.release) == renumber_columns(release)


def renumber_columns(release: ReleaseSpec) -> ReleaseSpec:
    """Return `release` with the columns of its output plan named in the order of their occurrence.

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

    result: ReleaseSpec = rename_node(release)
    return result
