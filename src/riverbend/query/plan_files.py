"""Compiled plans on disk, so that a machine's processes compile each statistic only once.

Compiling takes about 19 ms and reading 0.2 ms. A missing or damaged file only costs a compilation.
"""

import contextlib
import hashlib
import hmac
from pathlib import Path

from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.protocol.encoding import decode, encode
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.system.errors import InvalidRequestError

# A plan replaces any other whose key has the same remainder, which bounds the directory's size.
_MAX_FILE_COUNT = 4096
_MAX_PLAN_BYTES = 2**18
_DIGEST_BYTES = 32


def load_plan(statistic: Statistic, schema: Schema, directory: Path, version: bytes) -> Plan:
    """Return the result of compile_statistic. version must change whenever the compiler does."""
    key = hashlib.sha256(encode((version, statistic, schema))).digest()
    path = directory / f"plan-{int.from_bytes(key) % _MAX_FILE_COUNT}"
    with contextlib.suppress(OSError, InvalidRequestError):
        content = path.read_bytes()
        digest, encoded_plan = content[:_DIGEST_BYTES], content[_DIGEST_BYTES:]
        if digest == hmac.digest(key, encoded_plan, "sha256"):
            return decode(encoded_plan, Plan)
    plan = compile_statistic(statistic, schema)
    # MessagePack has no integers beyond 64 bits.
    with contextlib.suppress(OSError, InvalidRequestError, OverflowError, RecursionError):
        encoded_plan = encode(plan)
        if len(encoded_plan) <= _MAX_PLAN_BYTES and decode(encoded_plan, Plan) == plan:
            directory.mkdir(exist_ok=True)
            path.write_bytes(hmac.digest(key, encoded_plan, "sha256") + encoded_plan)
    return plan
