"""The calls into LLVM. Run as a script, it turns the IR on stdin into object code on stdout.

It imports nothing of Riverbend, so that such a process starts quickly.
"""

import functools
import os
import resource
import sys
from typing import Any

_AVX2_FEATURES = ("avx2", "bmi", "bmi2", "fma", "lzcnt", "popcnt")
_AVX512_EXTENSIONS = ("f", "bw", "cd", "dq", "vl", "vbmi", "vbmi2", "bitalg", "vpopcntdq")
# From the fastest to the portable one, which is the baseline of any architecture.
_FEATURES = {
    "avx512": (*_AVX2_FEATURES, *(f"avx512{name}" for name in _AVX512_EXTENSIONS)),
    "avx2": _AVX2_FEATURES,
    "portable": (),
}


@functools.cache
def _load_llvm() -> Any:
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm


@functools.cache
def list_instruction_sets() -> list[Any]:
    """Return the instruction sets that this processor has, the fastest first."""
    features = _load_llvm().get_host_cpu_features() if os.uname().machine == "x86_64" else {}
    return [name for name, needed in _FEATURES.items() if all(map(features.get, needed))]


def describe_toolchain(instruction_set: str) -> str:
    """Return a text that changes whenever equal IR could give other object code."""
    llvm = _load_llvm()
    return repr((llvm.llvm_version_info, llvm.get_process_triple(), _FEATURES[instruction_set]))


def _create_machine(instruction_set: str) -> Any:
    llvm, features = _load_llvm(), ",".join(f"+{name}" for name in _FEATURES[instruction_set])
    target = llvm.Target.from_triple(llvm.get_process_triple())
    # The small code model aborts the loader if a library is mapped far from the code.
    return target.create_target_machine(features=features, opt=2, codemodel="large", jit=True)


def compile_source(source: str, instruction_set: str) -> bytes:
    """Return the object code of IR. LLVM may abort, so a node calls this in a child process."""
    llvm, machine = _load_llvm(), _create_machine(instruction_set)
    module = llvm.parse_assembly(source)
    module.triple, module.data_layout = machine.triple, str(machine.target_data)
    module.verify()
    # LLVM's lowest level of optimization takes four times as long as these, for equally fast code.
    passes = llvm.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.add_instruction_combine_pass()
    passes.add_simplify_cfg_pass()
    passes.add_loop_rotate_pass()
    passes.add_aggressive_dce_pass()
    passes.add_loop_deletion_pass()
    passes.add_simplify_cfg_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return bytes(machine.emit_object(module))


class LoadedCode:
    """Object code in executable memory, which stays mapped while this object lives."""

    def __init__(self, object_code: bytes) -> None:
        llvm = _load_llvm()
        self._engine = llvm.create_mcjit_compiler(
            llvm.parse_assembly(""), _create_machine("portable")
        )
        self._engine.add_object_file(llvm.ObjectFileRef.from_data(object_code))
        self._engine.finalize_object()

    def get_address(self, name: str) -> int:
        """Return the address of a function."""
        if address := self._engine.get_function_address(name):
            return int(address)
        raise LookupError(f"the object code has no function {name}")


def _run_child(instruction_set: str, max_cpu_seconds: str, max_memory_bytes: str) -> None:
    limits = {
        resource.RLIMIT_CPU: int(max_cpu_seconds),
        resource.RLIMIT_DATA: int(max_memory_bytes),
        resource.RLIMIT_CORE: 0,
    }
    for name, limit in limits.items():
        hard_limit = resource.getrlimit(name)[1]
        limit = limit if hard_limit == resource.RLIM_INFINITY else min(limit, hard_limit)
        resource.setrlimit(name, (limit, limit))
    object_code = compile_source(sys.stdin.read(), instruction_set)
    # The loader can abort too, which must not happen first in a worker.
    LoadedCode(object_code)
    sys.stdout.buffer.write(object_code)
    sys.stdout.flush()
    # The destructors of Python and LLVM would take a tenth of the time.
    os._exit(0)


if __name__ == "__main__":
    _run_child(*sys.argv[1:])
