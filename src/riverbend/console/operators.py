"""The page of a group's replicas."""

import asyncio
import collections
import contextlib

from aiohttp import web

from riverbend.client.group_status import describe_group
from riverbend.client.run_groups import describe_run_group
from riverbend.console.pages import Page
from riverbend.system.errors import UnavailableError

routes = web.RouteTableDef()
# The replicas are shown also while the governance group does not answer.
_RUN_GROUP_TIMEOUT_SECONDS = 3.0
# A longer problem, or one of several replicas, is a numbered note below the table.
_MAX_CELL_LENGTH = 100


@routes.get("/replicas")
async def show_replicas(request: web.Request) -> web.Response:
    """Show the replicas of the profile's hospital, or else of the hub."""
    page = Page(request)
    run_groups = []
    if page.client.role in ("admin", "operator") and not page.client.profile.owner_addresses:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_RUN_GROUP_TIMEOUT_SECONDS):
                run_groups = list(map(describe_run_group, await page.client.list_run_groups()))
    replicas = describe_group(await page.client.get_group_status())
    counts = collections.Counter(
        text for row in replicas for text in row["problems"] + row["warnings"]
    )
    return page.render_template(
        "replicas",
        run_groups=run_groups,
        replicas=replicas,
        notes=[text for text, count in counts.items() if count > 1 or len(text) > _MAX_CELL_LENGTH],
        is_hospital=bool(page.client.profile.owner_addresses),
    )
