"""A pytest plugin that repeats each in-process scan of any test in compiled code.

    SHADOW_LOG=outcomes.txt pytest -p tests.engine.compiled.shadow tests/engine tests/query

It fails no test, since many replace parts of an executor. The log has a line for each comparison.
"""

import functools
import os

import numpy as np

from riverbend.query import compiler

_MAX_ROW_COUNT = 200_000
_domains, _compiled, _compared = {}, {}, set()


def _record_domains(compile_statistic, statistic, *arguments, **options):
    plan = compile_statistic(statistic, *arguments, **options)
    _domains[id(plan.release)] = statistic.parameters, plan.release
    return plan


def _compare_values(plan, snapshot, parameters, expected):
    from msgspec.structs import replace

    from riverbend.engine.compiled.ir.function import UnsupportedPlanError
    from tests.engine.compiled.guards import guard_memory
    from tests.engine.compiled.harness import compile_here

    key = plan.aggregations, snapshot.id
    run = key, tuple(sorted(parameters.items()))
    if run in _compared or id(plan.release) not in _domains or snapshot.row_count > _MAX_ROW_COUNT:
        return
    _compared.add(run)
    try:
        if key not in _compiled:
            _compiled.clear()
            domains = _domains[id(plan.release)][0]
            _compiled[key] = compile_here(replace(plan, duckdb_reason=None), domains, snapshot)
        with guard_memory():
            values = _compiled[key].execute(parameters)
        outcome = "equal" if np.array_equal(values, expected) else "DIFFERENT"
    except UnsupportedPlanError as error:
        outcome = f"unsupported ({plan.cost_class}): {error}"
    except Exception as error:
        outcome = f"ERROR {error!r:.200}"
    with open(os.environ["SHADOW_LOG"], "a") as file:
        print(outcome, os.environ.get("PYTEST_CURRENT_TEST", "")[:300], sep="\t", file=file)


def _install_hooks():
    compiler.compile_statistic = functools.update_wrapper(
        functools.partial(_record_domains, compiler.compile_statistic), compiler.compile_statistic
    )
    compiler.compile_statistic.__code__ = compiler.compile_statistic.__wrapped__.__code__
    from riverbend.engine.executor import PreparedStatistic
    from riverbend.engine.reference.executor import ReferenceStatistic

    def shadow_scans(statistic_type, get_inputs):
        execute = statistic_type.execute

        def execute_twice(self, parameters, part_index=0, part_count=1):
            values = execute(self, parameters, part_index, part_count)
            if part_count == 1:
                _compare_values(*get_inputs(self), parameters, values)
            return values

        statistic_type.execute = execute_twice

    shadow_scans(PreparedStatistic, lambda item: (item.plan, item.snapshot))
    shadow_scans(ReferenceStatistic, lambda item: (item._plan, item._snapshot))


_install_hooks()
