"""Checks each hospital's policy and data owners against the replies that its users have had."""

import collections
import contextlib
import itertools
import math
from dataclasses import dataclass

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


class ChangeChecker:
    """No field may have a value whose write ended before an acknowledged write started."""

    def __init__(self, simulation):
        self._simulation = simulation
        # A logical clock, since one call can end and the next start at the same simulated time.
        self._clock = itertools.count()
        self._writes = collections.defaultdict(list)

    @contextlib.contextmanager
    def record_change(self, owner, values):
        writes = {name: Write(value, next(self._clock)) for name, value in values.items()}
        for name, write in writes.items():
            self._writes[owner, name].append(write)
        is_acknowledged = False
        try:
            yield
            is_acknowledged = True
        except UnavailableError:
            self._simulation.path_counts["change timed out"] += 1
            raise
        finally:
            for write in writes.values():
                write.end_time, write.is_acknowledged = next(self._clock), is_acknowledged

    def check_values(self, owner, policy, listed_names):
        """Check the state of a hospital that is not awaiting a recovery."""
        for name, value in (asdict(policy) | {DEPUTY_NAME: DEPUTY_NAME in listed_names}).items():
            writes = self._writes[owner, name]
            if start_times := [write.start_time for write in writes if write.is_acknowledged]:
                values = [write.value for write in writes if write.end_time >= max(start_times)]
                assert value in values, f"an acknowledged change of {name} was undone"
