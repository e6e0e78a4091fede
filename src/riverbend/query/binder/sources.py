"""Binds the tables in FROM, and the list of output columns."""

import collections
from collections.abc import Collection
from dataclasses import replace

from sqlglot import exp

from riverbend.model.expressions import Constant, ValueType
from riverbend.model.relations import Definition, Project, Scan
from riverbend.model.schema import Column as SchemaColumn
from riverbend.model.schema import Schema
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.binder.constant_tables import (
    TABLE_FUNCTION_NAMES,
    bind_code_table,
    bind_constant_table,
)
from riverbend.query.binder.grouping import SelectItem
from riverbend.query.binder.scopes import BoundQuery, Compilation, Environment, Field, QueryBlock
from riverbend.query.refusals import RefusalError, format_node, locate_refusals
from riverbend.query.syntax.parsing import get_function_name

_MAX_COLUMNS = 1_000


def add_ctes(environment: Environment, query: exp.Expr) -> Environment:
    """Return `environment` with the CTEs of `query`. Each is bound wherever it is used."""
    clause = query.args.get("with_")
    names = collections.Counter(cte.alias.lower() for cte in (clause.expressions if clause else ()))
    for cte in clause.expressions if clause else ():
        if names[cte.alias.lower()] > 1:
            raise RefusalError(f"two CTEs are named {cte.alias}; rename one")
        definition = (cte, replace(environment, reads_outer_rows=False))
        environment = replace(environment, ctes={**environment.ctes, cte.alias.lower(): definition})
    return environment


def check_table_names(root: exp.Expr, schema: Schema, declared_names: Collection[str]) -> None:
    """Refuse a table that is not in the dataset, a CTE or a constant table, even an unused one."""
    names = {*_list_table_names(schema), *(cte.alias.lower() for cte in root.find_all(exp.CTE))}
    if shared_names := names.intersection(declared_names):
        raise RefusalError(
            f"the code list or cohort {min(shared_names)} has the name of a table or CTE; rename it"
        )
    names.update(declared_names)
    for table in root.find_all(exp.Table):
        is_named = isinstance(table.this, exp.Identifier) and table.name.lower() in names
        if not is_named and get_function_name(table.this) not in TABLE_FUNCTION_NAMES:
            raise RefusalError(_describe_tables(schema), table)


def _list_table_names(schema: Schema) -> list[str]:
    return [table.table for table in schema.list_tables()]


def _describe_tables(schema: Schema) -> str:
    tables = f"{'tables' if schema.tables else 'table'} {', '.join(_list_table_names(schema))}"
    return (
        f"a statistic can read only the {tables}, CTEs defined earlier, VALUES, unnest, "
        "range and generate_series, and no file or setting; write a code list with VALUES or IN"
    )


def bind_table(block: QueryBlock, node: exp.Expr) -> BoundQuery:
    """Return the table, CTE or subquery `node`, with its fields under its alias."""
    compilation = block.compilation
    environment = replace(block.environment, reads_outer_rows=False)
    with locate_refusals(node):
        compilation.count_source()
        if isinstance(node, exp.Subquery):
            query = compilation.binders.bind_query(node, environment)
        elif isinstance(node, exp.Values | exp.Unnest):
            query = bind_constant_table(QueryBlock(environment), node)
        elif not isinstance(node, exp.Table):
            raise RefusalError(_describe_tables(compilation.schema))
        elif get_function_name(node.this):
            query = bind_constant_table(QueryBlock(environment), node.this)
        elif node.name.lower() in environment.ctes:
            cte, cte_environment = environment.ctes[node.name.lower()]
            query = compilation.binders.bind_query(cte.this, cte_environment)
            query = replace(query, fields=apply_alias(query.fields, cte))
        elif codes := compilation.declarations.code_lists.get(node.name.lower()):
            query = bind_code_table(compilation, codes)
        elif node.name.lower() in (names := _list_table_names(compilation.schema)):
            query = _scan_table(compilation, names.index(node.name.lower()))
        else:
            raise RefusalError(_describe_tables(compilation.schema))
        if isinstance(node, exp.Unnest) or get_function_name(node.this):
            return name_function_table(query, node)
        return replace(query, fields=apply_alias(query.fields, node))


def name_function_table(query: BoundQuery, node: exp.Expr) -> BoundQuery:
    """Return the one-column table `query` under its alias, which can also name the column."""
    fields = apply_alias(query.fields, node)
    if node.alias.lower() not in ("", fields[0].name) and not node.alias_column_names:
        fields += (replace(fields[0], name=node.alias),)
    return replace(query, fields=fields)


def apply_alias(fields: tuple[Field, ...], node: exp.Expr) -> tuple[Field, ...]:
    """Return `fields` with the table name and the column names that `node` gives them."""
    names = node.alias_column_names
    if len(names) > len(fields):
        raise RefusalError(f"it names {len(names)} columns of a table that has {len(fields)}")
    default = node.name if isinstance(node, exp.Table) else f"unnamed {id(node)}"
    names += [item.name for item in fields[len(names) :]]
    qualifier = (node.alias or default).lower()
    return tuple(
        Field(name, item.expression, qualifier) for name, item in zip(names, fields, strict=True)
    )


def _scan_table(compilation: Compilation, table_index: int) -> BoundQuery:
    if compilation.scan_cells:
        return compilation.scan_cells(compilation)
    fields, columns, sources = [], [], []
    for stored in compilation.schema.list_tables()[table_index].columns:
        source = stored.name if stored.type == "identifier" else ""
        is_privacy_unit = stored.name == compilation.schema.privacy_unit
        value_type = ValueType(stored.type, stored.scale, source, is_privacy_unit)
        column = compilation.create_column(stored.name, value_type, is_stored=True)
        fields.append(Field(stored.name, column))
        if is_privacy_unit:
            patient = Definition(column, Constant(0, column.type))
        else:
            compilation.inference.scan_domains[column.name] = _get_schema_domain(stored)
            columns.append(column)
            sources.append(stored.name)
    scan = Scan(tuple(columns), tuple(sources), table_index)
    return BoundQuery(Project(scan, (patient,)), "patient", tuple(fields))


def _get_schema_domain(column: SchemaColumn) -> Domain:
    if column.values:
        return make_listed_domain(column.values, column.nullable)
    if column.type in ("text", "identifier"):
        return Domain(is_nullable=column.nullable)
    return Domain(column.minimum, column.maximum, is_nullable=column.nullable)


def list_select_items(block: QueryBlock, select: exp.Expr) -> list[SelectItem]:
    """Return the output columns of `select` with * expanded, and register their aliases."""
    items = []
    for node in select.expressions:
        star = node.this if isinstance(node, exp.Column) else node
        if isinstance(star, exp.Star):
            with locate_refusals(node):
                items += _expand_star(block, star, node.text("table").lower())
        elif isinstance(node, exp.Alias):
            items.append(SelectItem(node.alias, node.this, overrides_name=True))
            block.aliases[node.alias.lower()] = node.this
        else:
            name = node.name if isinstance(node, exp.Column) else format_node(node)
            items.append(SelectItem(name, node))
        if len(items) > _MAX_COLUMNS:
            raise RefusalError(f"a SELECT may have at most {_MAX_COLUMNS} columns; list fewer")
    if not items:
        raise RefusalError("SELECT needs at least one column")
    return items


def _expand_star(block: QueryBlock, star: exp.Star, qualifier: str) -> list[SelectItem]:
    excluded = star.args.get("except_") or ()
    replaced = {item.alias.lower(): item.this for item in star.args.get("replace") or ()}
    for name in (*(item.name for item in excluded), *replaced):
        if not any(item.name.lower() == name.lower() for item in block.fields):
            raise RefusalError(f"there is no column {name} to exclude or replace")
    items = []
    for index, item in enumerate(block.fields) if qualifier else _order_star_fields(block.fields):
        name = item.name.lower()
        is_excluded = any(
            node.name.lower() == name and node.text("table").lower() in ("", item.qualifier)
            for node in excluded
        )
        if not is_excluded and qualifier in ("", item.qualifier):
            position = exp.PositionalColumn(this=exp.Literal.number(index + 1))
            items.append(SelectItem(item.name, replaced.get(name, position)))
    if not items:
        raise RefusalError("it matches no column; check the table's name in FROM")
    return items


def _order_star_fields(fields: list[Field]) -> list[tuple[int, Field]]:
    """Return the fields of an unqualified *, with their indexes.

    After a right or full join, a column of USING stands in the position of the hidden left one.
    """
    first_indexes: dict[str, int] = {}
    for index, item in enumerate(fields):
        first_indexes.setdefault(item.name.lower(), index)
    fields_by_position = {
        first_indexes.pop(item.name.lower(), index): (index, item)
        for index, item in enumerate(fields)
        if not item.is_hidden
    }
    return [fields_by_position[position] for position in sorted(fields_by_position)]
