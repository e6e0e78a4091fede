"""Verification of a ledger export: the hash chain up to the signed head, and then the rules."""

import contextlib
from collections.abc import Iterator

from riverbend.audit.earlier_rules import EarlierRules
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
from riverbend.audit.rules import LedgerRules, MissingValuesError, UncommittedValuesError
from riverbend.client.models import build_budget, convert_time
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.ledger import GENESIS_HASH, LedgerRecord, compute_record_hash
from riverbend.protocol.owner_calls import ChainSummary, LedgerHeadDocument
from riverbend.system.errors import RiverbendError

NumberedLines = Iterator[tuple[int, str]]


class LedgerVerification:
    """One pass over the lines after the header. Memory grows only with the ids that it has seen."""

    def __init__(self, codec: Codec, lines: NumberedLines) -> None:
        self._codec = codec
        self._lines = lines
        # The line of the head, and then of each entry.
        self._line_numbers: list[int] = []
        self._read_head()
        # An export of releases 0.1 to 0.3 has only their records.
        last_position = self._head.position
        self._chain = self._head.chain or ChainSummary(1, last_position + 1, last_position, [])
        self._position = self._chain.first_position - 1
        # Unknown if a restore has lost the records before a checkpoint.
        self._record_hash = None if self._position else GENESIS_HASH
        self._earlier_rules = EarlierRules(codec.verifier, self._signer.group)
        self._rules = LedgerRules(codec.verifier, self._signer.group, self._chain.adopted_ranges)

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
            except (MissingValuesError, UncommittedValuesError) as error:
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
        if uncommitted := self._rules.find_uncommitted_values():
            raise self._build_error(str(uncommitted), uncommitted.position)
        if self._head.chain:
            self._check_restatement()
        elif missing := self._earlier_rules.find_missing_values(self._head.withheld_run_ids or ()):
            raise self._build_error(str(missing), missing.position)
        return self._build_report()

    def _check_restatement(self) -> None:
        """An upgrade must keep every debit and block of the records before its checkpoint."""
        if omitted := self._earlier_rules.list_restrictions() - self._rules.list_restrictions():
            cause = f"the upgrade has omitted the debit or block of {min(map(str, omitted))}"
            raise self._build_error(cause, min(self._chain.start_position, self._position))
        # A strict debit that awaited its delivery was restated as held.
        withheld_run_ids = self._rules.list_unconfirmed_run_ids()
        if missing := self._earlier_rules.find_missing_values(withheld_run_ids):
            raise self._build_error(str(missing), missing.position)

    def _build_error(self, cause: str, position: int) -> VerificationError:
        line_number = self._line_numbers[position - self._chain.first_position + 1]
        return VerificationError(cause, line_number, position)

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
        record, plaintext = read_record(
            self._codec, line, self._position + 1 < self._chain.start_position
        )
        record_hash = compute_record_hash(encode(record))
        require_condition(
            line["hash"] == record_hash.hex(), "the entry was changed: it does not match its hash"
        )
        check_rendering(line, write_record(self._codec, record, record_hash, plaintext))
        if self._record_hash not in (None, record.previous_hash):
            require_condition(self._position, "the first entry does not start the chain")
            raise self._build_error(
                "the entry was changed or replaced: its hash is not the previous_hash of "
                f"position {record.position}",
                self._position,
            )
        if isinstance(record, LedgerRecord):
            is_start = record.position == max(
                self._chain.start_position, self._chain.first_position
            )
            require_condition(record.starts_chain() == is_start, "the chain has no single start")
            self._rules.check_record(record, plaintext)
        else:
            self._earlier_rules.check_record(record, plaintext)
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
        rules = self._rules if self._head.chain else self._earlier_rules
        counts = rules.count_events()
        budgets = sorted(rules.list_budgets(), key=lambda budget: (budget.dataset, budget.year))
        return LedgerReport(
            hospital=self._signer.group,
            signed_by=self._signer.name,
            signed_at=convert_time(self._head.signed_at),
            entry_count=self._position,
            head_hash=self._head.record_hash.hex(),
            integration_count=counts["integration"],
            release_count=counts["release"],
            held_count=counts["held"],
            voided_count=counts["voided"],
            recovered_count=counts["recovered"],
            # A dataset that is published before the first year opens has its policy in year 0.
            budgets=[build_budget(budget) for budget in budgets if budget.year],
            notes=self._list_notes(),
            confirmed_count=self._chain.receipted_position,
        )

    def _list_notes(self) -> list[str]:
        notes = self._earlier_rules.list_notes() + self._rules.list_notes()
        notes += [
            f"The strict debit of run {run_id} is settled, but the hub has not confirmed its "
            "delivery. The hospital withholds its values, since it may yet be refunded."
            for run_id in self._head.withheld_run_ids or ()
        ]
        if self._chain.first_position > 1:
            notes.append(
                f"A restore has lost the entries before position {self._chain.first_position}, "
                "which an earlier release made. The upgrade restated their decisions and debits."
            )
        return notes
