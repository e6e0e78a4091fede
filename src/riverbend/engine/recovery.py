"""Executes a statistic so that no exception that depends on the data reaches the caller.

A failed run is not charged, so a failure that one patient's rows cause would be a free, exact bit
about her. Each patient is therefore computed by the first executor that raises nothing for her rows
alone: the kernels, and then DuckDB. If both raise, she is left out and counted.
"""

import logging
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.executor import PreparedStatistic
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.scalars.binder import Parameters
from riverbend.storage.format import SnapshotError

_logger = logging.getLogger(__name__)
# These describe the machine or its files. The plan bounds the memory that any patient needs.
_MACHINE_ERRORS = (SnapshotError, OSError, ImportError, MemoryError)
_Totals = NDArray[np.int64]
_Executor = Callable[[Sequence[int]], _Totals]


def execute_with_recovery(
    statistic: PreparedStatistic,
    batch: Sequence[Parameters],
    part_index: int = 0,
    part_count: int = 1,
    check_interrupt: Callable[[], None] = lambda: None,
) -> list[_Totals]:
    """Return what statistic.execute_batch does, even if it raises for some patients.

    Each array has one more element: the number of patients for whom every executor raised.
    check_interrupt is called after each exception, and must raise if a signal handler has raised:
    DuckDB replaces a handler's exception with one of its own.
    """
    try:
        return [
            np.append(item, 0) for item in statistic.execute_batch(batch, part_index, part_count)
        ]
    except Exception as error:
        _check_error(error, check_interrupt)
        # An exception's text may quote a value, so only its type is logged.
        _logger.error("a scan raised an error", extra={"error_type": type(error).__name__})
    statistic.clear_tables()
    patients = statistic.find_patients(part_index, part_count)
    return [_recover_run(statistic, item, patients, check_interrupt) for item in batch]


def _check_error(error: Exception, check_interrupt: Callable[[], None]) -> None:
    """Raise unless the plan and the rows alone can have caused error."""
    import duckdb

    check_interrupt()
    if isinstance(error, (*_MACHINE_ERRORS, duckdb.OutOfMemoryException)):
        raise error


def _recover_run(
    statistic: PreparedStatistic,
    parameters: Parameters,
    patients: Sequence[int],
    check_interrupt: Callable[[], None],
) -> _Totals:
    plan = statistic.plan
    totals = np.zeros(plan.release.value_count, np.int64)

    def try_adding(execute: _Executor, indexes: Sequence[int]) -> bool:
        try:
            totals[:] += execute(indexes)
        except Exception as error:
            _check_error(error, check_interrupt)
            return False
        return True

    def add_patients(execute: _Executor, indexes: Sequence[int]) -> list[int]:
        """Add the patients for whom execute succeeds, and return the others, by bisection."""
        if not indexes or try_adding(execute, indexes):
            return []
        if len(indexes) == 1:
            return list(indexes)
        middle = len(indexes) // 2
        return add_patients(execute, indexes[:middle]) + add_patients(execute, indexes[middle:])

    def execute_kernels(indexes: Sequence[int]) -> _Totals:
        assert isinstance(indexes, range)
        return statistic.execute_kernels([parameters], indexes)[0]

    reference = ReferenceStatistic(plan, statistic.snapshot, statistic.memory_share)
    execute_duckdb = partial(reference.execute_patients, parameters)
    executors: list[_Executor] = [execute_kernels, execute_duckdb]
    if plan.duckdb_reason:
        # An error on no rows occurs on any data, so the caller may see it.
        execute_duckdb(())
        executors = [execute_duckdb]
    for execute in executors:
        if patients and try_adding(execute, patients[:0]):
            patients = add_patients(execute, patients)
    if patients:
        _logger.error("no executor could compute some patients, so they were left out")
        counts = plan.release.cutoff_components
        for index, count in enumerate(counts, -len(counts)):
            totals[index] += len(patients) * (count.cutoff_cause == "join")
    return np.append(totals, len(patients))
