"""Resolves the names of CTEs in a syntax tree, before it is bound."""

from collections.abc import Iterator

from sqlglot import exp


def list_visible_ctes(node: exp.Expr) -> Iterator[exp.CTE]:
    """Yield the CTEs that `node` can read, the one defined last first."""
    while (parent := node.parent) is not None:
        if isinstance(parent, exp.With):
            yield from reversed(parent.expressions[: node.index])
        elif (clause := parent.args.get("with_")) and clause is not node:
            yield from reversed(clause.expressions)
        node = parent


def find_cte(table: exp.Table) -> exp.CTE | None:
    """Return the CTE that `table` names, if any."""
    name = table.name.lower()
    return next((cte for cte in list_visible_ctes(table) if cte.alias.lower() == name), None)


def find_only_reference(select: exp.Expr) -> exp.Expr | None:
    """Return the one table in a FROM or JOIN that reads `select`, with the same column names."""
    source = select.parent
    tables: list[exp.Expr] = [source] if isinstance(source, exp.Subquery) else []
    if isinstance(source, exp.CTE) and not source.alias_column_names:
        tables = [item for item in select.root().find_all(exp.Table) if find_cte(item) is source]
    if len(tables) != 1 or any(map(tables[0].args.get, ("order", "limit", "offset"))):
        return None
    is_plain = (
        isinstance(tables[0].parent, exp.From | exp.Join) and not tables[0].alias_column_names
    )
    return tables[0] if is_plain else None
