"""A data owner's budget page, and changes of a policy. Neither needs the hub."""

import asyncio
import secrets
from typing import Any
from urllib.parse import urlencode

from aiohttp import web

from riverbend.client import forecasts
from riverbend.client.accountants import Comparison, compare_accountants, find_usual_run
from riverbend.client.models import Budget, Spending
from riverbend.console.pages import Notice, Page
from riverbend.model.design import FIT_ID
from riverbend.model.epsilon import to_decimal
from riverbend.protocol.budgets import get_preset
from riverbend.protocol.encoding import encode
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    RiverbendError,
    UnavailableError,
)
from riverbend.views.formatting import format_value
from riverbend.views.svg import render_spending

routes = web.RouteTableDef()

_TOP_REQUEST_COUNT = 10
_RECENT_DEBIT_COUNT = 50
_HUB_TIMEOUT_SECONDS = 3.0
_AMOUNT_FIELDS = (
    "budget",
    "escrow_allowance",
    "request_cap",
    "researcher_cap",
    "library_cap",
    "paced_share",
)
_FIELD_LABELS = {
    "escrow_allowance": "escrow allowance",
    "request_cap": "cap per request",
    "researcher_cap": "cap per researcher",
    "library_cap": "library cap",
    "paced_share": "paced share",
}


async def choose_dataset(page: Page) -> tuple[str, dict[str, Budget]]:
    """Return the selected dataset, by default her first, and the open budget of each of hers."""
    budgets = {budget.dataset: budget for budget in await page.client.list_budgets()}
    if not budgets:
        raise NotFoundError(f"{page.client.group} has not published a dataset of yours yet")
    return page.get_text("dataset") or next(iter(budgets)), budgets


@routes.get("/budget")
async def show_budget(request: web.Request) -> web.Response:
    """Show a dataset's spending over time, by researcher and by request, and its policy."""
    page = Page(request)
    dataset, budgets = await choose_dataset(page)
    spending = await page.client.get_spending(dataset, page.get_number("year"))
    budget, today = spending.budget, forecasts.get_utc_date()
    by_request = sorted(spending.by_request.items(), key=lambda item: -item[1])[:_TOP_REQUEST_COUNT]
    documents = await asyncio.gather(*(page.client.find_debited_request(k) for k, _ in by_request))
    return page.render_template(
        "budget",
        dataset=dataset,
        budgets=budgets,
        budget=budget,
        spending=spending,
        policy_fields=_get_shown_values(budget) | {"nonce": secrets.token_hex(16)},
        comparison=await _compare_accountants(page, spending),
        increases=await _list_cost_increases(page, budget),
        has_debits=spending.debit_count > 0,
        forecast=forecasts.describe_forecast(spending, today),
        chart=spending.by_day
        and render_spending(spending.by_day, budget.year, budget.limit, today),
        by_researcher=sorted(spending.by_researcher.items(), key=lambda item: -item[1]),
        by_request=list(zip(by_request, documents, strict=True)),
    )


async def _list_cost_increases(page: Page, budget: Budget) -> list[forecasts.CostIncrease] | None:
    """Return None if the hub, which lists the approvals, does not answer at once."""
    if budget.accountant == "zcdp":
        return []
    try:
        async with asyncio.timeout(_HUB_TIMEOUT_SECONDS):
            return await page.client.preview_zcdp_move(budget.dataset)
    except (TimeoutError, RiverbendError):
        return None


async def _compare_accountants(page: Page, spending: Spending) -> Comparison | None:
    debits = await page.client.list_debits(spending.budget.dataset, limit=_RECENT_DEBIT_COUNT)
    # A round has a part of its fit's epsilon, and under zCDP a far lower price than a plain run.
    debits = [debit for debit in debits if debit.epsilon and FIT_ID not in debit.parameters]
    if not debits or not spending.by_day:
        return None
    # Without a release, the figures hold for a run of any request.
    _, epsilon = find_usual_run(debits)
    return compare_accountants(spending, epsilon, None, forecasts.get_utc_date())


@routes.post("/policy")
async def change_policy(request: web.Request) -> web.Response:
    """Set the fields that she edited, so that a colleague's change of another field stands."""
    page = Page(request)
    form = {name: str(value).strip() for name, value in (await request.post()).items()}
    dataset = form.get("dataset", "")
    changes: dict[str, Any] = {
        name: form[name] or ("" if name == "budget" else "default")
        for name in _AMOUNT_FIELDS
        if name in form and form[name] != form.get(f"shown:{name}")
    }
    researcher = form.get("researcher", "").lower()
    if "researcher" in form:
        changes["named_caps"] = {researcher: form.get("cap", "default")}
    if "accountant" in form:
        changes["accountant"] = form["accountant"]
    if "preset" in form:
        for name, value in get_preset(form["preset"]).items():
            setting = to_decimal(value) if isinstance(value, int) else value
            if format_value(setting) != form.get(f"shown:{name}"):
                changes[name] = setting
    path = f"budget?{urlencode({'dataset': dataset})}"
    if not changes:
        return page.build_redirect(path, Notice("warning", "You changed nothing."))
    labels = _FIELD_LABELS | {"named_caps": f"cap of {researcher}"}
    try:
        is_confirmed = await _send_changes(page, form, changes)
    except (ConflictError, InvalidRequestError) as error:
        # In the form, a refused value would be sent again with the next change of another field.
        values = changes | {"named_caps": form.get("cap", "default")}
        entries = ", ".join(
            f"the removal of the {labels[name]}"
            if name in labels and values[name] == "default"
            else f"{labels.get(name, name)} {values[name]}"
            for name in changes
        )
        subject, _, rest = str(error).partition(" ")
        label = labels.get(subject.partition(".")[0])
        details = [f"the {label} {rest}" if label else str(error), f"Not saved: {entries}."]
        return page.build_redirect(
            path, Notice("failure", "The policy stays as it is now.", details)
        )
    if not is_confirmed:
        return page.redirect_to_outcome("policy_unconfirmed", fields=form.items(), path=path)
    # The page has several forms, and what she typed in another was not sent.
    subjects = " and the ".join(labels.get(name, name) for name in changes)
    notice = Notice("success", f"The new policy is in force. You changed only the {subjects}.")
    if "cap" in form and not await page.client.list_debits(dataset, researcher=researcher, limit=1):
        remark = f"{researcher} has never used this dataset, so check the spelling of the name."
        notice = Notice("warning", notice.text, [remark])
    return page.build_redirect(path, notice)


async def _send_changes(page: Page, form: dict[str, str], changes: dict[str, Any]) -> bool:
    """Make the changes of form, and return whether the hub has their receipt.

    A form that is sent again must not undo what changed after its first attempt.
    """
    attempts, key, dataset = page.console.policy_attempts, encode(form), form.get("dataset", "")
    if not (attempt := attempts.find_value(key)):
        budget = await page.client.get_budget(dataset)
        _check_shown_values(form, budget, [*changes, f"cap:{form.get('researcher', '').lower()}"])
        attempt = attempts.store_value(key, (budget.policy_version, False))
    version, has_applied = attempt
    try:
        await page.client.set_policy(dataset, **changes, expected_version=version)
    except ConflictError:
        if not has_applied:
            raise
        raise ConflictError(
            "your change applied when you first sent it. The policy has changed since, and "
            "sending yours again does not undo that"
        ) from None
    except UnavailableError:
        # This raises unless the hospital answers, which leaves the hub as the cause.
        budget = await page.client.get_budget(dataset)
        attempts.store_value(key, (version, budget.policy_version != version))
        return False
    attempts.store_value(key, (version, True))
    return True


def _get_shown_values(budget: Budget) -> dict[str, str]:
    """Return the hidden fields that record which policy a page shows."""
    values = {name: getattr(budget, name.replace("budget", "limit")) for name in _AMOUNT_FIELDS}
    values |= {f"cap:{name}": cap for name, cap in budget.named_caps.items()}
    values["accountant"] = budget.accountant
    if budget.has_default_allowance:
        values["escrow_allowance"] = None
    if budget.has_default_library_cap:
        values["library_cap"] = None
    return {f"shown:{name}": format_value(value) for name, value in values.items()}


def _check_shown_values(form: dict[str, str], budget: Budget, names: list[str]) -> None:
    """Raise ConflictError if one of the named fields no longer has the value that form showed."""
    current_values = _get_shown_values(budget)
    for name in names:
        shown, current = (values.get(f"shown:{name}", "") for values in (form, current_values))
        if shown != current:
            raise ConflictError(
                f"the {name.replace('_', ' ').replace(':', ' of ')} has changed since this page "
                f"was shown, from {shown or 'none'} to {current or 'none'}. Nothing was saved: "
                "check the policy below, and save your change again if it still applies"
            )
