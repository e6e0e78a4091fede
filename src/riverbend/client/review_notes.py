"""All that the console and the commands show beside a request's document."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.client.asynchronous import AsyncClient
from riverbend.client.comments import Comment
from riverbend.client.models import Request
from riverbend.client.studies import SameCode
from riverbend.protocol.documents import get_owner
from riverbend.system.errors import UnavailableError


class ReviewNotes(NamedTuple):
    """same_code is only looked up for a data owner who has yet to decide the request."""

    comments: list[Comment]
    # Empty unless an absent hospital may have further comments.
    omission_warning: str
    same_code: SameCode | None


async def load_review_notes(
    client: AsyncClient, requests: Sequence[Request]
) -> dict[str, ReviewNotes]:
    """Return the notes of each request by its id."""
    absent_hospitals = set(await client.list_absent_hospitals() if requests else ())

    async def load_notes(request: Request) -> tuple[str, ReviewNotes]:
        comments = await client.list_comments(request.id, allow_omissions=True)
        states = {get_owner(name): item.state for name, item in request.decisions.items()}
        names, same_code = ", ".join(sorted(absent_hospitals & states.keys())), None
        if client.role == "data_owner" and request.state == states.get(client.group) == "pending":
            # The other request may await an absent hospital, which must not delay this one.
            with contextlib.suppress(UnavailableError):
                same_code = await client.find_same_code(request)
        warning = names and f"The hub was restored, and may lack comments that only {names} has."
        return request.id, ReviewNotes(comments, warning, same_code)

    return dict(await asyncio.gather(*map(load_notes, requests)))
