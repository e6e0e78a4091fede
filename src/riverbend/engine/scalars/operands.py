"""Operands and predicates: expressions that are bound to kernel calls for one run's parameters."""

import itertools
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, Protocol

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arrays import Array, Values
from riverbend.engine.scalars.encodings import BIT, Encoding
from riverbend.engine.scalars.formulas import Formula
from riverbend.engine.scalars.text_facts import NO_FACTS
from riverbend.engine.vectors import AND, OR, invert_bits
from riverbend.model.expressions import Column, Expression
from riverbend.storage.format import get_bit_width

# Each column has a token, and an operand knows the tokens of the columns that it reads.
Tokens = frozenset[object]
NO_TOKENS: Tokens = frozenset()
# Returns a larger number on each call.
draw_serial_number = itertools.count().__next__


class RowSource(Protocol):
    """The rows on which an operand is computed."""

    @property
    def arrays(self) -> "dict[Operand, Array]":
        """The values of the operands that NumPy has read."""

    @property
    def length(self) -> int:
        """The number of rows."""

    def get_vector(self, operand: "Operand") -> Vector:
        """Return the codes of operand."""

    def is_shared(self, operand: "Operand") -> bool:
        """Return whether other runs of the batch may read the same vector of operand."""

    def match_stored(
        self, column: "Operand", low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        """Return what match_range would for column, if an index of the snapshot is faster."""

    def match_set(self, operand: "Operand", members: Vector) -> Vector:
        """Return the bit of `members` for each code of operand."""


class Lookup(NamedTuple):
    """The codes table[min(max(code of source, low), high) - low]. A table of 0 is the identity."""

    source: "Operand"
    low: int
    high: int
    table: Vector | int = 0
    # If the divisor is not 0, such a code x then becomes (2 * x - center)**2 // divisor.
    center: int = 0
    divisor: int = 0


class Definition(NamedTuple):
    """An expression, and a function that gives the values of each of its columns."""

    expression: Expression
    readers: dict[Column, Callable[[RowSource], Array]]
    # The operands whose codes determine those values.
    sources: "list[Operand]"


class Operand:
    """A value for each row, as codes of `encoding` in a vector of any sufficient width.

    The optional attributes are facts that let a consumer choose a cheaper way to the same result.
    """

    # The vector is a bitmap.
    is_bitmap = False
    # The name of the snapshot's array or column that holds these codes.
    stored_name = ""
    # Bitmaps whose bits, least significant first, are the codes.
    planes: Sequence["Operand"] = ()
    # Cheaper operands that merge some codes: a function that makes one, and its code for each code.
    coarse_forms: Sequence[tuple[Callable[[], "Operand"], Values]] = ()
    # The value, where not NULL, is the sum of each operand times its factor, plus a constant.
    linear_form: "tuple[dict[Operand, int], int] | None" = None
    # The same codes, in the form that accumulate_cells computes itself.
    lookup: Lookup | None = None
    # Predicates that all hold exactly where the value is not NULL.
    validity: "Sequence[Predicate] | None" = None
    # An operand with the same value wherever this one is not NULL.
    when_valid: "Operand | None" = None
    # An operand of whose codes these codes are a non-decreasing function.
    order_source: "Operand | None" = None
    # For a stored column: the columns that precede it in the stored order of a patient's rows.
    preceding_sort_columns: Sequence["Operand"] = ()
    # An operand of which this one is a strictly increasing function, where it is not NULL.
    increasing_source: "Operand | None" = None
    # For a sort key: an operand of whose codes these codes are a decreasing function, and which is
    # sorted among the rows with equal earlier keys.
    reversed_operand: "Operand | None" = None
    # For a double, or a comparison of two: its value as a part of a larger program.
    formula: Formula | None = None
    # For a text that is computed row by row: its value as a part of a larger DuckDB expression.
    definition: "Definition | None" = None
    # A cheaper operand whose codes, within one vector, are equal or NULL exactly where these are.
    equality_form: "Operand | None" = None
    # For a count or a rank: cheaper tests of whether it is above its least value, and equal to it.
    least_value_tests: "Sequence[Predicate]" = ()
    # For a table over a private dictionary, such as a truth_table: what is public about it.
    text_facts = NO_FACTS
    # Computes the values without encoding them.
    compute_array: Callable[[RowSource], Array] | None = None
    # The predicates on this operand by their truth table, so that each is computed once per block.
    # The references are weak, because an operand can outlive the run that a predicate belongs to.
    matches: "dict[bytes, weakref.ref[Predicate]] | None" = None

    def __init__(
        self, encoding: Encoding, tokens: Tokens, compute: Callable[[RowSource], Vector] | None
    ) -> None:
        self.encoding = encoding
        self.tokens = tokens
        # None for a column, which the rows load themselves.
        self.compute = compute
        # An operand that is older than a run's binding belongs to other runs too.
        self.serial_number = draw_serial_number()

    def get_array(self, rows: RowSource) -> Array:
        """Return the values for rows."""
        array = rows.arrays.get(self)
        if array is None:
            array = rows.arrays[self] = (
                self.compute_array(rows)
                if self.compute_array
                else self.encoding.decode_vector(rows.get_vector(self))
            )
            kernels.add_peak_bytes(array.values.nbytes)
        return array


class Predicate(Operand):
    """A bitmap operand. `narrow(rows, mask)` is mask AND the predicate; a mask of 0 is all rows."""

    is_bitmap = True
    # Whether it is a conjunction or a disjunction of other predicates.
    is_connective = False
    # The predicates of which this one is the conjunction.
    conjuncts: Sequence["Predicate"] = ()
    # The only operand that is read and, if its domain is small, the result for each of its codes.
    source: Operand | None = None
    truth_table: Values | None = None
    # The predicate holds exactly where this operand is in this inclusive range of values.
    value_range: tuple[Operand, int, int] | None = None
    # If there are any, the predicate holds exactly where source has one of these values.
    options: Sequence[int] = ()
    # For a conjunct of a join: where neither operand is NULL, it is this comparison of the two.
    comparison: tuple[str, Operand, Operand] | None = None

    def __init__(self, tokens: Tokens, narrow: Callable[[RowSource, Vector | int], Vector]) -> None:
        super().__init__(BIT, tokens, lambda rows: narrow(rows, 0))
        self.narrow = narrow


def create_column(encoding: Encoding, is_bitmap: bool = False) -> Operand:
    """Return a new column."""
    column = Operand(encoding, frozenset([object()]), None)
    column.is_bitmap = is_bitmap
    return column


def merge_tokens(operands: Iterable[Operand]) -> Tokens:
    """Return the tokens of all columns that operands read."""
    return NO_TOKENS.union(*[operand.tokens for operand in operands])


def create_plane_operand(planes: Sequence[Operand], encoding: Encoding) -> Operand:
    """Return the operand whose codes have the bitmaps `planes` as bits, the lowest first."""
    operand = Operand(
        encoding,
        merge_tokens(planes),
        lambda rows: kernels.merge_planes(0, *map(rows.get_vector, planes)),
    )
    operand.planes = planes
    return operand


def create_view(operand: Operand, encoding: Encoding) -> Operand:
    """Return the codes of operand under another encoding with the same count."""
    view = Operand(encoding, operand.tokens, lambda rows: rows.get_vector(operand))
    view.order_source = operand
    view.lookup = get_lookup(operand)
    return view


def get_lookup(operand: Operand) -> Lookup:
    """Return the codes of operand as a lookup, if need be on itself."""
    return operand.lookup or Lookup(operand, 0, 2**64 - 1)


def compose_lookup(source: Operand, low: int, high: int, table: Vector | int = 0) -> Lookup:
    """Return Lookup(source, low, high, table), on the source's own source if that is as cheap."""
    inner = source.lookup
    if inner is None or inner[3:] != (0, 0, 0) or inner.low + low > inner.high:
        return Lookup(source, low, high, table)
    return Lookup(inner.source, inner.low + low, min(inner.low + high, inner.high), table)


def create_predicate(tokens: Tokens, compute: Callable[[RowSource], Vector]) -> Predicate:
    """Return the predicate whose bitmap `compute` returns."""

    def narrow(rows: RowSource, mask: Vector | int) -> Vector:
        bits = compute(rows)
        return bits if isinstance(mask, int) else kernels.combine_bits(AND, bits, mask)

    return Predicate(tokens, narrow)


def to_predicate(bitmap: Operand) -> Predicate:
    """Return a bitmap operand as a predicate."""
    return bitmap if isinstance(bitmap, Predicate) else _read_bitmap(bitmap)


def _read_bitmap(bitmap: Operand) -> Predicate:
    return create_predicate(bitmap.tokens, lambda rows: rows.get_vector(bitmap))


def negate_predicate(bitmap: Operand) -> Predicate:
    """Return NOT bitmap."""
    return create_predicate(bitmap.tokens, lambda rows: invert_bits(rows.get_vector(bitmap)))


ALWAYS = create_predicate(NO_TOKENS, lambda rows: kernels.fill_vector(rows.length, 1, 1))
NEVER = create_predicate(NO_TOKENS, lambda rows: kernels.fill_vector(rows.length, 1, 0))


def list_conjuncts(predicates: Iterable[Predicate]) -> list[Predicate]:
    """Return the distinct predicates of which `predicates` are the conjunction."""
    conjuncts: dict[Predicate, None] = {}
    for predicate in predicates:
        for part in predicate.conjuncts or (predicate,):
            conjuncts[part] = None
    conjuncts.pop(ALWAYS, None)
    return [NEVER] if NEVER in conjuncts else list(conjuncts)


def match_all(predicates: Iterable[Predicate]) -> Predicate:
    """Return the conjunction of predicates."""
    conjuncts = list_conjuncts(predicates)
    if len(conjuncts) <= 1:
        return conjuncts[0] if conjuncts else ALWAYS

    def narrow(rows: RowSource, mask: Vector | int) -> Vector:
        bits = conjuncts[0].narrow(rows, mask)
        for conjunct in conjuncts[1:]:
            bits = conjunct.narrow(rows, bits)
        return bits

    predicate = Predicate(merge_tokens(conjuncts), narrow)
    predicate.conjuncts, predicate.is_connective = conjuncts, True
    return predicate


def match_any(predicates: Iterable[Predicate]) -> Predicate:
    """Return the disjunction of predicates."""
    options = [option for option in predicates if option is not NEVER]
    if ALWAYS in options:
        return ALWAYS
    if len(options) <= 1:
        return options[0] if options else NEVER

    # The bitmap of a nested connective is kept, or else each level could double the work.
    options = [_read_bitmap(item) if item.is_connective else item for item in options]

    def narrow(rows: RowSource, mask: Vector | int) -> Vector:
        bits = options[0].narrow(rows, mask)
        for option in options[1:]:
            bits = kernels.combine_bits(OR, bits, option.narrow(rows, mask))
        return bits

    predicate = Predicate(merge_tokens(options), narrow)
    predicate.is_connective = True
    return predicate


def match_codes(operand: Operand, low: int, high: int) -> Predicate:
    """Return where the code of operand is in the cyclic range from low to high."""
    bit_width = operand.encoding.bit_width

    def narrow(rows: RowSource, mask: Vector | int) -> Vector:
        return rows.match_stored(operand, low % 2**bit_width, high % 2**bit_width, mask) or (
            kernels.match_range(bit_width, rows.get_vector(operand), 0, low, high, mask)
        )

    predicate = Predicate(operand.tokens, narrow)
    predicate.source = operand
    return predicate


def get_validity(operand: Operand) -> Sequence[Predicate]:
    """Return predicates that all hold exactly where operand is not NULL."""
    if operand.validity is None:
        nullable, count = operand.encoding.nullable, operand.encoding.count
        # With an empty dictionary the range from 0 would wrap around and include NULL.
        operand.validity = [match_codes(operand, int(not count), count - 1)] if nullable else []
    return operand.validity


def create_strict_operand(
    encoding: Encoding, inputs: Sequence[Operand], compute: Callable[[RowSource], Vector]
) -> Operand:
    """Return the operand that is NULL where one of inputs is, and elsewhere what compute gives."""
    validity = list_conjuncts(predicate for item in inputs for predicate in get_validity(item))
    encoding = encoding.with_nullable(bool(validity))
    is_valid, bit_width = match_all(validity), get_bit_width(encoding.count)

    def compute_with_nulls(rows: RowSource) -> Vector:
        mask = rows.get_vector(is_valid)
        return kernels.blend_values(bit_width, mask, compute(rows), encoding.count)

    operand = Operand(encoding, merge_tokens(inputs), compute_with_nulls if validity else compute)
    operand.validity = validity
    return operand
