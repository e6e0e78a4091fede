"""Lowers the SQL aggregates of one patient's rows, or of cells, to the plan's few aggregates."""

import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from riverbend.model.expressions import (
    BOOLEAN,
    DOUBLE,
    INTEGER,
    Column,
    Constant,
    Expression,
    Operator,
    ValueType,
)
from riverbend.model.relations import Aggregate, SortKey, WindowFunction
from riverbend.model.schema import MAX_SCALE
from riverbend.query import builders as build
from riverbend.query.analysis.cardinality import ROW_COUNT, evaluate_bound
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.overflow import CHECKED_ROW_COUNT
from riverbend.query.binder.aggregate_calls import AggregateCall
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.limits import MAX_PATIENT_RELATION_ROWS, MAX_PATIENT_ROW_COUNT
from riverbend.query.refusals import RefusalError

# A floating-point sum depends on the order of its terms, and so on how an executor batches other
# patients' rows. One patient's doubles are therefore summed in fixed point.
_MIN_SUM_SCALE, _MAX_SUM_SCALE = 6, 60
# The sum of 2**24 such terms, which is the limit on a patient's rows in a step, fits in 64 bits.
_MAX_TERM = 5e11
# A limb of 46 bits cannot overflow over MAX_PATIENT_ROW_COUNT rows. Limbs cover values up to 2e55.
_LIMB_BITS, _MAX_SUMMED_BITS = 46, 184
# The highest limb may be this much larger in a sum over CHECKED_ROW_COUNT rows.
_MAX_LIMB_EXCESS = 32
# An interpolated quantile of decimals is rounded to this many more places than they have.
_INTERPOLATED_PLACES = 6
# Up to this many units, a square's rounding error is below 1e-4 square units.
_MIN_SHIFTED_MAGNITUDE = 2**20
_UNITS = ValueType("decimal", 0)


def _choose_scale(magnitude: float) -> int:
    """Return the decimal places in which doubles up to `magnitude` can be summed, or else 0."""
    if magnitude * 10**_MAX_SUM_SCALE <= _MAX_TERM:
        return _MAX_SUM_SCALE
    return math.floor(math.log10(max(_MAX_TERM / magnitude, 1)))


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
        self._normalize_once = functools.cache(self._normalize_value)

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

    def _add_sum(
        self, value: Expression, condition: Expression | None, covers_pairs: bool = False
    ) -> Expression:
        if value.type != DOUBLE or self._block.level != "patient":
            return self.add_aggregate("sum", value, condition=condition)
        compilation = self._block.compilation
        domain = compilation.inference.infer_domain(value, self._block.relation, condition)
        magnitude = max(-domain.low, domain.high)
        if (scale := _choose_scale(magnitude)) >= _MIN_SUM_SCALE:
            return self._add_fixed_point_sum(value, condition, scale)
        estimate = compilation.checks.overflow.find_magnitude(value, self._block.relation)
        return self._add_limb_sums(
            value, condition, min(magnitude, estimate), self._count_max_rows(covers_pairs)
        )

    def _count_max_rows(self, covers_pairs: bool = False) -> int:
        """Return the most terms of one sum that the compiler provides for."""
        if self._has_pairs() and not covers_pairs:
            return CHECKED_ROW_COUNT
        bound = self._block.compilation.cardinalities.count_rows(self._block.relation)
        return min(evaluate_bound(bound, MAX_PATIENT_ROW_COUNT), MAX_PATIENT_RELATION_ROWS)

    def _add_wide_sum(self, value: Expression, condition: Expression | None) -> Expression | None:
        """Return the sum of an exact `value` as a double, if many rows can overflow 64 bits."""
        block, overflow = self._block, self._block.compilation.checks.overflow
        if block.level != "patient":
            return None
        if not overflow.may_sum_overflow(value, block.relation, self._count_max_rows()):
            return None
        return self._add_sum(build.make_cast(value, DOUBLE), condition)

    def _saturate_sum(self, total: Expression, wide_total: Expression) -> Expression:
        """Return `total`, or past 64 bits the nearest value, which compares and clamps alike."""
        branches: list[Expression] = []
        ends: dict[Operator, int] = {"greater": build.MAX_INTEGER, "less": -build.MAX_INTEGER}
        for operator, end in ends.items():
            test = build.make_comparison(operator, wide_total, build.ZERO)
            branches += test, Constant(end, total.type)
        result = build.make_variadic("coalesce", total, build.make_case(*branches, build.NULL))
        exact_form = build.make_variadic("coalesce", build.make_cast(total, DOUBLE), wide_total)
        self._record_exact_form(build.make_cast(result, DOUBLE), exact_form)
        return result

    def _add_limb_sums(
        self, value: Expression, condition: Expression | None, magnitude: float, row_count: int
    ) -> Expression:
        """Sum a double whose range suits no one scale, as 64-bit limbs and a fraction."""
        totals, bits, excess = [], _LIMB_BITS, _MAX_LIMB_EXCESS
        if row_count > CHECKED_ROW_COUNT:
            bits, excess = min(bits, 63 - (row_count - 1).bit_length()), 1
        units = (2.0**exponent for exponent in reversed(range(bits, _MAX_SUMMED_BITS, bits)))
        for unit in (build.make_constant(item) for item in units if item * excess < magnitude):
            limb = build.make_operation("round", DOUBLE, build.make_divide(value, unit))
            totals.append(build.make_multiply(self._add_fixed_point_sum(limb, condition, 0), unit))
            value = build.make_subtract(value, build.make_multiply(limb, unit))
        fraction = build.make_subtract(value, build.make_cast(value, _UNITS))
        totals.append(self._add_fixed_point_sum(value, condition, 0))
        totals.append(self._add_fixed_point_sum(fraction, condition, _choose_scale(0.5)))
        return functools.reduce(build.make_add, totals)

    def _add_fixed_point_sum(
        self, value: Expression, condition: Expression | None, scale: int
    ) -> Expression:
        if scale > MAX_SCALE:
            factor = build.make_constant(10.0**scale)
            total = self._add_fixed_point_sum(build.make_multiply(value, factor), condition, 0)
            return build.make_divide(total, factor)
        term = build.make_cast(value, ValueType("decimal", scale))
        return build.make_cast(self.add_aggregate("sum", term, condition=condition), DOUBLE)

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
        total = self._add_sum(value, condition, covers_pairs=True)
        if name == "sum" and self._rounds_terms(value):
            product = build.make_multiply(
                self.add_aggregate("min", value, condition=condition),
                self._count_values(value, condition),
            )
            self._record_exact_form(
                total, self._replace_if_constant(total, product, value, condition)
            )
        wide_total = self._add_wide_sum(value, condition) if name in ("sum", "avg") else None
        if name == "sum" and wide_total:
            overflow = self._block.compilation.checks.overflow
            total = self._saturate_sum(total, wide_total)
            magnitude = overflow.find_magnitude(value, self._block.relation)
            overflow.assume_magnitude(total, magnitude * CHECKED_ROW_COUNT)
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
            elif wide_total:
                exact_form = mean
            else:
                return mean
            if wide_total:
                wide_mean = build.make_divide(wide_total, count)
                exact_form = build.make_variadic("coalesce", exact_form, wide_mean)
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
        truncated = build.make_case(
            build.make_comparison("less", quantile, build.ZERO),
            *(build.make_operation(name, DOUBLE, units) for name in ("ceil", "floor")),
        )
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

    def _shift_exact_value(self, value: Expression, condition: Expression | None) -> Expression:
        """Subtract its group's minimum from an integer or a decimal whose square would round."""
        block, overflow = self._block, self._block.compilation.checks.overflow
        if block.level != "patient" or self._keys is None:
            return value
        magnitude = overflow.find_magnitude(value, block.relation)
        if self._has_pairs() or not _MIN_SHIFTED_MAGNITUDE < magnitude < build.MAX_INTEGER / 2:
            return value
        output = block.compilation.create_column("min", value.type)
        low = block.add_window(WindowFunction(output, "min", value, condition), self._keys)
        return build.make_subtract(value, low)

    def _has_pairs(self) -> bool:
        """Tell whether the rows are pairs, for which further operators take seconds of padding."""
        return (
            self._block.compilation.cardinalities.count_rows(self._block.relation) >= ROW_COUNT**2
        )

    def _normalize_value(
        self, value: Expression, condition: Expression | None
    ) -> tuple[Expression, Expression | None]:
        """Shift a double to 0 to avoid cancellation. Also return each group's unit, if any."""
        block = self._block
        if not self._rounds_terms(value):
            return self._shift_exact_value(value, condition), None
        domain = block.compilation.inference.infer_domain(value, block.relation, condition)
        keys = self._partition_by if self._keys is None else self._keys
        if keys is None:
            is_narrow = 0 < domain.high - domain.low < min(abs(domain.low), abs(domain.high))
            offset: Expression = build.make_constant(float(domain.low))
            return (build.make_subtract(value, offset) if is_narrow else value), None
        low, high = (
            block.add_window(
                WindowFunction(block.compilation.create_column(end, DOUBLE), end, value, condition),
                keys,
            )
            for end in ("min", "max")
        )
        # Terms have a fixed number of decimal places, so a spread below 1 is scaled up.
        logarithm = build.make_call("log10", build.make_subtract(high, low))
        exponent = build.make_operation("floor", DOUBLE, logarithm)
        exponent = build.make_variadic("least", exponent, build.ZERO)
        unit = build.make_operation("power", DOUBLE, build.make_constant(10), exponent)
        offset = low
        if self._keys is None:
            # A frame can lie far from the minimum. This offset takes no value further from 0.
            offset = build.make_variadic(
                "least", build.make_variadic("greatest", low, build.ZERO), high
            )
        result = build.make_divide(build.make_subtract(value, offset), unit)
        overflow = block.compilation.checks.overflow
        spread = min(domain.high - domain.low, 2 * overflow.find_magnitude(value, block.relation))
        known_domains = block.compilation.inference.known_domains
        min_result = -max(spread, 10) if self._keys is None else 0
        known_domains |= {result: Domain(min_result, max(spread, 10)), unit: Domain(0, 1)}
        overflow.assume_magnitude(result, max(spread, 10))
        return result, self.add_aggregate("min", unit)

    def _lower_covariance(
        self, name: str, first: Expression, second: Expression, condition: Expression | None
    ) -> Expression:
        count = self._count_values(first, condition)
        block, overflow = self._block, self._block.compilation.checks.overflow
        first, first_unit = self._normalize_once(first, condition)
        second, second_unit = self._normalize_once(second, condition)
        # Doubles keep n * sum(x * y) - sum(x) * sum(y) from overflowing; it is exact below 2**53.
        # Decimals enter it as their integer representations, so that equal values give exactly 0.
        product = build.make_multiply(first, second)
        row_count = max(self._count_max_rows(), CHECKED_ROW_COUNT)
        if block.checks_overflow and overflow.may_sum_overflow(product, block.relation, row_count):
            first, second = build.make_cast(first, DOUBLE), build.make_cast(second, DOUBLE)
            product = build.make_multiply(first, second)
        sums = [self._add_sum(value, condition) for value in (first, second, product)]
        first_sum, second_sum, product_sum = (
            _remove_scale(total) if product.type.scale else build.make_cast(total, DOUBLE)
            for total in sums
        )
        numerator = build.make_subtract(
            build.make_multiply(count, product_sum), build.make_multiply(first_sum, second_sum)
        )
        if first == second:
            numerator = build.make_operation(
                "abs", DOUBLE, numerator
            )  # Rounding can make it negative.
        if product.type == DOUBLE and self._block.level == "patient":
            for value in dict.fromkeys((first, second)):
                # A slope would divide the rounding errors.
                numerator = self._replace_if_constant(numerator, build.ZERO, value, condition)
        degrees = count if name.endswith("pop") else build.make_subtract(count, build.ONE)
        divisor = build.make_multiply(count, degrees)
        if product.type.scale:
            divisor = build.make_multiply(divisor, build.make_constant(10.0**product.type.scale))
        result = build.make_divide(numerator, divisor)
        result = functools.reduce(
            build.make_multiply, filter(None, (first_unit, second_unit)), result
        )
        overflow.assume_magnitude(result, 2 * overflow.find_magnitude(product, block.relation))
        return result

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
