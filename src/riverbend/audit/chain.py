"""Verification of a ledger export: the hash chain up to the signed head, and then the rules."""

import contextlib
from collections.abc import Iterator

from riverbend.audit.ledger_lines import read_record, write_record
from riverbend.audit.lines import (
    MALFORMED_ERRORS,
    Codec,
    VerificationError,
    ViolationError,
    check_rendering,
    describe_error,
    parse_line,
    require_condition,
)
from riverbend.audit.reports import LedgerReport
from riverbend.audit.rules import LedgerRules, MissingValuesError
from riverbend.client.models import build_budget, convert_time
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import GENESIS_HASH, compute_record_hash
from riverbend.protocol.owner_calls import LedgerHeadDocument
from riverbend.system.errors import RiverbendError

NumberedLines = Iterator[tuple[int, str]]


class LedgerVerification:
    """One pass over the lines after the header. Memory grows only with the ids that it has seen."""

    def __init__(self, codec: Codec, lines: NumberedLines) -> None:
        self._codec = codec
        self._lines = lines
        self._position = 0
        self._record_hash = GENESIS_HASH
        # The line of each entry, by position. The head stands for position 0.
        self._line_numbers: list[int] = []
        self._read_head()
        self._rules = LedgerRules(codec.verifier, self._signer.group)

    def _read_head(self) -> None:
        line_number = 1
        try:
            for line_number, text in self._lines:
                line = parse_line(text)
                if line["type"] == "certificate":
                    self._codec.read_certificate(line)
                    continue
                require_condition(line["type"] == "head", "the signed head is missing")
                signed = self._codec.read_field("head", line["head"])
                self._signer = self._codec.verifier.verify("audit", signed)
                self._head = decode(signed.payload, LedgerHeadDocument)
                expected = {"type": "head", "head": self._codec.write_field("head", signed)}
                check_rendering(line, expected)
                self._line_numbers.append(line_number)
                return
            raise ViolationError("the export is truncated before its signed head")
        except (RiverbendError, *MALFORMED_ERRORS) as error:
            raise VerificationError(describe_error(error), line_number) from None

    def verify_entries(self) -> LedgerReport:
        """Return the report, or raise VerificationError for the first entry at fault."""
        for line_number, text in self._lines:
            position = self._position + 1
            try:
                self._verify_line(line_number, text)
            except VerificationError:
                raise
            except MissingValuesError as error:
                raise self._build_error(str(error), error.position) from None
            except (RiverbendError, *MALFORMED_ERRORS) as error:
                raise VerificationError(describe_error(error), line_number, position) from None
        if self._position < self._head.position:
            raise VerificationError(
                f"the export is truncated: the signed head is at position {self._head.position}",
                self._line_numbers[-1] + 1,
                self._position + 1,
            )
        if self._record_hash != self._head.record_hash:
            raise self._build_error(
                "the chain does not end in the signed head: this entry was changed, or an earlier "
                "one was and every later hash was recomputed",
                self._position,
            )
        if missing := self._rules.find_missing_values(set(self._head.withheld_run_ids or ())):
            raise self._build_error(str(missing), missing.position)
        return self._build_report()

    def _build_error(self, cause: str, position: int) -> VerificationError:
        return VerificationError(cause, self._line_numbers[position], position)

    def _verify_line(self, line_number: int, text: str) -> None:
        line = parse_line(text)
        if line["type"] == "certificate":
            self._codec.read_certificate(line)
            return
        if line["position"] != self._position + 1:
            raise ViolationError(self._describe_gap(line["position"]))
        require_condition(
            self._position < self._head.position, "the entry was added after the signed head"
        )
        record, plaintext = read_record(self._codec, line)
        record_hash = compute_record_hash(encode(record))
        require_condition(
            line["hash"] == record_hash.hex(), "the entry was changed: it does not match its hash"
        )
        check_rendering(line, write_record(self._codec, record, record_hash, plaintext))
        if record.previous_hash != self._record_hash:
            require_condition(self._position, "the first entry does not start the chain")
            raise self._build_error(
                "the entry was changed or replaced: its hash is not the previous_hash of "
                f"position {record.position}",
                self._position,
            )
        self._rules.check_record(record, plaintext)
        self._position, self._record_hash = record.position, record_hash
        self._line_numbers.append(line_number)

    def _describe_gap(self, found_position: object) -> str:
        """Read on, to tell an entry that was moved from one that was removed."""
        finding = f"the line has position {str(found_position)[:20]}"
        for line_number, text in self._lines:
            with contextlib.suppress(RiverbendError, *MALFORMED_ERRORS):
                if parse_line(text)["position"] == self._position + 1:
                    return f"the entry is out of order: {finding}, and it is on line {line_number}"
        if self._position == self._head.position:
            return f"an entry was added after the signed head: {finding}"
        return f"the entry was removed or renumbered: {finding}"

    def _build_report(self) -> LedgerReport:
        rules = self._rules
        return LedgerReport(
            hospital=self._signer.group,
            signed_by=self._signer.name,
            signed_at=convert_time(self._head.signed_at),
            entry_count=self._position,
            head_hash=self._record_hash.hex(),
            integration_count=rules.counts["integration"],
            release_count=rules.counts["release"],
            held_count=len(rules.held_debits),
            voided_count=rules.counts["voided"],
            recovered_count=rules.counts["recovered"],
            # A dataset that is published before the first year opens has its policy in year 0.
            budgets=[build_budget(rules.budgets[key]) for key in sorted(rules.budgets) if key[1]],
            notes=rules.list_notes()
            + [
                f"The strict debit of run {run_id} is settled, but the hub has not confirmed its "
                "delivery. The hospital withholds its values, since it may yet be refunded."
                for run_id in self._head.withheld_run_ids or ()
            ],
        )
