"""A ledger record as a line of an export."""

from typing import get_args

from riverbend.audit.lines import Codec, Line, read_plaintext, write_plaintext
from riverbend.protocol import ledger
from riverbend.protocol.encoding import Count

LEDGER_FORMAT = "riverbend-ledger"

_ENTRY_NAMES: dict[type, str] = {
    ledger.ChangeStartEntry: "change_start",
    ledger.DataOwnerEntry: "data_owner",
    ledger.DatasetEntry: "dataset",
    ledger.SaltedDatasetEntry: "salted_dataset",
    ledger.PublicationEntry: "publication",
    ledger.PolicyEntry: "policy",
    ledger.YearEntry: "year",
    ledger.DecisionEntry: "decision",
    ledger.IntegrationEntry: "integration",
    ledger.HoldEntry: "debit",
    ledger.ZcdpHoldEntry: "zcdp_debit",
    ledger.ChargedZcdpHoldEntry: "charged_zcdp_debit",
    ledger.SettlementEntry: "settlement",
    ledger.OutcomeEntry: "outcome",
    ledger.DeclineEntry: "decline",
    ledger.SupersessionEntry: "supersession",
    ledger.UnsentEntry: "unsent",
    ledger.EarlierRunsEntry: "earlier_runs",
    ledger.EarlierDebitsEntry: "earlier_debits",
    ledger.EarlierChangesEntry: "earlier_changes",
    ledger.AnnulmentEntry: "annulment",
    ledger.RecoveryEntry: "recovery",
    ledger.UpgradeEntry: "upgrade",
}
_ENTRY_TYPES = {_ENTRY_NAMES[entry_type]: entry_type for entry_type in get_args(ledger.LedgerEntry)}


def write_record(
    codec: Codec, record: ledger.LedgerRecord, record_hash: bytes, plaintext: bytes | None
) -> Line:
    """Return the line of a record. plaintext is that of a settled debit."""
    return {
        "type": _ENTRY_NAMES[type(record.entry)],
        "position": record.position,
        "recorded_at": codec.write_field("recorded_at", record.recorded_at),
        "is_recovered": record.is_recovered,
        **codec.write_struct(record.entry),
        **(write_plaintext(plaintext) if plaintext else {}),
        "previous_hash": record.previous_hash.hex(),
        "hash": record_hash.hex(),
    }


def read_record(codec: Codec, line: Line) -> tuple[ledger.LedgerRecord, bytes | None]:
    """Return the record and the plaintext that write_record was given."""
    record = ledger.LedgerRecord(
        format_version=1,
        position=codec.read_field("position", line["position"], Count),
        previous_hash=codec.read_field("previous_hash", line["previous_hash"]),
        recorded_at=codec.read_field("recorded_at", line["recorded_at"]),
        is_recovered=codec.read_field("is_recovered", line["is_recovered"], bool),
        entry=codec.read_struct(_ENTRY_TYPES[line["type"]], line),
    )
    has_values = "values" in line and isinstance(record.entry, ledger.HoldEntry)
    return record, read_plaintext(line) if has_values else None
