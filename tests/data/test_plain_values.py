"""The cast of plain values never accepts a text that the general conversion reads otherwise."""

import itertools

import pyarrow as pa
import pytest

from riverbend.importing.conversion import ColumnConverter
from riverbend.importing.mapping import Mapping
from riverbend.importing.plain_values import convert_plain_values
from tests.data.samples import write_schema

TEXTS = [
    *("".join(text) for length in range(6) for text in itertools.product("-.01", repeat=length)),
    *(
        "0x1F",
        "1e3",
        "+1",
        "1/2",
        "9" * 19,
        "9" * 40,
        "18446744073709551617",
        "1." + "0" * 40 + "1",
    ),
    *("2024-01-31", "2024-02-30", "2024/01/31", "20240131", "0000-01-01", "2024-1-1"),
]


@pytest.mark.parametrize(
    "declaration",
    [
        '"identifier"',
        '"boolean"',
        '"integer", min = -1000, max = 100_000',
        '"decimal(9,2)", min = -1000, max = 100_000',
        '"date", min = 0001-01-01, max = 9999-12-31',
    ],
)
def test_cast_agrees_with_the_general_conversion(tmp_path, declaration):
    column = write_schema(tmp_path, f"a = {{ type = {declaration}, nullable = true }}").columns[1]
    converter = ColumnConverter(column, Mapping(values={"a": {"unused": ""}}), "\t")
    casts = {text: convert_plain_values(column, pa.array([text])) for text in TEXTS}
    casts = {text: values for text, values in casts.items() if values is not None}
    assert len(casts) > 1
    for text, values in casts.items():
        converted = converter.convert_column(pa.array([text]))
        assert not converted.problems
        assert values.cast(converted.values.type) == converted.values, text
