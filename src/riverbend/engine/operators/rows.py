"""The rows of a relation within one block of patients. Everything is computed when first read.

Rows are in row order, so each patient's rows are one span. `starts` marks a span's first row, and
`groups` has a bit for each of the block's patients that is set if the patient has a span. For an
aggregate, the spans and groups are those of its GROUP BY instead.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol, TypeVar, TypeVarTuple

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.operators.storage import ROW_NAME
from riverbend.engine.scalars.arrays import Array
from riverbend.engine.scalars.encodings import get_integer_encoding
from riverbend.engine.scalars.operands import Operand, Predicate, Tokens, create_column
from riverbend.engine.vectors import (
    AND,
    add_vectors,
    broadcast_vector,
    create_ones,
    find_ends,
    is_full,
)

# The first element of a row's order key, as a row number in the segment.
ROW = create_column(get_integer_encoding(0, 2**31, False))
ROW.stored_name = ROW_NAME
# Selected rows are copied out, before more is computed on them, if they are at most this share.
MAX_SPARSE_SHARE = 0.25


class DeferredWork(Protocol):
    """Work that several runs of a batch hand in, so that it is done once for all of them."""

    def flush(self) -> None:
        """Do the work that has been handed in."""


Work = TypeVar("Work", bound=DeferredWork)
Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class Sharing(Protocol):
    """What the runs of a batch share within one block. sharing.py implements it."""

    def count_readers(self, key: object) -> int:
        """Return how many runs have passed key, in this block or an earlier one."""

    def is_shared(self, serial_number: int) -> bool:
        """Return whether another run may have the operand or operator with serial_number."""

    def has_groups(self, groups: Vector | None) -> bool:
        """Return whether groups is None, or the attribute of shared rows."""

    def reuse_result(self, key: object, compute: Callable[[], Result]) -> Result:
        """Return compute(), which depends only on key and the block."""

    def filter_rows(
        self, rows: "Rows", predicates: Sequence[Predicate], mask: Vector | None
    ) -> "Rows":
        """Implement filter_rows for shared rows."""

    def get_deferred_work(self, key: object, create: Callable[[], Work]) -> Work:
        """Return the block's one create() for key. It is flushed after the block's last run."""


class Rows:
    """The base class. A subclass defines length, starts, groups and load_column."""

    # Whether find_groups costs less than `groups`, which is so for the rows of a projection.
    finds_groups_directly = False
    # False if a group can have several spans, in any order. `groups` then does not index the spans.
    is_in_row_order = True
    # Set if the other runs of a batch read the same object.
    sharing: Sharing | None = None

    def __init__(self) -> None:
        self.vectors: dict[Operand, Vector] = {}

    @cached_property
    def length(self) -> int:
        """The number of rows."""
        return self.starts.length

    @cached_property
    def starts(self) -> Vector:
        """The first row of each span."""
        raise NotImplementedError

    @cached_property
    def groups(self) -> Vector:
        """The groups that have a span."""
        raise NotImplementedError

    @cached_property
    def arrays(self) -> dict[Operand, Array]:
        """The values of the operands that NumPy has read."""
        return {}

    @cached_property
    def ends(self) -> Vector:
        """The last row of each span."""
        return find_ends(self.starts)

    @cached_property
    def boundaries(self) -> Vector:
        """The index of each span's first row, and then the number of rows."""
        return kernels.find_boundaries(self.starts)

    @cached_property
    def offsets(self) -> Vector:
        """The index of each span's first row."""
        return kernels.slice_vector(self.boundaries, 0, self.boundaries.length - 1, 0)

    @cached_property
    def limits(self) -> Vector:
        """The index past each span's last row."""
        return kernels.slice_vector(self.boundaries, 1, self.boundaries.length - 1, 0)

    @cached_property
    def span_lengths(self) -> Vector:
        """The number of rows in each span."""
        return add_vectors(self.limits, self.offsets, -1)

    def count_spans(self) -> int:
        """Return the number of spans."""
        return kernels.count_bits(self.starts)

    def get_vector(self, operand: Operand) -> Vector:
        """Return the codes of operand."""
        vector = self.vectors.get(operand)
        if vector is None:
            vector = self.vectors[operand] = self.compute_vector(operand)
        return vector

    def compute_vector(self, operand: Operand) -> Vector:
        """Return the codes of an operand that is read for the first time."""
        return operand.compute(self) if operand.compute else self.load_column(operand)

    def forget_operands(self, min_serial_number: int) -> None:
        """Free what has been computed for the operands from min_serial_number on."""
        for operand in [item for item in self.vectors if item.serial_number >= min_serial_number]:
            del self.vectors[operand]
        self.arrays = {}

    def load_column(self, column: Operand) -> Vector:
        """Return the codes of a column that is read for the first time."""
        raise NotImplementedError

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        """Return the codes of a column for the rows in mask."""
        if column.planes and column not in self.vectors:
            return kernels.merge_planes(mask, *map(self.get_vector, column.planes))
        return kernels.compress_vector(self.get_vector(column), mask)

    def match_stored(
        self, column: Operand, low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        """Return what match_range would for column, if an index of the snapshot is faster."""
        return None

    def match_set(self, operand: Operand, members: Vector) -> Vector:
        """Return the bit of `members` for each code of operand."""
        return kernels.match_set(self.get_vector(operand), members)

    def is_stored(self, operand: Operand | None) -> bool:
        """Return whether operand is read directly from the snapshot."""
        return False

    def is_shared(self, operand: Operand) -> bool:
        """Return whether other runs of the batch may read the same vector of operand."""
        return self.sharing is not None and self.sharing.is_shared(operand.serial_number)

    def is_read_in_place(self, operand: Operand) -> bool:
        """Return whether read_differences(operand) only maps an array of the snapshot."""
        return False

    def read_differences(self, operand: Operand) -> tuple[Vector, int]:
        """Return the codes of operand less a base, and that base."""
        return self.get_vector(operand), 0

    def restrict_groups(self, groups: Vector) -> "Rows":
        """Return the rows whose group is in the bitmap `groups`, which is not full."""
        subset = GroupSubset(self, groups)
        is_same = kernels.count_bits(subset.groups) == kernels.count_bits(self.groups)
        return self if is_same else subset

    def find_groups(self, mask: Vector) -> Vector:
        """Return the groups that have a row in mask."""
        has_row = kernels.compress_vector(kernels.scan_bits(mask, self.starts, False), self.ends)
        return kernels.expand_vector(has_row, self.groups, 0)

    def uses_direct_group_search(self) -> bool:
        """Return whether find_groups looks up row numbers, instead of expanding into `groups`."""
        is_cheaper = self.finds_groups_directly and "groups" not in self.__dict__
        return is_cheaper or not self.is_in_row_order

    def select_groups(self, spans: Vector) -> Vector:
        """Return the groups of the spans that are set in the bitmap `spans`."""
        if self.uses_direct_group_search():
            return self.find_groups(kernels.expand_vector(spans, self.starts, 0))
        return kernels.expand_vector(spans, self.groups, 0)


class Subset(Rows):
    """The rows of parent that are in mask."""

    # Whether it reads the snapshot itself, which costs less than using mask and parent.
    is_independent = False

    def __init__(self, parent: Rows, mask: Vector | None) -> None:
        super().__init__()
        self.parent = parent
        self.finds_groups_directly = parent.finds_groups_directly
        self.is_in_row_order = parent.is_in_row_order
        self._lifted_masks: dict[Vector, Vector] = {}
        if mask is not None:
            self.mask = mask

    @cached_property
    def mask(self) -> Vector:
        """The rows of parent that are selected."""
        raise NotImplementedError

    @cached_property
    def length(self) -> int:
        return kernels.count_bits(self.mask)

    @cached_property
    def starts(self) -> Vector:
        first_rows = kernels.scan_bits(self.mask, self.parent.starts, True)
        return kernels.compress_vector(first_rows, self.mask)

    @cached_property
    def groups(self) -> Vector:
        return self.parent.find_groups(self.mask)

    def count_spans(self) -> int:
        for name in ("starts", "groups"):
            if name in self.__dict__:
                return kernels.count_bits(self.__dict__[name])
        return kernels.count_bits(kernels.scan_bits(self.mask, self.parent.starts, True))

    def forget_operands(self, min_serial_number: int) -> None:
        super().forget_operands(min_serial_number)
        self._lifted_masks.clear()

    def lift_mask(self, mask: Vector) -> Vector:
        """Return a mask of these rows as a mask of the parent's."""
        lifted = self._lifted_masks.get(mask)
        if lifted is None:
            lifted = self._lifted_masks[mask] = kernels.expand_vector(mask, self.mask, 0)
        return lifted

    def compute_vector(self, operand: Operand) -> Vector:
        if operand in self.parent.vectors:
            return kernels.compress_vector(self.parent.vectors[operand], self.mask)
        if operand.planes and (not operand.stored_name or operand.planes[0] in self.vectors):
            mask, planes = locate_planes(self, operand.planes)
            return kernels.merge_planes(mask, *planes)
        if operand.planes or operand.compute is None:
            return self.parent.load_selected(operand, self.mask)
        return operand.compute(self)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if column in self.vectors:
            return kernels.compress_vector(self.vectors[column], mask)
        return self.parent.load_selected(column, self.lift_mask(mask))

    def match_stored(
        self, column: Operand, low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        if self.is_independent or not self.parent.is_stored(column):
            return None
        if column in self.vectors or is_sparse(self.mask):
            return None
        bits = self.parent.match_stored(column, low, high, 0)
        if bits is None:
            return None
        bits = kernels.compress_vector(bits, self.mask)
        return bits if isinstance(mask, int) else kernels.combine_bits(AND, bits, mask)

    def find_groups(self, mask: Vector) -> Vector:
        if self.uses_direct_group_search():
            return self.parent.find_groups(self.lift_mask(mask))
        return super().find_groups(mask)


class GroupSubset(Subset):
    """The rows of parent whose group is in the bitmap `selected`."""

    def __init__(self, parent: Rows, selected: Vector) -> None:
        super().__init__(parent, None)
        self.groups = kernels.combine_bits(AND, parent.groups, selected)

    @cached_property
    def mask(self) -> Vector:
        spans = kernels.compress_vector(self.groups, self.parent.groups)
        return broadcast_vector(spans, self.parent.starts)

    @cached_property
    def starts(self) -> Vector:
        return kernels.compress_vector(self.parent.starts, self.mask)


class Wrapper(Rows):
    """The rows of `inner`, with some aspect changed by a subclass."""

    def __init__(self, inner: Rows) -> None:
        super().__init__()
        self.inner = inner

    @cached_property
    def length(self) -> int:
        return self.inner.length

    @cached_property
    def starts(self) -> Vector:
        return self.inner.starts

    @cached_property
    def groups(self) -> Vector:
        return self.inner.groups

    def count_spans(self) -> int:
        return self.inner.count_spans()

    def compute_vector(self, operand: Operand) -> Vector:
        return self.inner.get_vector(operand)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        return self.inner.load_selected(column, mask)


class Compacted(Wrapper):
    """Selected rows as an origin: each column is copied out once, and read like a stored one."""

    def __init__(self, inner: Rows) -> None:
        super().__init__(inner)
        self.finds_groups_directly = inner.finds_groups_directly

    def compute_vector(self, operand: Operand) -> Vector:
        return operand.compute(self) if operand.compute else self.inner.get_vector(operand)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        return Rows.load_selected(self, column, mask)

    def is_stored(self, operand: Operand | None) -> bool:
        return operand is not None and bool(operand.stored_name)

    def is_read_in_place(self, operand: Operand) -> bool:
        return operand.compute is None


class Regrouped(Wrapper):
    """The rows of inner in other spans. By default the spans are unchanged, and each is a group."""

    def __init__(
        self, inner: Rows, starts: Vector | None = None, groups: Vector | None = None
    ) -> None:
        super().__init__(inner)
        self._has_own_spans = starts is not None
        if starts is not None:
            self.starts = starts
        if groups is not None:
            self.groups = groups

    @cached_property
    def groups(self) -> Vector:
        return create_ones(self.count_spans())

    @cached_property
    def ends(self) -> Vector:
        return find_ends(self.starts) if self._has_own_spans else self.inner.ends

    @cached_property
    def boundaries(self) -> Vector:
        return (
            kernels.find_boundaries(self.starts) if self._has_own_spans else self.inner.boundaries
        )

    def count_spans(self) -> int:
        return kernels.count_bits(self.starts) if self._has_own_spans else self.inner.count_spans()

    def match_stored(
        self, column: Operand, low: int, high: int, mask: Vector | int
    ) -> Vector | None:
        return self.inner.match_stored(column, low, high, mask)


class Extended(Wrapper):
    """The rows of inner with more columns, whose codes `load` returns.

    If loads_expressions, it also receives any operand that reads only those columns.
    """

    def __init__(
        self,
        inner: Rows,
        tokens: Tokens,
        load: Callable[[Operand], Vector],
        loads_expressions: bool = False,
    ) -> None:
        super().__init__(inner)
        self._tokens = tokens
        self._load = load
        self._loads_expressions = loads_expressions

    def compute_vector(self, operand: Operand) -> Vector:
        if self._tokens.isdisjoint(operand.tokens):
            return self.inner.get_vector(operand)
        if operand.compute and not (self._loads_expressions and operand.tokens <= self._tokens):
            return operand.compute(self)
        return self._load(operand)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if self._tokens.isdisjoint(column.tokens):
            return self.inner.load_selected(column, mask)
        return kernels.compress_vector(self.get_vector(column), mask)


class Permuted(Wrapper):
    """The rows of inner, reordered within each span."""

    def __init__(self, inner: Rows, permutation: Vector) -> None:
        super().__init__(inner)
        self.permutation = permutation

    def compute_vector(self, operand: Operand) -> Vector:
        return kernels.gather_values(self.inner.get_vector(operand), self.permutation)

    def load_selected(self, column: Operand, mask: Vector) -> Vector:
        if column in self.vectors:
            return kernels.compress_vector(self.vectors[column], mask)
        indexes = kernels.compress_vector(self.permutation, mask)
        return kernels.gather_values(self.inner.get_vector(column), indexes)


class Repeated(Rows):
    """Row i of source, repeated over span i of `repeats`, in the spans of source."""

    def __init__(self, source: Rows, repeats: Vector) -> None:
        super().__init__()
        self.length = repeats.length
        self._source = source
        self._repeats = repeats

    @cached_property
    def starts(self) -> Vector:
        return kernels.expand_vector(self._source.starts, self._repeats, 0)

    @cached_property
    def groups(self) -> Vector:
        return self._source.groups

    def compute_vector(self, operand: Operand) -> Vector:
        return broadcast_vector(self._source.get_vector(operand), self._repeats)


def call_once(
    rows: Rows, function: Callable[[*Arguments], Result], *arguments: *Arguments
) -> Result:
    """Return function(*arguments). If rows are shared, all runs must pass equal arguments."""
    if rows.sharing:
        return rows.sharing.reuse_result((function, *arguments), partial(function, *arguments))
    return function(*arguments)


def select_rows(rows: Rows, mask: Vector) -> Rows:
    """Return the rows in mask."""
    return rows if is_full(mask) else Subset(rows, mask)


def restrict_rows(rows: Rows, groups: Vector | None) -> Rows:
    """Return the rows whose group is in the bitmap `groups`, or all rows if it is None."""
    if groups is None or is_full(groups):
        return rows
    if rows.sharing and rows.sharing.has_groups(groups):
        return call_once(rows, rows.restrict_groups, groups)
    return rows.restrict_groups(groups)


def is_sparse(mask: Vector) -> bool:
    """Return whether the rows in mask are worth copying out."""
    return kernels.estimate_bits(mask) <= MAX_SPARSE_SHARE * mask.length


def filter_rows(rows: Rows, predicates: Sequence[Predicate], mask: Vector | None = None) -> Rows:
    """Return the rows for which all predicates hold, among those in mask if there is one."""
    if rows.sharing and predicates:
        return rows.sharing.filter_rows(rows, predicates, mask)
    return apply_predicates(rows, predicates, mask)


def apply_predicates(rows: Rows, predicates: Sequence[Predicate], mask: Vector | None) -> Rows:
    """Implement filter_rows for one run."""
    for predicate in predicates:
        # A choice by density would let one patient change a costly predicate's rows for her block.
        if mask is not None and not rows.is_stored(predicate.source):
            rows, mask = Subset(rows, mask), None
        mask = rows.get_vector(predicate) if mask is None else predicate.narrow(rows, mask)
    return rows if mask is None else select_rows(rows, mask)


def find_mask(subset: Rows, ancestor: Rows) -> Vector:
    """Return which rows of ancestor are in subset, which derives from it by selections."""
    if subset is ancestor:
        return create_ones(ancestor.length)
    assert isinstance(subset, Subset)
    mask, rows = subset.mask, subset.parent
    while rows is not ancestor:
        assert isinstance(rows, Subset)
        mask, rows = rows.lift_mask(mask), rows.parent
    return mask


def find_origin(rows: Rows) -> Rows:
    """Return the rows from which rows derives by selections, and reads its columns."""
    while isinstance(rows, Subset) and not rows.is_independent:
        rows = rows.parent
    return rows


def filter_origin(rows: Rows, predicates: Sequence[Predicate]) -> Rows:
    """Return the same rows as filter_rows, but test stored columns without copying them out.

    The result need not derive from rows, so it does not reuse their vectors.
    """
    origin = find_origin(rows)
    if origin is rows or not all(origin.is_stored(item.source) for item in predicates):
        return filter_rows(rows, predicates)
    return filter_rows(origin, predicates, find_mask(rows, origin))


def find_holder(rows: Rows, operands: Sequence[Operand], may_read: bool = True) -> Rows:
    """Return the nearest rows from which rows derives that hold all operands, or else rows.

    If may_read, the origin also holds its stored arrays, and the predicates on its stored columns.
    """
    holder = rows
    while not all(map(holder.vectors.__contains__, operands)):
        if isinstance(holder, Subset) and not holder.is_independent:
            for operand in operands:
                # A column that has been copied out is not read again.
                may_read &= operand.is_bitmap or operand not in holder.vectors
            holder = holder.parent
            continue
        if holder is rows or not may_read:
            return rows
        for operand in operands:
            if operand in holder.vectors:
                continue
            if isinstance(operand, Predicate):
                for conjunct in operand.conjuncts or (operand,):
                    if not holder.is_stored(conjunct.source):
                        return rows
            elif not holder.is_read_in_place(operand):
                return rows
        break
    return holder


def read_planes(rows: Rows, planes: Sequence[Operand], mask: Vector) -> list[Vector]:
    """Return bitmaps that equal the planes of rows where mask is set."""
    return [
        plane.narrow(rows, mask)
        if isinstance(plane, Predicate)
        and plane not in rows.vectors
        and not (plane.source and (plane.source.planes or plane.source.is_bitmap))
        else rows.get_vector(plane)
        for plane in planes
    ]


def locate_planes(rows: Rows, planes: Sequence[Operand]) -> tuple[Vector | int, list[Vector]]:
    """Return a mask (or 0) and bitmaps whose bits under that mask are the planes of rows."""
    holder = find_holder(rows, planes)
    if holder is rows:
        return 0, [rows.get_vector(plane) for plane in planes]
    mask = find_mask(rows, holder)
    return mask, read_planes(holder, planes, mask)
