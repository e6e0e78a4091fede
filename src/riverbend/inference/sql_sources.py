"""Resolves the columns and tables of a syntax tree without a schema, and splits its conditions."""

from collections.abc import Iterator

from sqlglot import exp

from riverbend.query.binder.aggregate_calls import AGGREGATE_NAMES
from riverbend.query.syntax.parsing import get_function_name, unwrap_parentheses


def resolve_column(column: exp.Expr, has_outer_joins: bool = False) -> list[exp.Expr]:
    """Return the definitions of column, and the stars that stand for it. A stored one has none."""
    if (select := column.parent_select) is None:
        return []
    name, table = column.name.lower(), column.text("table").lower()
    while table and (outer := select.parent_select) is not None:
        if any(source.alias_or_name.lower() == table for source in list_sources(select)):
            break
        # A correlated subquery reads the row of an enclosing SELECT.
        select = outer
    definitions = _search_sources(select, name, table, has_outer_joins)
    # An alias is visible only after its own definition.
    own = column.find_ancestor(exp.Alias)
    items = select.expressions[: own.index if own and own.parent is select else None]
    aliases = (item for item in items if item.alias.lower() == name)
    return definitions or [item.this for item in aliases if not table]


def find_star_source(column: exp.Column) -> exp.Expr | None:
    """Return the innermost SELECT whose star passes a stored column on to column, if any."""
    select: exp.Expr | None = column.parent_select
    table, source_select = column.table.lower(), None
    while select is not None:
        sources = (s for s in list_sources(select) if table in ("", s.alias_or_name.lower()))
        children = [child for source in sources for child, _ in list_selects(source)]
        stars = [child for child in children if child.is_star]
        select, table = stars[0] if len(stars) == 1 else None, ""
        source_select = select or source_select
    return source_select


def list_sources(select: exp.Expr, has_outer_joins: bool = True) -> list[exp.Expr]:
    """Return the tables and subqueries of select's FROM."""
    joins = select.args.get("joins") or () if has_outer_joins else list_inner_joins(select)
    return [clause.this for clause in (select.args.get("from_"), *joins) if clause]


def _search_sources(
    select: exp.Expr, name: str, table: str, has_outer_joins: bool
) -> list[exp.Expr]:
    return [
        definition
        for source in list_sources(select, has_outer_joins)
        if table in ("", source.alias_or_name.lower())
        for definition in _search_query(source, name, None, has_outer_joins)
    ]


def _search_query(
    query: exp.Expr | None, name: str, index: int | None, has_outer_joins: bool
) -> list[exp.Expr]:
    """Return the definitions of the column `name`, or of the one at index if it is given."""
    names = [item.lower() for item in query.alias_column_names] if query else []
    if index is None and name in names:
        index = names.index(name)
    if isinstance(query, exp.Table):
        return _search_query(find_cte(query), name, index, has_outer_joins)
    if isinstance(query, exp.Subquery | exp.CTE | exp.SetOperation):
        parts = query.this, query.args.get("expression")
        return [item for p in parts for item in _search_query(p, name, index, has_outer_joins)]
    if not isinstance(query, exp.Select):
        return []
    if index is not None and not query.is_star:
        return [item.unalias() for item in query.expressions[index : index + 1]]
    items = [item.unalias() for item in query.expressions if item.output_name.lower() == name]
    if items or not query.is_star:
        return items
    # The star stands for the column, so that the filters of its SELECT are examined.
    star = next(item for item in query.expressions if item.is_star)
    replaced = (star.this if isinstance(star, exp.Column) else star).args.get("replace") or ()
    if items := [item.this for item in replaced if item.alias.lower() == name]:
        return items
    definitions = _search_sources(query, name, "", has_outer_joins)
    return [star, *definitions] if definitions else []


def list_selects(query: exp.Expr | None, is_negated: bool = False) -> list[tuple[exp.Expr, bool]]:
    """Return the SELECTs that a source or subquery combines, and whether EXCEPT negates each."""
    if isinstance(query, exp.Table):
        return list_selects(find_cte(query), is_negated)
    if isinstance(query, exp.SetOperation):
        right = list_selects(query.expression, is_negated != isinstance(query, exp.Except))
        return list_selects(query.this, is_negated) + right
    if isinstance(query, exp.Subquery | exp.CTE | exp.Lateral):
        return list_selects(query.this, is_negated)
    return [(query, is_negated)] if isinstance(query, exp.Select) else []


def list_inner_joins(select: exp.Expr) -> list[exp.Join]:
    """Return the joins that can drop a row of their left side."""
    return [join for join in select.args.get("joins") or () if not join.side]


def list_row_tests(select: exp.Expr) -> list[tuple[exp.Expr, bool]]:
    """Return the conditions on select's rows, and whether an anti join negates each.

    A join of constants with USING stands for its own condition.
    """
    clauses = filter(None, map(select.args.get, ("where", "having", "qualify")))
    tests = [(clause.this, False) for clause in clauses]
    for join in list_inner_joins(select):
        if condition := join.args.get("on"):
            tests.append((condition, join.kind == "ANTI"))
        elif join.args.get("using") and is_constant_table(join.this):
            tests.append((join, False))
    return tests


def list_results(node: exp.Case | exp.If) -> list[exp.Expr]:
    """Return the expressions among which node chooses."""
    if isinstance(node, exp.Case):
        results = [*(item.args["true"] for item in node.args["ifs"]), node.args.get("default")]
    else:
        results = [node.args["true"], node.args.get("false")]
    return [item for item in results if item]


def split_test(test: exp.Expr, is_negated: bool) -> Iterator[tuple[exp.Expr, bool]]:
    """Yield the tests that the logic of `test` combines, and whether each is negated."""
    stack = [(test, is_negated)]
    while stack:
        node, is_negated = stack.pop()
        node = unwrap_parentheses(node)
        is_negated ^= isinstance(node, exp.Not) or bool(node.args.get("negate"))
        is_logic = isinstance(node, exp.And | exp.Or | exp.Not)
        if is_logic or get_function_name(node) in ("coalesce", "ifnull"):
            stack += ((item, is_negated) for item in node.iter_expressions())
        elif isinstance(node, exp.Is | exp.EQ) and isinstance(node.expression, exp.Boolean):
            stack.append((node.this, is_negated == node.expression.this))
        elif isinstance(node, exp.If) or (isinstance(node, exp.Case) and not node.this):
            stack += ((item, is_negated) for item in list_results(node))
            for branch in node.args.get("ifs") or [node]:
                result = branch.args["true"]
                values = [result.this] if isinstance(result, exp.Boolean) else [True, False]
                stack += ((branch.this, is_negated == value) for value in values)
        else:
            yield node, is_negated


def list_conjuncts(test: exp.Expr) -> list[exp.Expr]:
    """Return the operands of a chain of AND."""
    test = unwrap_parentheses(test)
    if not isinstance(test, exp.And):
        return [test]
    return [*list_conjuncts(test.this), *list_conjuncts(test.expression)]


def is_aggregate(node: exp.Expr) -> bool:
    """Return whether node computes one value from several rows."""
    return isinstance(node, exp.Filter | exp.Window) or get_function_name(node) in AGGREGATE_NAMES


def list_own_nodes(test: exp.Expr) -> list[exp.Expr]:
    """Return the nodes of test, without those inside its subqueries."""
    return list(test.walk(prune=lambda node: isinstance(node, exp.Query)))


def find_cte(table: exp.Table) -> exp.CTE | None:
    """Return the CTE that `table` names, if any."""
    node: exp.Expr = table
    while (parent := node.parent) is not None:
        clause = parent.args.get("with_")
        ctes = clause.expressions if clause and clause is not node else []
        for cte in parent.expressions[: node.index] if isinstance(parent, exp.With) else ctes:
            if cte.alias.lower() == table.name.lower():
                return cte if isinstance(cte, exp.CTE) else None
        node = parent
    return None


def is_constant_table(source: exp.Expr) -> bool:
    """Return whether source reads no table."""
    query = (find_cte(source) if isinstance(source, exp.Table) else None) or source
    return not any(isinstance(table.this, exp.Identifier) for table in query.find_all(exp.Table))


def has_constant_values(node: exp.Expr) -> bool:
    """Return whether node takes only values that the SQL or a parameter states, under any name."""
    if isinstance(node, exp.Column):
        if definitions := [item for item in resolve_column(node, True) if not item.is_star]:
            return all(map(has_constant_values, definitions))
        return any(
            node.table.lower() in ("", source.alias_or_name.lower())
            and is_constant_table(source)
            and node.name.lower() in _list_column_names(source)
            for source in (list_sources(node.parent_select) if node.parent_select else ())
        )
    if isinstance(node, exp.Query):
        return all(map(is_constant_table, node.find_all(exp.Table)))
    parts = list_results(node) if isinstance(node, exp.Case | exp.If) else node.iter_expressions()
    return not node.is_star and all(map(has_constant_values, parts))


def _list_column_names(source: exp.Expr) -> list[str]:
    cte = find_cte(source) if isinstance(source, exp.Table) else None
    return [name.lower() for item in (source, cte) if item for name in item.alias_column_names]
