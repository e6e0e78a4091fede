"""What the schemas prove about the times of a result: recorded in its request, or derived again."""

import contextlib
from typing import NamedTuple

from riverbend.inference.limited_keys import list_limited_keys
from riverbend.inference.redundant_tests import list_redundant_tests
from riverbend.model.run_schemas import RunSchemas
from riverbend.model.schema import SCHEMA_DIRECTORY, load_schema
from riverbend.model.statistic import STATISTIC_VERSION
from riverbend.protocol.documents import RequestDocument
from riverbend.system.errors import InvalidRequestError


class TimeProofs(NamedTuple):
    """The fields of RequestDocument. limited_keys is None if no known schema binds the SQL."""

    redundant_tests: tuple[str, ...]
    limited_keys: dict[str, str] | None


def read_time_proofs(request: RequestDocument, run_schemas: RunSchemas) -> TimeProofs:
    """Return the record of request or, for an earlier one, what the known schemas give."""
    if (statistic := request.draft.statistic).version == STATISTIC_VERSION:
        return TimeProofs(request.redundant_tests or (), dict(request.limited_keys or ()))
    schemas, tests, limited_keys = list(run_schemas.schemas), tuple[str, ...](), None
    if run_schemas.is_exact:
        tests = list_redundant_tests(statistic, request.release, schemas)
    else:
        schemas += map(load_schema, SCHEMA_DIRECTORY.glob("*.toml"))
    for schema in schemas:
        # The SQL reads another schema's tables or columns.
        with contextlib.suppress(InvalidRequestError):
            pairs = list_limited_keys(statistic, request.release, [schema])
            limited_keys = (limited_keys or {}) | dict(pairs)
    return TimeProofs(tests, limited_keys)
