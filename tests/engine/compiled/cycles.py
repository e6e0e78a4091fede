"""Kernels that add up the counted cycles of the instructions that they really execute."""

import contextlib
import ctypes
import itertools
from unittest import mock

from riverbend.engine.compiled import passes, program
from riverbend.engine.compiled.executor import CompiledStatistic
from riverbend.engine.compiled.ir import control, function
from riverbend.engine.compiled.morsels import list_morsels
from riverbend.engine.compiled.operators import scans, sorting
from riverbend.engine.compiled.operators.tallies import Tally
from riverbend.engine.compiled.toolchain import compile_source, list_instruction_sets


@contextlib.contextmanager
def _emit_counters():
    add_cycles, numbers, is_paused = function.add_cycles, itertools.count(), [False]

    def add_executed_cycles(cycles):
        add_cycles(cycles)
        state = function.get_function()
        # The entry runs once for each call. A flush is counted for each row, as work on one lane.
        if not cycles or state.lines is state.entry or is_paused[0]:
            return
        name, counter = f"%c{next(numbers)}", "@variable" if state.depends_on_values else "@fixed"
        ends_block = state.lines and str(state.lines[-1]).startswith("br i1")
        state.lines.insert(
            len(state.lines) - bool(ends_block),
            f"{name} = load i64, ptr {counter}\n{name}.sum = add i64 {name}, {round(cycles * 8)}\n"
            f"store i64 {name}.sum, ptr {counter}",
        )

    def pause_counting(emit):
        def emit_uncounted(*arguments):
            is_paused[0] = True
            result = emit(*arguments)
            is_paused[0] = False
            return result

        return emit_uncounted

    with contextlib.ExitStack() as stack:
        for module in (function, control, scans, sorting):
            stack.enter_context(mock.patch.object(module, "add_cycles", add_executed_cycles))
        for owner, name in ((Tally, "flush_queue"), (program, "_emit_driver")):
            stack.enter_context(
                mock.patch.object(owner, name, pause_counting(getattr(owner, name)))
            )
        yield


class CountingProgram:
    """A plan for any snapshot with the same classes of dictionary sizes as the first."""

    def __init__(self, plan, domains, snapshot, instruction_set=None):
        instruction_set = instruction_set or list_instruction_sets()[0]
        with _emit_counters():
            self._program = program.emit_program(plan, domains, snapshot, instruction_set)
        source = f"{self._program.source}\n@fixed = global i64 0\n@variable = global i64 0"
        self._plan, self._object_code = plan, compile_source(source, instruction_set)
        self.statistic = self.load_statistic(snapshot)

    def load_statistic(self, snapshot):
        return CompiledStatistic(self._plan, snapshot, self._program, self._object_code)

    def measure_seconds(self, snapshot, parameters, region):
        """Return the counted time of the executed fixed code and variable code, in a region."""
        statistic = self.load_statistic(snapshot)
        statistic.count_heavy_seconds = lambda _: 0
        morsels = [x for x in list_morsels(len(snapshot.segments)) if x.region == region]
        passes.scan_morsels([passes.BoundRun(statistic, parameters)], morsels, True)
        locate = statistic._code._engine.get_global_value_address
        counts = (ctypes.c_int64.from_address(locate(name)).value for name in ("fixed", "variable"))
        return [count / 8 * program.CYCLE_SECONDS for count in counts]
