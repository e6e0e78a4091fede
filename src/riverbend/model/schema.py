"""A dataset's public schema, and the TOML file that declares it.

Integer, decimal, date and Boolean values have one integer form, their *stored value*: the integer
itself, the decimal times 10**scale, the days since 1970-01-01, and 0 or 1.
"""

import datetime
import functools
import os
import re
from collections.abc import Collection
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal

import msgspec

from riverbend.model.expressions import EPOCH, MAX_DATE, MIN_DATE
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import is_printable, quote_value
from riverbend.system.toml_files import find_file, read_toml_file

ColumnType = Literal["identifier", "integer", "decimal", "date", "text", "boolean"]

SCHEMA_DIRECTORY = Path(__file__).parent / "schemas"
MAX_TABLE_COUNT = 32
MAX_COLUMN_COUNT = 100
MAX_INDEX_COUNT = 8
MAX_VALUE_COUNT = 10_000
MAX_TEXT_BYTES = 256
# The default of patient_row_limit, and its maximum.
MAX_PATIENT_ROW_COUNT = 100_000
MAX_PRECISION = 18
# In SQL, a literal or a product with more decimal places is a double.
MAX_SCALE = 9

_NAME_PATTERN = re.compile(r"[a-z][a-z0-9_]{0,62}")
# A snapshot has arrays of these names beside those of the columns.
_RESERVED_NAMES = ("offsets", "ranks", "rows", "seeds", "starts")
_DECIMAL_PATTERN = re.compile(r"decimal\s*\(\s*([0-9]{1,3})\s*,\s*([0-9]{1,3})\s*\)")
_SIMPLE_TYPES: tuple[ColumnType, ...] = ("identifier", "integer", "date", "text", "boolean")
_RANGE_TYPES = ("integer", "decimal", "date")


class ImportRules(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """How every hospital's files are read into one column."""

    # Other names of the column in files.
    aliases: tuple[str, ...] = ()
    # Whether a text of which no spelling matches the pattern is kept. Otherwise it is invalid.
    allows_other_text: bool = False
    # As a mapping's round_decimals and verbatim_columns.
    round_decimals: bool = False
    verbatim: bool = False


_DEFAULT_IMPORT_RULES = ImportRules()


class Column(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One column and its public domain.

    With a 16th field, msgspec would write a longer map header, and change stored ledgers' hashes.
    """

    name: str
    type: ColumnType
    nullable: bool = False
    # Inclusive range of stored values. Both are 0 for text and identifiers.
    minimum: int = 0
    maximum: int = 0
    # Every value of a text column, in declared order. Empty if the domain is open.
    values: tuple[str, ...] = ()
    precision: int = 0
    scale: int = 0
    # Typical values of a text or integer column, most frequent first, for synthetic data.
    examples: tuple[str | int, ...] = ()
    description: str = ""
    # Identifiers only: no value occurs for two patients, which import verifies.
    belongs_to_patient: bool = False
    # Open text only: the form of its codes, as a regular expression. Import respells to match it.
    pattern: str = ""
    import_rules: ImportRules = _DEFAULT_IMPORT_RULES

    def get_type_name(self) -> str:
        """Return the type as a schema file spells it."""
        return f"decimal({self.precision},{self.scale})" if self.type == "decimal" else self.type

    def decode_value(self, stored_value: int) -> int | Decimal | datetime.date | bool:
        """Return the Python value of stored_value."""
        if self.type == "date":
            return EPOCH + datetime.timedelta(days=stored_value)
        if self.type == "decimal":
            return Decimal(stored_value).scaleb(-self.scale)
        return bool(stored_value) if self.type == "boolean" else stored_value

    def describe_domain(self) -> str:
        """Return the public domain as text, or an empty string if the type says it all."""
        if self.type in _RANGE_TYPES:
            return f"{self.decode_value(self.minimum)} to {self.decode_value(self.maximum)}"
        return ", ".join(self.values)


class Index(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A hint that statistics often filter on a column. It never changes a result."""

    column: str
    # Rows are grouped by this many leading characters. 0 means the whole value.
    prefix_length: int = 0
    # The values, or prefixes, worth indexing. Empty means all.
    values: tuple[str | int, ...] = ()
    # The columns that are copied into the index. None means all but the identifiers.
    columns: tuple[str, ...] | None = None


class Schema(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One table, or a dataset of several. privacy_unit names each table's protected identifier.

    A dataset of several tables has only `tables`, and its own name in `table`.
    """

    table: str
    privacy_unit: str
    columns: tuple[Column, ...]
    # The column by which each patient's rows are stored, which also breaks ties in orderings.
    order_column: str = ""
    indexes: tuple[Index, ...] = ()
    # At most one, which the writer enforces.
    one_row_per_patient: bool = False
    tables: "tuple[Schema, ...]" = ()
    # As declared. It affects only import and padding, never a request's hash or release. None is
    # not encoded, so schemas without the key keep their snapshot ids and ledger hashes.
    patient_row_limit: int | None = None
    # The columns that order rows with an equal order_column. See tie_order.py.
    tie_order: tuple[str, ...] = ()
    # Of the whole dataset: whether SQL may compare identifiers of different names.
    compares_identifiers: bool = True
    # What the operator gave, if the rows refuted one of its keys. The next import starts from it.
    declared_schema: "Schema | None" = None
    # Whether an import may lack this table, in which case the dataset has no such table.
    optional: bool = False

    @property
    def name(self) -> str:
        """The dataset's default name within its hospital."""
        return self.table

    def list_tables(self) -> "tuple[Schema, ...]":
        """Return the dataset's tables, each as a schema of one table."""
        return self.tables or (self,)

    def select_tables(self, names: Collection[str]) -> "Schema":
        """Return the schema with only the tables in names, of which none is optional any more.

        So a later export that has lost a file is refused, and does not remove its table.
        """
        replace = msgspec.structs.replace
        tables = (replace(table, optional=False) for table in self.tables if table.table in names)
        return replace(self, tables=tuple(tables))

    def get_patient_row_limit(self) -> int:
        """Return the most rows that one patient can have in this table, in any valid snapshot."""
        return 1 if self.one_row_per_patient else self.patient_row_limit or MAX_PATIENT_ROW_COUNT

    def list_patient_identifiers(self) -> list[str]:
        """Return the columns with belongs_to_patient, other than the privacy unit."""
        names = (column.name for column in self.columns if column.belongs_to_patient)
        return [name for name in names if name != self.privacy_unit]

    def get_table(self, name: str) -> "Schema":
        """Return the table called name."""
        for table in self.list_tables():
            if table.table == name:
                return table
        table_names = ", ".join(table.table for table in self.list_tables())
        raise InvalidRequestError(
            f"{self.name} has no table {quote_value(name)}; its tables are {table_names}"
        )

    def get_column(self, name: str) -> Column:
        """Return the column called name."""
        for column in self.columns:
            if column.name == name:
                return column
        column_names = ", ".join(column.name for column in self.columns)
        raise InvalidRequestError(
            f"table {self.table} has no column {quote_value(name)}; its columns are {column_names}"
        )


class _ColumnDeclaration(msgspec.Struct, forbid_unknown_fields=True):
    type: str
    nullable: bool = False
    min: Any = None
    max: Any = None
    values: tuple[str, ...] = ()
    examples: tuple[str | int, ...] = ()
    description: str = ""
    belongs_to_patient: bool = False
    pattern: str = ""
    allows_other_text: bool = False
    aliases: tuple[str, ...] = ()
    round_decimals: bool = False
    verbatim: bool = False


class _TableDeclaration(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    columns: dict[str, Any] = {}
    order_column: str = ""
    indexes: tuple[Index, ...] = ()
    one_row_per_patient: bool = False
    patient_row_limit: int | None = None
    tie_order: tuple[str, ...] = ()
    optional: bool = False


class _SchemaFile(_TableDeclaration, kw_only=True):
    privacy_unit: str
    table: str = ""
    name: str = ""
    tables: dict[str, Any] = {}
    compares_identifiers: bool = True
    format_version: Literal[1, 2, 3] = 3


def load_schema(path: str | os.PathLike[str]) -> Schema:
    """Read and validate a schema file. path may also name a shipped schema, such as "visits"."""
    file = read_toml_file(find_file(path, SCHEMA_DIRECTORY), _SchemaFile, "schema")
    with prefix_errors(str(path)):
        if bool(file.table) == bool(file.name) or bool(file.name) != bool(file.tables):
            raise InvalidRequestError(
                "a schema has either `table` and [columns], or `name` and [tables.NAME.columns]"
            )
        tables = []
        for name, content in file.tables.items():
            _validate_name("table", name)
            with prefix_errors(f"table {name}", msgspec.ValidationError):
                declaration = msgspec.convert(content, _TableDeclaration)
                tables.append(_parse_table(name, file.privacy_unit, declaration))
        schema = _parse_table(file.table or file.name, file.privacy_unit, file)
        schema = msgspec.structs.replace(
            schema, tables=tuple(tables), compares_identifiers=file.compares_identifiers
        )
        validate_schema(schema)
    return schema


def _parse_table(name: str, privacy_unit: str, declaration: _TableDeclaration) -> Schema:
    return Schema(
        table=name,
        privacy_unit=privacy_unit,
        columns=tuple(_parse_column(*item) for item in declaration.columns.items()),
        order_column=declaration.order_column,
        indexes=declaration.indexes,
        one_row_per_patient=declaration.one_row_per_patient,
        patient_row_limit=declaration.patient_row_limit,
        tie_order=declaration.tie_order,
        optional=declaration.optional,
    )


@functools.cache
def validate_schema(schema: Schema) -> None:
    """Raise InvalidRequestError unless schema, which may come from the network, is consistent."""
    _validate_name("dataset" if schema.tables else "table", schema.name)
    if all(table.optional for table in schema.list_tables()):
        raise InvalidRequestError("a schema needs at least one table that is not optional")
    if not schema.tables:
        _validate_table(schema)
        return
    if schema != Schema(
        schema.name,
        schema.privacy_unit,
        (),
        tables=schema.tables,
        compares_identifiers=schema.compares_identifiers,
        declared_schema=schema.declared_schema,
    ):
        raise InvalidRequestError("with [tables], the keys of a table belong under [tables.NAME]")
    if not len(schema.tables) == len({table.table for table in schema.tables}) <= MAX_TABLE_COUNT:
        raise InvalidRequestError(f"a schema has at most {MAX_TABLE_COUNT} distinct tables")
    for table in schema.tables:
        _validate_name("table", table.table)
        with prefix_errors(f"table {table.table}"):
            if table.tables or table.privacy_unit != schema.privacy_unit:
                raise InvalidRequestError("it has tables or a privacy_unit of its own")
            _validate_table(table)


def _validate_table(schema: Schema) -> None:
    if len(schema.columns) > MAX_COLUMN_COUNT or len(schema.indexes) > MAX_INDEX_COUNT:
        raise InvalidRequestError(
            f"a table has at most {MAX_COLUMN_COUNT} columns and {MAX_INDEX_COUNT} indexes"
        )
    max_row_count = 1 if schema.one_row_per_patient else MAX_PATIENT_ROW_COUNT
    if schema.patient_row_limit is not None and not 1 <= schema.patient_row_limit <= max_row_count:
        raise InvalidRequestError(
            f"patient_row_limit is {quote_value(schema.patient_row_limit)}; expected 1 to "
            f"{MAX_PATIENT_ROW_COUNT:,}, or 1 with one_row_per_patient"
        )
    for column in schema.columns:
        for name in (column.name, *column.import_rules.aliases):
            _validate_name("column", name)
        for find_problem in (_find_type_problem, _find_text_problem, _find_pattern_problem):
            if problem := find_problem(column):
                raise InvalidRequestError(f"column {column.name}: {problem}")
    if len({column.name for column in schema.columns}) < len(schema.columns):
        raise InvalidRequestError("two columns have the same name")
    unit = schema.get_column(schema.privacy_unit)
    if unit.type != "identifier" or unit.nullable:
        raise InvalidRequestError(f"privacy_unit {unit.name} must be a non-nullable identifier")
    if schema.order_column and schema.get_column(schema.order_column).type not in _RANGE_TYPES:
        raise InvalidRequestError("order_column must be an integer, decimal or date column")
    with prefix_errors("tie_order"):
        for name in schema.tie_order:
            schema.get_column(name)
    for index in schema.indexes:
        value_type = {"text": str, "integer": int}.get(schema.get_column(index.column).type)
        if value_type is None or (index.prefix_length and value_type is int):
            raise InvalidRequestError(
                f"the index on {index.column} needs a text column, or an integer column and no "
                "prefix_length"
            )
        if not all(isinstance(value, value_type) for value in index.values):
            raise InvalidRequestError(f"the index on {index.column} has values of another type")
        if not 0 <= index.prefix_length <= MAX_TEXT_BYTES:
            raise InvalidRequestError(f"prefix_length must be from 0 to {MAX_TEXT_BYTES}")
        for name in index.columns or ():
            schema.get_column(name)
    if len({index.column for index in schema.indexes}) < len(schema.indexes):
        raise InvalidRequestError("two indexes have the same column")


def _validate_name(kind: str, name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise InvalidRequestError(
            f"{kind} name {quote_value(name)} must be a lowercase letter followed by at most 62 "
            "lowercase letters, digits and underscores"
        )


def _find_type_problem(column: Column) -> str | None:
    if column.belongs_to_patient and column.type != "identifier":
        return "only an identifier has belongs_to_patient"
    if column.type == "decimal":
        if not (0 < column.precision <= MAX_PRECISION and 0 <= column.scale <= column.precision):
            return f"precision must be from 1 to {MAX_PRECISION}, and at least the scale"
        if column.scale > MAX_SCALE:
            return f"scale must be at most {MAX_SCALE}"
    elif column.precision or column.scale:
        return "only a decimal has a precision and a scale"
    if column.type not in _RANGE_TYPES:
        expected_range = (0, int(column.type == "boolean"))
        return None if (column.minimum, column.maximum) == expected_range else "invalid range"
    if column.minimum > column.maximum:
        return "min is greater than max"
    highest = 10 ** (column.precision or MAX_PRECISION) - 1
    lowest = -highest
    if column.type == "date":
        lowest, highest = MIN_DATE, MAX_DATE
    if column.minimum < lowest or column.maximum > highest:
        return f"min and max do not fit the type {column.get_type_name()}"
    return None


def _find_text_problem(column: Column) -> str | None:
    if not is_printable(column.description) or len(column.description) > MAX_TEXT_BYTES:
        return f"description must be at most {MAX_TEXT_BYTES} printable characters"
    if column.values and column.type != "text":
        return "only a text column has values"
    for key, items in (("values", column.values), ("examples", column.examples)):
        if len(items) > MAX_VALUE_COUNT or len(set(items)) < len(items):
            return f"{key} must be distinct, and at most {MAX_VALUE_COUNT}"
        for item in items:
            if isinstance(item, int):
                if column.type != "integer" or not column.minimum <= item <= column.maximum:
                    return f"{quote_value(item)} in {key} is not a value of the column"
            elif column.type != "text":
                return f"{quote_value(item)} in {key} is not a value of the column"
            elif not _is_plain_text(item):
                return (
                    f"{quote_value(item)} in {key} must be printable, have 1 to {MAX_TEXT_BYTES} "
                    "bytes, and neither start nor end with a space"
                )
    return None


def _find_pattern_problem(column: Column) -> str | None:
    if not column.pattern:
        return (
            "allows_other_text needs a pattern" if column.import_rules.allows_other_text else None
        )
    if column.type != "text" or column.values:
        return "only a text column without values has a pattern"
    if not _is_plain_text(column.pattern):
        return f"pattern must be at most {MAX_TEXT_BYTES} printable characters"
    try:
        re.compile(column.pattern)
    except (re.error, OverflowError) as error:
        return f"pattern is not a regular expression: {error}"
    return None


def _is_plain_text(text: str) -> bool:
    return is_printable(text) and text == text.strip() and 0 < len(text.encode()) <= MAX_TEXT_BYTES


def _parse_column(name: str, table: object) -> Column:
    _validate_name("column", name)
    if name in _RESERVED_NAMES:
        raise InvalidRequestError(
            f"column name {name} is reserved; choose another, and list this one in aliases"
        )
    try:
        declaration = msgspec.convert(table, _ColumnDeclaration)
        fields = msgspec.structs.asdict(declaration)
        del fields["min"], fields["max"]
        rules = ImportRules(*map(fields.pop, ImportRules.__struct_fields__))
        if rules != _DEFAULT_IMPORT_RULES:
            fields["import_rules"] = rules
        column = Column(name=name, **fields | _parse_type(declaration.type))
        if column.type in _RANGE_TYPES:
            minimum = _encode_bound(column, "min", declaration.min)
            maximum = _encode_bound(column, "max", declaration.max)
        elif declaration.min is None and declaration.max is None:
            minimum, maximum = 0, int(column.type == "boolean")
        else:
            raise ValueError(f"type {column.type} has no min or max")
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidRequestError(f"column {name}: {error}") from None
    return msgspec.structs.replace(column, minimum=minimum, maximum=maximum)


def _parse_type(type_name: str) -> dict[str, Any]:
    normalized_name = type_name.strip().lower()
    if normalized_name in _SIMPLE_TYPES:
        return {"type": normalized_name}
    if match := _DECIMAL_PATTERN.fullmatch(normalized_name):
        return {"type": "decimal", "precision": int(match[1]), "scale": int(match[2])}
    raise ValueError(
        f"type {quote_value(type_name)} is not one of {', '.join(_SIMPLE_TYPES)} or decimal(P,S)"
    )


def _encode_bound(column: Column, key: str, bound: object) -> int:
    if bound is None:
        raise ValueError(f"{key} is required, since the public domain cannot come from the data")
    try:
        if column.type == "date":
            return (msgspec.convert(bound, datetime.date) - EPOCH).days
        number = msgspec.convert(bound, Decimal)
        if number.is_finite() and abs(number) < 10**MAX_PRECISION:
            stored_value = int(number.scaleb(column.scale))
            if column.decode_value(stored_value) == number:
                return stored_value
    except (ArithmeticError, msgspec.ValidationError):
        pass
    raise ValueError(f"{key} is not a value of type {column.get_type_name()}")
