"""Generates one block of a synthetic dataset, independently of the other blocks."""

import functools

import msgspec
import numpy as np
import pyarrow as pa

from riverbend.model.schema import Column, ImportRules, Schema
from riverbend.protocol.schema import load_default_schema
from riverbend.storage.arrow_columns import Array
from riverbend.synthetic import generic
from riverbend.synthetic.columns import GeneratedColumn, GeneratedTable, Patients
from riverbend.synthetic.hospital import VisitGenerator, draw_hospital
from riverbend.synthetic.omop import OmopGenerator

# Each block has its own random stream, so a change of this size changes every dataset.
BLOCK_ROW_COUNT = 1 << 17
# Keeps the identifiers of blocks apart, even if each table has only one row per patient.
_MAX_VISITS_PER_ROW = 100


def split_blocks(rows: range) -> list[range]:
    """Return the blocks of rows, which starts at a multiple of BLOCK_ROW_COUNT."""
    starts = rows[::BLOCK_ROW_COUNT]
    return [range(start, min(start + BLOCK_ROW_COUNT, rows.stop)) for start in starts]


def generate_block(schema: Schema, rows: range, seed: int, variant: int) -> list[pa.RecordBatch]:
    """Return the given rows of a dataset by table, with text columns dictionary-encoded."""
    tables = generate_columns(schema, rows, seed, variant)
    return [
        pa.record_batch(
            {item.name: columns[item.name].convert_to_arrow(item) for item in table.columns}
        )
        for table, columns in zip(schema.list_tables(), tables, strict=True)
    ]


def generate_columns(
    schema: Schema, rows: range, seed: int, variant: int
) -> list[dict[str, GeneratedColumn]]:
    """Return the columns of each table. Together the tables have len(rows) rows."""
    seed, variant = seed % 2**64, variant % 2**64
    random = np.random.default_rng([seed, variant, rows.start])
    hospital = draw_hospital(seed, variant)
    sizes = hospital.median_visit_count, hospital.visit_count_sigma
    required_table_count = sum(not table.optional for table in schema.list_tables())
    visit_count = -(-len(rows) * 2 // (required_table_count + 1))
    while True:
        patients = Patients(random, visit_count, *((1, 0) if schema.one_row_per_patient else sizes))
        visits = VisitGenerator(hospital, patients, random).generate_columns()
        # Identifiers differ between seeds, so that several datasets can be pooled.
        spacing = _MAX_VISITS_PER_ROW if schema.tables else 1
        visit_ids = np.arange(visit_count) + (rows.start + seed % 100_000 * 10**10) * spacing + 1
        tables = _draw_tables(schema, patients, visits, visit_ids, random)
        tables = [
            _limit_patient_rows(drawn, patients, table.get_patient_row_limit())
            for table, drawn in zip(schema.list_tables(), tables, strict=True)
        ]
        if sum(len(table.visits) for table in tables) >= len(rows):
            break
        visit_count *= 2
    patient_ids = patients.expand(visit_ids[patients.first_rows])
    results = []
    for table, drawn, row_count in zip(
        schema.list_tables(), tables, _count_leading_rows(tables, len(rows)), strict=True
    ):
        has_all_visits = not schema.tables and visit_count == len(rows)
        selection = slice(None) if has_all_visits else drawn.visits[:row_count]
        table_visits = {name: column.take_rows(selection) for name, column in visits.items()}
        columns = {}
        for column in table.columns:
            if column.name == schema.privacy_unit:
                generated = GeneratedColumn(patient_ids[selection])
            elif column.name in drawn.columns:
                generated = drawn.columns[column.name].take_rows(slice(row_count))
            elif column.type == "identifier":
                generated = generic.generate_identifiers(column, random, visit_ids[selection])
            elif _is_modelled(column):
                generated = table_visits[column.name]
            else:
                generated = generic.generate_column(column, table, random, table_visits, variant)
            columns[column.name] = generated
        results.append(columns)
    return results


def _draw_tables(
    schema: Schema,
    patients: Patients,
    visits: dict[str, GeneratedColumn],
    visit_ids: Array,
    random: np.random.Generator,
) -> list[GeneratedTable]:
    if not schema.tables:
        return [GeneratedTable(np.arange(patients.row_count), {})]
    model = OmopGenerator(patients, visits, visit_ids, random)
    return [
        model.generate_table(table)
        or GeneratedTable(generic.select_visits(table, patients, random), {})
        for table in schema.tables
    ]


def _limit_patient_rows(drawn: GeneratedTable, patients: Patients, limit: int) -> GeneratedTable:
    """Keep each patient's first limit rows. drawn.visits is in ascending order."""
    first_rows = np.searchsorted(drawn.visits, patients.first_rows)
    row_counts = np.diff(first_rows, append=len(drawn.visits))
    if row_counts.max(initial=0) <= limit:
        return drawn
    rows = np.flatnonzero(np.arange(len(drawn.visits)) - np.repeat(first_rows, row_counts) < limit)
    columns = {name: column.take_rows(rows) for name, column in drawn.columns.items()}
    return GeneratedTable(drawn.visits[rows], columns)


def _count_leading_rows(tables: list[GeneratedTable], total_count: int) -> list[int]:
    """Return each table's share of the first total_count rows, in the order of their visits."""
    if len(tables) == 1:
        return [total_count]
    keys = np.concatenate(
        [table.visits * len(tables) + index for index, table in enumerate(tables)]
    )
    table_indexes = np.sort(keys)[:total_count] % len(tables)
    return list(map(int, np.bincount(table_indexes, minlength=len(tables))))


@functools.cache
def _is_modelled(column: Column) -> bool:
    return _get_domain(column) in map(_get_domain, load_default_schema().columns)


def _get_domain(column: Column) -> Column:
    return msgspec.structs.replace(column, description="", pattern="", import_rules=ImportRules())
