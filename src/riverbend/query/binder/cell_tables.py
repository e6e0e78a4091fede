"""Builds one aggregation across patients: its public keys, components and measures."""

import math
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any, NamedTuple

import msgspec
from sqlglot import exp

from riverbend.model.bins import MAX_BIN_COUNT, choose_octave_bins
from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    DOUBLE,
    INTEGER,
    Column,
    Constant,
    Expression,
    Value,
    ValueType,
    decode_value,
    encode_value,
)
from riverbend.model.relations import Scan
from riverbend.model.release import (
    CLIPPING_UNIT,
    MAX_BOUND_MAGNITUDE,
    MAX_ROUNDING_PERCENT,
    MAX_SENSITIVITY,
    CellTable,
    Component,
    Key,
    Measure,
)
from riverbend.model.scalars import Scalar, ScalarType, count_decimal_places, parse_scalar
from riverbend.model.schema import MAX_SCALE
from riverbend.model.statistic import MAX_CELLS, KeyDomain, expand_key_domain
from riverbend.query import builders as build
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.binder.aggregate_calls import AggregateCall
from riverbend.query.binder.aggregates import mark_first_rows
from riverbend.query.binder.declarations import DeclaredKey, count_key_places
from riverbend.query.binder.scopes import Compilation, QueryBlock
from riverbend.query.plan import Aggregation, Contribution, CutoffTest, Sample
from riverbend.query.refusals import RefusalError, format_node, locate_refusals
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

# A double has this many decimal places, or as many significant digits if its range is below 1.
_DOUBLE_SCALE, _MAX_DOUBLE_SCALE = 6, 18
# Near zero, the bins of a double are 0.001 wide, or 2**-16 of its range if that is less.
_DOUBLE_BIN_WIDTH, _DOUBLE_BIN_SHIFT = 1024, 16
# A histogram with many cells gets no more bins than equal ones would take.
_HISTOGRAM_VALUE_BUDGET = 6_250
_SCALAR_TYPES: dict[str, ScalarType] = {
    "integer": "decimal",
    "decimal": "decimal",
    "double": "decimal",
    "date": "date",
    "text": "text",
    "boolean": "boolean",
}
_ONE_PATIENT_ADVICE = (
    "across patients it would reveal one patient's value; use a quantile such as "
    "quantile_cont(x, 0.99), count with FILTER, or compute it per patient with GROUP BY {unit}. "
    "MIN and MAX of a number or a date are accepted if [keys] lists its values"
)


class GroupKey(NamedTuple):
    """A key of GROUP BY, and the names of the output columns that show it."""

    expression: Expression
    node: exp.Expr
    column_names: Sequence[str]
    # The output columns of its SELECT that are keys or constants.
    output_names: Sequence[str] = ()


class _ClampedValue(NamedTuple):
    """A value in units of 10**-scale, which the executor clamps from lower to upper."""

    value: Expression
    lower: int
    upper: int
    scale: int
    is_double: bool
    is_rounded: bool
    # The tests for a row that enters the aggregate, and for a value that is clamped if any can be.
    entry_condition: Expression | None
    clamping_condition: Expression | None
    # The test for a value that rounding changes much, if a sum can have one.
    rounding_condition: Expression | None


class CellTableBuilder:
    """Turns the aggregates over the rows of `block` into the components that owners release."""

    def __init__(self, block: QueryBlock, group_keys: Sequence[GroupKey]) -> None:
        self.key_columns: list[Column] = []
        self._block = block
        self._compilation = block.compilation
        self._key_expressions = [key.expression for key in group_keys]
        self._keys: list[Key] = []
        # The keys that are rounded before they are compared with their declared values.
        self._rounded_keys: dict[Expression, Expression] = {}
        self._names: set[str] = set()
        self._components: dict[tuple[Contribution, Component], Component] = {}
        # One for each component. The compiler merges them once it knows the output plan.
        self._samples: list[Sample] = []
        self._measures: dict[tuple[object, ...], tuple[Measure, Column]] = {}
        self._open_key_indexes: list[int] = []
        self._truncated_key_indexes: list[int] = []
        self._row_count_index: int | None = None
        for group_key in group_keys:
            with locate_refusals(group_key.node):
                self._add_key(group_key)
        self._cell_count = math.prod(len(key.values) for key in self._keys)
        if self._cell_count > MAX_CELLS:
            sizes = " x ".join(f"{len(key.values)} ({key.name})" for key in self._keys)
            raise RefusalError(
                f"it has {sizes} cells, over the limit of {MAX_CELLS}; declare fewer values "
                "under [keys], or use coarser groups"
            )
        row_bound = self._compilation.cardinalities.get_cardinality(block.relation).row_count
        self._max_rows = min(self._compilation.declarations.max_rows_per_patient, row_bound)
        self._max_cells = min(self._max_rows, self._cell_count)
        max_norm = self._compilation.declarations.max_norm
        self._max_norm = max_norm if max_norm < self._max_rows * CLIPPING_UNIT else 0
        self._max_magnitude = MAX_SENSITIVITY // max(self._max_rows, self._max_norm)
        self._may_drop_rows = row_bound > self._max_rows or self._max_norm > 0

    def _create_name(self, name: str) -> str:
        while name in self._names:
            name += "'"
        self._names.add(name)
        return name

    def _add_key(self, key: GroupKey) -> None:
        value_type = key.expression.type
        name = key.column_names[0] if key.column_names else format_node(key.node)
        if value_type.kind == "identifier":
            raise RefusalError(
                "an identifier cannot be a key of the result; count it instead, or add "
                f"{self._compilation.schema.privacy_unit} to GROUP BY in a CTE"
            )
        declared = _find_declaration(self._compilation, key) or KeyDomain()
        listed = expand_key_domain(declared, f"keys.{name}")
        has_null = declared.includes_null
        if listed is not None:
            values = [convert_key_value(value, value_type, f"keys.{name}") for value in listed]
            domain = self._infer_domain(key.expression, None)
            self._compilation.declared_keys.append(
                DeclaredKey(name, key.expression, self._block.relation, declared, values, domain)
            )
            possible = domain.list_values(value_type)
            is_covered = possible is not None and set(possible) <= set(values)
            if not is_covered or (domain.is_nullable and not has_null):
                self._open_key_indexes.append(len(self._keys))
            if not is_covered and _is_truncated(domain, values, value_type):
                self._truncated_key_indexes.append(len(self._keys))
            if value_type == DOUBLE and not (is_covered or domain.is_integral):
                self._rounded_keys[key.expression] = _round_key(key.expression, values)
        else:
            domain = self._infer_domain(key.expression, None)
            inferred = domain.list_values(value_type)
            values, has_null = list(inferred or ()), has_null or domain.is_nullable
            if inferred == () and not has_null:
                raise RefusalError(
                    "the filters leave this key no value; check their literals"
                    + self._describe_unfiltered_values(key.expression)
                )
            if inferred is None:
                example = '["a", "b"]' if value_type.kind == "text" else "[...]"
                raise RefusalError(
                    "group keys cannot come from the data, and this key's values do not follow "
                    f'from the schema and the filters; add under [keys]: "{name}" = '
                    f"{{ values = {example} }} or {{ min = ..., max = ..., step = ... }}"
                )
        distinct_values = tuple(dict.fromkeys([*values, *([None] if has_null else [])]))
        self._keys.append(Key(self._create_name(name), value_type, distinct_values))
        self.key_columns.append(self._compilation.create_column(name, value_type))

    def _describe_unfiltered_values(self, key: Expression) -> str:
        domains = self._compilation.inference.scan_domains
        domain = domains.get(key.name) if isinstance(key, Column) else None
        if key.type.kind != "text" or not domain or not domain.values:
            return ""
        return " against its values: " + ", ".join(map(quote_value, domain.values[:10]))

    def _infer_domain(self, expression: Expression, condition: Expression | None) -> Domain:
        return self._compilation.inference.infer_domain(expression, self._block.relation, condition)

    def add_call(
        self, call: AggregateCall, node: exp.Expr, name: str, column_names: Sequence[str]
    ) -> Expression:
        """Return the value of `call` over the table's columns.

        `name` is its output column if it is a whole one. [bounds] may name `column_names`.
        """
        label = format_node(node)
        if call.name in ("count", "count_if"):
            return self._add_measure(
                name or label, "count", [self._add_count(call, label)], INTEGER
            )
        if len(call.arguments) == 2 and not call.name.startswith("arg_"):
            raise RefusalError(
                "across patients, derive it from AVG(x), AVG(y), AVG(x * y) and VAR_POP"
            )
        if call.is_distinct or not call.name.startswith(("sum", "avg", "var", "std", "quantile")):
            unit = self._compilation.schema.privacy_unit
            raise RefusalError(_ONE_PATIENT_ADVICE.format(unit=unit))
        if call.name.startswith("quantile") and call.arguments[0].type == DATE:
            return self._add_date_quantile(call, node, name or label, column_names)
        argument = build.require_number(call.arguments[0])
        clamped = self._clamp_value(argument, call, column_names)
        if call.name == "sum":
            indexes = [self._add_value_component("sum", label, clamped, call)]
            total = self._add_measure(name or label, "sum", indexes, argument.type)
            may_lack_values = clamped.entry_condition is not None or not self._keys
            if may_lack_values:
                self._compilation.nullable_sums.add(total)
            return total
        argument_label = _label_argument(call, node)
        if call.name.startswith("quantile"):
            quantile = self._add_quantile(call, name or label, argument_label, clamped)
            keeps_type = call.name == "quantile_disc"
            return build.make_cast(quantile, argument.type if keeps_type else DOUBLE)
        count = Component("count", f"COUNT({argument_label})", self._max_rows)
        index = self._add_component(count, Contribution(clamped.entry_condition, None))
        indexes = [self._register_row_count(index, clamped.entry_condition)]
        indexes.append(self._add_value_component("centered_sum", argument_label, clamped, call))
        if call.name == "avg":
            return self._add_measure(name or label, "mean", indexes, DOUBLE)
        indexes.append(self._add_value_component("centered_square", argument_label, clamped, call))
        function = "var_pop" if call.name.endswith("pop") else "var_samp"
        if call.name.startswith("var"):
            return self._add_measure(name or label, function, indexes, DOUBLE)
        variance = self._add_measure(f"{function}({argument_label})", function, indexes, DOUBLE)
        return build.make_operation("sqrt", DOUBLE, variance)

    def _add_quantile(
        self, call: AggregateCall, name: str, argument_label: str, clamped: _ClampedValue
    ) -> Column:
        index = self._add_value_component("histogram", argument_label, clamped, call)
        indexes = [self._register_row_count(index, clamped.entry_condition)]
        return self._add_measure(name, call.name, indexes, DOUBLE, call.fraction)

    def _add_date_quantile(
        self, call: AggregateCall, node: exp.Expr, name: str, column_names: Sequence[str]
    ) -> Expression:
        """Return the earliest possible date, plus the quantile of the days since then."""
        domain = self._infer_domain(call.arguments[0], call.condition)
        bounds = self._compilation.declarations.bounds
        has_range = domain.is_bounded and domain.low <= domain.high
        if bounds.find_entry(column_names, call.argument_nodes[0]) or not has_range:
            raise RefusalError(
                "a date takes its range from the schema and the filters, not from [bounds]; write "
                "WHERE x BETWEEN DATE '2020-01-01' AND DATE '2024-12-31'"
            )
        origin = Constant(int(domain.low), DATE)
        days = self._clamp_value(build.make_subtract(call.arguments[0], origin), call, column_names)
        quantile = self._add_quantile(call, name, _label_argument(call, node), days)
        whole_days = build.make_operation("floor", DOUBLE, build.make_rounded_double(quantile, 6))
        return build.make_add(origin, build.make_cast(whole_days, INTEGER))

    def _test_presence(self, value: Expression, call: AggregateCall) -> Expression | None:
        is_nullable = self._infer_domain(value, call.condition).is_nullable
        return build.make_is_present(value) if is_nullable else None

    def _add_count(self, call: AggregateCall, label: str) -> int:
        condition, values = call.condition, list(call.arguments)
        if call.name == "count_if":
            condition = build.make_and(condition, build.coerce_value(values[0], BOOLEAN))
        elif len(values) == 1:
            condition = build.make_and(condition, self._test_presence(values[0], call))
        condition = entry_condition = build.make_condition(condition)
        if call.is_distinct:
            if [value.type for value in values] == [self._compilation.patient_type]:
                component = Component("patient_count", label, self._max_cells)
                index = self._add_component(component, Contribution(condition, None))
                return self._register_row_count(index, entry_condition)
            if len(values) > 1 or not self._compilation.is_patient_key(values[0].type):
                self._block.require_per_patient(
                    values,
                    "across patients, DISTINCT applies only to {unit} or to a row such as "
                    "({unit}, x); count the distinct values per patient in a CTE, then SUM them, "
                    "or list the values under [keys]",
                )
            condition = mark_first_rows(self._block, self._key_expressions, values, condition)
        component = Component("count", label, self._max_rows)
        index = self._add_component(component, Contribution(condition, None))
        return self._register_row_count(index, entry_condition)

    def _register_row_count(self, index: int, entry_condition: Expression | None) -> int:
        """Return `index`, and keep that of a count that is positive in every cell with a row."""
        is_histogram = list(self._components.values())[index].kind == "histogram"
        if entry_condition is None and (self._row_count_index is None or not is_histogram):
            self._row_count_index = index
        return index

    def _clamp_value(
        self, argument: Expression, call: AggregateCall, column_names: Sequence[str]
    ) -> _ClampedValue:
        node = call.argument_nodes[0]
        name = node.name if isinstance(node, exp.Column) else format_node(node)
        advice = f'add under [bounds]: "{name}" = [low, high]'
        domain = self._infer_domain(argument, call.condition)
        is_double = argument.type == DOUBLE and not domain.is_integral
        scale = full_scale = _DOUBLE_SCALE if is_double else argument.type.scale
        bounds = self._compilation.declarations.bounds.find_entry(column_names, node)
        if bounds is not None:
            low, high = Fraction(bounds.low), Fraction(bounds.high)
            scale = max(scale, count_decimal_places(bounds.low), count_decimal_places(bounds.high))
        elif domain.low > domain.high:
            low, high = Fraction(0), Fraction(1)
        elif domain.is_bounded:
            low, high = (
                Fraction(end) / 10**argument.type.scale for end in (domain.low, domain.high)
            )
        else:
            raise RefusalError(
                "its argument has no known range, so one patient could change it without limit; "
                + advice
            )
        if low == high:
            low, high = min(low, Fraction(0)), max(high, Fraction(0)) + (low == 0)
        if max(-low, high) > 10**15:
            raise RefusalError("its range exceeds 1e15; declare a narrower one under [bounds]")
        is_quantile = call.name.startswith("quantile")
        scale = self._choose_scale(low, high, scale, is_double, is_quantile)
        if is_quantile and scale < 0 and bounds is None:
            raise RefusalError(
                "its argument's range is so wide that values would be rounded to multiples of "
                f"{10**-scale}; {advice}"
            )
        unit = Fraction(10) ** -scale
        lower, upper = math.floor(low / unit), math.ceil(high / unit)
        value = _convert_units(argument, domain, scale)
        argument_unit = unit * 10**argument.type.scale
        tests = []
        if domain.low < lower * argument_unit:
            tests.append(build.make_comparison("less", value, Constant(lower, value.type)))
        if domain.high > upper * argument_unit:
            tests.append(build.make_comparison("greater", value, Constant(upper, value.type)))
        rounding_condition = None
        if call.name == "sum" and (
            scale < full_scale or (is_double and _has_small_values(domain, scale))
        ):
            # A sum has no count of its rows, so its interval cannot include their rounding.
            rounding_condition = _test_rounding(argument, scale)
        return _ClampedValue(
            *(value, lower, upper, scale),
            is_double=is_double,
            is_rounded=is_double or scale < argument.type.scale,
            entry_condition=build.make_condition(call.condition, self._test_presence(value, call)),
            clamping_condition=build.make_connective("or", tests) if tests else None,
            rounding_condition=rounding_condition,
        )

    def _choose_scale(
        self, low: Fraction, high: Fraction, scale: int, is_double: bool, is_quantile: bool
    ) -> int:
        """Return the decimal places in which values from `low` to `high` with `scale` are added."""
        largest = min(MAX_BOUND_MAGNITUDE, self._max_magnitude - 2)
        # The sensitivity of a histogram does not depend on its values.
        largest = MAX_BOUND_MAGNITUDE if is_quantile else largest
        max_scale = _MAX_DOUBLE_SCALE if is_double else scale
        while scale < max_scale and max(-low, high) * 10**scale < 10 ** (_DOUBLE_SCALE - 1):
            scale += 1
        while math.ceil(max(-low, high, high - low) * Fraction(10) ** scale) > largest:
            scale -= 1
        return scale

    def _add_value_component(
        self, kind: Any, label: str, clamped: _ClampedValue, call: AggregateCall
    ) -> int:
        width, divisor, octave_bins = clamped.upper - clamped.lower, 1, 0
        if kind == "histogram":
            divisor, octave_bins = self._choose_bins(clamped, call.arguments[0].type == DATE)
        elif kind == "centered_square":
            divisor = width * width // self._max_magnitude + 1
        bins = divisor, octave_bins, clamped.is_rounded
        component = Component(kind, label, self._max_rows, *clamped[1:4], *bins)
        return self._add_component(component, Contribution(call.condition, clamped.value), clamped)

    def _choose_bins(self, clamped: _ClampedValue, has_equal_bins: bool) -> tuple[int, int]:
        """Return the divisor and the octave_bins of the histogram of `clamped`."""
        width = clamped.upper - clamped.lower
        steps = (step * 10**power for power in range(10) for step in (1, 2, 5))
        divisor = next(step for step in steps if width // step < MAX_BIN_COUNT)
        if divisor == 1 or has_equal_bins:
            return divisor, 0
        affordable_count = min(MAX_BIN_COUNT, _HISTOGRAM_VALUE_BUDGET // self._cell_count)
        bin_count, min_width = max(affordable_count, width // divisor + 1), 1
        if clamped.is_double:
            min_width = _DOUBLE_BIN_WIDTH // 10 ** max(_DOUBLE_SCALE - clamped.scale, 0)
            min_width = max(min(min_width, width >> _DOUBLE_BIN_SHIFT), 1)
        return min_width, choose_octave_bins(clamped.lower, clamped.upper, min_width, bin_count)

    def _add_component(
        self, component: Component, contribution: Contribution, clamped: _ClampedValue | None = None
    ) -> int:
        """Add `component` unless one differs from it only in its label; return its index."""
        if component.kind != "patient_count":
            component = msgspec.structs.replace(component, max_norm=self._max_norm)
        key = (contribution, msgspec.structs.replace(component, label=""))
        if key not in self._components:
            indexes, tests = (len(self._components),), []
            if component.kind == "patient_count":
                tests += [CutoffTest("groups", indexes)] if self._may_drop_cells() else []
            elif self._may_drop_rows:
                tests.append(CutoffTest("rows", indexes))
            if clamped and clamped.clamping_condition is not None:
                tests.append(CutoffTest("clamping", indexes, clamped.clamping_condition))
            if clamped and clamped.rounding_condition is not None:
                tests.append(CutoffTest("rounding", indexes, clamped.rounding_condition))
            condition = clamped.entry_condition if clamped else contribution.condition
            self._samples.append(Sample(condition, indexes, tuple(tests)))
        self._components.setdefault(key, component)
        if len(self._components) > (limit := self._compilation.declarations.max_component_count):
            raise RefusalError(f"a statistic has at most {limit} components; split it")
        return list(self._components).index(key)

    def _may_drop_cells(self) -> bool:
        count_groups = self._compilation.cardinalities.count_groups
        return (
            self._cell_count > self._max_cells
            and count_groups(self._block.relation, self._key_expressions) > self._max_cells
        )

    def _add_measure(
        self,
        name: str,
        function: Any,
        indexes: list[int],
        value_type: ValueType,
        fraction: float = 0.0,
    ) -> Column:
        key = (function, *indexes, value_type, fraction)
        if key not in self._measures:
            measure = Measure(
                self._create_name(name), function, tuple(indexes), value_type, fraction
            )
            column = self._compilation.create_column(name, value_type)
            self._compilation.noised_names.add(column.name)
            self._measures[key] = (measure, column)
        return self._measures[key][1]

    def register_table(self, select: exp.Expr) -> Scan:
        """Add the aggregation of `select` to the statistic, and return the scan of its cells."""
        if not self._measures:
            raise RefusalError(
                "it would list values that occur in the data; add an aggregate such as COUNT(*), "
                f"or add {self._compilation.schema.privacy_unit} to GROUP BY"
            )
        measures, measure_columns = zip(*self._measures.values(), strict=True)
        table = CellTable(tuple(self._keys), tuple(self._components.values()), measures)
        aggregation = Aggregation(
            table=table,
            input=self._block.relation,
            keys=tuple(self._rounded_keys.get(key, key) for key in self._key_expressions),
            contributions=tuple(contribution for contribution, _ in self._components),
            max_rows=self._max_rows,
            max_cells=self._max_cells,
            counts_without_cell=bool(self._open_key_indexes),
            may_lack_cells=bool(self._open_key_indexes),
            open_keys=tuple(self._keys[index].name for index in self._open_key_indexes),
            truncated_keys=tuple(self._keys[index].name for index in self._truncated_key_indexes),
            samples=tuple(self._samples),
        )
        aggregations = self._compilation.aggregations
        aggregations.setdefault(id(select), (select, aggregation))
        self._compilation.row_count_indexes.setdefault(id(select), self._row_count_index)
        columns, table_index = (
            (*self.key_columns, *measure_columns),
            list(aggregations).index(id(select)),
        )
        return scan_cell_table(self._compilation, table, table_index, columns)


def scan_cell_table(
    compilation: Compilation, table: CellTable, table_index: int, columns: tuple[Column, ...]
) -> Scan:
    """Return the scan whose `columns` hold the keys of `table`, and then its measures."""
    key_count, domains = len(table.keys), compilation.inference.scan_domains
    for key, column in zip(table.keys, columns[:key_count], strict=True):
        domains[column.name] = make_listed_domain(key.values)
    for measure, column in zip(table.measures, columns[key_count:], strict=True):
        is_nullable = measure.function not in ("count", "sum")
        domains[column.name] = Domain(
            is_nullable=is_nullable or column in compilation.nullable_sums
        )
    key_names = frozenset(column.name for column in columns[:key_count])
    for column in columns:
        compilation.cardinalities.cell_scans[column.name] = (table.cell_count, key_names)
    sources = (*(key.name for key in table.keys), *(measure.name for measure in table.measures))
    return Scan(columns, sources, table_index)


def _label_argument(call: AggregateCall, node: exp.Expr) -> str:
    label = format_node(call.argument_nodes[0])
    return f"{label} {format_node(node.expression)}" if isinstance(node, exp.Filter) else label


def _find_declaration(compilation: Compilation, key: GroupKey) -> KeyDomain | None:
    return compilation.declarations.keys.find_entry(key.column_names, key.node, key.output_names)


def check_constant_key(block: QueryBlock, key: GroupKey) -> None:
    """Refuse declared values that omit that of `key`, which reads no column and so has one cell."""
    declared = _find_declaration(block.compilation, key)
    if declared is None:
        return
    value_type, label = key.expression.type, f"keys.{[*key.column_names, format_node(key.node)][0]}"
    listed = {
        convert_key_value(item, value_type, label)
        for item in expand_key_domain(declared, label) or ()
    }
    possible = block.compilation.inference.infer_domain(key.expression, None).list_values(
        value_type
    )
    if listed and (possible is None or not listed.issuperset(possible)):
        raise RefusalError(
            f"this key reads no column, and {label} omits one of its values; remove that entry",
            key.node,
        )


def convert_key_value(value: Scalar, value_type: ValueType, label: str) -> Value:
    """Return the representation in `value_type` of a value that the entry `label` declares."""
    if value_type.kind == "text" and not isinstance(value, str):
        raise InvalidRequestError(f"{label} is a text key; list its values in quotes")
    converted = parse_scalar(_SCALAR_TYPES[value_type.kind], value, label)
    encoded = encode_value(converted, value_type)
    is_exact = value_type == DOUBLE or decode_value(encoded, value_type) == converted
    if not is_exact or (isinstance(encoded, int) and abs(encoded) > build.MAX_INTEGER):
        raise InvalidRequestError(
            f"{label} has the value {quote_value(value)}, which the key's type "
            f"({value_type.kind} with {value_type.scale} decimal places) cannot hold"
        )
    return encoded


def _is_truncated(domain: Domain, values: Sequence[Value], value_type: ValueType) -> bool:
    """Tell whether a key with the declared `values` is one of ReleaseSpec.truncated_keys."""
    if value_type.kind == "text":
        return False
    low = min([0, *(value for value in values if isinstance(value, int | float))])
    possible = domain.restrict_range(low, math.inf).list_values(value_type)
    return possible is None or not set(possible) <= set(values)


def _round_key(key: Expression, values: Sequence[Value]) -> Expression:
    """Return a double `key` without its rounding error: 17 * 0.2 is not the declared value 3.4."""
    places = count_key_places([Decimal(repr(value)) for value in values])
    return build.make_rounded_double(key, places)


def _compute_rounding_limit(scale: int) -> Decimal:
    """Return the magnitude from which half a unit is at most MAX_ROUNDING_PERCENT."""
    return Decimal(50 // MAX_ROUNDING_PERCENT).scaleb(-scale)


def _has_small_values(domain: Domain, scale: int) -> bool:
    """Return whether a domain of doubles has a value other than 0 below the rounding limit."""
    limit = float(_compute_rounding_limit(scale))
    small = domain.restrict_range(-limit, limit)
    return small.low <= small.high and (small.low, small.high) != (0, 0)


def _test_rounding(value: Expression, scale: int) -> Expression:
    """Return whether rounding `value` to `scale` changes it by over MAX_ROUNDING_PERCENT."""
    # Rounding adds half a unit at most, so cheap comparisons decide for most rows.
    limit = build.make_constant(_compute_rounding_limit(scale))
    units = build.make_multiply(value, build.make_constant(10.0**scale))
    error = build.make_subtract(build.make_cast(units, ValueType("decimal", 0)), units)
    share = build.make_operation("abs", DOUBLE, build.make_divide(error, units))
    return build.make_and(
        build.make_comparison("less", value, limit),
        build.make_comparison("greater", value, build.make_negation(limit)),
        build.make_comparison("greater", share, build.make_constant(MAX_ROUNDING_PERCENT / 100)),
    )


def _convert_units(value: Expression, domain: Domain, scale: int) -> Expression:
    """Return `value` as an integer or a decimal whose representation counts units of 10**-scale."""
    if value.type != DOUBLE and value.type.scale == scale:
        return value
    # Saturate first, so that a huge value is clamped instead of overflowing to NULL.
    limit = build.make_constant(math.ceil(4 * MAX_BOUND_MAGNITUDE / 10**scale))
    if max(-domain.low, domain.high) / 10**value.type.scale > 4 * MAX_BOUND_MAGNITUDE / 10**scale:
        lowest = build.make_negation(limit)
        value = build.make_case(
            *(build.make_comparison("greater", value, limit), limit),
            *(build.make_comparison("less", value, lowest), lowest),
            value,
        )
    if scale < 0:
        value, scale = build.make_divide(value, build.make_constant(10**-scale)), 0
    elif scale > MAX_SCALE:
        value, scale = build.make_multiply(value, build.make_constant(10.0**scale)), 0
    return build.make_cast(value, ValueType("decimal", scale))
