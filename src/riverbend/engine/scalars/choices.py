"""Operands that choose among others, as CASE does, and Booleans in three-valued logic."""

from collections.abc import Callable, Sequence

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.encodings import (
    ANY_DOUBLE,
    MAX_CODE_COUNT,
    Encoding,
    create_dictionary_encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    NEVER,
    Operand,
    Predicate,
    RowSource,
    create_strict_operand,
    get_validity,
    match_all,
    merge_tokens,
)
from riverbend.engine.scalars.tables import Table, Term, map_codes, to_operand, to_table
from riverbend.engine.vectors import UnsupportedError

_NULLABLE_BOOLEAN = get_integer_encoding(0, 1, True)
_IS_TRUE, _IS_FALSE = np.array([0, 1, 0]), np.array([1, 0, 0])


def create_boolean(match_value: Callable[[bool], Predicate], nullable: bool) -> Operand:
    """Return the Boolean that has a value where match_value(value) holds, and is otherwise NULL."""
    is_true = match_value(True)
    if not nullable:
        return is_true
    is_false = match_value(False)

    def compute(rows: RowSource) -> Vector:
        others = kernels.blend_values(8, rows.get_vector(is_false), 0, 2)
        return kernels.blend_values(8, rows.get_vector(is_true), 1, others)

    operand = Operand(_NULLABLE_BOOLEAN, is_true.tokens | is_false.tokens, compute)
    operand.coarse_forms = [(lambda: is_true, _IS_TRUE), (lambda: is_false, _IS_FALSE)]
    return operand


def is_null_constant(term: Term) -> bool:
    """Return whether term is NULL on every row."""
    return isinstance(term, Table) and bool(term.array.nulls.all())


def unify_terms(terms: Sequence[Term]) -> list[Operand]:
    """Return terms of one type as operands whose equal values have equal codes."""
    operands = [to_operand(term) for term in terms]
    encodings = [
        operand.encoding
        for operand, term in zip(operands, terms, strict=True)
        if not is_null_constant(term)
    ] or [operands[0].encoding]
    if any(encoding.is_double for encoding in encodings):
        common = ANY_DOUBLE
    elif encodings[0].is_integer:
        minimum = min(encoding.base for encoding in encodings)
        maximum = max(encoding.maximum for encoding in encodings)
        if maximum - minimum >= MAX_CODE_COUNT:
            raise UnsupportedError(f"the integers from {minimum} to {maximum} have no codes")
        common = get_integer_encoding(minimum, maximum, False)
    elif all(encoding.dictionary is encodings[0].dictionary for encoding in encodings):
        common = encodings[0]
    else:
        values = np.concatenate(
            [item.dictionary for item in encodings if item.dictionary is not None]
        )
        common = create_dictionary_encoding(values, False, is_static=False)
    return [
        _recode_term(term, operand, common.with_nullable(operand.encoding.nullable))
        for term, operand in zip(terms, operands, strict=True)
    ]


def _recode_term(term: Term, operand: Operand, encoding: Encoding) -> Operand:
    source = operand.encoding
    is_same = (source.base, source.count) == (encoding.base, encoding.count)
    if is_same and source.dictionary is encoding.dictionary:
        return operand
    if isinstance(term, Table) or not source.is_integer:
        table = to_table(term)
        assert table is not None
        return map_codes(table.source, encoding.encode_array(table.array), encoding)
    offset = source.base - encoding.base
    return create_strict_operand(
        encoding,
        [operand],
        lambda rows: add_constant(rows.get_vector(operand), offset, encoding.bit_width),
    )


def choose_term(conditions: Sequence[Predicate], results: Sequence[Term]) -> Operand:
    """Return the result of the first condition that holds, or else the last result."""
    options = unify_terms(results)
    encoding = options[0].encoding.with_nullable(any(item.encoding.nullable for item in options))
    branches = [pair for pair in zip(conditions, options, strict=False) if pair[0] is not NEVER]

    def compute(rows: RowSource) -> Vector:
        result = rows.get_vector(options[-1])
        for condition, option in reversed(branches):
            mask = rows.get_vector(condition)
            result = kernels.blend_values(encoding.bit_width, mask, rows.get_vector(option), result)
        return result

    operand = Operand(encoding, merge_tokens([*conditions, *options]), compute)
    if len(conditions) == 1 and is_null_constant(results[1]):
        operand.when_valid = to_operand(results[0])
        operand.validity = [conditions[0], *get_validity(operand.when_valid)]
    return operand


def coalesce_terms(terms: Sequence[Term]) -> Operand:
    """Return the first term that is not NULL."""
    operands = [to_operand(term) for term in terms]
    operand = choose_term([match_all(get_validity(item)) for item in operands[:-1]], terms)
    operand.encoding = operand.encoding.with_nullable(
        all(item.encoding.nullable for item in operands)
    )
    return operand
