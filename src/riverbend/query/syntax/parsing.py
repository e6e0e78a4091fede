"""Parses SQL with sqlglot, and refuses all syntax that is not on the allow-list."""

import typing
import unicodedata
from collections.abc import Iterable, Iterator

from sqlglot import exp
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.errors import ParseError, SqlglotError
from sqlglot.parsers.duckdb import DuckDBParser
from sqlglot.tokenizer_core import Token, TokenType

from riverbend.query import limits
from riverbend.query.refusals import RefusalError

# In the metadata of an operand of the unary +, for which sqlglot has no node.
_HAS_PLUS_SIGN = "has_plus_sign"
_COMPARISON_NODES = (exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE)
_MODIFIERS = "with_ order limit offset"
_BINARY_NODES = (
    *(exp.And, exp.Or, exp.Add, exp.Sub, exp.Mul, exp.IntDiv, exp.Pow, exp.Escape, exp.Filter),
    *(*_COMPARISON_NODES, exp.NullSafeEQ, exp.NullSafeNEQ),
    *(exp.RegexpLike, exp.RegexpFullMatch, exp.StartsWith, exp.Extract, exp.WithinGroup, exp.Slice),
)
_UNARY_NODES = (
    *(exp.Not, exp.Neg, exp.Paren, exp.Exists, exp.Any, exp.All, exp.Boolean, exp.Placeholder),
    *(exp.From, exp.Where, exp.Having, exp.Qualify, exp.Var, exp.IgnoreNulls, exp.RespectNulls),
    *(exp.DataTypeParam, exp.PositionalColumn),
)
# Each allowed node class, and the arguments that it may have.
_ALLOWED_ARGUMENTS: dict[type, str] = {
    **dict.fromkeys(_BINARY_NODES, "this expression"),
    **dict.fromkeys(_UNARY_NODES, "this"),
    **dict.fromkeys((exp.Like, exp.ILike, exp.Is), "this expression negate"),
    **dict.fromkeys((exp.Div, exp.Mod, exp.DPipe), "this expression safe"),
    **dict.fromkeys((exp.Cast, exp.TryCast), "this to safe"),
    **dict.fromkeys((exp.Anonymous, exp.Order), "this expressions"),
    **dict.fromkeys((exp.Tuple, exp.Array, exp.With), "expressions"),
    **dict.fromkeys((exp.Rollup, exp.Cube, exp.GroupingSets), "expressions"),
    **dict.fromkeys((exp.Values, exp.Unnest), "expressions alias"),
    **dict.fromkeys((exp.Alias, exp.Lateral, exp.Table), "this alias"),
    **dict.fromkeys(
        (exp.Union, exp.Intersect, exp.Except), f"this expression distinct by_name {_MODIFIERS}"
    ),
    exp.Select: f"expressions distinct from_ joins where group having windows qualify {_MODIFIERS}",
    exp.Subquery: f"this alias {_MODIFIERS}",
    exp.CTE: "this alias materialized",
    exp.TableAlias: "this columns",
    exp.Join: "this on using side kind method",
    exp.Group: "expressions all",
    exp.Distinct: "expressions on",
    exp.Ordered: "this desc nulls_first",
    exp.Limit: "expression",
    exp.Offset: "expression",
    exp.Fetch: "direction count limit_options",
    exp.LimitOptions: "rows",
    exp.Window: "this partition_by order spec alias over",
    exp.WindowSpec: "kind start start_side end end_side",
    exp.Star: "except_ replace",
    exp.Column: "this table",
    exp.Identifier: "this quoted",
    exp.Literal: "this is_string",
    exp.Null: "",
    exp.Interval: "this unit",
    exp.DataType: "this expressions",
    exp.Between: "this low high",
    exp.In: "this expressions query field unnest",
    exp.Case: "this ifs default",
    exp.If: "this true false",
    exp.Bracket: "this expressions source_offset",
    exp.Substring: "this start length",
    exp.Trim: "this expression position",
    exp.StrPosition: "this substr",
}

CLOCK_ADVICE = "the result would depend on when it runs; pass the date as a parameter, like $today"
_SAMPLE_ADVICE = "a sample depends on other patients' rows; filter with WHERE instead"
_ADVICE: dict[type | str, str] = {
    **dict.fromkeys((exp.CurrentDate, exp.CurrentTimestamp, exp.CurrentTime), CLOCK_ADVICE),
    **dict.fromkeys((exp.TableSample, "sample"), _SAMPLE_ADVICE),
    **dict.fromkeys((exp.Pivot, "pivots"), "write one aggregate with FILTER for each column"),
    **dict.fromkeys(("db", "catalog"), "name the table without a schema or a database"),
    exp.Dot: "write a function call as function(argument), and a column as table.column",
    exp.Glob: "use LIKE or regexp_matches",
    "nested": "remove the cast; a list takes its type from its items",
    "recursive": "a recursive CTE has no bound on its work; use a window function",
    "exclude": "end the frame at 1 PRECEDING, or subtract the current row",
    "joins": "remove the parentheses around the join, or move it into a CTE",
}


class _Parser(DuckDBParser):
    """Keeps each function call under its DuckDB name, and limits backtracking."""

    FUNCTIONS: typing.ClassVar = {}
    EXTRACT_FUNCTIONS: typing.ClassVar = {}
    FUNCTION_PARSERS: typing.ClassVar = {
        name: DuckDBParser.FUNCTION_PARSERS[name]
        for name in ("CAST", "TRY_CAST", "EXTRACT", "SUBSTRING", "TRIM", "POSITION")
    }
    UNARY_PARSERS: typing.ClassVar = {
        **DuckDBParser.UNARY_PARSERS,
        TokenType.PLUS: lambda self: self._parse_plus_operand(),
    }
    step_count = 0

    def _advance(self, times: int = 1) -> None:
        self.step_count += 1
        if self.step_count > limits.MAX_PARSER_STEPS:
            raise RefusalError("it is too complex to parse; move nested parts into CTEs")
        super()._advance(times)

    def _parse_in(self, this: exp.Expr | None, alias: bool = False) -> exp.In:
        """Record whether a list follows IN, since sqlglot reads [1, 2] like (1, 2)."""
        has_list = self._curr is not None and self._curr.token_type == TokenType.L_BRACKET
        node = super()._parse_in(this, alias)
        node.meta["has_list"] = has_list
        return node

    def _parse_plus_operand(self) -> exp.Expr | None:
        if node := self._parse_unary():
            node.meta[_HAS_PLUS_SIGN] = True
        return node

    def _parse_cube_or_rollup(self, with_prefix: bool = False) -> exp.Cube | exp.Rollup | None:
        """Read any expression as a key. sqlglot stops at a comparison."""
        if with_prefix or not self._match_set((TokenType.CUBE, TokenType.ROLLUP)):
            return super()._parse_cube_or_rollup(with_prefix)
        kind = exp.Cube if self._prev.token_type == TokenType.CUBE else exp.Rollup
        return kind(expressions=self._parse_wrapped_csv(self._parse_disjunction))

    def _parse_grouping_set(self) -> exp.Expr | None:
        subtotals = self._parse_grouping_sets() or self._parse_cube_or_rollup()
        return subtotals or self._parse_disjunction()

    def _warn_unsupported(self) -> None:
        """Write no log record; the allow-list refuses the statement."""


def parse_sql(sql: str) -> exp.Expr:
    """Return the one statement or expression in `sql`, which uses allowed syntax only."""
    dialect = DuckDB()
    try:
        tokens = dialect.tokenize(sql)
        _check_tokens(tokens)
        for token in tokens:
            if token.token_type == TokenType.STRING:
                # Import stores every text in this form.
                token.text = unicodedata.normalize("NFC", token.text)
        parsed = _Parser(dialect=dialect).parse(tokens, sql)
    except ParseError as error:
        raise RefusalError(_describe_parse_error(error)) from None
    except RecursionError:
        raise RefusalError("it is nested too deeply; move nested parts into CTEs") from None
    except (SqlglotError, ValueError, LookupError, AttributeError, TypeError, AssertionError):
        raise RefusalError("it cannot be parsed; check its quotes and comments") from None
    statements = [item for item in parsed if item and not isinstance(item, exp.Semicolon)]
    if len(statements) != 1:
        raise RefusalError(f"it has {len(statements)} statements; write exactly one SELECT")
    _check_depth(statements[0])
    for select in list(statements[0].find_all(exp.Select)):
        _hoist_joins(select)
    for node in statements[0].walk():
        _check_node(node)
        _check_operands(node)
    return statements[0]


def _describe_parse_error(error: ParseError) -> str:
    if not error.errors:
        return "it has a syntax error"
    detail = error.errors[0]
    text = " ".join(f"{detail['start_context'][-40:]}{detail['highlight'][:40]}".split())
    return f"syntax error on line {detail['line']}, at the end of `{text}`"


def _check_tokens(tokens: list[Token]) -> None:
    if len(tokens) > limits.MAX_TOKENS:
        raise RefusalError(
            f"it has {len(tokens)} tokens, over the limit of {limits.MAX_TOKENS}; "
            "move long lists to [code_lists]"
        )
    depth = 0
    for token in tokens:
        depth += token.token_type in (TokenType.L_PAREN, TokenType.L_BRACKET, TokenType.CASE)
        depth -= token.token_type in (TokenType.R_PAREN, TokenType.R_BRACKET, TokenType.END)
        if depth > limits.MAX_NESTING:
            raise RefusalError(
                f"line {token.line} is nested more than {limits.MAX_NESTING} levels deep; "
                "move nested parts into CTEs"
            )


def _check_depth(root: exp.Expr) -> None:
    stack = [(root, 1)]
    while stack:
        node, depth = stack.pop()
        if depth > limits.MAX_DEPTH:
            raise RefusalError(
                f"it has a chain of more than {limits.MAX_DEPTH} operators; split it across CTEs"
            )
        for child in node.iter_expressions():
            is_chained = isinstance(node, exp.Connector) and type(child) is type(node)
            stack.append((child, depth + (not is_chained)))


def _hoist_joins(select: exp.Select) -> None:
    """Move to `select` the joins that sqlglot puts on its first table.

    It does so when FROM comes before SELECT, and when the first join is in parentheses.
    """
    while source := select.args.get("from_"):
        table = source.this
        if table.args.get("joins"):
            select.set("joins", [*table.args.pop("joins"), *(select.args.get("joins") or ())])
        is_bare = isinstance(table, exp.Subquery) and not table.alias
        inner = table.this if is_bare else None
        has_joins = isinstance(inner, exp.Subquery) and inner.args.get("joins")
        if not isinstance(inner, exp.Table) and not has_joins:
            return
        source.set("this", table.this)


def _check_node(node: exp.Expr) -> None:
    allowed = _ALLOWED_ARGUMENTS.get(type(node))
    if allowed is None:
        default = "this syntax is not supported; docs/sql.md lists what is"
        advice = "write one SELECT statement" if node.parent is None else default
        raise RefusalError(_ADVICE.get(type(node), advice), node)
    for name, value in node.args.items():
        if value and name not in allowed.split():
            advice = _ADVICE.get(
                name, f"{name.strip('_').upper()} is not supported here; remove it"
            )
            raise RefusalError(advice, value if name == "sample" else node)


def _check_operands(node: exp.Expr) -> None:
    """Refuse a test whose meaning differs between SQL dialects, or from that of its notation."""
    if isinstance(node, _COMPARISON_NODES) and any(
        isinstance(operand, _COMPARISON_NODES) for operand in node.iter_expressions()
    ):
        raise RefusalError(
            "comparisons cannot be chained; join them with AND or OR, write BETWEEN for a range, "
            "or put the inner one in parentheses",
            node,
        )
    is_negated_like = isinstance(node, exp.Like | exp.ILike) and node.args.get("negate")
    if is_negated_like and isinstance(node.expression, exp.Any):
        raise RefusalError(
            "it would hold if any one pattern does not match; to exclude all patterns, write "
            "NOT (x LIKE ANY (...))",
            node,
        )


def unwrap_parentheses(node: exp.Expr) -> exp.Expr:
    """Return the expression inside any parentheses."""
    while isinstance(node, exp.Paren):
        node = node.this
    return node


def get_position(node: exp.Expr) -> int | None:
    """Return the position of the output column that a term of GROUP BY or ORDER BY names."""
    if not isinstance(node, exp.Literal) or not node.is_int:
        return None
    if node.meta.get(_HAS_PLUS_SIGN):
        raise RefusalError("with a + sign it is a constant, not a position; remove the sign", node)
    return int(node.name)


def get_row_items(node: exp.Expr) -> list[exp.Expr]:
    """Return the items of a row value such as (a, b), or `node` alone."""
    node = unwrap_parentheses(node)
    is_row = isinstance(node, exp.Tuple) or get_function_name(node) == "row"
    return list(node.expressions) if is_row else [node]


def get_function_name(node: exp.Expr) -> str:
    """Return the lowercase name of the function that `node` calls, or an empty string."""
    return node.name.lower() if isinstance(node, exp.Anonymous) else ""


def list_names(roots: Iterable[exp.Expr], node_type: type[exp.Expr]) -> set[str]:
    """Return the lowercase names of the nodes of `node_type` within `roots`."""
    return {node.name.lower() for root in roots for node in root.find_all(node_type)}


def walk_outside_subqueries(root: exp.Expr) -> Iterator[exp.Expr]:
    """Yield `root` and its descendants in text order, without entering a subquery."""
    return root.dfs(prune=lambda node: isinstance(node, exp.Query))


def remove_qualifiers(node: exp.Expr) -> exp.Expr:
    """Return a copy of `node` whose columns name no table."""
    return node.transform(
        lambda part: exp.column(part.this) if isinstance(part, exp.Column) else part
    )
