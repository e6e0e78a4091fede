"""One decision on several requests."""

import asyncio
from collections.abc import Callable, Sequence

from riverbend.client.data_owner import DataOwnerClient
from riverbend.client.decisions import DecisionOutcome
from riverbend.protocol.documents import DecisionKind
from riverbend.system.errors import RiverbendError, UnavailableError

_CONCURRENT_DECISION_COUNT = 16
_UNSENT_REMARK = "The decision was not sent, because the network did not answer."


async def decide_requests(
    client: DataOwnerClient,
    request_ids: Sequence[str],
    kind: DecisionKind,
    reason: str,
    on_progress: Callable[[int], None] = lambda _completed_count: None,
) -> dict[str, DecisionOutcome]:
    """Return the outcome of each request. Only an approval's timeout leaves later ones unsent."""
    outcomes: dict[str, DecisionOutcome] = {}
    unsent = DecisionOutcome(None, _UNSENT_REMARK, UnavailableError)
    remaining_ids = iter(dict.fromkeys(request_ids))

    async def decide_remaining() -> None:
        for key in remaining_ids:
            try:
                outcomes[key] = await client.decide_request(key, kind, reason)
            except UnavailableError:
                outcomes[key] = unsent
            except RiverbendError as error:
                outcomes[key] = DecisionOutcome(None, f"Nothing was decided: {error}", type(error))
            on_progress(len(outcomes))
            # A rejection or revocation takes effect without the hub, so each is worth its timeout.
            if outcomes[key].error_type is UnavailableError and kind == "approve":
                return

    await asyncio.gather(*(decide_remaining() for _ in range(_CONCURRENT_DECISION_COUNT)))
    return {key: outcomes.get(key, unsent) for key in request_ids}
