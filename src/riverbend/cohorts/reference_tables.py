"""Replaces the vocabulary tables in a request's SQL by the rows that it can need.

Hospitals hold no vocabulary, and might hold different releases. So the client evaluates each
subquery that reads only the vocabulary, and restricts each table that is joined with other rows.
"""

import datetime
import warnings
from collections.abc import Iterator, Sequence
from decimal import Decimal
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace
from sqlglot import exp
from sqlglot.dialects.duckdb import DuckDB
from sqlglot.tokenizer_core import TokenType

from riverbend.cohorts.conversion import UnknownConceptWarning
from riverbend.cohorts.table_filters import PublicSources, format_table_filter
from riverbend.cohorts.vocabulary import MISSING_VOCABULARY_ADVICE, TABLE_NAMES, Vocabulary
from riverbend.model.schema import Schema
from riverbend.model.statistic import MAX_CODE_COUNT, Statistic
from riverbend.query import limits
from riverbend.query.refusals import RefusalError, format_node
from riverbend.query.syntax.parsing import list_names, parse_sql


def embed_vocabulary_rows(
    statistic: Statistic, schema: Schema, vocabulary: Vocabulary | None
) -> Statistic:
    """Return a statistic with the same result, which reads no table of the vocabulary."""
    limits.raise_recursion_limit()
    root = parse_sql(statistic.sql)
    other_names = [table.table for table in schema.list_tables()]
    other_names += map(str.lower, (*(statistic.cohorts or ()), *(statistic.code_lists or ())))
    sources = PublicSources(root, set(TABLE_NAMES).difference(other_names), vocabulary)
    if not (tables := sources.list_tables(root)):
        return statistic
    if vocabulary is None:
        raise RefusalError(f"this table needs a vocabulary; {MISSING_VOCABULARY_ADVICE}", tables[0])
    embedding, sql = _Embedding(statistic, root, sources, other_names), statistic.sql
    for start, end, text in sorted(embedding.list_edits(root), reverse=True):
        # The line breaks stay, so that a refusal names a line of the author's file.
        sql = sql[:start] + text + "\n" * sql.count("\n", start, end) + sql[end:]
    code_lists, cohorts = dict(sorted(embedding.lists.items())), sorted(embedding.tables.items())
    return replace(
        statistic, sql=sql, code_lists=code_lists or UNSET, cohorts=dict(cohorts) or UNSET
    )


class _Embedding:
    """Collects the code lists and constant tables that replace the vocabulary."""

    def __init__(
        self, statistic: Statistic, root: exp.Expr, sources: PublicSources, table_names: list[str]
    ) -> None:
        self.lists = dict(statistic.code_lists or {})
        self.tables = dict(statistic.cohorts or {})
        self._statistic = statistic
        self._sources = sources
        self._used_names = list_names([root], exp.Identifier) | list_names([root], exp.Placeholder)
        self._declared_names = {name.lower() for name in (*table_names, *statistic.parameters)}

    def list_edits(self, node: exp.Expr) -> Iterator[tuple[int, int, str]]:
        """Yield the start, end and replacement of each part of node that reads the vocabulary."""
        if isinstance(node, exp.Table) and self._sources.is_vocabulary_table(node):
            name = self._add_table(node.name.lower(), self._format_needed_rows(node), node)
            alias = "" if node.alias else f" AS {node.name}"
            yield node.this.meta["start"], node.this.meta["end"] + 1, name + alias
        elif self._sources.is_public_query(node) and (span := self._find_span(node)):
            sql = self._sources.add_ctes(self._statistic.sql[slice(*span)], node)
            table = node.parent
            if isinstance(table, exp.Subquery) and isinstance(table.parent, exp.From | exp.Join):
                sql = self._format_needed_rows(table)
            name = self._add_list(sql, node) or self._add_table("concepts", sql, node)
            yield *span, f"SELECT * FROM {name}"
        else:
            for child in node.iter_expressions():
                yield from self.list_edits(child)

    def _find_span(self, query: exp.Expr) -> tuple[int, int] | None:
        """Return the offsets of query in the SQL, if parentheses enclose exactly it."""
        sql, starts = self._statistic.sql, []
        offset = min(item.meta["start"] for item in query.walk() if "start" in item.meta)
        for token in DuckDB().tokenize(sql):
            if token.token_type == TokenType.L_PAREN:
                starts.append(token.end + 1)
            elif token.token_type == TokenType.R_PAREN:
                start = starts.pop()
                if start <= offset < token.start and _is_text_of(sql[start : token.start], query):
                    return start, token.start
        return None

    def _format_needed_rows(self, table: exp.Expr) -> str:
        names = list(self._sources.describe_source(table) or ())
        select = table.parent_select
        joins = select.args.get("joins") or () if select else ()
        if select and not select.is_star and not table.alias_column_names:
            is_natural = any(join.method for join in joins)
            names = [name for name in names if name in self._used_names or is_natural] or names[:1]
        columns = ", ".join(f'"{name}"' for name in names)
        condition = format_table_filter(table, self._sources, self._statistic)
        sql = f"SELECT {columns} FROM {table.sql('duckdb')} WHERE {condition}"
        return self._sources.add_ctes(sql, table)

    def _create_name(self, stem: str) -> str:
        number = 1
        while (name := f"{stem}_{number}") in self._used_names | self._declared_names:
            number += 1
        self._used_names.add(name)
        return name

    def _add_list(self, sql: str, query: exp.Expr) -> str | None:
        """Add the rows of sql as a code list, if query follows IN and has codes and no NULL."""
        subquery = query.parent
        if not subquery or not isinstance(subquery.parent, exp.In) or subquery.arg_key != "query":
            return None
        rows = self._query_rows(f"SELECT DISTINCT * FROM ({sql}\n)", query, MAX_CODE_COUNT)
        if not rows or not all(len(row) == 1 and type(row[0]) in (int, str) for row in rows):
            return None
        self.lists[name := self._create_name("concepts")] = tuple(sorted(row[0] for row in rows))
        return name

    def _add_table(self, stem: str, sql: str, node: exp.Expr) -> str:
        types = self._sources.describe_query(sql)
        rows = self._query_rows(sql, node, limits.MAX_CONSTANT_ROWS)
        if not rows:
            message = f"no row of the vocabulary meets the conditions on `{format_node(node)}`"
            warnings.warn(message, UnknownConceptWarning, stacklevel=1)
        lines = (
            _format_row(row, [kind for _, kind in types]) for row in rows or [(None,) * len(types)]
        )
        names = ", ".join(exp.to_identifier(name, quoted=True).sql("duckdb") for name, _ in types)
        text = "SELECT * FROM (VALUES\n  " + ",\n  ".join(lines) + f"\n) AS items({names})"
        self.tables[name := self._create_name(stem)] = text + ("" if rows else " WHERE FALSE")
        return name

    def _query_rows(self, sql: str, node: exp.Expr, max_row_count: int) -> list[tuple[Any, ...]]:
        rows = self._sources.query_rows(
            f"FROM (FROM ({sql}\n) LIMIT {max_row_count + 1}) ORDER BY ALL"
        )
        if len(rows) > max_row_count:
            raise RefusalError(
                f"it needs more than {max_row_count:,} rows of the vocabulary; restrict them in "
                "this SELECT with WHERE, or test them with IN (SELECT ...)",
                node,
            )
        return rows


def _is_text_of(sql: str, query: exp.Expr) -> bool:
    try:
        return bool(parse_sql(sql) == query)
    except RefusalError:
        return False


def _format_row(row: Sequence[object], type_names: Sequence[str]) -> str:
    items = []
    for value, type_name in zip(row, type_names, strict=True):
        literal = "NULL" if value is None else exp.Literal.string(value).sql("duckdb")
        if isinstance(value, int | Decimal):
            items.append(str(value))
        elif isinstance(value, datetime.date):
            items.append(f"DATE '{value:%Y-%m-%d}'")
        else:
            items.append(literal if isinstance(value, str) else f"{literal}::{type_name}")
    return f"({', '.join(items)})"
