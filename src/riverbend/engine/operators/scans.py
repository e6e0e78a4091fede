"""Reads the stored rows that satisfy a filter, through the projection that holds fewest."""

from collections.abc import Sequence
from typing import NamedTuple

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.base import Operator
from riverbend.engine.operators.blocks import Block, MergedPartitions, read_partition
from riverbend.engine.operators.rows import Rows, filter_rows, restrict_rows
from riverbend.engine.operators.storage import ROW_NAME, Storage
from riverbend.engine.scalars.operands import (
    NEVER,
    Operand,
    Predicate,
    list_conjuncts,
    merge_tokens,
)
from riverbend.engine.scalars.tables import match_table
from riverbend.engine.vectors import AND, broadcast_vector, is_full

# Above this share of all rows, a scan is faster than merging several partitions into a mask.
MAX_MERGED_SHARE = 0.12
MAX_MERGED_COUNT = 512
# The assumed selectivity of a predicate that no projection answers.
_UNKNOWN_SELECTIVITY = 0.9


class Access(NamedTuple):
    """The partitions of one projection that hold all rows that satisfy `predicate`."""

    share: float
    prefix: str
    partitions: list[int]
    predicate: Predicate
    # Whether the partitions hold no other rows.
    is_exact: bool


class Scan(Operator):
    """The stored rows on which all conjuncts hold."""

    def __init__(self, storage: Storage, columns: Sequence[Operand]) -> None:
        self.columns = columns
        self.tokens = merge_tokens(columns)
        self.max_row_count = storage.max_patient_row_count
        sorted_names = (ROW_NAME, storage.order_column)
        self.sorted_operands = frozenset(
            item for item in columns if item.stored_name in sorted_names
        )
        self._storage = storage
        self._plan_access(())

    def _plan_access(self, conjuncts: Sequence[Predicate]) -> None:
        self._conjuncts = sorted(_merge_conjuncts(conjuncts), key=_estimate_cost)
        accesses = filter(None, (_find_access(self._storage, item) for item in self._conjuncts))
        self._access = access = min(accesses, key=lambda item: item.share, default=None)
        self._residual = [
            item
            for item in self._conjuncts
            if not (access and access.is_exact and item is access.predicate)
        ]
        self.cost = access.share if access else float(NEVER not in self._conjuncts)
        self.selectivity = self.cost * _UNKNOWN_SELECTIVITY ** len(self._residual)

    def apply_conjuncts(self, conjuncts: list[Predicate]) -> Operator:
        scan = self.clone()
        scan._plan_access([*self._conjuncts, *conjuncts])
        return scan

    def execute(self, block: Block, candidates: Vector | None) -> Rows:
        access, conjuncts, mask = self._access, self._residual, None
        if access and len(access.partitions) == 1:
            rows = read_partition(block, access.prefix, access.partitions[0])
            return restrict_rows(filter_rows(rows, conjuncts), candidates)
        if access:
            stored = [item for item in conjuncts if block.is_projected(access.prefix, item.source)]
            merged = MergedPartitions(block, access.prefix, access.partitions, stored)
            if len(stored) == len(conjuncts):
                return restrict_rows(merged, candidates)
            conjuncts, mask = [item for item in conjuncts if item not in stored], merged.mask
        if candidates is None or is_full(candidates):
            return filter_rows(block, conjuncts, mask)
        if mask is None and (not conjuncts or block.prefers_ranges(candidates)):
            return filter_rows(restrict_rows(block, candidates), conjuncts)
        candidate_rows = broadcast_vector(candidates, block.starts)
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
            merged[source] = match_table(source, earlier.truth_table & conjunct.truth_table)
        else:
            merged[conjunct] = conjunct
    return list_conjuncts(merged.values())


def _estimate_cost(predicate: Predicate) -> int:
    source = predicate.source
    if source is None or not source.stored_name:
        return 128
    return source.is_bitmap or len(source.planes) or source.encoding.bit_width


def _find_access(storage: Storage, predicate: Predicate) -> Access | None:
    index = storage.projections.get(predicate.source.stored_name) if predicate.source else None
    if index is None or predicate.truth_table is None:
        return None
    code_partitions = index.partition_of_code[predicate.truth_table].tolist()
    partitions = sorted(set(code_partitions))
    if partitions[-1] == len(index.partitions):
        return None
    share = sum(map(index.row_counts.__getitem__, partitions)) / max(storage.row_count, 1)
    if len(partitions) > 1 and (share > MAX_MERGED_SHARE or len(partitions) > MAX_MERGED_COUNT):
        return None
    code_count = sum(index.partitions[item][1] - index.partitions[item][0] for item in partitions)
    return Access(share, index.prefix, partitions, predicate, code_count == len(code_partitions))
