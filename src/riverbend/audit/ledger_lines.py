"""A ledger record as a line of an export."""

from typing import Any

from riverbend.audit.earlier_rules import EARLIER_ENTRY_NAMES, EarlierRecord
from riverbend.audit.lines import Codec, Line, read_plaintext, write_plaintext
from riverbend.protocol import ledger
from riverbend.protocol.encoding import Count, decode, encode

LEDGER_FORMAT = "riverbend-ledger"
AnyRecord = ledger.LedgerRecord | EarlierRecord

_CURRENT_ENTRY_NAMES: dict[type, str] = {
    ledger.LeaderEntry: "leader",
    ledger.DataOwnerEntry: "data_owner",
    ledger.PublicationEntry: "publication",
    ledger.PolicyEntry: "policy",
    ledger.YearEntry: "year",
    ledger.ManualYearEntry: "manual_year",
    ledger.ClockEntry: "clock",
    ledger.DayEntry: "day",
    ledger.DecisionEntry: "decision",
    ledger.VetoEntry: "veto",
    ledger.IntegrationEntry: "integration",
    ledger.DebitEntry: "debit",
    ledger.CommitmentEntry: "commitment",
    ledger.VerdictEntry: "verdict",
    ledger.EvidenceEntry: "evidence",
    ledger.ExclusionListEntry: "exclusion_list",
    ledger.LossEntry: "loss",
    ledger.AbandonmentEntry: "abandonment",
    ledger.LostRunsEntry: "lost_runs",
    ledger.LostVerdictsEntry: "lost_verdicts",
    ledger.BudgetConfirmationEntry: "budget_confirmation",
    ledger.CheckpointEntry: "checkpoint",
    ledger.TotalsEntry: "totals",
}
_ENTRY_NAMES = _CURRENT_ENTRY_NAMES | EARLIER_ENTRY_NAMES
# By whether the record is of an earlier release, and the name.
_ENTRY_TYPES = {(item in EARLIER_ENTRY_NAMES, name): item for item, name in _ENTRY_NAMES.items()}


def decode_record(encoded: bytes, is_earlier: bool) -> AnyRecord:
    """Decode a record. is_earlier tells whether it precedes the chain's start_position."""
    return decode(encoded, EarlierRecord) if is_earlier else decode(encoded, ledger.LedgerRecord)


def write_record(
    codec: Codec, record: AnyRecord, record_hash: bytes, plaintext: bytes | None
) -> Line:
    """Return the line of a record. plaintext is that of a debit which the hub has accepted."""
    entry, change_fields = record.entry, {}
    if isinstance(entry, ledger.ChangeEntry):
        change_fields, entry = {"change_id": entry.change_id.hex()}, entry.change
    return {
        "type": _ENTRY_NAMES[type(entry)],
        "position": record.position,
        "recorded_at": codec.write_field("recorded_at", record.recorded_at),
        "is_recovered": record.is_recovered,
        **codec.write_struct(entry),
        **change_fields,
        **(write_plaintext(plaintext) if plaintext else {}),
        "previous_hash": record.previous_hash.hex(),
        "hash": record_hash.hex(),
    }


def read_record(
    codec: Codec, line: Line, is_earlier: bool = False
) -> tuple[AnyRecord, bytes | None]:
    """Return the record and the plaintext that write_record was given."""
    entry: Any = codec.read_struct(_ENTRY_TYPES[is_earlier, line["type"]], line)
    if "change_id" in line:
        entry = ledger.ChangeEntry(bytes.fromhex(line["change_id"]), entry)
    record = ledger.LedgerRecord(
        format_version=1,
        position=codec.read_field("position", line["position"], Count),
        previous_hash=codec.read_field("previous_hash", line["previous_hash"]),
        recorded_at=codec.read_field("recorded_at", line["recorded_at"]),
        is_recovered=codec.read_field("is_recovered", line["is_recovered"], bool),
        entry=entry,
    )
    has_values = "salt" in line and line["type"].endswith("debit")
    return decode_record(encode(record), is_earlier), read_plaintext(line) if has_values else None
