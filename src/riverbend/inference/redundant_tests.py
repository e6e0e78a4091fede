"""Finds the filters and bins of a time that drop no patient within the datasets' schemas.

A result has no schema, so the author's client records them in the request.
"""

import collections
from collections.abc import Iterable

from sqlglot import exp

from riverbend.inference.case_coverage import is_exhaustive
from riverbend.inference.limited_keys import list_time_keys
from riverbend.inference.time_filters import TimeTrace, format_test
from riverbend.model.expressions import Expression, Operation, get_column_names
from riverbend.model.relations import Relation
from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.query.analysis.domains import Domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.binder.expressions import bind_expression
from riverbend.query.binder.scopes import QueryBlock
from riverbend.query.builders import is_operation, make_not
from riverbend.query.compiler import bind_statistic
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

# In the metadata of a node: its index in the syntax tree, which its copies keep.
_NODE_INDEX = "node_index"


def list_redundant_tests(
    statistic: Statistic, release: ReleaseSpec, schemas: Iterable[Schema]
) -> tuple[str, ...]:
    """Return the texts of those that TimeTrace would refuse, if all of schemas prove them."""
    root, suspects = parse_sql(statistic.sql), list[tuple[exp.Expr, bool]]()
    for table in () if statistic.model else release.aggregate_tables:
        counts = [item.name for item in table.measures if item.function in ("count", "sum")]
        for name in list_time_keys(table) if len(counts) > 1 else ():
            trace = TimeTrace(root, name)
            suspects += trace.list_time_filters(counts)
            suspects += ((node, False) for node in trace.null_terms)
    if not suspects:
        return ()
    for index, node in enumerate(root.walk()):
        node.meta[_NODE_INDEX] = index
    texts, unproven_texts = [format_test(*item) for item in suspects], set()
    for schema in set(schemas):
        try:
            facts = _SchemaFacts(statistic, root, schema)
            pairs = zip(texts, suspects, strict=True)
            unproven_texts |= {text for text, item in pairs if not facts.is_redundant(*item)}
        except InvalidRequestError:
            # The inference has a limit on its steps, which a valid request can pass only here.
            return ()
    return tuple(sorted(set(texts) - unproven_texts))


class _SchemaFacts:
    """The domains of a syntax tree's nodes, wherever the binder has met each."""

    def __init__(self, statistic: Statistic, root: exp.Expr, schema: Schema) -> None:
        self._bindings = collections.defaultdict[object, list[tuple[Expression, Relation]]](list)
        _, compilation, _ = bind_statistic(statistic, root.copy(), schema, bind=self._bind_node)
        self._inference: DomainInference = compilation.inference

    def _bind_node(self, block: QueryBlock, node: exp.Expr) -> Expression:
        expression = bind_expression(block, node)
        if _NODE_INDEX in node.meta:
            self._bindings[node.meta[_NODE_INDEX]].append((expression, block.relation))
        return expression

    def is_redundant(self, node: exp.Expr, is_negated: bool) -> bool:
        """Return whether a CASE covers every time, or a test drops no time but the earliest."""
        if isinstance(node, exp.Case):
            has_null = any(item.unnest() == exp.null() for item in node.find_all(exp.Null))
            return not has_null and is_exhaustive(node, self._infer_domain)
        bindings = self._bindings[node.meta[_NODE_INDEX]]
        is_negated ^= bool(node.args.get("negate"))
        has_lower_end = isinstance(node, exp.Between) and not node.args["low"].find(exp.Column)
        for test, relation in bindings if isinstance(node, exp.Predicate) else ():
            test = make_not(test) if is_negated else test
            if has_lower_end and is_operation(test, "and"):
                assert isinstance(test, Operation)
                test = test.arguments[-1]
            if not self._is_never_false(test, relation):
                return False
        return bool(bindings) and isinstance(node, exp.Predicate)

    def _is_never_false(self, test: Expression, relation: Relation) -> bool:
        if self._inference.infer_domain(test, relation).values == (True,):
            return True
        operands = test.arguments if isinstance(test, Operation) else ()
        domains = (
            self._inference.infer_domain(item, relation, make_not(test))
            for item in operands
            if get_column_names(item)
        )
        return any(domain.values == () or domain.low > domain.high for domain in domains)

    def _infer_domain(self, node: exp.Expr) -> Domain:
        """Return the range of a number in its natural unit, and whether it is whole."""
        bindings = self._bindings[node.meta.get(_NODE_INDEX)]
        if not bindings or any(item.type.kind not in ("integer", "double") for item, _ in bindings):
            return Domain()
        domains = [self._inference.infer_domain(*binding) for binding in bindings]
        is_integral = all(
            item.type.kind == "integer" or domain.is_integral
            for (item, _), domain in zip(bindings, domains, strict=True)
        )
        low, high = min(item.low for item in domains), max(item.high for item in domains)
        return Domain(low, high, is_integral=is_integral)
