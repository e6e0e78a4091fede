"""Gives a process the stack to execute the deepest plan that any release accepted."""

import resource
import sys

from riverbend.query.limits import MAX_EXPRESSION_NODES

_FRAMES_PER_NODE = 10
# Linux maps nothing within this distance of the main thread's stack, so it can grow that far.
_STACK_BYTES = 128 * 2**20


def raise_stack_limits() -> None:
    """Raise the recursion limit, and the size limit of the main thread's stack.

    Requests before version 3 have no limit on their depth. The kernels evaluate some expressions
    only for some rows, so an overflow of the stack would depend on the data.
    """
    sys.setrecursionlimit(max(sys.getrecursionlimit(), _FRAMES_PER_NODE * MAX_EXPRESSION_NODES))
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)
    if 0 <= soft_limit < _STACK_BYTES:
        size = hard_limit if 0 <= hard_limit < _STACK_BYTES else _STACK_BYTES
        resource.setrlimit(resource.RLIMIT_STACK, (size, hard_limit))
