"""Checks each hospital's policy and data owners against the replies that its users have had."""

import collections
import contextlib
import itertools
import math
from dataclasses import dataclass

from msgspec import UNSET
from msgspec.structs import asdict

from riverbend.system.errors import UnavailableError

# A data owner whom the operator adds and removes.
DEPUTY_NAME = "deputy"


@dataclass
class Write:
    """One call's value for one field. It ends when its caller gets a reply or times out."""

    value: object
    start_time: float
    end_time: float = math.inf
    is_acknowledged: bool = False
    # False after a double loss, which may have taken it.
    is_durable: bool = True


class ChangeChecker:
    """No field may have a value whose write ended before an acknowledged write started."""

    def __init__(self, simulation):
        self._simulation = simulation
        # A logical clock, since one call can end and the next start at the same simulated time.
        self._clock = itertools.count()
        # By owner and field name.
        self._writes = collections.defaultdict(lambda: collections.defaultdict(list))
        # By nonce: the applied nonces of the same user's call.
        self._applied_nonces = {}

    def read_clock(self):
        return next(self._clock)

    def observe_double_loss(self, owner):
        for write in itertools.chain(*self._writes[owner].values()):
            write.is_durable = False

    @contextlib.contextmanager
    def record_change(self, owner, values):
        """Yield a function that notes each nonce of the call."""
        applied_nonces = set()
        writes = {name: Write(value, next(self._clock)) for name, value in values.items()}
        for name, write in writes.items():
            self._writes[owner][name].append(write)
        is_acknowledged = False
        try:
            yield lambda nonce: self._applied_nonces.setdefault(nonce, applied_nonces)
            is_acknowledged = True
        except UnavailableError:
            self._simulation.path_counts["change timed out"] += 1
            raise
        finally:
            for write in writes.values():
                write.end_time, write.is_acknowledged = next(self._clock), is_acknowledged

    def observe_application(self, nonce):
        """Note that some history of a ledger has the change with nonce."""
        applied_nonces = self._applied_nonces.get(nonce, set())
        applied_nonces.add(nonce)
        assert len(applied_nonces) == 1, "a change was applied twice"

    def check_ledger(self, owner, model):
        """Check the state of a hospital that is not awaiting a recovery."""
        values = asdict(model.find_policy()) | {DEPUTY_NAME: DEPUTY_NAME in model.listed_names}
        self.check_values(owner, values, self.read_clock())

    def check_values(self, owner, values, read_time):
        """Check the values, by field name, of a read that started at read_time."""
        for name, value in values.items():
            writes = self._writes[owner][name]
            earlier = [
                item for item in writes if item.is_acknowledged and item.end_time < read_time
            ]
            if start_times := [write.start_time for write in earlier if write.is_durable]:
                allowed = [write.value for write in writes if write.end_time >= max(start_times)]
                is_allowed = (None if value is UNSET else value) in allowed
                assert is_allowed, f"an acknowledged change of {name} was undone"
