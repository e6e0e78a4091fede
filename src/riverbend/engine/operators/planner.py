"""Turns a plan's relations into operators for one run's parameters."""

from functools import partial
from operator import attrgetter, itemgetter

from riverbend.engine.operators.base import Operator, Shared
from riverbend.engine.operators.constants import bind_constant_join
from riverbend.engine.operators.groups import bind_group
from riverbend.engine.operators.joins import bind_join
from riverbend.engine.operators.scans import Scan
from riverbend.engine.operators.storage import Storage
from riverbend.engine.operators.unions import Union
from riverbend.engine.operators.windows import Window
from riverbend.engine.scalars.binder import Binder
from riverbend.engine.scalars.tables import Term
from riverbend.model import relations
from riverbend.model.expressions import Parameter, walk_expression
from riverbend.query.rewriting import list_expressions


def bind_relation(binder: Binder, storage: Storage, relation: relations.Relation) -> Operator:
    """Return the operator of relation, and define its columns in binder."""
    if isinstance(relation, relations.Scan | relations.Project):
        return _bind_operator(binder, storage, relation)
    parameters = _list_parameters(binder, relation)
    if parameters and len({item.name for item in parameters}) == len(binder.parameters):
        # No other run of the batch has all the same values.
        return _bind_operator(binder, storage, relation)
    columns = relations.get_columns(relation)
    tables = storage.tables or [storage]

    def bind_shared() -> tuple[Operator, list[Term], list[set[tuple[str, object]]]]:
        earlier_partitions = [table.selected_partitions for table in tables]
        for table in tables:
            table.selected_partitions = set()
        try:
            operator = Shared(_bind_operator(binder, storage, relation))
            partitions = [table.selected_partitions for table in tables]
        finally:
            for table, earlier in zip(tables, earlier_partitions, strict=True):
                table.selected_partitions = earlier
        return operator, binder.bind_terms(columns), partitions

    operator, terms, partitions = binder.reuse_binding(
        (id(relation), "shared"), binder.bind_terms(parameters), bind_shared, itemgetter(1)
    )
    # A kept operator is not bound again, but its partitions count towards the block size.
    for table, selected in zip(tables, partitions, strict=True):
        table.selected_partitions |= selected
    for column, term in zip(columns, terms, strict=True):
        binder.define_column(column, term)
    return operator


def _list_parameters(binder: Binder, relation: relations.Relation) -> list[Parameter]:
    """Return the parameters that relation or its inputs read."""

    def find_parameters() -> list[Parameter]:
        nodes = [node for root in list_expressions(relation) for node in walk_expression(root)]
        for item in relations.get_inputs(relation):
            nodes += _list_parameters(binder, item)
        return list(
            dict.fromkeys(node for node in nodes if isinstance(node, Parameter) and not node.codes)
        )

    return binder.memoize((id(relation), "parameters"), (), find_parameters)


def _bind_operator(binder: Binder, storage: Storage, relation: relations.Relation) -> Operator:
    match relation:
        case relations.Scan():
            return _bind_scan(binder, storage, relation)
        case relations.Join():
            left = bind_relation(binder, storage, relation.left)
            if isinstance(relation.right, relations.Values):
                return bind_constant_join(binder, relation, relation.right, left)
            return bind_join(binder, relation, left, bind_relation(binder, storage, relation.right))
        case relations.UnionAll():
            branches = [bind_relation(binder, storage, item) for item in relation.inputs]
            return Union(binder, relation, branches)
        case relations.Values():
            raise ValueError("a patient-local plan has Values only as the right input of a join")
    source = bind_relation(binder, storage, relation.input)
    match relation:
        case relations.Filter():
            return source.add_filter([binder.bind_condition(relation.condition)])
        case relations.Group():
            return bind_group(binder, relation, source)
        case relations.Window():
            return Window(binder, relation, source)
    # A projection only names terms. Each is computed where it is read, after all filters.
    for definition in relation.definitions:
        binder.define_column(definition.output, binder.bind_term(definition.expression))
    return source


def _bind_scan(binder: Binder, storage: Storage, scan: relations.Scan) -> Operator:
    operator: Scan = binder.reuse_binding(
        id(scan), (), partial(_create_scan, storage, scan), attrgetter("columns")
    )
    for column, operand in zip(scan.columns, operator.columns, strict=True):
        binder.define_column(column, operand)
    return operator


def _create_scan(storage: Storage, scan: relations.Scan) -> Scan:
    if storage.tables:
        storage = storage.tables[scan.table_index]
    return Scan(storage, scan.table_index, storage.create_operands(scan.sources))
