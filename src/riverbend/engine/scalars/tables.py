"""Lookup tables: any expression of one small-domain operand, evaluated once for each of its codes.

A table becomes the cheapest kernel sequence with the same result: a range test, a Boolean function
of bit planes, a clamp, or a lookup, and on a coarser operand where that suffices. The entries
of a table over a private encoding choose nothing: it is a lookup, or what its TextFacts allow.
"""

import math
import weakref
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arithmetic import create_constant, match_values
from riverbend.engine.scalars.arrays import NO_NULLS, Array, Values
from riverbend.engine.scalars.encodings import (
    ANY_DOUBLE,
    ANY_INTEGER,
    Encoding,
    choose_encoding,
    create_dictionary_encoding,
    get_integer_encoding,
)
from riverbend.engine.scalars.operands import (
    ALWAYS,
    NEVER,
    NO_TOKENS,
    Operand,
    Predicate,
    RowSource,
    compose_lookup,
    create_predicate,
    get_lookup,
    get_validity,
    match_all,
    match_codes,
    merge_tokens,
    negate_predicate,
    to_predicate,
)
from riverbend.engine.scalars.text_facts import IDENTITY_FACTS, NO_FACTS, TextFacts
from riverbend.engine.vectors import from_numpy, match_equal, to_numpy
from riverbend.storage.format import get_bit_width

# translate looks up a table of this many entries in registers.
_REGISTER_TABLE_SIZE = 256
_NULLABLE_BOOLEAN = get_integer_encoding(0, 1, True)
_IS_TRUE, _IS_FALSE = np.array([0, 1, 0]), np.array([1, 0, 0])


class Table:
    """array[code] for each code of source. Without a source it is a constant."""

    __slots__ = ("array", "condition", "facts", "is_private", "operand", "source")

    def __init__(self, source: Operand | None, array: Array, facts: TextFacts = NO_FACTS) -> None:
        self.source = source
        self.array = array
        self.facts = facts
        self.is_private = source is not None and source.encoding.is_private
        self.operand: Operand | None = None
        # Where the array is TRUE.
        self.condition: Predicate | None = None

    @property
    def nullable(self) -> bool:
        """Whether an entry is NULL or, in a private table, could be with other data."""
        return self.array.nulls is not NO_NULLS if self.is_private else self.array.has_nulls()


Term = Operand | Table


def get_tokens(term: Term) -> frozenset[object]:
    """Return the tokens of the columns that term reads."""
    operand = term.source if isinstance(term, Table) else term
    return operand.tokens if operand else NO_TOKENS


def to_table(term: Term) -> Table | None:
    """Return term as a table, or None if its domain is too large."""
    if isinstance(term, Table):
        return term
    if not term.encoding.is_small:
        return None
    source = term
    if term.linear_form and list(term.linear_form[0].values()) == [1]:
        (source,) = term.linear_form[0]
    table = Table(source, term.encoding.get_domain(), IDENTITY_FACTS)
    table.operand = term
    return table


def to_operand(term: Term) -> Operand:
    """Return term as an operand."""
    if isinstance(term, Operand):
        return term
    if term.operand is None and term.is_private and term.array.values.dtype == np.bool_:
        term.operand = create_boolean(partial(to_condition, term), term.nullable)
    if term.operand is None and (value := get_integer_constant(term)) is not None:
        term.operand = create_constant(value)
    if term.operand is None:
        derived = term.array.derived
        if "codes" not in derived:
            encoding = _choose_table_encoding(term)
            derived["codes"] = encoding, encoding.encode_array(term.array)
        encoding, codes = derived["codes"]
        term.operand = map_codes(term.source, codes, encoding)
        if term.source and term.source.stored_name:
            term.operand.text_facts = term.facts
    return term.operand


def get_integer_constant(term: Term) -> int | None:
    """Return the value of term, if it is a constant of an integer representation."""
    if isinstance(term, Operand) or term.source or term.array.values.dtype.kind not in "bi":
        return None
    return None if term.array.has_nulls() else int(term.array.values.item(0))


def _choose_table_encoding(table: Table) -> Encoding:
    array = table.array
    if not (table.source and table.is_private):
        return choose_encoding(array)
    if array.values.dtype != object:
        return ANY_DOUBLE if array.values.dtype.kind == "f" else ANY_INTEGER
    nominal_size = table.source.encoding.nominal_size
    return create_dictionary_encoding(array.values, table.nullable, array.is_static, nominal_size)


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


def create_reader(term: Term) -> Callable[[RowSource], Array]:
    """Return a function that gives the values of term for some rows."""
    if isinstance(term, Operand):
        return term.get_array
    source, array = term.source, term.array
    if source is None:
        return lambda _: array
    if array.values.dtype.kind not in "if":
        return lambda rows: array.take_rows(to_numpy(rows.get_vector(source)))
    # The kernels look up numbers several times faster than NumPy.
    table = from_numpy(array.values.view(f"u{array.values.itemsize}"))
    is_null = match_table(source, array.nulls) if term.nullable else NEVER

    def read_numbers(rows: RowSource) -> Array:
        values = to_numpy(kernels.gather_values(table, rows.get_vector(source)))
        nulls = NO_NULLS if is_null is NEVER else to_numpy(rows.get_vector(is_null)).view(np.bool_)
        return Array(values.view(array.values.dtype), nulls)

    return read_numbers


def to_condition(term: Term, expected: bool = True) -> Predicate:
    """Return where the Boolean term is `expected`, and so not NULL."""
    if expected and isinstance(term, Predicate):
        return term
    table = to_table(term)
    assert table is not None
    if not expected:
        return match_table(table.source, table.array.match_truth(False))
    if table.condition is None:
        table.condition = match_table(table.source, table.array.match_truth(True), table.facts)
    return table.condition


def _coarsen_table(
    source: Operand, entries: Values, edges: Sequence[int] = ()
) -> tuple[Operand, Values] | None:
    """Return the same function as a table over a coarser form of source, if there is one.

    edges are some codes whose entry differs from the one before, which rule out most forms at once.
    """
    for create_operand, coarse_codes in source.coarse_forms:
        if any(coarse_codes[edge] == coarse_codes[edge - 1] for edge in edges):
            continue
        coarse_entries = np.zeros(coarse_codes.max() + 1, entries.dtype)
        coarse_entries[coarse_codes] = entries
        if coarse_entries[coarse_codes].tobytes() == entries.tobytes():
            operand = create_operand()
            if len(coarse_entries) != operand.encoding.size:
                coarse_entries = np.resize(coarse_entries, operand.encoding.size)
            return operand, coarse_entries
    return None


def map_codes(source: Operand | None, codes: Values, encoding: Encoding) -> Operand:
    """Return the operand of `encoding` whose code is codes[code of source]."""
    width, first_code = encoding.bit_width, int(codes[0])
    if source and source.encoding.is_private:
        table = from_numpy(codes)
        operand = Operand(
            encoding,
            source.tokens,
            lambda rows: kernels.gather_values(table, rows.get_vector(source)),
        )
        operand.lookup = compose_lookup(source, 0, len(codes) - 1, table)
        return operand
    if source is None or (codes == first_code).all():
        return Operand(
            encoding, NO_TOKENS, lambda rows: kernels.fill_vector(rows.length, width, first_code)
        )
    if coarse := _coarsen_table(source, codes):
        operand = map_codes(*coarse, encoding)
    elif source.is_bitmap:
        second_code = int(codes[1])
        operand = Operand(
            encoding,
            source.tokens,
            lambda rows: kernels.blend_values(
                width, rows.get_vector(source), second_code, first_code
            ),
        )
    else:
        operand = _create_lookup(source, codes, encoding)
    if (codes[1:] >= codes[:-1]).all():
        operand.order_source = source
    if encoding.nullable:
        operand.validity = [match_table(source, codes != encoding.count)]
    return operand


def list_matches(tests: Sequence[Table]) -> Values:
    """Return a matrix of where each of tests, which have at most one source, is TRUE."""
    return np.array(np.broadcast_arrays(*(test.array.match_truth(True) for test in tests)))


def find_first_match(source: Operand, tests: Sequence[Table]) -> Operand:
    """Return the index of the first of the tests of source that is TRUE, or else their count."""
    matches, encoding = list_matches(tests), get_integer_encoding(0, len(tests), False)
    indexes = np.where(matches.any(axis=0), matches.argmax(axis=0), len(tests))
    return map_codes(source, encoding.encode_array(Array(indexes)), encoding)


def _create_lookup(source: Operand, codes: Values, encoding: Encoding) -> Operand:
    """Clamp the index to the part of the table that varies, which is often small or a slope."""
    width, count = encoding.bit_width, source.encoding.count
    changes = np.flatnonzero(codes[1:count] != codes[: count - 1])
    low, high = (int(changes[0]), int(changes[-1]) + 1) if len(changes) else (0, 0)
    window = codes[low : high + 1]
    is_slope = bool((window[1:] - window[:-1] == 1).all())
    is_identity = is_slope and len(window) == count and not codes[0]
    needs_clamp = is_slope or len(window) <= _REGISTER_TABLE_SIZE < len(codes)
    null_code = int(codes[-1])
    is_identity &= not source.encoding.nullable or null_code == count
    validity = match_all(get_validity(source)) if null_code != window[-1] else ALWAYS
    table = from_numpy(window if needs_clamp else codes)
    addend = int(window[0]) - low

    def compute(rows: RowSource) -> Vector:
        indexes = rows.get_vector(source)
        if is_identity:
            return indexes
        if not needs_clamp:
            return kernels.gather_values(table, indexes)
        if is_slope:
            result = kernels.clamp_values(width, indexes, low, high, addend)
        else:
            result = kernels.gather_values(table, kernels.clamp_values(8, indexes, low, high, -low))
        if validity is ALWAYS:
            return result
        return kernels.blend_values(width, rows.get_vector(validity), result, null_code)

    operand = Operand(encoding, source.tokens, compute)
    if is_identity:
        operand.lookup = get_lookup(source)
    elif not needs_clamp:
        operand.lookup = compose_lookup(source, 0, len(codes) - 1, table)
    elif validity is ALWAYS:
        operand.lookup = compose_lookup(
            source, low, high, table if window[0] or not is_slope else 0
        )
    return operand


def match_table(
    source: Operand | None, truth_table: Values, facts: TextFacts = NO_FACTS
) -> Predicate:
    """Return where truth_table[code of source] is true."""
    if source and source.encoding.is_private:
        return _match_private_codes(source, truth_table, facts)
    if source in (ALWAYS, NEVER):
        truth_table = truth_table[-1:] if source is ALWAYS else truth_table[:1]
    key = truth_table.tobytes()
    if b"\1" not in key:
        return NEVER
    if source is None or b"\0" not in key:
        return ALWAYS
    matches = source.matches = {} if source.matches is None else source.matches
    predicate = matches[key]() if key in matches else None
    if predicate is None:
        predicate = _create_match(source, truth_table, _find_edges(key))
        matches[key] = weakref.ref(predicate, partial(matches.pop, key))
    return predicate


def _match_private_codes(source: Operand, truth_table: Values, facts: TextFacts) -> Predicate:
    encoding = source.encoding
    if len(truth_table) < max(encoding.size, 1):
        truth_table = np.resize(truth_table, max(encoding.size, 1))
    if facts.is_range and not source.planes:
        count = encoding.count
        edges = _find_edges(truth_table[: max(count, 1)].tobytes())
        # Without edges the range is the code of NULL, which no valid row has.
        first, end = [*edges, count][:2] if edges else (count, count + 1)
        low, high = (end, first - 1) if truth_table[0] else (first, end - 1)
        conjunction = match_all([*get_validity(source), match_codes(source, low, high)])
        predicate = Predicate(source.tokens, conjunction.narrow)
    else:
        predicate = (_match_planes if source.planes else _match_members)(source, truth_table)
    predicate.source, predicate.truth_table, predicate.text_facts = source, truth_table, facts
    return predicate


def _find_edges(truth_table: bytes) -> list[int]:
    """Return the first three codes at which the result differs from that of the code before."""
    edges: list[int] = []
    code = 0
    while len(edges) < 3 and (code := truth_table.find(1 - truth_table[code], code)) > 0:
        edges.append(code)
    return edges


def _create_match(source: Operand, truth_table: Values, edges: list[int]) -> Predicate:
    if isinstance(source, Predicate) and truth_table[1]:
        return source
    encoding = source.encoding
    if source.is_bitmap:
        predicate = to_predicate(source) if truth_table[1] else negate_predicate(source)
    elif source.planes:
        predicate = _match_planes(source, truth_table)
    elif edges == [encoding.count] and truth_table[0]:
        predicate = match_all(get_validity(source))
        if predicate.source is not source:
            return predicate
    elif edges == [encoding.count]:
        validity = match_all(get_validity(source))
        if (
            validity.source is not None
            and validity.source.is_bitmap
            and validity.truth_table is not None
        ):
            return match_table(validity.source, ~validity.truth_table)
        if validity.source is not source:
            return negate_predicate(validity)
        predicate = match_codes(source, encoding.count, encoding.count)
    elif coarse := _coarsen_table(source, truth_table, edges):
        return match_table(*coarse)
    elif len(edges) <= 2:
        bounds = [0, *edges] if truth_table[0] and len(edges) == 1 else [*edges, encoding.size]
        low, high = bounds[0], bounds[1] - 1
        is_inside = bool(truth_table[low])
        if source.linear_form and not (encoding.nullable and truth_table[-1]):
            return match_values(source, encoding.base + low, encoding.base + high, is_inside)
        predicate = (
            match_codes(source, low, high) if is_inside else match_codes(source, high + 1, low - 1)
        )
    else:
        predicate = _match_members(source, truth_table)
    predicate.source, predicate.truth_table = source, truth_table
    return predicate


def _match_members(source: Operand, truth_table: Values) -> Predicate:
    if source.encoding.bit_width == 16:
        members = from_numpy(truth_table)
        return create_predicate(source.tokens, lambda rows: rows.match_set(source, members))
    flags = from_numpy(truth_table.view(np.uint8))
    return create_predicate(
        source.tokens,
        lambda rows: match_equal(kernels.gather_values(flags, rows.get_vector(source)), 1),
    )


def _match_planes(source: Operand, truth_table: Values) -> Predicate:
    results, planes = truth_table.tolist(), source.planes
    for bit, plane in enumerate(() if source.encoding.is_private else planes):
        if all(result == code >> bit & 1 for code, result in enumerate(results)):
            return create_predicate(source.tokens, lambda rows: rows.get_vector(plane))  # noqa: B023
    # The table repeats over the kernel's three planes, so any bitmap can stand for a missing one.
    bits = sum(result << code for code, result in enumerate(results))
    bits *= 255 // (2 ** (2 ** len(planes)) - 1)
    inputs = [*planes, *planes, *planes][:3]
    return Predicate(
        source.tokens,
        lambda rows, mask: kernels.match_planes(bits, mask, *map(rows.get_vector, inputs)),
    )


def combine_codes(operands: Sequence[Operand]) -> Operand:
    """Return one code for all codes of operands, NULL included, in their lexicographic order."""
    size = math.prod(operand.encoding.radix for operand in operands)
    width = get_bit_width(size)

    def compute(rows: RowSource) -> Vector:
        result = rows.get_vector(operands[0])
        for operand in operands[1:]:
            codes, radix = rows.get_vector(operand), operand.encoding.radix
            result = kernels.combine_values(width, result, radix, codes, 1, 0, 0)
        return result

    encoding = get_integer_encoding(0, size - 1, False)
    if any(operand.encoding.is_private for operand in operands):
        nominal_size = math.prod(operand.encoding.public_size for operand in operands)
        encoding = Encoding(0, size, False, nominal_size=nominal_size)
    return Operand(encoding, merge_tokens(operands), compute)
