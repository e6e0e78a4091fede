"""The rules for debits that repeat or take over the values of earlier ones."""

import dataclasses
import hashlib
import zlib

from riverbend.audit.lines import require_condition
from riverbend.protocol.documents import normalize_parameters
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import DebitEntry
from riverbend.protocol.values import (
    MAX_UNMERGED_VALUE_COUNT,
    Draw,
    pack_draws,
    share_mean,
    unpack_draws,
)


@dataclasses.dataclass(slots=True)
class AuditedDebit:
    """What a replay keeps of a debit."""

    position: int
    # Without its parameters.
    entry: DebitEntry
    has_values: bool
    # Whether a restore or an upgrade may have lost the values.
    may_lack_values: bool
    question: bytes
    # That of the draw which it paid for, or no bytes.
    draw_digest: bytes
    # The result of store_draw.
    stored_draw: bytes = b""
    state: str = "held"
    is_transferred: bool = False
    # Whether a lost history of the hub may have accepted its partial.
    is_verdict_lost: bool = False
    # The UTC day of its record.
    day: int = 0


def compute_question(entry: DebitEntry, shared_code_digest: bytes) -> bytes:
    """Return a key that is equal for the debits which may use each other's draws."""
    scope = shared_code_digest or (entry.request_id, entry.researcher)
    fields = (entry.dataset, entry.publication_id, scope, normalize_parameters(entry.parameters))
    return hashlib.sha256(encode(fields)).digest()


def compute_draw_digest(draw: Draw) -> bytes:
    """Return a digest of the id, the epsilon and the values of draw."""
    return hashlib.sha256(encode(draw)).digest()


def store_draw(draw: Draw, is_gaussian: bool) -> bytes:
    """Return a compressed draw if later partials can merge it, and otherwise no bytes."""
    is_large = len(draw.values) > MAX_UNMERGED_VALUE_COUNT
    return zlib.compress(pack_draws([draw]), 1) if is_gaussian and is_large else b""


def _check_merged_draws(draws: list[Draw], debits: dict[str, AuditedDebit]) -> None:
    is_large = len(draws[0].values) > MAX_UNMERGED_VALUE_COUNT
    require_condition(is_large, "the draws of a small table are merged")
    stored = [debits[draw.id].stored_draw if draw.id in debits else b"" for draw in draws]
    # A restore may have lost the values of a source.
    if all(stored):
        sources = [unpack_draws(zlib.decompress(item))[0] for item in stored]
        require_condition(
            share_mean(sources) == draws, "the merged values are not their runs' mean"
        )


def check_source(source: AuditedDebit, state: str, question: bytes) -> None:
    """Require that a debit of question may use the draw of source, which must be in state."""
    run = f"run {source.entry.run_id}"
    require_condition(source.state == state, f"the debit uses {run}, which was not {state}")
    has_draw = source.entry.epsilon and not source.is_transferred
    require_condition(has_draw, f"the debit uses {run}, which pays for no values")
    require_condition(
        source.question == question,
        f"the debit uses {run}, which has other code, parameters or rows, or is not shared",
    )


def check_draws(entry: DebitEntry, draws: list[Draw], debits: dict[str, AuditedDebit]) -> None:
    """Require that a partial has only the draws that its debit lists, and the one it pays for."""
    expected_ids = [*entry.options.reused_run_ids, *([entry.run_id] if entry.epsilon else [])]
    is_listed = [draw.id for draw in draws] == expected_ids
    require_condition(is_listed, "the released draws are not those that the debit lists")
    is_paid = entry.epsilon in (0, draws[-1].epsilon)
    require_condition(is_paid, "the debit does not pay for the epsilon of its draw")
    reused_draws = draws[: len(entry.options.reused_run_ids)]
    if merged_draws := [draw for draw in draws if draw.is_merged]:
        require_condition(merged_draws == reused_draws, "the merged draws are not the reused ones")
        _check_merged_draws(merged_draws, debits)
        return
    for draw in reused_draws:
        digest = debits[draw.id].draw_digest if draw.id in debits else b""
        is_equal = digest in (b"", compute_draw_digest(draw))
        require_condition(is_equal, f"the reused values are not those of run {draw.id}")
