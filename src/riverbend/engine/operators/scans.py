"""Reads the stored rows that satisfy a filter, through the most selective projection."""

import math
import weakref
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block, MergedPartitions, read_entries, read_partition
from riverbend.engine.operators.rows import (
    Compacted,
    Rows,
    filter_rows,
    restrict_rows,
)
from riverbend.engine.operators.storage import ProjectionIndex, Storage
from riverbend.engine.scalars.arrays import Values
from riverbend.engine.scalars.operands import (
    NEVER,
    Operand,
    Predicate,
    Tokens,
    list_conjuncts,
    merge_tokens,
)
from riverbend.engine.scalars.tables import match_table
from riverbend.engine.scalars.text_facts import END_OF_TEXT, TextFacts, derive_facts
from riverbend.engine.vectors import (
    AND,
    broadcast_vector,
    is_full,
)
from riverbend.model.schema import Index
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT

# Above this share of all rows, a scan is faster than merging several partitions into a mask.
MAX_MERGED_SHARE = 0.12
# The time of the passes over that mask, relative to a scan.
_MASK_COST = 0.25
# The assumed share of one key of a dictionary, and of one value of a large integer domain. Real
# shares would let one patient's row decide the method, and so the time, of a whole scan.
_KEY_SHARE, _VALUE_SHARE = 1 / 256, 1 / 4096
# The assumed number of keys that differ only in their last character.
_KEYS_PER_CHARACTER = 5
# A run that filters a projection's entries merges fewer of them, so it takes this many such runs
# to gain from one shared copy of all (journal/scan-cost-in-batches.md).
MIN_FILTERING_READER_COUNT = 6
# The assumed selectivity of a predicate that no projection answers.
_UNKNOWN_SELECTIVITY = 0.9


class Access(NamedTuple):
    """The partitions of one projection that hold all rows that satisfy a predicate."""

    share: float
    declaration: Index
    prefix: str
    partitions: Values
    # The keys or prefixes that the predicate lists. Unlike the partitions, they are public.
    keys: Collection[object]
    # Whether the partitions hold no other rows.
    is_exact: bool
    # Whether it is one partition with any dictionary.
    is_single: bool
    # Whether keys has a prefix of an unknown number of partitions.
    has_unlisted_keys: bool = False

    @property
    def cost(self) -> float:
        """The estimated time to read it, relative to a scan of all rows."""
        return self.share if self.is_single else _MASK_COST + self.share / MAX_MERGED_SHARE


class Scan(Operator):
    """The stored rows on which all conjuncts hold."""

    def __init__(self, storage: Storage, table_index: int, columns: Sequence[Operand]) -> None:
        self.columns = columns
        self.tokens = merge_tokens(columns)
        # The snapshot's own maximum is one patient's row count, so it must not shape the plan.
        self.max_row_count = 1 if storage.one_row_per_patient else MAX_PATIENT_ROW_COUNT
        self.sorted_operands = frozenset(
            item
            for item in columns
            if storage.order_column and item.stored_name == storage.order_column
        )
        self._storage = storage
        self._table_index = table_index
        # Clones share it, so a predicate that several runs have is looked up in the index once.
        self._accesses = weakref.WeakKeyDictionary[Predicate, Access | None]()
        self._indexed_tokens = merge_tokens(
            item for item in columns if item.stored_name in storage.projections
        )
        self._plan_access(())

    def _plan_access(self, conjuncts: Sequence[Predicate]) -> None:
        self._conjuncts = sorted(_merge_conjuncts(conjuncts), key=_estimate_cost)
        access, self._indexed_conjunct = None, None
        for conjunct in self._conjuncts:
            if conjunct.tokens <= self._indexed_tokens:
                if conjunct not in self._accesses:
                    self._accesses[conjunct] = self._find_access(conjunct)
                option = self._accesses[conjunct]
                if option and (access is None or option.cost < access.cost):
                    access, self._indexed_conjunct = option, conjunct
        self._access = access
        if access:
            self._storage.selected_partitions.update((access.prefix, key) for key in access.keys)
        answered = self._indexed_conjunct if access and access.is_exact else None
        self._residual = [item for item in self._conjuncts if item is not answered]
        self.cost = access.share if access else float(NEVER not in self._conjuncts)
        self.selectivity = self.cost * _UNKNOWN_SELECTIVITY ** len(self._residual)

    def _find_access(self, predicate: Predicate) -> Access | None:
        for column in self.columns:
            index = self._storage.projections.get(column.stored_name)
            if index and column.tokens == predicate.tokens and not column.encoding.is_small:
                return _find_integer_access(index, column, predicate)
        return _find_tabulated_access(self._storage, predicate)

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        scan = self.clone()
        scan._plan_access([*self._conjuncts, *conjuncts])
        return scan

    def find_indexed_filter(self, predicates: Sequence[Predicate]) -> Operator | None:
        scan = super().find_indexed_filter(predicates)
        if not isinstance(scan, Scan) or not scan._access or scan._access.is_single:
            return scan
        # Testing bit planes costs less than merging their partitions.
        source = scan._indexed_conjunct and scan._indexed_conjunct.source
        return None if source and source.planes else scan

    @property
    def merges_partitions(self) -> bool:
        """Whether it reads several partitions of an index, which stores all that it tests."""
        access, tokens = self._access, merge_tokens(self._residual)
        return access is not None and not access.is_single and tokens <= self.projected_tokens

    @property
    def projected_tokens(self) -> Tokens:
        """The columns that the index stores. Like the next three, it needs merges_partitions."""
        assert self._access is not None
        names = self._access.declaration.columns
        stored = (item for item in self.columns if item.stored_name)
        return merge_tokens(item for item in stored if names is None or item.stored_name in names)

    def determines_partition(self, operand: Operand) -> bool:
        """Return whether rows with an equal operand are in the same partition."""
        assert self._access is not None and self._indexed_conjunct is not None
        index, facts = self._access.declaration, operand.text_facts
        is_prefix = facts.is_prefix and operand.tokens == self._indexed_conjunct.tokens
        has_key = is_prefix and 0 < index.prefix_length <= facts.decisive_length
        return has_key or operand.stored_name == index.column

    def is_key(self, operand: Operand | None) -> bool:
        """Return whether an operand that determines the partition is constant within each."""
        assert self._access is not None and operand is not None
        return operand.text_facts.decisive_length <= (
            self._access.declaration.prefix_length or math.inf
        )

    def read_entries(self, block: Block) -> tuple[Block, Rows]:
        """Return the table's block, and its rows as entries of the index, not in row order."""
        assert self._access is not None
        block = block.get_table(self._table_index)
        partitions = _list_stored_partitions(block, self._access)
        return block, filter_rows(
            read_entries(block, self._access.prefix, partitions), self._residual
        )

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        block = block.get_table(self._table_index)
        sharing, access, conjuncts = block.sharing, self._access, self._residual
        if sharing and access and not access.is_single and candidates is None:
            # Runs that select the same merged partitions copy their rows out once.
            shared = [item for item in conjuncts if sharing.is_shared(item.serial_number)]
            unshared = [item for item in conjuncts if item not in shared]
            is_projected = any(block.is_projected(access.prefix, item.source) for item in unshared)
            key = self._indexed_conjunct, *shared
            if sharing.count_readers(key) >= (MIN_FILTERING_READER_COUNT if is_projected else 2):
                rows = sharing.reuse_result(
                    key, lambda: Compacted(self._read_rows(block, shared, None))
                )
                return filter_rows(rows, unshared)
        return self._read_rows(block, conjuncts, candidates)

    def _read_rows(
        self, block: Block, conjuncts: Sequence[Predicate], candidates: Vector | None
    ) -> Rows:
        access, mask = self._access, None
        if access and access.is_single:
            rows = read_partition(block, access.prefix, access.partitions.item(0))
            # Any other column costs a cache miss per row, so it is read only for the candidates.
            early = [
                item for item in conjuncts if candidates is None or rows.is_stored(item.source)
            ]
            rows = restrict_rows(filter_rows(rows, early), candidates)
            return filter_rows(rows, [item for item in conjuncts if item not in early])
        if access:
            stored = [item for item in conjuncts if block.is_projected(access.prefix, item.source)]
            partitions = _list_stored_partitions(block, access)
            merged = MergedPartitions(block, access.prefix, partitions, stored)
            if len(stored) == len(conjuncts):
                return restrict_rows(merged, candidates)
            conjuncts, mask = [item for item in conjuncts if item not in stored], merged.mask
        if candidates is None or is_full(candidates):
            return filter_rows(block, conjuncts, mask)
        if mask is None and (not conjuncts or block.prefers_ranges(candidates)):
            return filter_rows(restrict_rows(block, candidates), conjuncts)
        candidate_rows = broadcast_vector(block.select_spans(candidates), block.starts)
        mask = candidate_rows if mask is None else kernels.combine_bits(AND, mask, candidate_rows)
        return filter_rows(block, conjuncts, mask)


def _merge_conjuncts(conjuncts: Sequence[Predicate]) -> list[Predicate]:
    """Return conjuncts with one predicate for each stored column."""
    merged: dict[Operand, Predicate] = {}
    for conjunct in conjuncts:
        source = conjunct.source
        if source is None or conjunct.truth_table is None:
            merged[conjunct] = conjunct
        elif (earlier := merged.get(source)) is None:
            merged[source] = conjunct
        elif earlier.source is source and earlier.truth_table is not None:
            facts = derive_facts("and", [earlier.text_facts, conjunct.text_facts])
            merged[source] = match_table(source, earlier.truth_table & conjunct.truth_table, facts)
        else:
            merged[conjunct] = conjunct
    return list_conjuncts(merged.values())


def _estimate_cost(predicate: Predicate) -> int:
    source = predicate.source
    if source is None or not source.stored_name:
        return 128
    return source.is_bitmap or len(source.planes) or source.encoding.bit_width


def _find_tabulated_access(storage: Storage, predicate: Predicate) -> Access | None:
    source = predicate.source
    index = storage.projections.get(source.stored_name) if source else None
    if source is None or index is None or predicate.truth_table is None:
        return None
    if source.encoding.dictionary is None:
        return _find_small_integer_access(index, source, predicate.truth_table)
    code_partitions, empty = index.partition_of_code[predicate.truth_table], len(index.partitions)
    partitions = np.flatnonzero(np.bincount(code_partitions)).tolist() or [empty]
    unlisted_count = 0.0
    if source.encoding.is_private:
        facts, declaration = predicate.text_facts, index.declaration
        keys, unlisted_count = _list_keys(facts, declaration)
        if declaration.values and (unlisted_count or not keys <= set(declaration.values)):
            return None
        is_exact = facts.decisive_length <= (declaration.prefix_length or math.inf)
        key_count = len(keys) + unlisted_count
        is_single, share = key_count == 1, key_count * _KEY_SHARE
    else:
        ranges = [index.partitions[item] for item in partitions if item != empty]
        is_exact = sum(end - first for first, end in ranges) == len(code_partitions)
        is_single, share = len(partitions) == 1, len(code_partitions) / len(predicate.truth_table)
    # NULL and the values that the index omits are in no partition.
    if empty in code_partitions or (not is_single and share > MAX_MERGED_SHARE):
        return None
    listed = predicate.text_facts.prefixes if source.encoding.is_private else partitions
    return Access(
        share,
        index.declaration,
        index.prefix,
        np.array(partitions),
        listed,
        is_exact,
        is_single,
        unlisted_count > 0,
    )


def _find_small_integer_access(
    index: ProjectionIndex, column: Operand, truth_table: Values
) -> Access | None:
    """Return the access for an integer column whose predicate is tabulated."""
    # NULL is in no partition.
    if truth_table[column.encoding.count :].any():
        return None
    values = (np.flatnonzero(truth_table) + column.encoding.base).tolist()
    share, is_single = len(values) * _KEY_SHARE, len(values) <= 1
    if not is_single and share > MAX_MERGED_SHARE:
        return None
    return _select_integers(index, column, values, share, is_single)


def _find_integer_access(
    index: ProjectionIndex, column: Operand, predicate: Predicate
) -> Access | None:
    """Return the access for a column whose domain is too large to tabulate, such as concept ids."""
    operand, low, high = predicate.value_range or (None, 0, 0)
    is_single = operand is column and low == high
    values = [low] if is_single else predicate.options if predicate.source is column else ()
    if not 0 < (share := len(values) * _VALUE_SHARE) <= MAX_MERGED_SHARE:
        return None
    return _select_integers(index, column, values, share, is_single)


def _select_integers(
    index: ProjectionIndex, column: Operand, values: Collection[int], share: float, is_single: bool
) -> Access | None:
    """Return the access to values, unless the index is declared to omit one of them.

    Which values occur depends on single patients, so one without rows is an empty partition.
    """
    if (declared_values := index.declaration.values) and set(values) - set(declared_values):
        return None
    partitions = index.find_partitions(value - column.encoding.base for value in values)
    return Access(
        share,
        index.declaration,
        index.prefix,
        np.array(partitions or [len(index.partitions)]),
        values,
        True,
        is_single,
    )


def _list_keys(facts: TextFacts, index: Index) -> tuple[set[str], float]:
    """Return the known keys of the partitions that can hold a match, and a count of the others."""
    length, keys, unlisted_count = index.prefix_length, set(), 0.0
    for text in facts.prefixes:
        if text.endswith(END_OF_TEXT) or 0 < length <= len(text):
            keys.add(text.removesuffix(END_OF_TEXT)[: length or None])
        else:
            unlisted_count += _KEYS_PER_CHARACTER if 0 < len(text) == length - 1 else math.inf
    return keys, unlisted_count


def _list_stored_partitions(block: Block, access: Access) -> list[int]:
    """Return the partitions of access that have an entry in the block's segment, or else one.

    Otherwise the partitions of one patient's own texts would cost time in every segment.
    """
    if not access.has_unlisted_keys:
        return list(access.partitions.data)
    offsets = np.asarray(block.segment.integers[access.prefix + "offsets"])
    lows, highs = (offsets.take(access.partitions + shift, mode="clip") for shift in (0, 1))
    return access.partitions[lows < highs].tolist() or [int(access.partitions[0])]
