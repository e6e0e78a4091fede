"""Operands that choose among others, as CASE does."""

from collections.abc import Sequence

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arithmetic import add_constant
from riverbend.engine.scalars.encodings import (
    ANY_DOUBLE,
    ANY_TEXT,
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
from riverbend.engine.scalars.tables import (
    Table,
    Term,
    create_reader,
    get_tokens,
    map_codes,
    to_operand,
    to_table,
)
from riverbend.query.functions import MAX_JOINT_TABLE_SIZE


def is_null_constant(term: Term) -> bool:
    """Return whether term is NULL on every row."""
    return isinstance(term, Table) and not term.is_private and bool(term.array.nulls.all())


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
    elif ANY_TEXT in encodings:
        common = ANY_TEXT
    elif encodings[0].is_integer:
        minimum = min(encoding.base for encoding in encodings)
        maximum = max(encoding.maximum for encoding in encodings)
        common = get_integer_encoding(minimum, maximum, False)
    elif all(encoding.dictionary is encodings[0].dictionary for encoding in encodings):
        common = encodings[0]
    else:
        common = _unite_dictionaries(encodings)
    return [
        _recode_term(term, operand, common.with_nullable(operand.encoding.nullable))
        for term, operand in zip(terms, operands, strict=True)
    ]


def _unite_dictionaries(encodings: Sequence[Encoding]) -> Encoding:
    values = np.concatenate(
        [
            np.resize(item.dictionary, item.radix if item.is_private else item.count)
            for item in encodings
            if item.dictionary is not None
        ]
    )
    size = sum(item.public_size for item in encodings)
    if size > MAX_JOINT_TABLE_SIZE:
        return ANY_TEXT if values.dtype == object else ANY_DOUBLE
    is_private = any(item.is_private for item in encodings)
    return create_dictionary_encoding(values, False, False, size if is_private else 0)


def _recode_term(term: Term, operand: Operand, encoding: Encoding) -> Operand:
    source = operand.encoding
    is_same = (source.base, source.count) == (encoding.base, encoding.count)
    if is_same and source.dictionary is encoding.dictionary:
        return operand
    if encoding is ANY_TEXT:
        read_array = create_reader(term)
        return Operand(
            encoding,
            get_tokens(term),
            lambda rows: encoding.encode_vector(read_array(rows), rows.length),
        )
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
