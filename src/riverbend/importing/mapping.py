"""The mapping file: how one source's columns and spellings correspond to a schema."""

import io
import os
import zoneinfo
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from riverbend.model.schema import Column, Schema
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.system.toml_files import find_file, read_toml_file

MAPPING_DIRECTORY = Path(__file__).parent / "mappings"
_COLUMN_SECTIONS = (
    "columns",
    "constants",
    "values",
    "verbatim_columns",
    "integer_code_columns",
    "utc_columns",
)


class Mapping(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Import options. None is an absent key, and "" leaves an option to be inferred."""

    format_version: Literal[1, 2, 3] = 3
    # By schema column: the source column, if its name differs.
    columns: dict[str, str] = {}
    # By schema column: the value of every row, in the files that lack the column.
    constants: dict[str, str | int] = {}
    # By schema column: replacements of source values.
    values: dict[str, dict[str, str | int]] = {}
    delimiter: str | None = None
    encoding: str | None = None
    date_format: str | None = None
    # The first of the 100 years that %y can mean.
    two_digit_year_start: int | None = None
    decimal_separator: str | None = None
    # The IANA zone in which a timestamp with a zone or an offset takes its date.
    time_zone: str | None = None
    # Date columns whose times without a zone are UTC, not local.
    utc_columns: tuple[str, ...] = ()
    # Replaces the default markers. An empty field is always NULL.
    null_values: tuple[str, ...] | None = None
    round_decimals: bool | None = None
    # Whether a quoted value of several lines is one value even if its lines resemble rows.
    multiline_values: bool | None = None
    # Text and identifier columns whose spellings are all meant: 7 and 007, or 250.0 and NA.
    verbatim_columns: tuple[str, ...] = ()
    # Text columns in which 470.0 is the code 470.
    integer_code_columns: tuple[str, ...] = ()
    # By table: options that take precedence over those above.
    tables: "dict[str, Mapping]" = {}

    def get_encoding(self) -> str:
        """Return the encoding of CSV files."""
        return self.encoding or "utf-8"

    def select_table(self, table: Schema) -> "Mapping":
        """Return the options of one table. Those above apply to each table that has the column."""
        own = self.tables.get(table.table, Mapping())
        names = {column.name for column in table.columns}
        options: dict[str, Any] = {}
        for key in set(self.__struct_fields__) - {"tables"}:
            shared_value, value = getattr(self, key), getattr(own, key)
            if key not in _COLUMN_SECTIONS:
                options[key] = shared_value if value is None else value
            elif isinstance(value, dict):
                # A table's source column replaces a shared constant, and the reverse.
                overrides = [] if key == "values" else [*own.columns, *own.constants]
                shared_names = names.intersection(shared_value).difference(overrides)
                options[key] = {name: shared_value[name] for name in shared_names} | value
            else:
                options[key] = (*names.intersection(shared_value), *value)
        return Mapping(**options)

    def is_verbatim(self, column: Column) -> bool:
        """Return whether this mapping of one table, or the schema, keeps column's spellings."""
        return column.import_rules.verbatim or column.name in self.verbatim_columns

    def get_source_names(self, schema: Schema) -> dict[str, list[str]]:
        """Return the possible source names of each schema column."""
        return {
            column.name: [self.columns[column.name]]
            if column.name in self.columns
            else [column.name, *column.import_rules.aliases]
            for column in schema.columns
        }


def load_mapping(path: str | os.PathLike[str]) -> Mapping:
    """Read a mapping file. path may also name a shipped mapping, such as "omop_5_3"."""
    return read_toml_file(find_file(path, MAPPING_DIRECTORY), Mapping, "mapping")


def validate_mapping(mapping: Mapping, schema: Schema) -> None:
    """Raise InvalidRequestError unless mapping's options are valid and fit schema."""
    _check_column_names(mapping, schema)
    for name, table_mapping in mapping.tables.items():
        _check_column_names(table_mapping, schema.get_table(name))
        if table_mapping.tables or schema.privacy_unit in table_mapping.verbatim_columns:
            raise InvalidRequestError(
                f"the mapping's [tables.{name}] can have neither tables, nor the privacy unit in "
                "verbatim_columns: all tables must read it alike"
            )
    for table in schema.list_tables():
        _check_options(mapping.select_table(table), table)
    _check_verbatim_identifiers(mapping, schema)


def mark_verbatim_columns(schema: Schema, mapping: Mapping) -> Schema:
    """Return the schema to publish, which states the free texts that mapping keeps verbatim.

    A client would otherwise refuse a condition on a spelling such as '8140.0'.
    """

    def mark_table(table: Schema) -> Schema:
        names = mapping.select_table(table).verbatim_columns
        columns = (
            replace(item, import_rules=replace(item.import_rules, verbatim=True))
            if item.name in names and item.type == "text" and not (item.values or item.pattern)
            else item
            for item in table.columns
        )
        return replace(table, columns=tuple(columns), tables=tuple(map(mark_table, table.tables)))

    marked = mark_table(schema)
    return schema if marked == schema else replace(marked, declared_schema=schema)


def list_identifier_names(mapping: Mapping, schema: Schema, *, is_verbatim: bool) -> frozenset[str]:
    """Return the identifier columns that at least one table reads verbatim, or not verbatim."""
    return frozenset(
        column.name
        for table in schema.list_tables()
        for column in table.columns
        if column.type == "identifier"
        and is_verbatim == mapping.select_table(table).is_verbatim(column)
    )


def _check_verbatim_identifiers(mapping: Mapping, schema: Schema) -> None:
    verbatim_names = list_identifier_names(mapping, schema, is_verbatim=True)
    if names := verbatim_names & list_identifier_names(mapping, schema, is_verbatim=False):
        raise InvalidRequestError(
            f"the identifier {min(names)} is verbatim in only some tables, so equal values could "
            "differ between them; list it in a mapping's top-level verbatim_columns, or make it "
            "verbatim in no table"
        )


def _check_column_names(mapping: Mapping, schema: Schema) -> None:
    names = {column.name: None for table in schema.list_tables() for column in table.columns}
    for section in _COLUMN_SECTIONS:
        for name in getattr(mapping, section):
            if name not in names:
                raise InvalidRequestError(
                    f"in the mapping's [{section}]: {schema.name} has no column "
                    f"{quote_value(name)}; its columns are {', '.join(names)}"
                )


def _check_options(mapping: Mapping, schema: Schema) -> None:
    if both := sorted(mapping.columns.keys() & mapping.constants.keys()):
        raise InvalidRequestError(f"the mapping has {both[0]} in both [columns] and [constants]")
    if schema.privacy_unit in mapping.constants:
        raise InvalidRequestError(f"the privacy unit {schema.privacy_unit} cannot be a constant")
    delimiter = mapping.delimiter or ""
    if len(delimiter.encode()) > 1 or delimiter in ('"', "\r", "\n", "\0"):
        raise InvalidRequestError(
            f"delimiter {delimiter!r} must be one ASCII character, and no quote or line break"
        )
    if mapping.decimal_separator not in (None, "", ".", ","):
        raise InvalidRequestError('decimal_separator must be "." or ","')
    if (
        mapping.two_digit_year_start is not None
        and not 1000 <= mapping.two_digit_year_start <= 9900
    ):
        raise InvalidRequestError("two_digit_year_start must be a year from 1000 to 9900")
    required_directives = (("%Y", "%y"), ("%m", "%b", "%B"), ("%d",))
    if mapping.date_format and not all(
        sum(map(mapping.date_format.count, directives)) == 1 for directives in required_directives
    ):
        raise InvalidRequestError(
            f"date_format {mapping.date_format!r} must have one year, month and day, as in %d/%m/%Y"
        )
    try:
        io.TextIOWrapper(io.BytesIO(), mapping.get_encoding())
    except (LookupError, ValueError):
        raise InvalidRequestError(f"encoding {mapping.encoding!r} is unknown") from None
    if mapping.time_zone and mapping.time_zone not in zoneinfo.available_timezones():
        raise InvalidRequestError(
            f"time_zone {mapping.time_zone!r} is not an IANA name, such as Europe/Berlin or UTC"
        )
