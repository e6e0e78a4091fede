"""Operations on doubles. Nested ones are fused into one program of the kernel compute_doubles.

Inside a program NULL is NaN, which every operation propagates and also yields for an infinity.
"""

import math
import struct
from collections.abc import Sequence
from functools import partial, reduce

import numpy as np

from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arithmetic import match_values
from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.encodings import ANY_DOUBLE, ANY_INTEGER, MAX_CODE_COUNT, Encoding
from riverbend.engine.scalars.formulas import Formula
from riverbend.engine.scalars.operands import (
    Operand,
    Predicate,
    RowSource,
    create_predicate,
    get_validity,
    list_conjuncts,
    match_codes,
)
from riverbend.engine.scalars.tables import Table, Term, create_boolean, to_condition, to_table
from riverbend.engine.vectors import (
    DOUBLE_FUNCTIONS,
    from_numpy,
)
from riverbend.model.expressions import Operation

# For each comparison, the opcodes that test whether it is FALSE and TRUE, each with the order of
# its arguments. None of them holds for NULL.
_COMPARISONS = {
    "equal": (("not_equal", 1), ("equal", 1)),
    "not_equal": (("equal", 1), ("not_equal", 1)),
    "less": (("less_equal", -1), ("less", 1)),
    "less_equal": (("less", -1), ("less_equal", 1)),
    "greater": (("less_equal", 1), ("less", -1)),
    "greater_equal": (("less", 1), ("less_equal", -1)),
}


def _tabulate_doubles(array: Array) -> tuple[Vector, tuple[int, int] | None]:
    """Return the bits of array's doubles, and its base and NULL index if it is base + index."""
    if "doubles" not in array.derived:
        values = np.where(array.nulls, math.nan, array.values.astype(np.float64))
        present = values[:-1] if array.nulls[-1] else values
        base = int(present[0]) if len(present) and abs(present[0]) < 2**51 else 0
        is_slope = np.array_equal(present, np.arange(base, base + len(present)))
        slope = (base, len(present)) if is_slope else None
        array.derived["doubles"] = from_numpy(values.view(np.uint64)), slope
    return array.derived["doubles"]  # type: ignore[no-any-return]


def create_number(value: float) -> Formula:
    """Return the formula that is value on every row."""
    return Formula("constant", numbers=struct.unpack("<Q", struct.pack("<d", value)))


def to_formula(term: Term, scale: int = 0) -> Formula:
    """Return a term of any numeric type as a double. scale is a decimal's."""
    if scale:
        return Formula("divide", to_formula(term), create_number(10**scale))
    if isinstance(term, Operand):
        encoding = term.encoding
        if encoding.is_double:
            return term.formula or Formula("decode", Formula("load", source=term))
        if encoding.is_integer:
            null_code = encoding.count if encoding.nullable else MAX_CODE_COUNT
            return Formula("load_integer", source=term, numbers=(encoding.base, null_code))
    table = to_table(term)
    assert table is not None
    if table.source is None:
        return create_number(math.nan if table.array.nulls[0] else table.array.values[0])
    if not table.is_private and (slope := _tabulate_doubles(table.array)[1]):
        return Formula("load_integer", source=table.source, numbers=slope)
    return Formula("load", source=table.source, table=_tabulate_doubles(table.array)[0])


def bind_doubles(operation: Operation, arguments: Sequence[Term]) -> Operand | None:
    """Return an operation whose result or first argument is a double, unless NumPy has to."""
    operator = operation.operator
    if operator == "in":
        return None
    if operator == "case":
        result = to_formula(arguments[-1])
        for index in range(len(arguments) - 3, -1, -2):
            mask = _to_mask(to_condition(arguments[index]))
            result = Formula("select", mask, to_formula(arguments[index + 1]), result)
        return _create_double(result)
    formulas = [to_formula(item) for item in arguments]
    if operator in _COMPARISONS:
        return create_boolean(partial(_compare_terms, operator, arguments), True)
    if operator in DOUBLE_FUNCTIONS:
        return _create_double(Formula(DOUBLE_FUNCTIONS[operator], *formulas))
    if operator != "cast":
        return _create_double(reduce(partial(_choose_formula, operator), formulas))
    if operation.type.kind == "double":
        return _create_double(to_formula(arguments[0], operation.arguments[0].type.scale))
    (value,) = formulas
    if operation.type.kind == "decimal":
        value = Formula(
            "round", Formula("multiply", value, create_number(10**operation.type.scale))
        )
    return _create_operand(ANY_INTEGER, Formula("encode_integer", value))


def _create_operand(encoding: Encoding, codes: Formula) -> Operand:
    return Operand(
        encoding, codes.tokens, lambda rows: codes.compute_vector(rows.length, rows.get_vector)
    )


def _create_double(formula: Formula) -> Operand:
    operand = _create_operand(ANY_DOUBLE, Formula("encode", formula))
    operand.formula = formula
    operand.validity = _list_validity(formula)
    return operand


def _list_validity(formula: Formula) -> list[Predicate] | None:
    """Return where an integer or a quotient of integers, such as a mean, is not NULL.

    Neither can overflow, so their operands decide it. Return None for any other formula.
    """
    if formula.opcode == "divide":
        dividend, divisor = formula.arguments
        if divisor.opcode == "constant":
            (number,) = struct.unpack("<d", struct.pack("<Q", *divisor.numbers))
            return _list_validity(dividend) if 1 <= number < math.inf else None
        validity, source = _list_validity(dividend), _get_integer_source(divisor)
        if validity is None or source is None:
            return None
        return list_conjuncts([*validity, *get_validity(source), match_values(source, 0, 0, False)])
    source = _get_integer_source(formula)
    return None if source is None else list(get_validity(source))


def _get_integer_source(formula: Formula) -> Operand | None:
    """Return the integer operand whose value, or NULL, formula is."""
    source = formula.source
    if formula.opcode != "load_integer" or not isinstance(source, Operand):
        return None
    encoding, (base, null_code) = source.encoding, formula.numbers
    is_null_same = null_code == encoding.count if encoding.nullable else null_code >= encoding.count
    is_same = encoding.is_integer and base == encoding.base and is_null_same
    return source if is_same and not encoding.is_private else None


def _compare_terms(operator: str, terms: Sequence[Term], expected: bool) -> Predicate:
    opcode, order = _COMPARISONS[operator][expected]
    mask = Formula(opcode, *map(to_formula, terms[::order]))
    code_test = _compare_codes(opcode, *terms[::order])

    def compute(rows: RowSource) -> Vector:
        # Runs that compare one value with different constants compute its codes once.
        if code_test and code_test.source and rows.is_shared(code_test.source):
            return code_test.narrow(rows, 0)
        return mask.compute_vector(rows.length, rows.get_vector, 1)

    predicate = create_predicate(mask.tokens, compute)
    predicate.formula = mask
    return predicate


def _compare_codes(opcode: str, a: Term, b: Term) -> Predicate | None:
    """Return an inequality of a computed double and a constant as a range of the former's codes."""
    operand, constant = (a, b) if isinstance(a, Operand) else (b, a)
    if (
        opcode not in ("less", "less_equal")
        or not (isinstance(operand, Operand) and operand.encoding is ANY_DOUBLE)
        or not (isinstance(constant, Table) and constant.source is None)
        or constant.nullable
    ):
        return None
    code, gap = int(ANY_DOUBLE.encode_array(constant.array)[0]), opcode == "less"
    if operand is a:
        return match_codes(operand, 0, code - gap)
    return match_codes(operand, code + gap, ANY_DOUBLE.count - 1)


def _to_mask(predicate: Predicate) -> Formula:
    return predicate.formula or Formula("not_equal", to_formula(predicate), create_number(0))


def _choose_formula(operator: str, a: Formula, b: Formula) -> Formula:
    """Return the coalesce, least or greatest of a and b."""
    result = Formula("select", Formula("equal", a, a), a, b)
    if operator == "coalesce":
        return result
    is_better = Formula("less", b, a) if operator == "least" else Formula("less", a, b)
    return Formula("select", is_better, b, result)
