"""Refuses a public text that DuckDB would reject or read differently."""

import re

from sqlglot import exp

from riverbend.model.expressions import (
    DATE,
    TEXT,
    Call,
    Constant,
    Expression,
    Parameter,
)
from riverbend.query import builders as build
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import get_function_name

FINITE_ADVICE = "all values must be finite; for an open end, write '9999-12-31' or 1e300"
_NON_FINITE_TEXTS = ("inf", "infinity", "nan")
_FRACTION_PATTERN = re.compile(r"\.[0-9_]*[1-9]|[0-9]e-", re.IGNORECASE)
_ARITHMETIC_NODES = (exp.Add, exp.Sub, exp.Mul, exp.Mod, exp.IntDiv, exp.Neg)
_NUMERIC_FUNCTIONS = (
    *("abs", "sign", "floor", "ceil", "ceiling", "round", "trunc", "mod"),
    *("sum", "avg", "median"),
)


def check_parsed_text(block: QueryBlock, node: exp.Expr, call: Call) -> None:
    """Refuse `call`, a part of `node`, if it parses a public text to NULL."""
    if not call.function.startswith(("text_to_", "strptime")):
        return
    inference, text = block.compilation.inference, call.arguments[0]
    values = inference.infer_domain(text, block.relation).values or ()
    if call.function in ("text_to_date", "text_to_double") and any(
        str(value).strip().lstrip("+-").lower() in _NON_FINITE_TEXTS for value in values
    ):
        raise RefusalError(FINITE_ADVICE)
    allows_null = isinstance(node, exp.TryCast) or get_function_name(node) == "try_strptime"
    if values and not allows_null and call.type == DATE:
        domain = inference.infer_domain(call, block.relation, build.make_is_present(text))
        if domain.values is not None and domain.is_nullable:
            raise RefusalError(
                "its text is not a valid date; write it as YYYY-MM-DD or in the given format, or "
                "use TRY_CAST or try_strptime to get NULL"
            )


def check_quoted_number(block: QueryBlock, node: exp.Expr, value: Expression) -> None:
    """Refuse `node`, bound as `value`, if it is a quoted fraction that arithmetic would round."""
    if value.type != TEXT or not isinstance(value, Constant | Parameter) or node.parent is None:
        return
    is_operand = isinstance(node.parent, _ARITHMETIC_NODES)
    if is_operand or get_function_name(node.parent) in _NUMERIC_FUNCTIONS:
        texts = block.compilation.inference.infer_domain(value, None).values or ()
        if any(_FRACTION_PATTERN.search(str(text)) for text in texts):
            raise RefusalError("it is text; write the number without quotes, or add a CAST")
