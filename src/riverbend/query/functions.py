"""The functions that a Call may name, with their types and their definitions in DuckDB."""

from typing import NamedTuple

from riverbend.model.expressions import BOOLEAN, DATE, DOUBLE, INTEGER, TEXT, ValueType
from riverbend.model.schema import MAX_SCALE

# The most entries of a function's lookup table over one column (350 years of dates), and several.
MAX_TABLE_SIZE = 2**17
MAX_JOINT_TABLE_SIZE = 2**16
# The size that stands for the secret size of a stored dictionary.
NOMINAL_DICTIONARY_SIZE = 2**11
# The operators that can have a value although an argument is NULL.
NULL_SKIPPING_OPERATORS = ("and", "or", "is_null", "case", "coalesce", "least", "greatest")


class Signature(NamedTuple):
    """A function's types, and the DuckDB SQL that defines it.

    An argument at one of `public_indexes` must read no column. It is a pattern or a format: DuckDB
    compiles it once, and raises an error that TRY does not catch if it is invalid.
    """

    argument_types: tuple[ValueType, ...]
    result_type: ValueType
    template: str
    public_indexes: tuple[int, ...] = ()


SIGNATURES: dict[str, Signature] = {
    "upper": Signature((TEXT,), TEXT, "upper({0})"),
    "lower": Signature((TEXT,), TEXT, "lower({0})"),
    "reverse": Signature((TEXT,), TEXT, "reverse({0})"),
    "length": Signature((TEXT,), INTEGER, "length({0})"),
    "ascii": Signature((TEXT,), INTEGER, "ascii({0})::BIGINT"),
    # After one exception, TRY evaluates 2,048 rows singly. The casts keep a row from causing that.
    "left": Signature((TEXT, INTEGER), TEXT, "left({0}, TRY_CAST({1} AS INTEGER))"),
    "right": Signature((TEXT, INTEGER), TEXT, "right({0}, TRY_CAST({1} AS INTEGER))"),
    "substring": Signature(
        (TEXT, INTEGER, INTEGER),
        TEXT,
        "substring({0}, TRY_CAST({1} AS INTEGER), TRY_CAST({2} AS INTEGER))",
    ),
    "slice": Signature((TEXT, INTEGER, INTEGER), TEXT, "array_slice({0}, {1}, {2})"),
    "trim": Signature((TEXT, TEXT), TEXT, "trim({0}, {1})"),
    "ltrim": Signature((TEXT, TEXT), TEXT, "ltrim({0}, {1})"),
    "rtrim": Signature((TEXT, TEXT), TEXT, "rtrim({0}, {1})"),
    "lpad": Signature((TEXT, INTEGER, TEXT), TEXT, "lpad({0}, ({1})::INTEGER, {2})", (1,)),
    "rpad": Signature((TEXT, INTEGER, TEXT), TEXT, "rpad({0}, ({1})::INTEGER, {2})", (1,)),
    "concat": Signature((TEXT, TEXT), TEXT, "({0} || {1})"),
    "replace": Signature((TEXT, TEXT, TEXT), TEXT, "replace({0}, {1}, {2})"),
    "split_part": Signature((TEXT, TEXT, INTEGER), TEXT, "split_part({0}, {1}, {2})"),
    "strpos": Signature((TEXT, TEXT), INTEGER, "strpos({0}, {1})"),
    "contains": Signature((TEXT, TEXT), BOOLEAN, "contains({0}, {1})"),
    "starts_with": Signature((TEXT, TEXT), BOOLEAN, "starts_with({0}, {1})"),
    "ends_with": Signature((TEXT, TEXT), BOOLEAN, "suffix({0}, {1})"),
    "like_escape": Signature((TEXT, TEXT, TEXT), BOOLEAN, "like_escape({0}, {1}, {2})", (1, 2)),
    "ilike_escape": Signature((TEXT, TEXT, TEXT), BOOLEAN, "ilike_escape({0}, {1}, {2})", (1, 2)),
    "regexp_matches": Signature(
        (TEXT, TEXT, TEXT), BOOLEAN, "regexp_matches({0}, {1}, {2})", (1, 2)
    ),
    "regexp_full_match": Signature(
        (TEXT, TEXT, TEXT), BOOLEAN, "regexp_full_match({0}, {1}, {2})", (1, 2)
    ),
    "regexp_extract": Signature(
        (TEXT, TEXT, INTEGER), TEXT, "regexp_extract({0}, {1}, ({2})::INTEGER)", (1, 2)
    ),
    "regexp_replace": Signature(
        (TEXT, TEXT, TEXT, TEXT), TEXT, "regexp_replace({0}, {1}, {2}, {3})", (1, 2, 3)
    ),
    "make_date": Signature(
        (INTEGER, INTEGER, INTEGER),
        DATE,
        "list_transform([struct_pack(y := {0}, m := {1}, d := {2})], lambda _date: "
        "CASE WHEN _date.y BETWEEN 1 AND 9999 AND _date.m BETWEEN 1 AND 12 THEN "
        "CASE WHEN _date.d BETWEEN 1 AND day(last_day(make_date(_date.y, _date.m, 1))) THEN "
        "make_date(_date.y, _date.m, _date.d) END END)[1]",
    ),
    "last_day": Signature((DATE,), DATE, "last_day({0})"),
    "dayname": Signature((DATE,), TEXT, "dayname({0})"),
    "monthname": Signature((DATE,), TEXT, "monthname({0})"),
    "strftime": Signature((DATE, TEXT), TEXT, "strftime({0}, {1})", (1,)),
    "strptime": Signature((TEXT, TEXT), DATE, "try_strptime({0}, {1})::DATE", (1,)),
    "date_part": Signature((TEXT, DATE), INTEGER, "date_part({0}, {1})::BIGINT", (0,)),
    "date_trunc": Signature((TEXT, DATE), DATE, "date_trunc({0}, {1})::DATE", (0,)),
    "date_sub": Signature((TEXT, DATE, DATE), INTEGER, "date_sub({0}, {1}, {2})", (0,)),
    "boolean_to_text": Signature((BOOLEAN,), TEXT, "({0})::VARCHAR"),
    "integer_to_text": Signature((INTEGER,), TEXT, "({0})::VARCHAR"),
    # Adding zero turns -0.0 into 0.0. They are equal, so a group or a maximum may hold either.
    "double_to_text": Signature((DOUBLE,), TEXT, "({0} + 0e0)::VARCHAR"),
    "date_to_text": Signature((DATE,), TEXT, "({0})::VARCHAR"),
    # The arguments are a value and its number of decimal places.
    "decimal_to_text": Signature((DOUBLE, INTEGER), TEXT, "printf('%.' || {1} || 'f', {0})", (1,)),
    # TRY alone would take 10 microseconds for each text that is not a valid value.
    "text_to_boolean": Signature((TEXT,), BOOLEAN, "TRY_CAST({0} AS BOOLEAN)"),
    "text_to_integer": Signature((TEXT,), INTEGER, "TRY_CAST({0} AS BIGINT)"),
    "text_to_double": Signature((TEXT,), DOUBLE, "TRY_CAST({0} AS DOUBLE)"),
    # A decimal with that many places, as the number of units of its last one.
    **{
        f"text_to_units_{scale}": Signature(
            (TEXT,),
            INTEGER,
            f"(TRY_CAST({{0}} AS DECIMAL(18, {scale})) * {10**scale}::BIGINT)::BIGINT",
        )
        for scale in range(MAX_SCALE + 1)
    },
    "text_to_date": Signature((TEXT,), DATE, "TRY_CAST({0} AS DATE)"),
    "remainder": Signature((DOUBLE, DOUBLE), DOUBLE, "{0} % {1}"),
    "log10": Signature((DOUBLE,), DOUBLE, "log10({0})"),
    "log2": Signature((DOUBLE,), DOUBLE, "log2({0})"),
}
