"""Executes a plan in DuckDB so that no exception that depends on the data reaches the caller.

A failed run is not charged, so a failure that one patient's rows cause would be a free, exact bit
about her. A patient for whose rows alone DuckDB raises is therefore left out and counted. Compiled
kernels raise nothing.
"""

import logging
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import SnapshotError

_logger = logging.getLogger(__name__)
# These describe the machine or its files. The plan bounds the memory that any patient needs.
_MACHINE_ERRORS = (SnapshotError, OSError, ImportError, MemoryError)


def execute_with_recovery(
    statistic: ReferenceStatistic,
    parameters: Parameters,
    part_index: int = 0,
    part_count: int = 1,
    check_interrupt: Callable[[], None] = lambda: None,
) -> NDArray[np.int64]:
    """Return what statistic.execute does, even if it raises for some patients.

    The array has one more element: the number of those patients.
    check_interrupt is called after each exception, and must raise if a signal handler has raised:
    DuckDB replaces a handler's exception with one of its own.
    """
    import duckdb

    release = statistic.plan.release
    totals = np.zeros(release.value_count, np.int64)

    def add_patients(indexes: Sequence[int]) -> int:
        """Add those for whom DuckDB succeeds, by bisection. Return the number of the others."""
        try:
            totals[:] += statistic.execute_patients(parameters, indexes)
            return 0
        except Exception as error:
            check_interrupt()
            if isinstance(error, (*_MACHINE_ERRORS, duckdb.OutOfMemoryException)):
                raise
            if indexes is patients:
                # An error on no rows occurs on any data, so the caller may see it.
                statistic.execute_patients(parameters, ())
                # An exception's text may quote a value, so only its type is logged.
                _logger.error("a scan raised an error", extra={"error_type": type(error).__name__})
        if not (middle := len(indexes) // 2):
            return len(indexes)
        return add_patients(indexes[:middle]) + add_patients(indexes[middle:])

    patients = statistic.find_patients(part_index, part_count)
    if omitted_count := add_patients(patients):
        _logger.error("no executor could compute some patients, so they were left out")
        counts = release.cutoff_components
        for index, count in enumerate(counts, -len(counts)):
            totals[index] += omitted_count * (count.cutoff_cause == "join")
    return np.append(totals, omitted_count)
