"""Integer arithmetic and comparisons, in the narrowest width that the operands' ranges allow.

A function returns None if its result might not fit 64 bits.
"""

from collections.abc import Iterable, Sequence
from functools import cache, partial

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arrays import MIN_INTEGER, Array, Values
from riverbend.engine.scalars.encodings import (
    ANY_INTEGER,
    MAX_CODE_COUNT,
    Encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    NEVER,
    NO_TOKENS,
    Operand,
    Predicate,
    RowSource,
    compose_lookup,
    create_predicate,
    create_strict_operand,
    create_view,
    get_validity,
    match_all,
    match_any,
    match_codes,
)
from riverbend.engine.vectors import (
    UNSIGNED_TYPES,
    convert_vector,
    from_numpy,
    match_equal,
    to_numpy,
)
from riverbend.storage.format import get_bit_width

Terms = Sequence[tuple[Operand, int]]
_MAX_COMPARED_OPTION_COUNT = 6


def create_constant(value: int) -> Operand:
    """Return the operand that is `value` on every row."""
    # The cache of get_integer_encoding is for columns; parameters' values would evict them.
    encoding = Encoding(value, 1, False)
    operand = Operand(encoding, NO_TOKENS, lambda rows: kernels.fill_vector(rows.length, 8, 0))
    operand.linear_form = {}, value
    return operand


def get_linear_form(operand: Operand) -> tuple[dict[Operand, int], int]:
    """Return the factor of each term of operand, and the constant."""
    return operand.linear_form or ({operand: 1}, 0)


def view_codes(operand: Operand) -> Operand:
    """Return the integer operand whose values are the codes of operand."""
    encoding = operand.encoding
    if encoding.is_integer and not encoding.base:
        return operand
    # With fewer than two codes, a comparison would become a constant.
    count = max(encoding.count, 2) if encoding.is_private else encoding.count
    view = create_view(operand, get_integer_encoding(0, count - 1, encoding.nullable))
    view.validity = get_validity(operand)
    return view


def combine_terms(terms: Terms, constant: int = 0) -> Operand | None:
    """Return constant plus the sum of each integer operand times its factor."""
    factors: dict[Operand, int] = {}
    for operand, factor in terms:
        inner_factors, inner_constant = get_linear_form(operand)
        constant += factor * inner_constant
        for term, inner_factor in inner_factors.items():
            factors[term] = factors.get(term, 0) + factor * inner_factor
    if not factors:
        return create_constant(constant)
    limits = [
        sorted((term.encoding.base * factor, term.encoding.maximum * factor))
        for term, factor in factors.items()
    ]
    minimum, maximum = (constant + sum(ends) for ends in zip(*limits, strict=True))
    if maximum - minimum >= MAX_CODE_COUNT:
        return None
    (first, first_factor), *others = factors.items()
    if first_factor == 1 and not others:
        result = create_view(first, get_integer_encoding(minimum, maximum, first.encoding.nullable))
        result.validity = get_validity(first)
    else:
        result = _create_sum(factors, constant, minimum, maximum)
    result.linear_form = factors, constant
    return result


def _create_sum(factors: dict[Operand, int], constant: int, minimum: int, maximum: int) -> Operand:
    encoding = get_integer_encoding(minimum, maximum, False)
    addend = (
        constant - minimum + sum(term.encoding.base * factor for term, factor in factors.items())
    )
    (first, first_factor), *others = factors.items()
    width = encoding.bit_width

    def compute(rows: RowSource) -> Vector:
        total, total_factor, remaining = rows.get_vector(first), first_factor, addend
        if not others:
            return kernels.combine_values(width, total, total_factor, 0, 0, remaining, 0)
        for term, factor in others:
            codes = rows.get_vector(term)
            total = kernels.combine_values(width, total, total_factor, codes, factor, remaining, 0)
            total_factor, remaining = 1, 0
        return total

    return create_strict_operand(encoding, list(factors), compute)


def multiply_operands(a: Operand, b: Operand) -> Operand | None:
    """Return a * b."""
    for constant, other in ((a, b), (b, a)):
        if constant.linear_form and not constant.linear_form[0]:
            return combine_terms([(other, constant.encoding.base)])
    corners = [
        x * y
        for x in (a.encoding.base, a.encoding.maximum)
        for y in (b.encoding.base, b.encoding.maximum)
    ]
    # A square is never negative.
    lowest = max(min(corners), 0) if a is b else min(corners)
    if max(corners) - lowest >= MAX_CODE_COUNT:
        return None
    encoding = get_integer_encoding(lowest, max(corners), False)
    width = encoding.bit_width

    def compute(rows: RowSource) -> Vector:
        x = add_constant(rows.get_vector(a), a.encoding.base, width)
        y = x if a is b else add_constant(rows.get_vector(b), b.encoding.base, width)
        return add_constant(kernels.multiply_values(width, x, y), -encoding.base, width)

    return create_strict_operand(encoding, [a, b], compute)


def add_constant(codes: Vector, constant: int, bit_width: int) -> Vector:
    """Return codes + constant, modulo 2**bit_width."""
    if not constant:
        return convert_vector(codes, bit_width)
    return kernels.combine_values(bit_width, codes, 1, 0, 0, constant, 0)


def split_halves(operand: Operand) -> list[Operand]:
    """Return the signed upper and the unsigned lower 32 bits of operand, where it is not NULL."""

    def compute_half(index: int, rows: RowSource) -> Vector:
        codes = add_constant(rows.get_vector(operand), operand.encoding.base - MIN_INTEGER, 64)
        return from_numpy(to_numpy(codes).view("<u4")[index::2])

    return [
        Operand(
            get_integer_encoding(base, base + 2**32 - 1, False),
            operand.tokens,
            partial(compute_half, index),
        )
        for index, base in ((1, -(2**31)), (0, 0))
    ]


def join_halves(upper: Operand, lower: Operand) -> Operand:
    """Return upper * 2**32 + lower, or NULL if its magnitude is 2**63 or more."""

    def compute(rows: RowSource) -> Vector:
        high, low = upper.get_array(rows), lower.get_array(rows).values
        total = (high.values << 32) + low
        has_overflow = (total >> 32 != high.values + (low >> 32)) | (total == MIN_INTEGER)
        return ANY_INTEGER.encode_vector(Array(total, high.nulls | has_overflow), rows.length)

    return Operand(ANY_INTEGER, upper.tokens | lower.tokens, compute)


def divide_operand(operand: Operand, divisor: int, addend: int = 0) -> Operand | None:
    """Return (operand + addend) // divisor, if neither operand nor divisor can be negative."""
    source = operand.encoding
    if source.base < 0 or not 0 < divisor < 2**61 or source.count >= min(2**61, divisor << 49):
        return None
    lowest, remainder = divmod(source.base + addend, divisor)
    encoding = get_integer_encoding(lowest, (source.maximum + addend) // divisor, False)
    width = get_bit_width(source.count + remainder)

    def compute(rows: RowSource) -> Vector:
        dividends = add_constant(rows.get_vector(operand), remainder, width)
        return kernels.divide_values(encoding.bit_width, dividends, divisor)

    return create_strict_operand(encoding, [operand], compute)


def clamp_operand(operand: Operand, minimum: int, maximum: int) -> Operand:
    """Return operand limited to the range from minimum to maximum. NULL stays NULL."""
    if minimum <= operand.encoding.base and operand.encoding.maximum <= maximum:
        return operand
    return clamp_codes(operand, minimum, maximum)


def clamp_codes(operand: Operand, minimum: int, maximum: int) -> Operand:
    """Like clamp_operand, but with a clamp even if the encoding of operand is within the range."""
    source = operand.encoding
    lowest, highest = (min(max(end, minimum), maximum) for end in (source.base, source.maximum))
    encoding = get_integer_encoding(lowest, highest, False)
    low = min(max(lowest - source.base, 0), source.count - 1)
    high = low + highest - lowest
    result = create_strict_operand(
        encoding,
        [operand],
        lambda rows: kernels.clamp_values(
            encoding.bit_width, rows.get_vector(operand), low, high, -low
        ),
    )
    if result.validity:
        return result
    if (lookup := operand.lookup) and not (isinstance(lookup.table, int) or lookup.divisor):
        table = kernels.clamp_values(encoding.bit_width, lookup.table, low, high, -low)
        result.lookup = lookup._replace(table=table)
    else:
        result.lookup = compose_lookup(operand, low, high)
    return result


def match_values(operand: Operand, minimum: int, maximum: int, is_inside: bool = True) -> Predicate:
    """Return where operand is in the inclusive range or, unless is_inside, outside it."""
    encoding, (factors, constant) = operand.encoding, get_linear_form(operand)
    if list(factors.values()) in ([1], [-1]) and operand not in factors:
        # The term itself may be stored, and so be tested in place or by an index.
        ((term, sign),) = factors.items()
        low, high = (sign * (minimum - constant), sign * (maximum - constant))[::sign]
        return match_values(term, low, high, is_inside)
    low, high = max(minimum - encoding.base, 0), min(maximum - encoding.base, encoding.count - 1)
    if low > high or high - low + 1 == encoding.count:
        return match_all(get_validity(operand)) if (low <= high) == is_inside else NEVER
    is_least, is_above_least = high == 0, (low, high) == (1, encoding.count - 1)
    if operand.least_value_tests and (is_least or is_above_least):
        return operand.least_value_tests[is_least == is_inside]
    if not is_inside:
        low, high = high + 1, low - 1
    predicate = _match_difference(factors, encoding.base - constant, low, high, encoding.bit_width)
    # Codes of a sum are arbitrary where a term is NULL, and a cyclic range includes NULL's code.
    needs_validity = predicate is not None or low > high or bool(operand.linear_form)
    predicate = predicate or match_codes(operand, low, high)
    if is_inside:
        predicate.value_range = operand, encoding.base + low, encoding.base + high
    return match_all([*get_validity(operand), predicate]) if needs_validity else predicate


def list_options(operand: Operand, options: Iterable[int]) -> list[int]:
    """Return the distinct options that are in the range of operand, in ascending order."""
    minimum, maximum = operand.encoding.base, operand.encoding.maximum
    return sorted({item for item in options if minimum <= item <= maximum})


def _encode_options(encoding: Encoding, values: Sequence[int]) -> Values:
    return np.array([value - encoding.base for value in values], UNSIGNED_TYPES[encoding.bit_width])


def rank_options(operand: Operand, values: Sequence[int]) -> Operand:
    """Return the index of operand in a nonempty result of list_options, or else its length."""
    keys = from_numpy(_encode_options(operand.encoding, values))
    encoding = get_integer_encoding(0, keys.length, False)

    def compute(rows: RowSource) -> Vector:
        codes = convert_vector(rows.get_vector(operand), keys.bit_width)
        ends = (kernels.fill_vector(codes.length, 32, end) for end in (0, keys.length))
        indexes = kernels.search_ranges(keys, codes, *ends)
        is_found = match_equal(codes, kernels.gather_values(keys, indexes))
        return kernels.blend_values(encoding.bit_width, is_found, indexes, keys.length)

    return Operand(encoding, operand.tokens, compute)


def match_options(operand: Operand, options: Iterable[int]) -> Predicate:
    """Return where operand is one of options."""
    values = list_options(operand, options)
    if len(values) <= 1:
        return match_values(operand, values[0], values[0]) if values else NEVER
    # An index often answers the predicate, so the kernel calls are bound on first use.
    bind_test = cache(partial(_bind_options, operand, values))
    predicate = Predicate(operand.tokens, lambda rows, mask: bind_test().narrow(rows, mask))
    predicate.source, predicate.options = operand, values
    return predicate


def _bind_options(operand: Operand, values: Sequence[int]) -> Predicate:
    if len(values) <= _MAX_COMPARED_OPTION_COUNT:
        return match_any(match_values(operand, value, value) for value in values)
    # A table holds one code for each value of the low bits. Colliding codes need further ones.
    codes = _encode_options(operand.encoding, values)
    slot_width = 8 if len({value % 256 for value in values}) == len(values) else 16
    tests = []

    def match_entries(table: Vector, rows: RowSource) -> Vector:
        vector = convert_vector(rows.get_vector(operand), table.bit_width)
        return match_equal(vector, kernels.gather_values(table, convert_vector(vector, slot_width)))

    while len(codes):
        table, slots = np.full(2**slot_width, codes[0]), codes.astype(UNSIGNED_TYPES[slot_width])
        table[slots] = codes
        tests.append(create_predicate(operand.tokens, partial(match_entries, from_numpy(table))))
        codes = codes[table[slots] != codes]
    return match_any(tests)


def _match_difference(
    factors: dict[Operand, int], base: int, low: int, high: int, bit_width: int
) -> Predicate | None:
    """Match the codes of a difference of two operands in one pass, without storing it."""
    if sorted(factors.values()) != [-1, 1]:
        return None
    b, a = sorted(factors, key=factors.__getitem__)
    origin = base - a.encoding.base + b.encoding.base
    return Predicate(
        a.tokens | b.tokens,
        lambda rows, mask: kernels.match_range(
            bit_width, rows.get_vector(a), rows.get_vector(b), origin + low, origin + high, mask
        ),
    )
