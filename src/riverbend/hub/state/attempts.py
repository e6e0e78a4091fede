"""The refusals of runs that a later state would admit. They hold for every delayed submission."""

from riverbend.node.store import Store
from riverbend.protocol.hub_calls import STALE_ATTEMPT_MESSAGE, Attempt
from riverbend.system.errors import ConflictError, UnavailableError


class AttemptTable:
    """A row of refused_attempts is a run id, followed by the number of its next attempt."""

    def __init__(self, store: Store) -> None:
        self._store = store
        rows = store.execute("SELECT id FROM refused_attempts ORDER BY id")
        self._next_numbers = {key[:-8].decode(): int.from_bytes(key[-8:]) for (key,) in rows}

    def refuse_attempts(
        self, run_id: str, generation: int, next_number: int | None = None
    ) -> Attempt:
        """Refuse the attempts below next_number, by default all so far, and return the next."""
        if not generation:
            raise UnavailableError("the hub has restarted since the proposal")
        previous_number = self._next_numbers.get(run_id, 0)
        number = previous_number + 1 if next_number is None else max(next_number, previous_number)
        row_id = run_id.encode() + number.to_bytes(8)
        self._store.execute("INSERT OR IGNORE INTO refused_attempts VALUES (?)", (row_id,))
        self._next_numbers[run_id] = number
        return Attempt(generation, number)

    def check_attempt(self, run_id: str, attempt: Attempt, generation: int) -> None:
        """Raise ConflictError if attempt may have been sent before a refusal of its run."""
        if attempt.generation != generation or attempt.number < self._next_numbers.get(run_id, 0):
            raise ConflictError(STALE_ATTEMPT_MESSAGE)

    def delete_refusals(self) -> None:
        """Forget the refusals of a generation that has ended, and with it all of its attempts."""
        self._store.execute("DELETE FROM refused_attempts")
        self._next_numbers.clear()
