"""Renders a patient-local relation as DuckDB SQL over tables that hold many patients.

Besides the schema's columns, each table has `_patient`, which is distinct for each patient, and
`_ordinal`. Every join, group and window is keyed by `_patient`, whatever the plan says.
"""

import itertools
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from riverbend.model.expressions import BOOLEAN, INTEGER, Constant, Expression, walk_expression
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Frame,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    SortKey,
    UnionAll,
    Values,
    Window,
    WindowFunction,
    get_columns,
    walk_relation,
)
from riverbend.query.render.evaluation import evaluate_constants, render_total_expression
from riverbend.query.render.expression_sql import (
    Parameters,
    render_representation,
)


class RenderedRelation(NamedTuple):
    """A SELECT, and the names of its columns that hold the patient and the row order key."""

    sql: str
    patient: str
    order: tuple[str, ...]


class RelationRenderer:
    """Renders relations with the values of `parameters`. `tables` has SQL by table index."""

    def __init__(self, tables: Mapping[int, str], parameters: Parameters) -> None:
        self._tables = tables
        self._parameters = parameters
        self._name_counter = itertools.count()

    def render_relation(self, relation: Relation) -> RenderedRelation:
        """Return the SQL of `relation`."""
        match relation:
            case Scan():
                return self._render_scan(relation)
            case Values():
                return self._render_values(relation)
            case Join():
                return self._render_join(relation)
            case UnionAll():
                return self._render_union(relation)
        source, suffix = self.render_relation(relation.input), ""
        match relation:
            case Group():
                return self._render_group(relation, source)
            case Filter():
                condition = self._render(relation.condition)
                return source._replace(sql=f"SELECT * FROM ({source.sql}) WHERE {condition}")
            case Project():
                items = [self._name(item.expression, item.output) for item in relation.definitions]
                if _grows_when_inlined(relation):
                    # DuckDB pushes nothing below OFFSET, and so does not inline the definitions.
                    suffix = " OFFSET 0"
            case Window():
                items = [self._render_window(relation, item, source) for item in relation.functions]
        return source._replace(sql=f"SELECT *, {_join(items)} FROM ({source.sql}){suffix}")

    def _render(self, expression: Expression) -> str:
        return render_total_expression(expression, self._parameters)

    def _name(self, expression: Expression, output: Expression) -> str:
        return f"{self._render(expression)} AS {self._render(output)}"

    def _create_name(self) -> str:
        return f"_hidden_{next(self._name_counter)}"

    def _render_scan(self, scan: Scan) -> RenderedRelation:
        patient, ordinal = self._create_name(), self._create_name()
        items = [f"_patient AS {patient}", f"_ordinal AS {ordinal}"]
        for source, column in zip(scan.sources, scan.columns, strict=True):
            items.append(f'"{source}" AS {self._render(column)}')
        sql = f"SELECT {_join(items)} FROM {self._tables[scan.table_index]}"
        return RenderedRelation(sql, patient, (ordinal,))

    def _render_values(self, values: Values) -> RenderedRelation:
        ordinal = self._create_name()
        rows = (
            f"({_join([str(index), *map(self._render, row)])})"
            for index, row in enumerate(values.rows)
        )
        names = _join([ordinal, *map(self._render, values.columns)])
        sql = f"SELECT * FROM (VALUES {_join(rows)}) AS _values({names})"
        return RenderedRelation(sql, "", (ordinal,))

    def _render_group(self, group: Group, source: RenderedRelation) -> RenderedRelation:
        order = tuple(self._create_name() for _ in source.order)
        items = [source.patient, *(self._name(key.expression, key.output) for key in group.keys)]
        key_positions = _join(str(index + 1) for index in range(len(items)))
        items += [self._render_aggregate(item, source.order) for item in group.aggregates]
        for index, name in enumerate(order):
            items.append(f"{render_least_order(source.order, index)} AS {name}")
        sql = f"SELECT {_join(items)} FROM ({source.sql}) GROUP BY {key_positions}"
        return RenderedRelation(sql, source.patient, order)

    def _render_aggregate(
        self, aggregate: Aggregate, order: tuple[str, ...], guard: str | None = None
    ) -> str:
        argument = "*" if aggregate.argument is None else self._render(aggregate.argument)
        if aggregate.function == "first":
            argument += f" ORDER BY {_join([*map(self._render_sort, aggregate.order_by), *order])}"
        elif aggregate.function.startswith("quantile"):
            argument += f", {aggregate.fraction!r}::DOUBLE"
        sql = self._render_call(aggregate, argument, guard)
        return self._name_aggregate(aggregate, sql)

    def _render_call(
        self, aggregate: Aggregate | WindowFunction, argument: str, guard: str | None = None
    ) -> str:
        sql = f"{aggregate.function}({argument})"
        if aggregate.function == "count_distinct":
            sql = f"count(DISTINCT {argument})"
        conditions = [guard] if guard else []
        if aggregate.condition is not None:
            conditions.append(self._render(aggregate.condition))
        return f"{sql} FILTER ({' AND '.join(conditions)})" if conditions else sql

    def _name_aggregate(self, aggregate: Aggregate | WindowFunction, sql: str) -> str:
        if aggregate.function == "sum":
            sql = f"nullif(TRY_CAST({sql} AS BIGINT), '{-(2**63)}'::BIGINT)"
        return f"{sql} AS {self._render(aggregate.output)}"

    def _render_sort(self, key: SortKey, sql: str | None = None) -> str:
        direction = "DESC" if key.descending else "ASC"
        nulls = "FIRST" if key.nulls_first else "LAST"
        return f"{sql or self._render(key.expression)} {direction} NULLS {nulls}"

    def _render_join(self, join: Join) -> RenderedRelation:
        left, right = self.render_relation(join.left), self.render_relation(join.right)
        conditions = [f"{left.patient} = {right.patient}"] if right.patient else ["TRUE"]
        if join.condition is not None:
            conditions.append(self._render(join.condition))
        condition = " AND ".join(conditions)
        if join.mark is not None:
            mark = f"EXISTS (SELECT 1 FROM ({right.sql}) WHERE {condition})"
            sql = f"SELECT *, {mark} AS {self._render(join.mark)} FROM ({left.sql})"
            return left._replace(sql=sql)
        kind = "LEFT" if join.kind == "aggregate" else join.kind.upper()
        source = f"({left.sql}) {kind} JOIN ({right.sql}) ON {condition}"
        if join.kind == "aggregate":
            keys = _join([left.patient, *left.order, *map(self._render, get_columns(join.left))])
            guard = f"{right.order[0]} IS NOT NULL"
            items = (self._render_aggregate(item, right.order, guard) for item in join.aggregates)
            return left._replace(sql=f"SELECT {keys}, {_join(items)} FROM {source} GROUP BY {keys}")
        order = left.order + (right.order if join.kind in ("inner", "left") else ())
        return RenderedRelation(f"SELECT * FROM {source}", left.patient, order)

    def _render_union(self, union: UnionAll) -> RenderedRelation:
        branches = [self.render_relation(branch) for branch in union.inputs]
        patient = self._create_name()
        key_length = 1 + max(len(branch.order) for branch in branches)
        order = tuple(self._create_name() for _ in range(key_length))
        selects = []
        for index, (branch, sources) in enumerate(zip(branches, union.sources, strict=True)):
            key = [branch.order[0], str(index), *branch.order[1:]] + ["0"] * key_length
            items = [f"{branch.patient} AS {patient}", *map("{} AS {}".format, key, order)]
            items += map(self._name, sources, union.columns)
            selects.append(f"SELECT {_join(items)} FROM ({branch.sql})")
        return RenderedRelation(" UNION ALL ".join(selects), patient, order)

    def _render_window(
        self, window: Window, function: WindowFunction, source: RenderedRelation
    ) -> str:
        sort_keys = list(map(self._render_sort, window.order_by))
        total_order = _join([*sort_keys, *source.order])
        argument = "*" if function.argument is None else self._render(function.argument)
        order, frame = total_order, ""
        if function.function == "row_number":
            call = "row_number()"
        elif function.function in ("rank", "dense_rank"):
            call, order = f"{function.function}()", _join(sort_keys)
        elif function.offset is not None:
            call = f"lead({argument}, {self._render(function.offset)})"
        else:
            frame = self._render_frame(function.frame)
            if function.frame.unit == "range":
                has_distance = _has_distance(function.frame)
                order = (
                    self._render_range_order(window.order_by[0])
                    if has_distance
                    else _join(sort_keys)
                )
            if function.function in ("first", "last"):
                # FILTER is not available here, so the rows that fail the condition become NULL.
                condition = self._render(function.condition or Constant(True, BOOLEAN))
                boxed = f"CASE WHEN {condition} THEN [{argument}] END"
                call = f"{function.function}_value({boxed} ORDER BY {total_order} IGNORE NULLS)"
            else:
                call = self._render_call(function, argument)
        partition = _join([source.patient, *map(self._render, window.partition_by)])
        sql = (
            f"{call} OVER (PARTITION BY {partition} {'ORDER BY ' + order if order else ''} {frame})"
        )
        is_boxed = function.function in ("first", "last")
        return self._name_aggregate(function, f"({sql})[1]" if is_boxed else sql)

    def _render_range_order(self, key: SortKey) -> str:
        # With 128 bits, adding the frame's offset cannot overflow.
        value = render_representation(self._render(key.expression), key.expression.type)
        return self._render_sort(key, f"({value})::HUGEINT")

    def _render_frame(self, frame: Frame) -> str:
        bounds = []
        for offset, side in ((frame.start, "PRECEDING"), (frame.end, "FOLLOWING")):
            if offset is None:
                bounds.append(f"UNBOUNDED {side}")
            elif not _has_distance(frame):
                bounds.append("CURRENT ROW")
            else:
                (distance,) = evaluate_constants([offset], self._parameters)
                assert isinstance(distance, int)
                direction = "PRECEDING" if distance < 0 else "FOLLOWING" if distance else side
                bounds.append(f"{abs(distance)} {direction}")
        return f"{frame.unit} BETWEEN {bounds[0]} AND {bounds[1]}"


def _grows_when_inlined(project: Project) -> bool:
    """Return whether a definition of `project` reads projected columns more than once."""
    below = (node for node in walk_relation(project.input) if isinstance(node, Project))
    columns = {item.output for node in below for item in node.definitions}
    return any(
        sum(node in columns for node in walk_expression(item.expression)) > 1
        for item in project.definitions
    )


def _has_distance(frame: Frame) -> bool:
    return bool({frame.start, frame.end} - {None, Constant(0, INTEGER)})


def render_least_order(order: tuple[str, ...], index: int) -> str:
    """Return the aggregate for element `index` of the least order key of a group."""
    if index == 0:
        return f"min({order[0]})"
    fields = _join(f"{name} := {name}" for name in order[: index + 1])
    return f"min(struct_pack({fields})).{order[index]}"


def _join(items: Iterable[str]) -> str:
    return ", ".join(items)
