"""The Python side of the R package in r/.

reticulate turns integers past 32 bits into -1, and its conversion of data frames depends on the
versions of NumPy and pandas. So every value crosses as tagged lists of doubles, Booleans and texts.
"""

import datetime
import math
import numbers
import sys
import warnings
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from typing import Any

from riverbend.views.formatting import Table
from riverbend.views.results import append_constant_columns, tabulate_estimates
from riverbend.views.terminal import format_blocks

_Encoded = dict[str, Any]
# The Python types of each kind of R vector, the conversion of a value, and the filler for NA.
# A subclass precedes its base.
_VECTOR_KINDS: dict[str, tuple[tuple[type, ...], Callable[[Any], object], object]] = {
    "logical": ((bool,), bool, False),
    "double": ((numbers.Real, Decimal), float, math.nan),
    "character": ((str,), str, ""),
    "time": ((datetime.datetime,), datetime.datetime.timestamp, math.nan),
    "date": ((datetime.date,), lambda day: float((day - datetime.date(1970, 1, 1)).days), math.nan),
}
_MAX_EXACT_INTEGER = 2**53


def call_function(
    function: Callable[..., object], arguments: Sequence[object], options: Mapping[str, object]
) -> _Encoded:
    """Return the encoded result of a call, or its error, with the texts of its warnings."""
    with warnings.catch_warnings(record=True) as records:
        try:
            encoded = encode_value(function(*arguments, **options))
        except Exception as error:
            encoded = _encode_object(error) | {"kind": "error", "message": str(error)}
    return encoded | {"warnings": [str(record.message) for record in records]}


def encode_value(value: object) -> _Encoded:
    """Return value as a vector, a data frame, a list, or a reference to the object."""
    if (pandas := sys.modules.get("pandas")) and isinstance(value, pandas.DataFrame):
        rows = value.astype(object).where(value.notna(), None).to_dict("records")
        value = Table(rows, list(value.columns))
    if isinstance(value, Table):
        columns = [[row[name] for row in value.rows] for name in value.columns]
        return _encode_list(columns, value.columns) | {"kind": "frame"}
    if vector := _encode_vector([value]):
        return vector
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        value = value._asdict()
    if isinstance(value, Mapping):
        items, names = list(value.values()), list(map(str, value))
        return (_encode_vector(items) or _encode_list(items)) | {"names": names}
    if isinstance(value, list | tuple | set | frozenset):
        return _encode_vector(list(value)) or _encode_list(list(value))
    return _encode_object(value)


def _encode_vector(values: Sequence[object]) -> _Encoded | None:
    """Return None unless all values other than None are of one of _VECTOR_KINDS."""
    kinds = {
        next((kind for kind, (bases, *_) in _VECTOR_KINDS.items() if issubclass(item, bases)), "")
        for item in set(map(type, values)) - {type(None)}
    }
    if len(kinds) > 1 or not (kind := next(iter(kinds), "logical")):
        return None
    _, convert, filler = _VECTOR_KINDS[kind]
    return {
        "kind": kind,
        "values": [filler if item is None else convert(item) for item in values],
        "is_missing": [item is None for item in values],
        "is_rounded": any(type(item) is int and abs(item) > _MAX_EXACT_INTEGER for item in values),
    }


def _encode_list(values: Sequence[object], names: Sequence[str] = ()) -> _Encoded:
    return {"kind": "list", "values": list(map(encode_value, values)), "names": list(names)}


def _encode_object(value: object) -> _Encoded:
    classes = [item.__name__ for item in type(value).__mro__[:-1]]
    return {"kind": "function" if callable(value) else "object", "value": value, "classes": classes}


def tabulate_object(value: Any) -> object:
    """Return a result's rows with the intervals and caveats of its CSV, or else its data frame."""
    if not hasattr(value, "noise_intervals"):
        return value.to_pandas()
    intervals = value.noise_intervals, value.intervals
    table = tabulate_estimates(value.columns, value.rows, *intervals, is_csv=True)
    return append_constant_columns(table, value.caveats.get_cells())


def format_object(value: object) -> str:
    """Return the report that the command line would print for value, or its repr."""
    if not hasattr(value, "list_blocks"):
        return repr(value)
    return format_blocks(
        [*([value.title] if hasattr(value, "title") else ()), *value.list_blocks()]
    )


def list_attributes(value: object) -> list[str]:
    """Return the names that R completes after `$`."""
    return [name for name in dir(value) if not name.startswith("_")]
