"""Generates one block of a synthetic dataset, independently of the other blocks."""

import msgspec
import numpy as np
import pyarrow as pa

from riverbend.model.schema import Column, Schema
from riverbend.protocol.schema import load_default_schema
from riverbend.synthetic import generic
from riverbend.synthetic.columns import GeneratedColumn, Patients
from riverbend.synthetic.hospital import VisitGenerator, draw_hospital

# Each block has its own random stream, so a change of this size changes every dataset.
BLOCK_ROW_COUNT = 1 << 17


def split_blocks(rows: range) -> list[range]:
    """Return the blocks of rows, which starts at a multiple of BLOCK_ROW_COUNT."""
    starts = rows[::BLOCK_ROW_COUNT]
    return [range(start, min(start + BLOCK_ROW_COUNT, rows.stop)) for start in starts]


def generate_block(schema: Schema, rows: range, seed: int, variant: int) -> pa.RecordBatch:
    """Return the given rows of a dataset, with its text columns dictionary-encoded."""
    seed, variant = seed % 2**64, variant % 2**64
    random = np.random.default_rng([seed, variant, rows.start])
    hospital = draw_hospital(seed, variant)
    patients = Patients(random, len(rows), hospital.median_visit_count, hospital.visit_count_sigma)
    modelled_columns = VisitGenerator(hospital, patients, random).generate_columns()
    # Identifiers differ between seeds, so that several datasets can be pooled.
    row_numbers = np.arange(rows.start, rows.stop) + seed % 100_000 * 10**10 + 1
    arrays = {}
    for column in schema.columns:
        if column.name == schema.privacy_unit:
            generated = GeneratedColumn(patients.expand(row_numbers[patients.first_rows]))
        elif column.type == "identifier":
            generated = generic.generate_identifiers(column, random, row_numbers)
        elif _is_modelled(column):
            generated = modelled_columns[column.name]
        else:
            generated = generic.generate_column(column, schema, random, modelled_columns, variant)
        arrays[column.name] = generated.convert_to_arrow(column)
    return pa.RecordBatch.from_pydict(arrays)


def _is_modelled(column: Column) -> bool:
    return _get_domain(column) in map(_get_domain, load_default_schema().columns)


def _get_domain(column: Column) -> Column:
    return msgspec.structs.replace(column, description="", pattern="", allows_other_text=False)
