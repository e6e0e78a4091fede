"""Comments and the notification settings, which researchers and data owners have."""

from aiohttp import web

from riverbend.client.notifications import DIGEST_PERIODS
from riverbend.console.pages import Notice, Page

routes = web.RouteTableDef()


@routes.post("/requests/{id}/comments")
async def add_comment(request: web.Request) -> web.Response:
    """Add a comment, and return to the page of its request or study."""
    page, form = Page(request), await request.post()
    comment = await page.client.add_comment(request.match_info["id"], str(form.get("text", "")))
    path = page.get_return_path(form) or f"requests/{comment.request_id}"
    return page.build_redirect(path, Notice("success", "Your comment is saved."))


@routes.get("/notifications")
async def show_notifications(request: web.Request) -> web.Response:
    """List the user's subscriptions."""
    page = Page(request)
    return page.render_template(
        "notifications",
        subscriptions=await page.client.list_notifications(),
        digest_names={period.total_seconds(): name for name, period in DIGEST_PERIODS.items()},
    )


@routes.post("/notifications")
async def change_notifications(request: web.Request) -> web.Response:
    """Add or remove one subscription."""
    page, form = Page(request), await request.post()
    target = str(form.get("target", ""))
    email, webhook = (target, None) if form.get("channel") == "email" else (None, target)
    if form.get("action") == "remove":
        await page.client.remove_notification(email=email, webhook=webhook)
        text = f"{target} gets no further notifications."
    else:
        digest = str(form.get("digest", "")) or None
        await page.client.add_notification(email=email, webhook=webhook, digest=digest)
        text = f"{target} gets your notifications from now on."
    return page.build_redirect("notifications", Notice("success", text))
