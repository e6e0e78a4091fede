"""What every page shares: templates, navigation, query arguments and notices."""

import datetime
import math
import re
import secrets
from collections.abc import Mapping, Sequence
from typing import Any, Literal, NamedTuple, TypeVar
from urllib.parse import urlencode

import jinja2
from aiohttp import web
from markupsafe import Markup, escape

from riverbend.client.accuracy_plans import AccuracyReport
from riverbend.client.affordability import get_utc_date
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.decisions import describe_outage
from riverbend.client.margin_steps import label_steps
from riverbend.console.calls import PendingCall
from riverbend.system import errors
from riverbend.system.caches import LruCache
from riverbend.system.text import escape_for_terminal, format_count, quote_value
from riverbend.views.formatting import Table, describe_list_omissions, format_amount
from riverbend.views.markup import MAX_ROW_COUNT, escape_value, render_blocks, render_table
from riverbend.views.requests import list_declarations, list_parameters
from riverbend.views.results import INTERVAL_NAME, UNLIMITED_INTERVAL_NAME, describe_exclusion
from riverbend.views.terms import describe_terms

T = TypeVar("T")

PAGE_SIZE = MAX_ROW_COUNT
_MAX_STORED_VALUE_COUNT = 100
_COMMON_LINKS = [("requests", "Requests"), ("datasets", "Datasets")]
_NAVIGATION = {
    "data_owner": [
        ("inbox", "Inbox"),
        ("requests", "All requests"),
        ("budget", "Budget"),
        ("ledger", "Ledger"),
        ("datasets", "Datasets"),
    ],
    "researcher": [
        *_COMMON_LINKS,
        ("library", "Library"),
        ("new", "New request"),
        ("runs", "Runs"),
    ],
}
_ERROR_STATUSES = {
    errors.NotFoundError: 404,
    errors.PermissionDeniedError: 403,
    errors.ConflictError: 409,
    errors.UnavailableError: 503,
}


class Notice(NamedTuple):
    """The outcome of an action, which the next page shows."""

    kind: Literal["success", "warning", "failure"]
    text: str
    details: Sequence[str] = ()


class ValueStore(dict[str, T]):
    """The latest outcomes of forms, by a key that the address of a redirect carries."""

    def add_value(self, value: T) -> str:
        """Store value, and return its key."""
        if len(self) >= _MAX_STORED_VALUE_COUNT:
            del self[next(iter(self))]
        self[key := secrets.token_hex(4)] = value
        return key


class Console:
    """One profile's console. root is the secret that starts every path."""

    def __init__(self, client: AsyncClient, root: str) -> None:
        self.client = client
        self.root = root
        self.navigation = _NAVIGATION.get(client.role, [("replicas", "Replicas"), *_COMMON_LINKS])
        self.notices = ValueStore[Notice]()
        self.drafts = ValueStore[dict[str, Any]]()
        self.refused_forms = ValueStore[dict[str, str]]()
        # By encoded form: the policy version at its first attempt, and whether it has applied.
        self.policy_attempts = LruCache[bytes, tuple[str, bool]](_MAX_STORED_VALUE_COUNT)
        self.sent_run_keys: set[str] = set()
        # By run id, for a profile whose result directory cannot be written.
        self.accuracy_reports = LruCache[str, AccuracyReport](_MAX_STORED_VALUE_COUNT)
        # By the key of a form.
        self.fit_ids: dict[str, str] = {}
        # The latest call for each question, by a digest of its arguments.
        self.calls: dict[str, PendingCall] = {}
        # The arguments of render_template.
        self.outcomes = ValueStore[dict[str, Any]]()
        self.templates = jinja2.Environment(
            loader=jinja2.PackageLoader("riverbend.console"),
            autoescape=True,
            finalize=escape_value,
            undefined=jinja2.StrictUndefined,
            auto_reload=False,
            trim_blocks=True,
            lstrip_blocks=True,
        )
        self.templates.filters.update(
            amount=format_amount,
            blocks=render_blocks,
            declarations=list_declarations,
            table=lambda rows, columns: render_table(Table(rows, columns)),
            code=_mark_non_ascii,
            count=format_count,
            parameters=list_parameters,
            exclusion=describe_exclusion,
            sentence=_format_sentence,
            step_labels=lambda runs: label_steps(client.name, runs),
            terms=describe_terms,
            time=_format_time,
        )
        self.templates.tests.update(
            incomplete=lambda rows: any(None in row.values() for row in rows),
        )
        self.templates.globals.update(
            root=root,
            user=client,
            navigation=self.navigation,
            interval_name=INTERVAL_NAME,
            unlimited_interval_name=UNLIMITED_INTERVAL_NAME,
            get_utc_date=get_utc_date,
            outage=describe_outage(client.group),
        )


CONSOLE = web.AppKey("console", Console)


class Page:
    """One HTTP request to the console."""

    def __init__(self, request: web.Request) -> None:
        self.request = request
        self.console = request.app[CONSOLE]
        self.client = self.console.client

    def get_text(self, name: str) -> str | None:
        """Return a query argument, or None if it is absent or blank."""
        return self.request.query.get(name, "").strip() or None

    def get_number(self, name: str) -> int | None:
        """Return a query argument that is a positive integer."""
        text = self.get_text(name)
        if text and not re.fullmatch(r"[1-9][0-9]{0,14}", text):
            raise errors.InvalidRequestError(
                f"{name} must be a positive integer, got {quote_value(text)}"
            )
        return int(text) if text else None

    def build_link(self, **changes: object) -> str:
        """Return this page's path with some query arguments changed. None removes one."""
        arguments = {**self.request.query, "notice": None, "id": None, **changes}
        query = urlencode({name: value for name, value in arguments.items() if value})
        return f"{self.request.path}?{query}"

    def build_return_path(self) -> str:
        """Return the "return" field with which a form leads back to this page."""
        return self.build_link().removeprefix(f"{self.console.root}/")

    def slice_rows(self, rows: Sequence[T]) -> tuple[Sequence[T], int, int]:
        """Return the rows that the "page" argument selects, its number, and the page count."""
        page_count = max(math.ceil(len(rows) / PAGE_SIZE), 1)
        number = min(self.get_number("page") or 1, page_count)
        return rows[(number - 1) * PAGE_SIZE : number * PAGE_SIZE], number, page_count

    async def find_omission_notice(self) -> Notice | None:
        """Return the warning that a list of requests or runs needs now, if any."""
        names = await self.client.list_absent_hospitals()
        return Notice("warning", describe_list_omissions(names)) if names else None

    def render_template(
        self, template: str, *, status: int = 200, notice: Notice | None = None, **values: Any
    ) -> web.Response:
        """Return a page. Every value in it is escaped."""
        notice = (
            self.console.notices.pop(self.request.query.get("notice", ""), None)
            if notice is None
            else notice
        )
        text = self.console.templates.get_template(f"{template}.html").render(
            {"page": self, "notice": notice, "status": status} | values
        )
        return web.Response(text=text, status=status, content_type="text/html")

    def build_redirect(self, path: str, notice: Notice | None = None) -> web.Response:
        """Send the browser to path, so that reloading repeats no action."""
        location = f"{self.console.root}/{path}"
        if notice:
            location += (
                f"{'&' if '?' in path else '?'}notice={self.console.notices.add_value(notice)}"
            )
        return web.Response(status=303, headers={"Location": location})

    def redirect_to_outcome(self, template: str, **values: Any) -> web.Response:
        """Answer a form with a page that the browser's Back button can return to."""
        key = self.console.outcomes.add_value({"template": template} | values)
        return self.build_redirect(f"outcomes/{key}")


def find_return_path(form: Mapping[str, object]) -> str | None:
    """Return the "return" field of a form, if it is the path of a study."""
    path = str(form.get("return", ""))
    return path if re.fullmatch(r"study\?[!-~]*", path) else None


def get_error_status(error: errors.RiverbendError) -> int:
    """Return the HTTP status for an error."""
    return next((code for cls, code in _ERROR_STATUSES.items() if isinstance(error, cls)), 400)


def get_download_headers(file_name: str, content_type: str) -> dict[str, str]:
    """Return the headers of a download. file_name holds no user's text."""
    return {
        "Content-Disposition": f'attachment; filename="{file_name}"',
        "Content-Type": f"{content_type}; charset=utf-8",
    }


def _mark_non_ascii(code: str) -> Markup:
    """Highlight each character that could pass for an ASCII one."""
    parts = re.split(r"([^\x00-\x7f])", escape_for_terminal(code, multiline=True))
    mark = Markup('<mark title="U+{:04X}">{}</mark>')
    return Markup().join(
        mark.format(ord(part), part) if index % 2 else escape(part)
        for index, part in enumerate(parts)
    )


def _format_sentence(message: str) -> str:
    """Capitalize an error message, unless it starts with a name or a key."""
    if re.match(r"(an?|the|no|only|cannot|invalid|unknown|parameter|several|this) ", message):
        message = message[0].upper() + message[1:]
    return message if message.endswith((".", "?")) or "\n" in message else f"{message}."


def _format_time(time: datetime.datetime) -> str:
    """The console runs on the user's machine, so its time zone is hers."""
    local_time = time.astimezone()
    return f"{local_time.day} {local_time:%b %Y, %H:%M}"
