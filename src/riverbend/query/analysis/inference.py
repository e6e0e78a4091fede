"""Infers the domain of an expression over a relation's rows, narrowed by the filters below it."""

import functools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from riverbend.model.expressions import (
    BOOLEAN,
    DOUBLE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    ValueType,
    list_distinct_nodes,
    walk_expression,
)
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    WindowFunction,
    get_columns,
)
from riverbend.query import limits
from riverbend.query.analysis.domains import (
    Domain,
    derive_range,
    enumerate_results,
    make_listed_domain,
    may_leave_type_range,
    unite_domains,
)
from riverbend.query.builders import is_operation, make_is_true, make_not, split_connective
from riverbend.query.functions import NULL_SKIPPING_OPERATORS, SIGNATURES
from riverbend.query.refusals import RefusalError

_MIRRORED_COMPARISONS = {
    "equal": "equal",
    "not_equal": "not_equal",
    "less": "greater",
    "less_equal": "greater_equal",
    "greater": "less",
    "greater_equal": "less_equal",
}


@dataclass
class _RowFacts:
    """What is known about each row of a relation. Domains are computed only on demand."""

    sources: dict[str, Expression | Callable[[], Domain]]
    conditions: tuple[Expression, ...] = ()
    cache: dict[tuple[Expression, bool], Domain] = field(default_factory=dict)

    def assume(self, *conditions: Expression | None) -> "_RowFacts":
        parts = (part for item in conditions for part in split_connective("and", item))
        return _RowFacts(self.sources, (*self.conditions, *parts))


class DomainInference:
    """Infers domains from those of the scanned columns and of the parameters."""

    def __init__(self, parameter_domains: Mapping[str, Domain]) -> None:
        # The binder adds an entry for each column of a Scan that it creates.
        self.scan_domains: dict[str, Domain] = {}
        # Ranges that the arithmetic of an expression hides, such as that of a sum over a count.
        self.known_ranges: dict[Expression, Callable[[], tuple[float, float]]] = {}
        # Domains that need no inference, since the binder built the expression to have them.
        self.known_domains: dict[Expression, Domain] = {}
        self._parameter_domains = parameter_domains
        # A group's MAX and MIN of one argument, whose difference is never negative.
        self._ordered_pairs: set[tuple[Expression, ...]] = set()
        self._facts: dict[int, tuple[Relation, _RowFacts]] = {}
        self._list_nodes = functools.cache(lambda root: dict.fromkeys(list_distinct_nodes(root)))
        self._step_count = 0

    def infer_domain(
        self, expression: Expression, relation: Relation | None, condition: Expression | None = None
    ) -> Domain:
        """Return the domain of `expression` over the rows of `relation` that meet `condition`."""
        facts = _RowFacts({}) if relation is None else self._get_facts(relation)
        return self._infer(expression, facts if condition is None else facts.assume(condition))

    def infer_coarse_domain(self, expression: Expression, relation: Relation) -> Domain:
        """Return a superset of the domain from its operands' ranges, visiting each node once."""

        @functools.cache
        def infer_node(node: Expression) -> Domain:
            if not isinstance(node, Operation | Call):
                return self.infer_domain(node, relation)
            if is_operation(node, "case"):
                results = (*node.arguments[1::2], node.arguments[-1])
                return unite_domains(list(map(infer_node, results)), node.type)
            return self._derive_domain(node, list(map(infer_node, node.arguments)))

        return infer_node(expression)

    def _charge_steps(self, count: int) -> None:
        self._step_count += count
        if self._step_count > limits.MAX_INFERENCE_STEPS:
            raise RefusalError("it is too complex to analyze; split it into several requests")

    def _get_facts(self, relation: Relation) -> _RowFacts:
        if id(relation) not in self._facts:
            self._facts[id(relation)] = (relation, self._derive_facts(relation))
        return self._facts[id(relation)][1]

    def _derive_facts(self, relation: Relation) -> _RowFacts:
        defer = functools.partial
        facts = _RowFacts({})
        added: dict[str, Expression | Callable[[], Domain]] = {}
        match relation:
            case Filter():
                return self._get_facts(relation.input).assume(relation.condition)
            case Join():
                return self._derive_join_facts(relation)
            case Scan():
                for column in relation.columns:
                    added[column.name] = defer(self.scan_domains.__getitem__, column.name)
            case Values() | UnionAll():
                for index, column in enumerate(relation.columns):
                    added[column.name] = defer(self._unite_branches, relation, index)
            case Project():
                facts = self._get_facts(relation.input)
                added = {item.output.name: item.expression for item in relation.definitions}
            case Window():
                facts = self._get_facts(relation.input)
                for function in relation.functions:
                    added[function.output.name] = defer(self._infer_window, function, facts)
            case Group():
                rows = self._get_facts(relation.input)
                for key in relation.keys:
                    added[key.output.name] = defer(self._infer, key.expression, rows)
                self._ordered_pairs.update(_list_ordered_pairs(relation))
                may_be_empty = not relation.keys
                for item in relation.aggregates:
                    added[item.output.name] = defer(self._infer_aggregate, item, rows, may_be_empty)
        return _RowFacts({**facts.sources, **added}, facts.conditions)

    def _derive_join_facts(self, join: Join) -> _RowFacts:
        left, right = self._get_facts(join.left), self._get_facts(join.right)
        pairs = _RowFacts({**left.sources, **right.sources}, left.conditions + right.conditions)
        matches = pairs.assume(join.condition)
        if join.kind in ("inner", "semi"):
            return matches
        sources = dict(left.sources)
        for column in get_columns(join.right) if join.kind == "left" else ():
            sources[column.name] = functools.partial(self._infer_optional, column, matches)
        for item in join.aggregates:
            sources[item.output.name] = functools.partial(
                self._infer_aggregate, item, matches, True
            )
        if join.mark is not None:
            sources[join.mark.name] = lambda: Domain(0, 1, is_nullable=False)
        return _RowFacts(sources, left.conditions)

    def _infer_optional(self, column: Column, facts: _RowFacts) -> Domain:
        return self._infer(column, facts).allow_null()

    def _unite_branches(self, relation: Values | UnionAll, index: int) -> Domain:
        if isinstance(relation, Values):
            domains = [self.infer_domain(row[index], None) for row in relation.rows]
        else:
            branches = zip(relation.inputs, relation.sources, strict=True)
            domains = [self.infer_domain(row[index], branch) for branch, row in branches]
        return unite_domains(domains, relation.columns[index].type)

    def _infer_window(self, function: WindowFunction, facts: _RowFacts) -> Domain:
        if function.function in ("row_number", "rank", "dense_rank"):
            return Domain(1, is_nullable=False)
        start, end = (
            Domain(0, 0) if offset is None else self.infer_domain(offset, None)
            for offset in (function.frame.start, function.frame.end)
        )
        may_be_empty = function.function == "shift" or start.high > 0 or end.low < 0
        return self._infer_aggregate(function, facts, may_be_empty)

    def _infer_aggregate(
        self, aggregate: Aggregate | WindowFunction, facts: _RowFacts, may_be_empty: bool
    ) -> Domain:
        may_be_empty = may_be_empty or aggregate.condition is not None
        if aggregate.argument is None:
            return Domain(0 if may_be_empty else 1, is_nullable=False)
        argument = self._infer(aggregate.argument, facts.assume(aggregate.condition))
        is_nullable = may_be_empty or argument.is_nullable
        match aggregate.function:
            case "count_distinct":
                values = argument.list_values(aggregate.argument.type)
                high = math.inf if values is None else max(len(values), 1)
                return Domain(0 if is_nullable else 1, high, is_nullable=False)
            case "sum":
                low = argument.low if argument.low >= 0 else -math.inf
                high = argument.high if argument.high <= 0 else math.inf
                return Domain(low, high, is_nullable=is_nullable or argument.has_huge_end)
            case "quantile_cont":
                return Domain(argument.low, argument.high, is_nullable=is_nullable)
            case "product":
                return Domain()
        return argument.allow_null(is_nullable)

    def _infer(self, expression: Expression, facts: _RowFacts, is_narrowed: bool = True) -> Domain:
        """Return the domain of `expression`, using the conditions of `facts` if `is_narrowed`."""
        if (expression, is_narrowed) not in facts.cache:
            self._charge_steps(1 + len(facts.conditions) // 8)
            domain = self.known_domains.get(expression)
            domain = domain or self._infer_structure(expression, facts, is_narrowed)
            if expression in self.known_ranges:
                domain = domain.restrict_range(*self.known_ranges[expression]())
            match expression:
                case Operation("subtract", operands) if operands in self._ordered_pairs:
                    domain = domain.restrict_range(0, math.inf)
            if is_narrowed and not isinstance(expression, Constant | Parameter):
                for condition in facts.conditions:
                    domain = self._narrow(expression, domain, condition, facts)
            facts.cache[expression, is_narrowed] = domain
        return facts.cache[expression, is_narrowed]

    def _infer_structure(
        self, expression: Expression, facts: _RowFacts, is_narrowed: bool
    ) -> Domain:
        match expression:
            case Constant():
                return make_listed_domain([expression.value])
            case Parameter():
                return self._parameter_domains[expression.name]
            case Column():
                source = facts.sources.get(expression.name, Domain)
                return source() if callable(source) else self._infer(source, facts, is_narrowed)
        nodes = self._list_nodes(expression)
        self._charge_steps(len(nodes) // 4)
        is_enumerable = not any(map(_has_variable_shape, nodes))
        if is_enumerable:
            leaves = [node for node in nodes if isinstance(node, Column | Parameter)]
            if domain := self._enumerate(expression, leaves, facts, is_narrowed):
                return domain
        if isinstance(expression, Operation) and expression.operator == "case":
            return self._infer_case(expression, facts, is_narrowed)
        operands = [item for item in expression.arguments if not isinstance(item, Constant)]
        if is_enumerable and (domain := self._enumerate(expression, operands, facts, is_narrowed)):
            return domain
        domains = [self._infer(item, facts, is_narrowed) for item in expression.arguments]
        self._charge_steps(100)
        return self._derive_domain(expression, domains)

    def _derive_domain(self, expression: Operation | Call, domains: Sequence[Domain]) -> Domain:
        domain = derive_range(expression, domains)
        may_fail = may_leave_type_range(expression, domains)
        return domain.allow_null() if may_fail else domain

    def _enumerate(
        self,
        expression: Operation | Call,
        inputs: Sequence[Expression],
        facts: _RowFacts,
        is_narrowed: bool,
    ) -> Domain | None:
        domains: dict[Expression, Domain] = {
            item: self._infer(item, facts, is_narrowed) for item in inputs
        }
        evaluation = enumerate_results(expression, domains, self._charge_steps)
        return None if evaluation is None else make_listed_domain(evaluation[1])

    def _infer_case(self, case: Operation, facts: _RowFacts, is_narrowed: bool) -> Domain:
        domains = []
        for condition, result in zip(case.arguments[:-1:2], case.arguments[1::2], strict=True):
            domains.append(self._infer(result, facts.assume(condition), is_narrowed))
            facts = facts.assume(make_not(make_is_true(condition)))
        domains.append(self._infer(case.arguments[-1], facts, is_narrowed))
        return unite_domains(domains, case.type)

    def _narrow(
        self, target: Expression, domain: Domain, condition: Expression, facts: _RowFacts
    ) -> Domain:
        """Return the part of `domain` in which `target` lies wherever `condition` is TRUE."""
        is_prefix = isinstance(target, Call) and target.function == "left"
        if (prefix := _find_required_prefix(target, condition)) is not None:
            return make_listed_domain([prefix])
        if target not in self._list_nodes(condition) and not (
            is_prefix and is_operation(condition, "or")
        ):
            return domain
        self._charge_steps(1 + len(domain.values or ()) // 50)
        if condition == target:
            return make_listed_domain([True])
        assert isinstance(condition, Operation | Call)
        if is_operation(condition, "or"):
            parts = [self._narrow(target, domain, part, facts) for part in condition.arguments]
            return unite_domains(parts, target.type)
        if is_operation(condition, "and"):
            for part in condition.arguments:
                domain = self._narrow(target, domain, part, facts)
            return domain
        if is_rejecting_null(condition, target):
            domain = domain.allow_null(False)
        narrowed = self._narrow_by_comparison(target, domain, condition, facts)
        nodes = self._list_nodes(condition)
        variables = [node for node in nodes if isinstance(node, Column | Parameter)]
        if narrowed is None and variables == [target] and not any(map(_has_variable_shape, nodes)):
            evaluation = enumerate_results(condition, {target: domain}, self._charge_steps)
            if evaluation is not None:
                return make_listed_domain(
                    row[0] for row, kept in zip(*evaluation, strict=True) if kept
                )
        return narrowed or domain

    def _narrow_by_comparison(
        self, target: Expression, domain: Domain, condition: Operation | Call, facts: _RowFacts
    ) -> Domain | None:
        if isinstance(condition, Call):
            return None
        first, *others = condition.arguments
        if condition.operator == "not" and is_operation(first, "coalesce"):
            return self._narrow_by_failed_test(target, domain, first, facts)
        operator: str = condition.operator
        if operator in _MIRRORED_COMPARISONS and others == [target]:
            operator, first, others = _MIRRORED_COMPARISONS[operator], target, [first]
        if first != target or operator not in (*_MIRRORED_COMPARISONS, "in"):
            return None
        if operator not in ("equal", "not_equal", "in") and target.type.kind == "text":
            return None
        options = [self._infer(option, facts, is_narrowed=False) for option in others]
        other = unite_domains(options, target.type) if options[1:] else options[0]
        return _apply_comparison(operator, domain, other, target.type)

    def _narrow_by_failed_test(
        self, target: Expression, domain: Domain, is_true: Expression, facts: _RowFacts
    ) -> Domain | None:
        """Narrow by `test IS NOT TRUE`, which holds after a branch of a CASE was not taken."""
        assert isinstance(is_true, Operation)
        test, *defaults = is_true.arguments
        if defaults != [Constant(False, BOOLEAN)] or not isinstance(test, Operation):
            return None
        if test.operator == "is_null":
            return self._narrow(target, domain, make_not(test), facts)
        others = [item for item in test.arguments if item != target]
        is_simple = len(others) == 1 and isinstance(others[0], Constant | Parameter)
        if test.operator not in _MIRRORED_COMPARISONS or not is_simple:
            return None
        if self._infer(others[0], facts).is_nullable:
            return None
        return self._narrow(target, domain, make_not(test), facts).allow_null(domain.is_nullable)


def _apply_comparison(
    operator: str, domain: Domain, other: Domain, value_type: ValueType
) -> Domain:
    gap = 0 if value_type == DOUBLE or operator.endswith("equal") else 1
    if operator.startswith("less"):
        return domain.restrict_range(-math.inf, other.high - gap)
    if operator.startswith("greater"):
        return domain.restrict_range(other.low + gap, math.inf)
    if other.values is None:
        return domain if operator == "not_equal" else domain.restrict_range(other.low, other.high)
    options = set(other.values)
    if operator != "not_equal":
        if domain.values is None:
            return other.restrict_range(domain.low, domain.high).allow_null(False)
        return domain.restrict_values(options.__contains__)
    values = domain.list_values(value_type)
    if values is None or len(options) != 1:
        return domain
    return make_listed_domain(value for value in values if value not in options)


def _find_required_prefix(target: Expression, condition: Expression) -> str | None:
    """Return the value of left(text, n) where text LIKE a pattern with n literal characters."""
    match target, condition:
        case (
            Call("left", (text, Constant(int(length)))),
            Operation("like", (subject, Constant(str(pattern)))),
        ) if text == subject and 0 <= length <= len(pattern):
            return None if {"%", "_"} & set(pattern[:length]) else pattern[:length]
    return None


def _has_variable_shape(node: Expression) -> bool:
    """Return whether `node` has a parameter that cannot be replaced by a column."""
    if isinstance(node, Call):
        public = (node.arguments[index] for index in SIGNATURES[node.function].public_indexes)
        return any(isinstance(part, Parameter) for item in public for part in walk_expression(item))
    return isinstance(node, Parameter) and node.is_list


def is_rejecting_null(condition: Expression, target: Expression) -> bool:
    """Return whether `condition` cannot be TRUE where `target` is NULL."""
    if isinstance(condition, Operation) and condition.operator == "not":
        (operand,) = condition.arguments
        if isinstance(operand, Operation) and operand.operator == "is_null":
            return _is_propagating_null(operand.arguments[0], target)
    return _is_propagating_null(condition, target)


def _is_propagating_null(expression: Expression, target: Expression) -> bool:
    stack, visited_ids = [expression], set()
    while stack:
        if (node := stack.pop()) == target:
            return True
        skips_null = isinstance(node, Operation) and node.operator in NULL_SKIPPING_OPERATORS
        if isinstance(node, Operation | Call) and not skips_null and id(node) not in visited_ids:
            visited_ids.add(id(node))
            stack += node.arguments
    return False


def _list_ordered_pairs(group: Group) -> list[tuple[Column, Column]]:
    """Return each MAX and MIN of one argument, of which one reads all the rows of the other."""
    maximums = [item for item in group.aggregates if item.function == "max"]
    minimums = [item for item in group.aggregates if item.function == "min"]
    return [
        (high.output, low.output)
        for high in maximums
        for low in minimums
        if high.argument == low.argument and len({high.condition, low.condition} - {None}) <= 1
    ]
