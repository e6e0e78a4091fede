"""The lines of a result export, and their verification by combining the partials again."""

import itertools
import math
from collections.abc import Iterator
from typing import Any

import msgspec

from riverbend.aggregator.combine import CombinedTable, combine_partials
from riverbend.aggregator.cutoff_intervals import open_biased_intervals, widen_intervals
from riverbend.aggregator.cutoffs import (
    CutoffCount,
    combine_cutoff_counts,
    list_cutoff_notices,
    list_extreme_notices,
    list_omission_notices,
    list_version_notices,
)
from riverbend.aggregator.loss_bounds import LossBound, list_loss_bounds
from riverbend.aggregator.totals import add_partials
from riverbend.aggregator.verification import verify_draws, verify_partial
from riverbend.audit.lines import (
    MALFORMED_ERRORS,
    Codec,
    Line,
    VerificationError,
    ViolationError,
    check_rendering,
    describe_error,
    parse_line,
    read_plaintext,
    require_condition,
    write_plaintext,
)
from riverbend.audit.reports import ResultReport
from riverbend.client.result import Result
from riverbend.model.epsilon import to_decimal
from riverbend.model.relations import Project, Scan
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.documents import (
    RequestDocument,
    RunDocument,
    RunLimits,
    compute_request_id,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.values import Draw, merge_draws
from riverbend.system.errors import RiverbendError
from riverbend.system.text import format_count

RESULT_FORMAT = "riverbend-result"
# Exports before this version may have the simulated intervals of release 0.1 or 0.2.
_EXACT_VERSION = 3
# Floating-point results may differ in their last digits between processors.
_RELATIVE_TOLERANCE = 1e-9
_HISTOGRAM_NOTE = (
    "The export's allowance for cut-off rows is not verified: it derives from a row histogram that "
    "the export does not include. The intervals of this report do not use it."
)


def list_result_lines(codec: Codec, result: Result) -> Iterator[Line]:
    """Yield the request, the run, one line for each hospital and cut-off count, then the rows."""
    yield _write_document(codec, "request", result.signed_request)
    yield _write_document(codec, "run", result.signed_run)
    for owner in result.run.owners:
        if owner in result.openings:
            yield _write_partial(codec, *result.openings[owner])
        else:
            yield _write_exclusion(owner, result.excluded[owner])
    bounds = result.loss_bounds if result.load_row_histogram else []
    yield from itertools.starmap(_write_cutoff, itertools.zip_longest(result.cutoff_counts, bounds))
    yield from map(_write_row, result.rows, result.intervals)


def _write_document(codec: Codec, kind: str, signed: Signed) -> Line:
    return {"type": kind, kind: codec.write_field(kind, signed)}


def _write_partial(codec: Codec, signed: Signed, plaintext: bytes) -> Line:
    return _write_document(codec, "partial", signed) | write_plaintext(plaintext)


def _write_exclusion(owner: str, reason: str) -> Line:
    return {"type": "exclusion", "owner": owner, "reason": reason}


def _write_cutoff(count: CutoffCount, bound: LossBound | None) -> Line:
    """bound derives from a row histogram, and not from the export's partials."""
    names = ("cause", "description", "columns", "patient_count", "low", "high")
    line = {"type": "cutoff"} | {name: getattr(count, name) for name in names}
    return line | ({"loss_bound": bound} if bound else {})


def _write_row(row: dict[str, Any], intervals: dict[str, Any]) -> Line:
    """An unbounded end of an interval becomes null, since JSON has no infinity."""
    line = {"type": "row", "values": row, "intervals": intervals}
    return msgspec.json.decode(msgspec.json.encode(line), type=Line)


def _is_close(value: Any, expected: Any) -> bool:
    if isinstance(expected, float) and type(value) in (int, float):
        return math.isclose(value, expected, rel_tol=_RELATIVE_TOLERANCE, abs_tol=1e-12)
    if type(value) is not type(expected):
        return False
    if isinstance(expected, dict):
        return value.keys() == expected.keys() and all(
            _is_close(value[name], item) for name, item in expected.items()
        )
    if isinstance(expected, list):
        return len(value) == len(expected) and all(map(_is_close, value, expected))
    return bool(value == expected)


def _list_total_columns(release: ReleaseSpec) -> list[str]:
    """Return the unfiltered counts and sums, whose intervals are the same in every release."""
    scan = release.output
    while isinstance(scan, Project):
        scan = scan.input
    if not isinstance(scan, Scan):
        return []
    measures = release.tables[scan.table_index].measures
    totals = {measure.name for measure in measures if measure.function in ("count", "sum")}
    sources = {column.name: name for column, name in zip(scan.columns, scan.sources, strict=True)}
    return [column.name for column in release.columns if sources.get(column.source.name) in totals]


class ResultVerification:
    """One pass over the lines after the header."""

    def __init__(self, codec: Codec, lines: Iterator[tuple[int, str]], version: int) -> None:
        self._version = version
        self._codec = codec
        self._lines = lines
        self._line_number = 1

    def verify_result(self) -> ResultReport:
        """Return the report, or raise VerificationError for the first line at fault."""
        try:
            return self._verify_lines()
        except (RiverbendError, *MALFORMED_ERRORS) as error:
            raise VerificationError(describe_error(error), self._line_number) from None

    def _read_line(self, subject: str, *types: str) -> Line:
        for line_number, text in self._lines:
            self._line_number = line_number
            line = parse_line(text)
            if line["type"] != "certificate":
                require_condition(line["type"] in types, f"{subject} was removed or moved")
                return line
            self._codec.read_certificate(line)
        self._line_number += 1
        raise ViolationError(f"the export is truncated before {subject}")

    def _read_document(self, kind: str) -> Signed:
        line = self._read_line(f"the {kind}", kind)
        signed: Signed = self._codec.read_field(kind, line[kind])
        check_rendering(line, _write_document(self._codec, kind, signed))
        return signed

    def _verify_lines(self) -> ResultReport:
        verifier = self._codec.verifier
        signed_request = self._read_document("request")
        request = decode(signed_request.payload, RequestDocument)
        signer = verifier.verify("request", signed_request)
        require_condition(signer.name == request.author, f"{request.author} did not sign it")
        signed_run = self._read_document("run")
        run = decode(signed_run.payload, RunDocument)
        signer = verifier.verify("run", extract_signed_part(signed_run))
        require_condition(signer.name == run.researcher, f"{run.researcher} did not sign it")
        request_id = compute_request_id(signed_request.payload)
        require_condition(run.request_id == request_id, "the run is of another request")
        parameters = RunLimits(request).check_run(run)
        partials, excluded = self._verify_answers(request.release, run, signed_run)
        epsilons = [draw.epsilon for draw in partials.values()]
        table = CombinedTable([column.name for column in request.release.columns])
        if values := [draw.values for draw in partials.values()]:
            table = combine_partials(request.release, values, epsilons, parameters)
        counts = combine_cutoff_counts(request.release, values, epsilons)
        default_bounds = list_loss_bounds(request.release, counts)
        bounds = list(map(self._read_loss_bound, counts, default_bounds))
        intervals = stated_intervals = table.intervals
        if counts:
            totals = add_partials(request.release, values, epsilons)
            stated_intervals, intervals = (
                widen_intervals(totals, parameters, counts, items, table.intervals)
                for items in (bounds, default_bounds)
            )
        # Release 0.5 opened the intervals for every detected cut-off.
        open_intervals = open_biased_intervals(request.release, counts, table.intervals)
        # The header is not signed, but the request is.
        is_earlier = request.draft.statistic.is_before_version_3 and self._version < _EXACT_VERSION
        checked_names = _list_total_columns(request.release) if is_earlier else table.columns
        interval_notes = self._verify_rows(table, stated_intervals, open_intervals, checked_names)
        if stated_intervals != intervals:
            interval_notes.append(_HISTOGRAM_NOTE)
        notices = list_version_notices(request.draft.statistic) + list_cutoff_notices(counts)
        omitted_counts = {owner: draw.omitted_count for owner, draw in partials.items()}
        omissions = list_omission_notices(request.release, omitted_counts, epsilons)
        notices = [*omissions, *notices, *list_extreme_notices(request.release), *interval_notes]
        note = "Exclusions are not signed: only a hospital's own ledger shows that it sent nothing."
        return ResultReport(
            run_id=run.compute_id(),
            request_id=request_id,
            title=request.draft.title,
            researcher=run.researcher,
            epsilon=to_decimal(run.epsilon),
            parameters=run.parameters,
            contributors=list(partials),
            excluded=excluded,
            notes=[note, *notices] if excluded else notices,
            columns=table.columns,
            rows=table.rows,
            intervals=intervals,
            noise_intervals=table.intervals,
        )

    def _read_loss_bound(self, count: CutoffCount, default: LossBound | None) -> LossBound | None:
        """Verify the line of count, and return the bound that it states, or else default."""
        line = self._read_line("a cut-off count", "cutoff")
        bound = default and msgspec.convert(line.get("loss_bound"), LossBound | None)
        check_rendering(line, _write_cutoff(count, bound))
        if bound:
            # Each detected patient has lost a row, unless clipping only scaled her rows.
            min_count = count.low if count.is_detected and not count.is_clipped else 0
            require_condition(
                min(bound) >= 0 and bound.max_count >= min_count,
                "loss_bound is negative, or below the signed cut-off count",
            )
        return bound or default

    def _verify_answers(
        self, release: ReleaseSpec, run: RunDocument, signed_run: Signed
    ) -> tuple[dict[str, Draw], dict[str, str]]:
        partials, excluded = {}, {}
        for owner in map(get_owner, run.datasets):
            subject = f"the answer of {owner}"
            line = self._read_line(subject, "partial", "exclusion")
            found_owner = line.get("partial", line)["owner"]
            require_condition(found_owner == owner, f"{subject} was removed or moved")
            if line["type"] == "exclusion":
                excluded[owner] = str(line["reason"])
                check_rendering(line, _write_exclusion(owner, excluded[owner]))
                continue
            signed = self._codec.read_field("partial", line["partial"])
            partial = verify_partial(self._codec.verifier, signed, owner, signed_run)
            plaintext = read_plaintext(line)
            partials[owner] = merge_draws(verify_draws(plaintext, partial, release, run))
            check_rendering(line, _write_partial(self._codec, signed, plaintext))
        return partials, excluded

    def _verify_rows(
        self,
        table: CombinedTable,
        intervals: list[dict[str, Any]],
        open_intervals: list[dict[str, Any]],
        checked_names: list[str],
    ) -> list[str]:
        """Return notes on the rows whose intervals differ from `intervals` in an allowed way.

        Those of checked_names may only be the noise intervals of table, or open_intervals.
        """
        unwidened_count = unverified_count = 0
        rows = zip(table.rows, intervals, table.intervals, open_intervals, strict=True)
        for number, (row, widened_intervals, *earlier_forms) in enumerate(rows, 1):
            line = self._read_line(f"row {number}", "row")
            expected = _write_row(row, widened_intervals)
            require_condition(
                _is_close(line | {"intervals": expected["intervals"]}, expected),
                f"row {number} is not what the signed partials combine to",
            )
            exported = dict(line["intervals"])
            unchecked = {
                name: item
                for name, item in expected["intervals"].items()
                if name not in checked_names
            }
            unverified_count += not _is_close(exported | unchecked, exported)
            if not _is_close(exported | unchecked, expected["intervals"]):
                unwidened_count += 1
                require_condition(
                    any(
                        _is_close(
                            exported | unchecked, _write_row(row, form)["intervals"] | unchecked
                        )
                        for form in earlier_forms
                    ),
                    f"row {number} is not what the signed partials combine to: an interval was "
                    "edited, or an earlier release computed it. Export the result again",
                )
        if extra_line := next(self._lines, None):
            self._line_number = extra_line[0]
            raise ViolationError("the line was added after the result's last row")
        note = (
            f"In the export, the intervals of {format_count(unwidened_count, 'row')} cover the "
            "noise, but do not bound the cut-off. Use the intervals of this report."
        )
        earlier_note = (
            "The values are verified, but the intervals of "
            f"{format_count(unverified_count, 'row')} are not: release 0.1 or 0.2 simulated them "
            "otherwise, or they were edited. Use the intervals of this report."
        )
        return [note] * bool(unwidened_count) + [earlier_note] * bool(unverified_count)
