"""The refusals of runs that a later state would admit. They hold for every delayed submission."""

from riverbend.migrations.format5.hub_calls import STALE_ATTEMPT_MESSAGE, Attempt
from riverbend.migrations.format5.store import Store
from riverbend.system.errors import ConflictError, UnavailableError


class AttemptTable:
    """A row of refused_attempts is a run id, followed by the number of its next attempt."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def _get_next_number(self, run_id: str) -> int:
        query = "SELECT max(id) FROM refused_attempts WHERE id BETWEEN ? AND ?"
        prefix = run_id.encode()
        row_id = self._store.fetch_value(query, prefix, prefix + b"\xff")
        return int.from_bytes(row_id[len(prefix) :]) if row_id else 0

    def refuse_attempts(
        self, run_id: str, generation: int, next_number: int | None = None
    ) -> Attempt:
        """Refuse the attempts below next_number, by default all so far, and return the next."""
        if not generation:
            raise UnavailableError("the hub has restarted since the proposal")
        previous_number = self._get_next_number(run_id)
        number = previous_number + 1 if next_number is None else max(next_number, previous_number)
        row_id = run_id.encode() + number.to_bytes(8)
        self._store.execute("INSERT OR IGNORE INTO refused_attempts VALUES (?)", (row_id,))
        return Attempt(generation, number)

    def check_attempt(self, run_id: str, attempt: Attempt, generation: int) -> None:
        """Raise ConflictError if attempt may have been sent before a refusal of its run."""
        if attempt.generation != generation or attempt.number < self._get_next_number(run_id):
            raise ConflictError(STALE_ATTEMPT_MESSAGE)

    def delete_refusals(self) -> None:
        """Forget the refusals of a generation that has ended, and with it all of its attempts."""
        self._store.execute("DELETE FROM refused_attempts")
