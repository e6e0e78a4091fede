"""Requires that DuckDB parses a query too. sqlglot also reads the syntax of other dialects."""

import itertools
import os
import re

from sqlglot.dialects.duckdb import DuckDB
from sqlglot.tokenizer_core import TokenType

from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import get_memory_database


def check_duckdb_grammar(sql: str) -> None:
    """Refuse `sql` unless it is DuckDB's syntax, apart from LIKE ANY.

    DuckDB's parser expands subtotals, so the binder must have applied its limits to `sql`.
    """
    import duckdb

    characters = list(sql)
    for previous, token in itertools.pairwise(DuckDB().tokenize(sql)):
        is_like = previous.token_type in (TokenType.LIKE, TokenType.ILIKE)
        if is_like and token.token_type == TokenType.ANY:
            # The quantifier becomes the name of a function.
            characters[token.start] = "_"
    try:
        with get_memory_database(os.getpid()).cursor() as cursor:
            cursor.extract_statements("".join(characters))
    except duckdb.Error as error:
        detail = " ".join(str(error).removeprefix("Parser Error: ").replace("^", "").split())
        detail = re.sub(r"(?i)(LIKE )_(NY)\b", r"\1A\2", detail)
        if re.match(r'syntax error at or near "\w+"', detail):
            detail += "; an alias that is a keyword, such as days, needs AS before it"
        raise RefusalError(f"it is not valid in DuckDB's dialect: {detail}") from None
