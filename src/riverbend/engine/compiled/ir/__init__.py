"""A small typed language that emits LLVM IR. It knows nothing of plans."""
