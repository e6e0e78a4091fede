"""Functions that have no table and no kernel, and are evaluated on each row's decoded values."""

import itertools
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arrays import Array, Values, evaluate_operation
from riverbend.engine.scalars.calls import evaluate_call, evaluate_with_duckdb
from riverbend.engine.scalars.encodings import (
    ANY_DOUBLE,
    ANY_INTEGER,
    ANY_TEXT,
    Encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    NO_TOKENS,
    Definition,
    Operand,
    RowSource,
    draw_serial_number,
)
from riverbend.engine.scalars.tables import Table, Term, create_reader, get_tokens, to_operand
from riverbend.engine.vectors import from_numpy, to_numpy
from riverbend.model.expressions import (
    BOOLEAN,
    DATE_PART_RANGES,
    DOUBLE,
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    is_shifted_date,
    walk_expression,
)

Function = Operation | Call
# A larger definition is not copied into the expressions that read it.
_MAX_INLINED_NODE_COUNT = 64
_ROW_INDEX = get_integer_encoding(0, 2**31, True)
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)


def _describe_argument(argument: Expression, term: Term) -> list[Expression]:
    """Return a new column for term, or else its constants, of which a list has several."""
    if isinstance(term, Operand) or term.source:
        return [Column(f"input_{draw_serial_number()}", argument.type)]
    is_boolean = argument.type == BOOLEAN
    return [
        Constant(bool(value) if is_boolean and value is not None else value, argument.type)
        for value in term.array.to_list()
    ]


def create_evaluator(
    function: Function, arguments: Sequence[Term]
) -> Callable[[Sequence[Array]], Array]:
    """Return a function that maps the values of arguments to those of `function`."""
    if isinstance(function, Operation):
        return partial(evaluate_operation, function)
    inputs = itertools.chain(*map(_describe_argument, function.arguments, arguments))
    return partial(evaluate_call, replace(function, arguments=tuple(inputs)))


def bind_to_numpy(function: Function, arguments: Sequence[Term]) -> Operand:
    """Return function of arguments, which replace its own."""
    readers, evaluate = list(map(create_reader, arguments)), create_evaluator(function, arguments)
    sources = (
        _list_sources(arguments) if isinstance(function, Call) and function.type != DOUBLE else []
    )
    operand = _create_operand(
        function, arguments, partial(_evaluate_rows, evaluate, readers, sources)
    )
    if isinstance(function, Operation) and is_shifted_date(function):
        operand.increasing_source = to_operand(arguments[0])
    return operand


def bind_to_duckdb(function: Function, arguments: Sequence[Term]) -> Operand:
    """Like bind_to_numpy, for texts. Nested functions are one expression, so none is decoded."""
    inputs: list[Expression] = []
    readers: dict[Column, Callable[[RowSource], Array]] = {}
    for argument, term in zip(function.arguments, arguments, strict=True):
        if isinstance(term, Operand) and term.definition:
            inputs.append(term.definition.expression)
            readers |= term.definition.readers
            continue
        inputs += _describe_argument(argument, term)
        if isinstance(inputs[-1], Column):
            readers[inputs[-1]] = create_reader(term)
    expression = replace(function, arguments=tuple(inputs))
    sources = _list_sources(arguments)

    def evaluate(arrays: Sequence[Array]) -> Array:
        return evaluate_with_duckdb(expression, dict(zip(readers, arrays, strict=True)))

    compute_array = partial(_evaluate_rows, evaluate, list(readers.values()), sources)
    operand = _create_operand(function, arguments, compute_array)
    if (
        operand.encoding is ANY_TEXT
        and len([*walk_expression(expression)]) <= _MAX_INLINED_NODE_COUNT
    ):
        operand.definition = Definition(expression, readers, sources)
    return operand


def _list_sources(terms: Sequence[Term]) -> list[Operand]:
    operands = filter(None, (term.source if isinstance(term, Table) else term for term in terms))
    lists = (item.definition.sources if item.definition else [item] for item in operands)
    return list(dict.fromkeys(itertools.chain(*lists)))


class _Selection:
    """The rows of `parent` that are in mask, as a RowSource."""

    def __init__(self, parent: RowSource, mask: Vector) -> None:
        self.arrays: dict[Operand, Array] = {}
        self.length = kernels.count_bits(mask)
        self._parent, self._mask = parent, mask

    def get_vector(self, operand: Operand) -> Vector:
        return kernels.compress_vector(self._parent.get_vector(operand), self._mask)

    def is_shared(self, operand: Operand) -> bool:
        return False

    def match_set(self, operand: Operand, members: Vector) -> Vector:
        return kernels.match_set(self.get_vector(operand), members)

    def match_stored(self, column: Operand, low: int, high: int, mask: Vector | int) -> None:
        return None


def _evaluate_rows(
    evaluate: Callable[[Sequence[Array]], Array],
    readers: Sequence[Callable[[RowSource], Array]],
    sources: Sequence[Operand],
    rows: RowSource,
) -> Array:
    """Return evaluate(the readers' values). Rows that are equal in sources share a result."""
    if not sources or not rows.length:
        return evaluate([read_array(rows) for read_array in readers])
    representatives = _find_representatives([to_numpy(rows.get_vector(item)) for item in sources])
    is_evaluated = representatives == np.arange(rows.length)
    selection = _Selection(rows, from_numpy(is_evaluated))
    # Computing a source again on the selection could double the work with each level of nesting.
    for item in sources:
        if item.compute_array:
            selection.arrays[item] = item.encoding.decode_vector(selection.get_vector(item))
    ranks = np.cumsum(is_evaluated).take(representatives) - 1
    return evaluate([read_array(selection) for read_array in readers]).take_rows(ranks)


def _find_representatives(columns: Sequence[Values]) -> Values:
    """Return for each row the index of an equal row. After a hash collision that is its own."""
    indexes = np.arange(len(columns[0]))
    hashes = np.zeros(len(indexes), np.uint64)
    for column in columns:
        hashes = (hashes + column) * _HASH_FACTOR
    bit_count = len(indexes).bit_length()
    slots, table = (hashes >> 64 - bit_count).view(np.int64), np.empty(1 << bit_count, np.intp)
    table[slots] = indexes
    candidates = table.take(slots)
    is_equal = np.all([column.take(candidates) == column for column in columns], axis=0)
    return np.where(is_equal, candidates, indexes)


def _create_operand(
    function: Function, arguments: Sequence[Term], compute_array: Callable[[RowSource], Array]
) -> Operand:
    encoding = _choose_result_encoding(function, arguments)

    def compute_codes(rows: RowSource) -> Vector:
        array = compute_array(rows)
        kernels.add_peak_bytes(array.values.nbytes)
        return encoding.encode_vector(array, rows.length)

    operand = Operand(encoding, NO_TOKENS.union(*map(get_tokens, arguments)), compute_codes)
    operand.compute_array = compute_array
    if encoding is ANY_TEXT:
        compute_indexes = partial(_index_texts, compute_array)
        operand.equality_form = Operand(_ROW_INDEX, operand.tokens, compute_indexes)
    return operand


def _index_texts(compute_array: Callable[[RowSource], Array], rows: RowSource) -> Vector:
    """Return the index of the first row with each row's text. Unlike ANY_TEXT, it needs no sort."""
    array = compute_array(rows)
    kernels.add_peak_bytes(array.values.nbytes)
    first_rows: dict[str, int] = {}
    indexes = map(first_rows.setdefault, array.values.tolist(), itertools.count())
    codes = np.fromiter(indexes, np.int64, len(array.values))
    return _ROW_INDEX.encode_vector(Array(codes, array.nulls), rows.length)


def _choose_result_encoding(function: Function, arguments: Sequence[Term]) -> Encoding:
    match function.type.kind:
        case "boolean":
            return get_integer_encoding(0, 1, True)
        case "double":
            return ANY_DOUBLE
        case "text":
            return ANY_TEXT
        case "date":
            return get_integer_encoding(MIN_DATE, MAX_DATE, True)
    if isinstance(function, Operation) and function.operator in DATE_PART_RANGES:
        return get_integer_encoding(*DATE_PART_RANGES[function.operator], True)
    if isinstance(function, Operation) and function.operator in ("abs", "integer_divide", "modulo"):
        limit = to_operand(arguments[-1 if function.operator == "modulo" else 0]).encoding
        magnitude = min(max(-limit.base, limit.maximum), ANY_INTEGER.maximum)
        return get_integer_encoding(-magnitude, magnitude, True)
    return ANY_INTEGER
