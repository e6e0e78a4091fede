"""The library, and queries of catalogs."""

import asyncio

from aiohttp import web

from riverbend.client.library import LIBRARY_SCHEMAS
from riverbend.console.pages import Notice, Page, get_download_headers
from riverbend.console.requests import find_expired_ids
from riverbend.system.errors import InvalidRequestError
from riverbend.views.formatting import SHORT_ID_LENGTH

routes = web.RouteTableDef()


@routes.get("/library")
async def show_library(request: web.Request) -> web.Response:
    """List what a researcher can use without an approval."""
    page = Page(request)
    notice = await page.find_omission_notice()
    catalogs, summaries = await asyncio.gather(
        page.client.list_catalogs(allow_omissions=bool(notice)),
        page.client.list_library(allow_omissions=bool(notice), _includes_catalogs=True),
    )
    published_ids = {item.id for item in catalogs}
    return page.render_template(
        "library",
        notice=notice,
        catalogs=catalogs,
        unpublished=[
            item for item in summaries if item.is_catalog and item.id not in published_ids
        ],
        summaries=[item for item in summaries if item.is_library],
        expired_ids=await find_expired_ids(page, summaries),
        schemas=LIBRARY_SCHEMAS,
    )


@routes.post("/library")
async def submit_library(request: web.Request) -> web.Response:
    """Submit the starter library for every dataset of one schema."""
    page, form = Page(request), await request.post()
    await page.client.submit_library(str(form.get("schema", "")))
    remark = "Once the hospitals have approved the catalog, run it and open its result."
    return page.build_redirect(
        "requests", Notice("success", "You submitted the library.", [remark])
    )


@routes.get("/library/{id}")
async def query_catalog(request: web.Request) -> web.Response:
    """Show a catalog's columns, and the result of the "sql" argument as a page or as CSV."""
    page = Page(request)
    catalog = await page.client.get_catalog(request.match_info["id"])
    datasets, result, failure = request.query.getall("dataset", []), None, ""
    if sql := page.get_text("sql"):
        try:
            result = await page.client.query_catalog(
                catalog.id, sql, datasets or None, by_hospital="by_hospital" in request.query
            )
        except InvalidRequestError as error:
            failure = str(error)
    if result and "csv" in request.query:
        headers = get_download_headers(f"catalog-{catalog.id[:SHORT_ID_LENGTH]}.csv", "text/csv")
        return web.Response(body=result.to_csv().encode(), headers=headers)
    return page.render_template(
        "catalog",
        catalog=catalog,
        datasets=datasets,
        failure=failure,
        result=result,
        table=result and result.tabulate_rows(),
    )
