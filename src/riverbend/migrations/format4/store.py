"""The database of a state machine, whose stored structs lack the fields that format 5 added."""

from typing import Any

import msgspec

from riverbend.migrations.format5 import store as format5
from riverbend.migrations.format5.budgets import BudgetStatus
from riverbend.migrations.format5.hub.owners import OwnerRecord
from riverbend.migrations.format5.hub.run import Run
from riverbend.migrations.format5.hub_calls import ReturnedRequest
from riverbend.migrations.format5.network_records import NetworkRecords
from riverbend.protocol.encoding import encode


def _define_prefix(struct_type: type[msgspec.Struct], first_added_name: str) -> Any:
    names = struct_type.__struct_fields__
    is_array = struct_type.__struct_config__.array_like
    return msgspec.defstruct("Prefix", names[: names.index(first_added_name)], array_like=is_array)


_FIRST_ADDED_NAMES: dict[type[msgspec.Struct], str] = {
    BudgetStatus: "unresolved",
    NetworkRecords: "departures",
    OwnerRecord: "departure",
    ReturnedRequest: "outcome",
    Run: "kept_owners",
}
_STORED_TYPES = {key: _define_prefix(key, name) for key, name in _FIRST_ADDED_NAMES.items()}


class Store(format5.Store):
    """Stores the same bytes as release 0.4."""

    def encode_value(self, value: Any) -> bytes:
        """Return the stored form of a struct."""
        if stored_type := _STORED_TYPES.get(type(value)):
            value = stored_type(*(getattr(value, name) for name in stored_type.__struct_fields__))
        return encode(value)
