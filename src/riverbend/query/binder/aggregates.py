"""Lowers the SQL aggregates of one patient's rows, or of cells, to the plan's few aggregates."""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, Literal

from riverbend.model.expressions import (
    BOOLEAN,
    DOUBLE,
    INTEGER,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Operator,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import Aggregate, SortKey, WindowFunction
from riverbend.query import builders as build
from riverbend.query.analysis.domains import Domain
from riverbend.query.binder.aggregate_calls import AggregateCall
from riverbend.query.binder.covariances import FixedPoint, lower_comoment
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.double_sums import sum_doubles
from riverbend.query.refusals import RefusalError

# An interpolated quantile of decimals is rounded to this many more places than they have.
_INTERPOLATED_PLACES = 6
# A double enters a covariance as an integer of this many bits, scaled by a power of 2.
_DOUBLE_BITS = 63
# The logarithm that chooses that power may round down.
_DOUBLE_SCALE_BITS = _DOUBLE_BITS - 1
# Up to this public magnitude, a double resolves 4e-12. Past it, the patient's rows set the power.
_MAX_PUBLICLY_SCALED = 2**24
# A double that reads the outer row has only its public magnitude. Up to this one it resolves 2e-9.
_MAX_OUTER_MAGNITUDE = 2**32
# The sums of such values cancel exactly in doubles up to 46,000 rows.
_MAX_UNSHIFTED_MAGNITUDE = 2**11
# Such values are one limb, whose ordinary sums a join can compute without listing its pairs.
_MAX_SEARCHED_BITS = 15
# Keeps a double's power of 2 finite.
_MIN_DOUBLE_MAGNITUDE = 1e-200


class AggregateLowering:
    """Collects in `aggregates` what is needed to compute calls over the rows of `block`.

    `keys` are the keys of the groups, or None where the groups are not a partition of the rows, as
    in a window frame or a correlated subquery. `partition_by` is that of a window.
    """

    def __init__(
        self,
        block: QueryBlock,
        keys: list[Expression] | None,
        partition_by: Sequence[Expression] | None = None,
    ) -> None:
        self._partition_by = partition_by
        self.aggregates: list[Aggregate] = []
        self._block = block
        self._keys = keys
        self._outputs: dict[Aggregate, Column] = {}
        self._bounded_outputs: dict[tuple[object, ...], Column] = {}
        self._normalize_once = functools.cache(self._normalize_value)
        self._convert_once = functools.cache(self._convert_to_fixed_point)

    def add_aggregate(self, function: Any, argument: Expression | None, **options: Any) -> Column:
        """Add one of the plan's aggregates unless it is already there, and return its column."""
        is_count = argument is None or function == "count_distinct"
        value_type = INTEGER if is_count or argument is None else argument.type
        template = Aggregate(Column("", value_type), function, argument, **options)
        if template not in self._outputs:
            output = self._block.compilation.create_column(function, value_type)
            self._outputs[template] = output
            self.aggregates.append(Aggregate(output, function, argument, **options))
        return self._outputs[template]

    def add_existence_test(self, condition: Expression | None = None) -> Expression:
        """Add a count, and return the test that any row meets `condition`."""
        count = self.add_aggregate("count", None, condition=condition)
        return build.make_comparison("greater", count, build.ZERO)

    def lower_call(self, call: AggregateCall) -> Expression:
        """Return the value of `call` in terms of the columns of `aggregates`."""
        name, condition = call.name, call.condition
        if name == "count":
            return self._lower_count(call)
        value = call.arguments[0]
        if name in ("sum", "avg") and self._block.checks_overflow:
            self._block.compilation.checks.overflow.check_sum(value, self._block.relation)
        if name in ("min", "max", "bool_or", "bool_and"):
            value = build.coerce_value(value, BOOLEAN) if name.startswith("bool") else value
            function = {"bool_or": "max", "bool_and": "min"}.get(name, name)
            return self.add_aggregate(function, value, condition=condition)
        if name in ("first", "last", "any_value", "mode") or name.startswith("arg_"):
            return self._lower_selection(call)
        if call.is_distinct:
            values = list(call.arguments)
            condition = mark_first_rows(self._block, self._require_keys(), values, condition)
        if len(call.arguments) == 2:
            return self._lower_regression(replace(call, condition=condition))
        if name == "quantile_disc":
            return self.add_aggregate(name, value, condition=condition, fraction=call.fraction)
        value = build.coerce_value(value, BOOLEAN) if name == "count_if" else value
        return self._lower_numeric(replace(call, condition=condition), build.require_number(value))

    def _require_keys(self) -> list[Expression]:
        if self._keys is None:
            raise RefusalError(
                "this aggregate is not supported in a window or a correlated subquery; "
                "compute it with GROUP BY in a CTE"
            )
        return self._keys

    def _count_values(self, value: Expression, condition: Expression | None) -> Column:
        condition = build.make_condition(condition, self._block.make_presence_test(value))
        return self.add_aggregate("count", None, condition=condition)

    def _lower_count(self, call: AggregateCall) -> Expression:
        condition = call.condition
        if len(call.arguments) > 1:
            keys = self._require_keys()
            condition = mark_first_rows(self._block, keys, list(call.arguments), condition)
        elif call.is_distinct:
            return self.add_aggregate("count_distinct", call.arguments[0], condition=condition)
        elif call.arguments:
            return self._count_values(call.arguments[0], condition)
        return self.add_aggregate("count", None, condition=condition)

    def _lower_selection(self, call: AggregateCall) -> Expression:
        """Lower an aggregate that returns the value of one row."""
        name, condition, order_by = call.name, call.condition, call.order_by
        if name in ("first", "last", "any_value"):
            order_by = order_by or self._block.order_by
        value, *ranks = call.arguments
        tested = ranks if len(ranks) == 1 else []
        if call.ignores_nulls or name in ("any_value", "mode", "arg_min", "arg_max"):
            tested = [value, *tested]
        condition = build.make_condition(condition, *map(self._block.make_presence_test, tested))
        if ranks:
            is_max = "max" in name
            order_by = (*(SortKey(rank, is_max, nulls_first=is_max) for rank in ranks), *order_by)
        elif name == "last":
            if not order_by:
                raise RefusalError("rows have no order of their own; write last(x ORDER BY ...)")
            order_by = tuple(
                SortKey(key.expression, not key.descending, not key.nulls_first) for key in order_by
            )
        elif name == "mode":
            output = self._block.compilation.create_column("frequency", INTEGER)
            function = WindowFunction(output, "count", condition=condition)
            frequency = self._block.add_window(function, [*self._require_keys(), value])
            order_by = (SortKey(frequency, descending=True), *order_by)
        return self.add_aggregate("first", value, condition=condition, order_by=order_by)

    def _add_sum(self, value: Expression, condition: Expression | None) -> Expression:
        if not self._rounds_terms(value):
            return self.add_aggregate("sum", value, condition=condition)
        compilation, relation = self._block.compilation, self._block.relation
        domain = compilation.inference.infer_domain(value, relation, condition)
        return sum_doubles(
            functools.partial(self._add_bounded_aggregate, "sum", condition=condition),
            value,
            max(-domain.low, domain.high),
            compilation.checks.overflow.find_magnitude(value, relation),
            compilation.cardinalities.count_held_rows(relation),
        )

    def _add_bounded_aggregate(
        self, function: Literal["sum", "min"], argument: Expression, condition: Expression | None
    ) -> Column:
        """Add an aggregate that cannot overflow. No aggregate of the SQL shares its column."""
        key = function, argument, condition
        if key not in self._bounded_outputs:
            output = self._block.compilation.create_column(function, argument.type)
            self._bounded_outputs[key] = output
            self._block.compilation.checks.overflow.bounded_sums.add(output)
            self.aggregates.append(Aggregate(output, function, argument, condition))
        return self._bounded_outputs[key]

    def _lower_numeric(self, call: AggregateCall, value: Expression) -> Expression:
        name, condition = call.name, call.condition
        if name == "quantile_cont":
            quantile = self.add_aggregate(
                name, build.make_cast(value, DOUBLE), condition=condition, fraction=call.fraction
            )
            if value.type.kind == "decimal":
                if self._block.level == "patient":
                    return self._truncate_quantile(quantile, call, value)
                places = value.type.scale + _INTERPOLATED_PLACES
                self._record_exact_form(quantile, build.make_rounded_double(quantile, places))
            return quantile
        if name == "product":
            if self._block.level == "patient":
                raise RefusalError("for one patient's rows, write exp(sum(ln(value)))")
            return self.add_aggregate(name, build.make_cast(value, DOUBLE), condition=condition)
        total = self._add_sum(value, condition)
        if name == "sum" and self._rounds_terms(value):
            product = build.make_multiply(
                self.add_aggregate("min", value, condition=condition),
                self._count_values(value, condition),
            )
            self._record_exact_form(
                total, self._replace_if_constant(total, product, value, condition)
            )
        if name in ("sum", "count_if"):
            return total
        count = self._count_values(value, condition)
        if name == "avg":
            mean = build.make_divide(total, count)
            self._record_range(mean, call, value, lambda low, high: (low, high))
            if value.type.scale:
                # Casting the sum and then dividing rounds twice, so that 19.2 / 3 is below 6.4.
                divisor = build.make_multiply(count, build.make_constant(10.0**value.type.scale))
                exact_form = build.make_divide(_remove_scale(total), divisor)
            elif value.type == DOUBLE and self._block.level == "patient":
                exact_form = self._clamp_mean(mean, value, condition)
                if self._rounds_terms(value):
                    low = self.add_aggregate("min", value, condition=condition)
                    exact_form = self._replace_if_constant(exact_form, low, value, condition)
            else:
                return mean
            if self._block.level == "patient":
                # The factor tells it from a written sum(x) / count(x), which has no exact form.
                mean = build.make_multiply(mean, build.make_constant(1.0))
            self._record_exact_form(mean, exact_form)
            return mean
        variance = self._lower_covariance(name, value, value, condition)
        self._record_range(
            variance, call, value, lambda low, high: (0, (high - low) * (high - low) / 2)
        )
        return (
            variance if name.startswith("var") else build.make_operation("sqrt", DOUBLE, variance)
        )

    def _rounds_terms(self, value: Expression) -> bool:
        """Return whether a sum of `value` has rounding errors to compensate."""
        block = self._block
        return value.type == DOUBLE and block.level == "patient"

    def _truncate_quantile(
        self, quantile: Expression, call: AggregateCall, value: Expression
    ) -> Expression:
        """Return an interpolated `quantile` with the decimal type of `value`, as DuckDB does."""
        factor = 10.0**value.type.scale
        scaled = build.make_multiply(quantile, build.make_constant(factor))
        units = build.make_rounded_double(scaled, _INTERPOLATED_PLACES)
        truncated = build.make_truncated_double(units)
        result = build.make_multiply(build.make_cast(truncated, INTEGER), Constant(1, value.type))

        def convert_to_units(end: float) -> float:
            return round(end * factor) if math.isfinite(end) else end

        self._record_range(
            result, call, value, lambda low, high: (convert_to_units(low), convert_to_units(high))
        )
        return result

    def _record_exact_form(self, result: Expression, exact_form: Expression) -> None:
        """Make the executors compute `result` as `exact_form`, which changes no release."""
        self._block.compilation.exact_forms[result] = exact_form

    def _clamp_mean(
        self, mean: Expression, value: Expression, condition: Expression | None
    ) -> Expression:
        """Return `mean` within the range of `value`, which its rounded terms could leave."""
        inference = self._block.compilation.inference
        domain = inference.infer_domain(value, self._block.relation, condition)
        branches: list[Expression] = []
        ends: dict[Operator, float] = {"less": domain.low, "greater": domain.high}
        for operator, end in ends.items():
            if math.isfinite(end):
                limit = build.make_constant(float(end))
                branches += build.make_comparison(operator, mean, limit), limit
        return build.make_case(*branches, mean) if branches else mean

    def _record_range(
        self,
        result: Expression,
        call: AggregateCall,
        value: Expression,
        derive_range: Callable[[float, float], tuple[float, float]],
    ) -> None:
        """Tell the inference how the range of `result` follows from that of the rows' `value`."""
        inference, relation = self._block.compilation.inference, self._block.relation

        def infer_range() -> tuple[float, float]:
            domain, unit = (
                inference.infer_domain(value, relation, call.condition),
                10**value.type.scale,
            )
            return derive_range(domain.low / unit, domain.high / unit)

        inference.known_ranges[result] = infer_range

    def _convert_to_fixed_point(
        self, value: Expression, condition: Expression | None
    ) -> FixedPoint:
        """Return a bounded exact `value` as its representation, and any other scaled to 63 bits."""
        block = self._block
        domain = block.compilation.inference.infer_domain(value, block.relation, condition)
        magnitude = max(-domain.low, domain.high, 0)
        # The relation lacks the outer row's columns, but the schema bounds arithmetic on them.
        is_scanned = get_column_names(value) <= block.compilation.inference.scan_domains.keys()
        has_call = any(isinstance(node, Call) for node in walk_expression(value))
        if magnitude > build.MAX_INTEGER and is_scanned and not has_call:
            overflow = block.compilation.checks.overflow
            magnitude = min(magnitude, overflow.find_magnitude(value, block.relation))
        if value.type != DOUBLE and magnitude <= build.MAX_INTEGER:
            unit = Constant(1, value.type)
            integer = Operation("integer_divide", (value, unit), INTEGER)
            divisor: Expression = build.make_constant(10.0**value.type.scale)
            bit_count = int(magnitude).bit_length()
            return FixedPoint(value if value.type == INTEGER else integer, divisor, bit_count)
        value, magnitude = build.make_cast(value, DOUBLE), magnitude / 10**value.type.scale
        largest: Expression
        reads_outer_row = bool(block.links.outer_names & get_column_names(value, condition))
        if magnitude > _MAX_PUBLICLY_SCALED and not reads_outer_row:
            output = block.compilation.create_column("max", DOUBLE)
            absolute = build.make_operation("abs", DOUBLE, value)
            function = WindowFunction(output, "max", absolute, condition)
            largest = block.add_window(function, self._keys or self._partition_by or ())
        elif magnitude <= _MAX_OUTER_MAGNITUDE:
            largest = build.make_constant(float(magnitude))
        else:
            raise RefusalError(
                "its argument reads the outer row, and its public range is too wide to keep the "
                "digits of small values; join the two tables, and compute it with GROUP BY"
            )
        largest = build.make_variadic(
            "greatest", largest, build.make_constant(_MIN_DOUBLE_MAGNITUDE)
        )
        bits = build.make_operation("ceil", DOUBLE, build.make_call("log2", largest))
        exponent = build.make_subtract(build.make_constant(_DOUBLE_SCALE_BITS), bits)
        factor = build.make_operation("power", DOUBLE, build.make_constant(2), exponent)
        scaled = build.make_cast(build.make_multiply(value, factor), INTEGER)
        known_domains = block.compilation.inference.known_domains
        known_domains |= {scaled: Domain(-build.MAX_INTEGER, build.MAX_INTEGER), factor: Domain(0)}
        divisor = self.add_aggregate("min", factor, condition=condition)
        return FixedPoint(scaled, divisor, _DOUBLE_BITS)

    def _is_small(self, value: Expression, condition: Expression | None) -> bool:
        domain = self._block.compilation.inference.infer_domain(
            value, self._block.relation, condition
        )
        return value.type != DOUBLE and max(-domain.low, domain.high) <= _MAX_UNSHIFTED_MAGNITUDE

    def _normalize_value(
        self, value: Expression, condition: Expression | None
    ) -> tuple[Expression, Expression | None]:
        """Subtract its group's minimum from `value`. Also return the group's unit, if any."""
        block = self._block
        if block.level != "patient" or self._is_small(value, condition):
            return value, None
        value = build.make_cast(value, DOUBLE)
        domain = block.compilation.inference.infer_domain(value, block.relation, condition)
        low, high = (
            block.add_window(
                WindowFunction(block.compilation.create_column(end, DOUBLE), end, value, condition),
                self._require_keys(),
            )
            for end in ("min", "max")
        )
        # Terms have a fixed number of decimal places, so a spread below 1 is scaled up.
        logarithm = build.make_call("log10", build.make_subtract(high, low))
        exponent = build.make_operation("floor", DOUBLE, logarithm)
        exponent = build.make_variadic("least", exponent, build.ZERO)
        unit = build.make_operation("power", DOUBLE, build.make_constant(10), exponent)
        result = build.make_divide(build.make_subtract(value, low), unit)
        overflow = block.compilation.checks.overflow
        spread = min(domain.high - domain.low, 2 * overflow.find_magnitude(value, block.relation))
        known_domains = block.compilation.inference.known_domains
        known_domains |= {result: Domain(0, max(spread, 10)), unit: Domain(0, 1)}
        overflow.assume_magnitude(result, max(spread, 10))
        return result, self.add_aggregate("min", unit)

    def _lower_covariance(
        self, name: str, first: Expression, second: Expression, condition: Expression | None
    ) -> Expression:
        block, values = self._block, (first, second)
        count = self._count_values(first, condition)
        degrees = count if name.endswith("pop") else build.make_subtract(count, build.ONE)
        # Limbs take 3 to 13 times as long for doubles, so a group shifts those instead.
        is_shifted = self._keys is not None and DOUBLE in (first.type, second.type)
        if (
            block.level != "patient"
            or is_shifted
            or all(self._is_small(item, condition) for item in values)
        ):
            numerator, scale = self._lower_plain_comoment(first, second, count, condition)
        else:
            numerator, scale = self._lower_exact_comoment(first, second, count, condition)
        if first == second:
            # Rounding can make it negative.
            numerator = build.make_operation("abs", DOUBLE, numerator)
        divisor = build.make_multiply(count, degrees)
        result = build.make_divide(
            numerator, build.make_multiply(divisor, scale) if scale else divisor
        )
        overflow = block.compilation.checks.overflow
        doubles = (build.make_cast(item, DOUBLE) for item in values)
        magnitude = math.prod(overflow.find_magnitude(item, block.relation) for item in doubles)
        overflow.assume_magnitude(result, 2 * magnitude)
        return result

    def _lower_exact_comoment(
        self, first: Expression, second: Expression, count: Column, condition: Expression | None
    ) -> tuple[Expression, Expression | None]:
        """Return count**2 times the covariance, as a numerator and a divisor."""
        compilation = self._block.compilation
        x, y = self._convert_once(first, condition), self._convert_once(second, condition)
        is_searched = max(x.bit_count, y.bit_count) <= _MAX_SEARCHED_BITS
        add = self.add_aggregate if is_searched else self._add_bounded_aggregate
        max_count = compilation.cardinalities.count_held_rows(self._block.relation)
        numerator = lower_comoment(
            functools.partial(add, condition=condition), x, y, count, max_count
        )
        compilation.inference.known_domains[numerator] = Domain()
        return numerator, build.make_multiply(x.divisor, y.divisor)

    def _lower_plain_comoment(
        self, first: Expression, second: Expression, count: Column, condition: Expression | None
    ) -> tuple[Expression, Expression | None]:
        """Like _lower_exact_comoment, for values that are small or that a group can shift to 0."""
        first, first_unit = self._normalize_once(first, condition)
        second, second_unit = self._normalize_once(second, condition)
        # Decimals enter as their integer representations, so that equal values give exactly 0.
        product = build.make_multiply(first, second)
        first_sum, second_sum, product_sum = (
            _remove_scale(total) if product.type.scale else build.make_cast(total, DOUBLE)
            for total in (self._add_sum(value, condition) for value in (first, second, product))
        )
        numerator = build.make_subtract(
            build.make_multiply(count, product_sum), build.make_multiply(first_sum, second_sum)
        )
        for value in dict.fromkeys((first, second)) if self._rounds_terms(product) else ():
            # A slope would divide the rounding errors.
            numerator = self._replace_if_constant(numerator, build.ZERO, value, condition)
        for unit in filter(None, (first_unit, second_unit)):
            numerator = build.make_multiply(numerator, unit)
        scale = product.type.scale
        return numerator, build.make_constant(10.0**scale) if scale else None

    def _replace_if_constant(
        self,
        result: Expression,
        replacement: Expression,
        value: Expression,
        condition: Expression | None,
    ) -> Expression:
        """Return `replacement` if `value` is constant, or else `result`."""
        low, high = (self.add_aggregate(end, value, condition=condition) for end in ("min", "max"))
        return build.make_case(build.make_comparison("equal", low, high), replacement, result)

    def _lower_regression(self, call: AggregateCall) -> Expression:
        y, x = map(build.require_number, call.arguments)
        tests = map(self._block.make_presence_test, (x, y))
        condition = build.make_condition(call.condition, *tests)
        covariance = self._lower_covariance(call.name, y, x, condition)
        if call.name.startswith("covar"):
            return covariance
        x_variance = self._lower_covariance(call.name, x, x, condition)
        if call.name == "corr":
            product = build.make_multiply(
                x_variance, self._lower_covariance("corr", y, y, condition)
            )
            return build.make_divide(covariance, build.make_operation("sqrt", DOUBLE, product))
        slope = build.make_divide(covariance, x_variance)
        if call.name == "regr_slope":
            return slope
        mean = replace(call, name="avg", condition=condition)
        x_mean, y_mean = self._lower_numeric(mean, x), self._lower_numeric(mean, y)
        return build.make_subtract(y_mean, build.make_multiply(slope, x_mean))


def _remove_scale(value: Expression) -> Expression:
    """Return the integer representation of an integer or a decimal, as a double."""
    scaled = build.make_multiply(value, build.make_constant(10.0**value.type.scale))
    return build.make_operation("round", DOUBLE, scaled)


def add_row_number(
    block: QueryBlock, partition_by: list[Expression], order_by: tuple[SortKey, ...] = ()
) -> Column:
    """Add a row_number column to `block`, and return it."""
    output = block.compilation.create_column("row_number", INTEGER)
    return block.add_window(WindowFunction(output, "row_number"), partition_by, order_by)


def mark_first_rows(
    block: QueryBlock,
    keys: list[Expression],
    values: list[Expression],
    condition: Expression | None,
) -> Expression:
    """Return a test for one row of each distinct `values`, per group, that meets `condition`."""
    partition_by = [*keys, *values, *([] if condition is None else [condition])]
    is_first = build.make_comparison("equal", add_row_number(block, partition_by), build.ONE)
    return build.make_and(condition, is_first)
