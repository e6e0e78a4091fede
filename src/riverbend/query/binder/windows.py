"""Binds window functions: over one patient's rows, or over aggregated cells."""

from typing import Any, NamedTuple

from sqlglot import exp

from riverbend.model.expressions import (
    INTEGER,
    Column,
    Expression,
    ValueType,
    get_column_names,
)
from riverbend.model.relations import Frame, SortKey, WindowFunction
from riverbend.query import builders as build
from riverbend.query.binder.aggregate_calls import (
    AGGREGATE_NAMES,
    AggregateCall,
    bind_call,
    bind_sort_keys,
    get_called_function,
)
from riverbend.query.binder.aggregates import AggregateLowering
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.refusals import MixedWindowError, RefusalError
from riverbend.query.syntax.parsing import get_function_name, get_row_items

# The least and the greatest number of arguments of each function that exists only with OVER.
WINDOW_FUNCTION_NAMES = {
    **dict.fromkeys(("row_number", "rank", "dense_rank", "percent_rank", "cume_dist"), (0, 0)),
    **dict.fromkeys(("ntile", "first_value", "last_value"), (1, 1)),
    **dict.fromkeys(("lag", "lead"), (1, 3)),
    "nth_value": (2, 2),
}
_FRAME_AGGREGATES = ("count", "count_distinct", "sum", "min", "max", "product")
_MAX_OFFSET = 10**15


class _Specification(NamedTuple):
    """A window of a block."""

    block: QueryBlock
    partition_by: tuple[Expression, ...]
    order_by: tuple[SortKey, ...]
    frame: Frame

    def add_function(
        self, function: Any, argument: Expression | None = None, **options: Any
    ) -> Column:
        value_type = INTEGER if argument is None else argument.type
        output = self.block.compilation.create_column(function, value_type)
        item = WindowFunction(output, function, argument, **options)
        return self.add_column(item)

    def add_column(self, function: WindowFunction) -> Column:
        """Without ORDER BY all rows are peers, but their positions are those of the input."""
        is_ordered = function.is_positional or (
            function.frame.unit == "rows" and function.frame != Frame()
        )
        order_by = self.order_by
        if is_ordered and not function.function.endswith("rank"):
            order_by = order_by or self.block.order_by
        return self.block.add_window(function, self.partition_by, order_by)

    def count_rows(self) -> Column:
        return self._replace(order_by=()).add_function("count")


def bind_window(block: QueryBlock, node: exp.Window) -> Expression:
    """Add the window function `node` to `block`, and return its value."""
    if not block.allows_windows:
        raise RefusalError(
            "a window function can appear only in SELECT, QUALIFY or ORDER BY, and not inside "
            "another or inside an aggregate; use QUALIFY, or compute it in a CTE"
        )
    name = get_function_name(get_called_function(node.this))
    if name not in WINDOW_FUNCTION_NAMES and name not in AGGREGATE_NAMES:
        raise RefusalError(
            "this window function is not supported; docs/sql.md lists those that are"
        )
    block.allows_windows = False
    window, call = _bind_specification(block, node), bind_call(block, node.this)
    block.allows_windows = True
    least_count, greatest_count = WINDOW_FUNCTION_NAMES.get(name, (0, len(call.arguments)))
    if not least_count <= len(call.arguments) <= greatest_count:
        raise RefusalError(f"give {name} from {least_count} to {greatest_count} arguments")
    if call.order_by or (name in WINDOW_FUNCTION_NAMES and (call.condition or call.is_distinct)):
        raise RefusalError("move ORDER BY into OVER; FILTER and DISTINCT apply to aggregates only")
    if call.name in ("first", "last", "first_value", "last_value", "any_value"):
        skips_nulls = call.ignores_nulls or call.name == "any_value"
        is_present = build.make_is_present(call.arguments[0]) if skips_nulls else None
        condition = build.make_condition(call.condition, is_present)
        function = "last" if call.name.startswith("last") else "first"
        return window.add_function(
            function, call.arguments[0], condition=condition, frame=window.frame
        )
    if name in ("lag", "lead"):
        return _lower_shift(window, call)
    if name == "nth_value":
        return _lower_nth_value(window, call)
    if name in WINDOW_FUNCTION_NAMES:
        return _lower_ranking(window, call)
    return _lower_frame_aggregate(window, call)


def _bind_specification(block: QueryBlock, node: exp.Window) -> _Specification:
    clauses: dict[str, Any] = {}
    call, definitions = node, dict(block.named_windows)
    while True:
        clauses = {name: value for name, value in node.args.items() if value} | clauses
        if not node.alias:
            break
        if node.alias.lower() not in definitions:
            raise RefusalError(f"define the window with WINDOW {node.alias} AS (...)")
        node = definitions.pop(node.alias.lower())
    partition_by = tuple(
        block.bind_final(item)
        for key in clauses.get("partition_by", ())
        for item in get_row_items(key)
    )
    advice = (
        "add PARTITION BY {unit}, or aggregate first and put the window over the aggregated cells"
    )
    try:
        block.require_per_patient(partition_by, advice)
    except RefusalError as error:
        raise MixedWindowError(error.reason, call) from None
    order_by = bind_sort_keys(block, clauses.get("order"))
    return _Specification(block, partition_by, order_by, _bind_frame(block, clauses, order_by))


def _bind_frame(block: QueryBlock, clauses: dict[str, Any], order_by: tuple[SortKey, ...]) -> Frame:
    if "spec" not in clauses:
        return Frame("range", None, build.ZERO) if order_by else Frame()
    arguments = clauses["spec"].args
    unit = str(arguments.get("kind")).lower()
    if unit not in ("rows", "range"):
        raise RefusalError("write the frame with ROWS or RANGE")
    sides = []
    offsets: list[Expression | None] = []
    for end in ("start", "end"):
        bound, side = arguments.get(end), str(arguments.get(f"{end}_side") or "current").lower()
        sides.append({"preceding": -1, "following": 1}.get(side, 0))
        if not isinstance(bound, exp.Expr):
            offsets.append(None if str(bound).upper() == "UNBOUNDED" else build.ZERO)
            continue
        offset_type = INTEGER if unit == "rows" else _get_range_type(order_by)
        distance = _convert_offset(block, block.bind_final(bound), offset_type)
        offsets.append(build.make_negation(distance) if side == "preceding" else distance)
    is_unbounded = [offset is None for offset in offsets]
    if (
        sides[0] > sides[1]
        or (is_unbounded[0] and sides[0] >= 0)
        or (is_unbounded[1] and sides[1] <= 0)
    ):
        raise RefusalError("the frame starts after it ends; swap its bounds")
    if all(is_unbounded) or (unit == "range" and not order_by):
        return Frame()
    return Frame("rows" if unit == "rows" else "range", *offsets)


def _get_range_type(order_by: tuple[SortKey, ...]) -> ValueType:
    if len(order_by) != 1 or order_by[0].expression.type.kind not in ("integer", "decimal", "date"):
        raise RefusalError("RANGE with a distance needs one integer, decimal or date in ORDER BY")
    key_type = order_by[0].expression.type
    return key_type if key_type.kind == "decimal" else INTEGER


def _convert_offset(block: QueryBlock, value: Expression, offset_type: ValueType) -> Expression:
    """Return the public, non-negative `value` as an integer in the representation of the type."""
    if value.type.scale > offset_type.scale:
        raise RefusalError("an offset may have no more decimal places than what it is added to")
    value = build.coerce_value(value, offset_type)
    if offset_type != INTEGER:
        scaled = build.make_multiply(value, build.make_constant(10**offset_type.scale))
        value = build.make_cast(scaled, INTEGER)
    return require_public_count(block, value, "an offset")


def require_public_count(block: QueryBlock, value: Expression, description: str) -> Expression:
    """Return `value`, after checking that it is a non-negative integer that reads no column."""
    value = build.coerce_value(value, INTEGER)
    domain = block.compilation.inference.infer_domain(value, None)
    if get_column_names(value) or domain.is_nullable or domain.low < 0 or domain.high > _MAX_OFFSET:
        raise RefusalError(f"{description} must be a constant or a parameter that is at least 0")
    return value


def _lower_shift(window: _Specification, call: AggregateCall) -> Expression:
    value, defaults = call.arguments[0], call.arguments[2:]
    kinds = {item.type.kind for item in (value, *defaults)}
    if kinds <= {"boolean", *build.NUMERIC_KINDS}:
        defaults = tuple(build.make_cast(item, value.type) for item in defaults)
    distance = call.arguments[1] if call.arguments[1:] else build.ONE
    distance = require_public_count(window.block, distance, "the offset")
    offset = build.make_negation(distance) if call.name == "lag" else distance
    if not call.ignores_nulls:
        shifted = window.add_function("shift", value, offset=offset)
        if not defaults:
            return shifted
        is_inside = build.make_is_present(window.add_function("shift", build.ONE, offset=offset))
        return build.make_case(is_inside, shifted, defaults[0])
    if distance != build.ONE:
        raise RefusalError("IGNORE NULLS is supported with an offset of 1 only")
    is_lag = call.name == "lag"
    frame = Frame("rows", None, offset) if is_lag else Frame("rows", offset, None)
    is_present = build.make_is_present(value)
    found = window.add_function(
        "last" if is_lag else "first", value, condition=is_present, frame=frame
    )
    return build.make_variadic("coalesce", found, *defaults)


def _lower_nth_value(window: _Specification, call: AggregateCall) -> Expression:
    if window.frame.start is not None or call.ignores_nulls:
        raise RefusalError("its frame must start at UNBOUNDED PRECEDING; otherwise use lag or lead")
    value, position = call.arguments
    position = require_public_count(window.block, position, "the position")
    is_nth = build.make_comparison("equal", window.add_function("row_number"), position)
    return window.add_function("first", value, condition=is_nth, frame=window.frame)


def _lower_ranking(window: _Specification, call: AggregateCall) -> Expression:
    if call.name == "cume_dist":
        peers_end = Frame("range", None, build.ZERO) if window.order_by else Frame()
        return build.make_divide(window.add_function("count", frame=peers_end), window.count_rows())
    if call.name == "percent_rank":
        rank = build.make_subtract(window.add_function("rank"), build.ONE)
        last_rank = build.make_subtract(window.count_rows(), build.ONE)
        return build.make_divide(rank, build.make_variadic("greatest", last_rank, build.ONE))
    if call.name != "ntile":
        return window.add_function(call.name)
    tile_count = require_public_count(window.block, call.arguments[0], "the number of tiles")
    index = build.make_subtract(window.add_function("row_number"), build.ONE)
    row_count = window.count_rows()
    size = build.make_integer_divide(row_count, tile_count)
    # The first row_count % tile_count tiles have one more row.
    in_large_tile = build.make_integer_divide(index, build.make_add(size, build.ONE))
    small_index = build.make_subtract(index, build.make_modulo(row_count, tile_count))
    tile = build.make_variadic(
        "greatest", in_large_tile, build.make_integer_divide(small_index, size)
    )
    return build.make_add(
        build.make_variadic("least", tile, build.make_subtract(tile_count, build.ONE)), build.ONE
    )


def _lower_frame_aggregate(window: _Specification, call: AggregateCall) -> Expression:
    lowering = AggregateLowering(window.block, None, window.partition_by)
    result = lowering.lower_call(call)
    for item in lowering.aggregates:
        is_whole = window.frame == Frame()
        if item.function not in _FRAME_AGGREGATES and not (item.function == "first" and is_whole):
            raise RefusalError(
                "this aggregate is not supported with OVER; use first_value with ORDER BY, "
                "or compute it with GROUP BY in a CTE"
            )
        function: Any = item.function
        framed = WindowFunction(item.output, function, item.argument, item.condition, window.frame)
        order_by = item.order_by if is_whole else window.order_by
        window._replace(order_by=order_by).add_column(framed)
    return result
