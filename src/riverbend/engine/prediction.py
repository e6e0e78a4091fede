"""Predicts a plan's executor and padding from the schema, on any platform and without LLVM."""

import math
from pathlib import Path
from typing import NamedTuple

from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.compiled.program import count_scan_seconds, emit_program
from riverbend.model.schema import Schema
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS
from riverbend.query.plan import Plan
from riverbend.storage.layout import plan_layout
from riverbend.storage.snapshot import Snapshot
from riverbend.storage.writer import build_manifest

# An idle hospital pads a run to at least this many times its p, and needs this much besides.
_MIN_PADDING_RATIO, _RUN_OVERHEAD_SECONDS = 43, 2
# The least padding often overruns. So a p that it does not fit into the default deadline gets a
# deadline for the usual padding.
_USUAL_PADDING_RATIO = 86


class Execution(NamedTuple):
    """How a hospital with AVX2 and small dictionaries executes a plan."""

    # Why DuckDB executes it, or None if it is compiled.
    duckdb_reason: str | None
    patient_seconds: float


def predict_execution(plan: Plan, schema: Schema) -> Execution:
    """Emit the IR of plan for a snapshot without rows."""
    values = [{column.name: () for column in table.columns} for table in schema.list_tables()]
    snapshot = Snapshot(Path(), "", build_manifest(plan_layout(schema, values, 0), []))
    try:
        kernels = emit_program(plan, dict(plan.parameter_domains), snapshot, "avx2").kernels
    except UnsupportedPlanError as error:
        return Execution(str(error), plan.duckdb_patient_seconds)
    return Execution(None, count_scan_seconds(kernels))


def _fits_default_deadline(patient_seconds: float) -> bool:
    return _MIN_PADDING_RATIO * patient_seconds + _RUN_OVERHEAD_SECONDS <= DEFAULT_DEADLINE_SECONDS


def find_longer_deadline(plan: Plan, schema: Schema) -> int | None:
    """Return the seconds that a run needs at an idle hospital, unless the default suffices."""
    # A worker chooses DuckDB if that shortens the padding by much.
    seconds = plan.duckdb_patient_seconds
    if not _fits_default_deadline(seconds):
        seconds = min(seconds, predict_execution(plan, schema).patient_seconds)
    if _fits_default_deadline(seconds):
        return None
    return math.ceil(_USUAL_PADDING_RATIO * seconds + _RUN_OVERHEAD_SECONDS)
