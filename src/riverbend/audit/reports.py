"""What a successful verification has established."""

import datetime
from decimal import Decimal
from typing import Any

import msgspec

from riverbend.client.models import Budget
from riverbend.model.statistic import EncodedParameters


class LedgerReport(msgspec.Struct, frozen=True, kw_only=True):
    """A ledger that is whole up to its signed head, and that kept every rule."""

    hospital: str
    signed_by: str
    signed_at: datetime.datetime
    entry_count: int
    head_hash: str
    integration_count: int
    # Settled debits whose values match their commitments.
    release_count: int
    held_count: int
    voided_count: int
    # Settled debits whose values a restore has lost.
    recovered_count: int
    # Recomputed from the entries, for each dataset and year.
    budgets: list[Budget]
    # What the export cannot show.
    notes: list[str]
    # The hub had no receipt of the entries after this position, so a restore could undo them.
    confirmed_count: int


class ResultReport(msgspec.Struct, frozen=True, kw_only=True):
    """A result that follows from the signed partials of its contributors."""

    run_id: str
    request_id: str
    title: str
    researcher: str
    epsilon: Decimal
    parameters: EncodedParameters
    contributors: list[str]
    excluded: dict[str, str]
    columns: list[str]
    rows: list[dict[str, Any]]
    intervals: list[dict[str, Any]]
    noise_intervals: list[dict[str, Any]]
    notes: list[str]
