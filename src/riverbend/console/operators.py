"""The page of a group's replicas."""

from aiohttp import web

from riverbend.client.group_status import describe_group
from riverbend.console.pages import Page
from riverbend.protocol.replica_status import REPLACEMENT_ADVICE

routes = web.RouteTableDef()


@routes.get("/replicas")
async def show_replicas(request: web.Request) -> web.Response:
    """Show the replicas of the profile's hospital, or else of the hub."""
    page = Page(request)
    return page.render_template(
        "replicas",
        replicas=describe_group(await page.client.get_group_status()),
        replacement_advice=REPLACEMENT_ADVICE,
        is_hospital=bool(page.client.profile.owner_addresses),
    )
