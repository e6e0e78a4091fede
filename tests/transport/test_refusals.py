"""A client raises a refusal only if none of its attempts can have applied."""

import asyncio

import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError, UnavailableError
from riverbend.protocol.encoding import Signed
from riverbend.protocol.hub_calls import MAX_RUNS_MESSAGE, SubmitRun
from tests.transport.test_group_client import identities, start_group  # noqa: F401

NOT_FOUND, UNKNOWN = NotFoundError("no request"), UnavailableError("no commit")
SUBMISSION = SubmitRun(Signed(b"", b"", b""), is_key_new=True)


@pytest.mark.parametrize(
    ("errors", "expected_type"),
    [
        ([UNKNOWN, NOT_FOUND], UnavailableError),
        ([NOT_FOUND, UNKNOWN], UnavailableError),
        ([UNKNOWN, PermissionDeniedError("revoked")], UnavailableError),
        ([UNKNOWN, ConflictError(f"{MAX_RUNS_MESSAGE}, 1")], UnavailableError),
        ([NOT_FOUND, NOT_FOUND], NotFoundError),
        ([UNKNOWN, ConflictError("the request is rejected")], ConflictError),
    ],
)
def test_a_hedged_submission_reports_only_a_final_refusal(start_group, errors, expected_type):  # noqa: F811
    async def check():
        async with start_group() as (client, *replicas), asyncio.timeout(60):
            for replica in replicas:
                replica.is_answering = False
            call = asyncio.create_task(client.call(SUBMISSION, 600, 0.05))
            while not all(replica.calls for replica in replicas):
                await asyncio.sleep(0.01)
            replies, refusal = iter(errors), next(item for item in errors if item is not UNKNOWN)
            while not call.done():
                for replica in replicas:
                    if replica.calls:
                        connection, call_id = replica.calls.pop()
                        connection.reply_error(call_id, next(replies, refusal))
                    await asyncio.sleep(0.02)
            assert type(call.exception()) is expected_type

    asyncio.run(check())
