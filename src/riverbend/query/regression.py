"""Lowers a model to the ordinary statistic that one round of its fit runs.

Privacy rests on the aggregations alone. Each of their sums takes one row of a patient, and an
integer that is clamped to TERM_UNITS. An overflow or a division by zero is NULL, and so adds 0.
"""

import math
from decimal import Decimal

from msgspec import UNSET
from msgspec.structs import replace
from sqlglot import exp

from riverbend.model.design import (
    EDGE_UNITS,
    FIT_ID,
    FIT_ROUND,
    INFORMATION_SCALE,
    LAST_PERIOD,
    LINEAR_ROUND_SHARES,
    MEAN_LIMIT,
    PERIOD_FIELDS,
    PERIOD_SCALE,
    RESIDUAL_SCALE,
    TERM_UNITS,
    TIME_STEP,
    ArmSum,
    Covariate,
    Design,
    Sum,
    build_design,
    compute_arm_weights,
    compute_weights,
)
from riverbend.model.expressions import decode_value
from riverbend.model.formula import FIT_PREFIX, Formula, parse_formula
from riverbend.model.scalars import Scalar, ScalarType, format_scalar
from riverbend.model.statistic import Bounds, KeyDomain, Statistic
from riverbend.query.binder.declarations import count_key_places
from riverbend.query.patient_rows import ColumnFacts, PatientRows, attach_cohort
from riverbend.query.plan import Aggregation
from riverbend.system.errors import InvalidRequestError

_NUMERIC_KINDS = ("boolean", "integer", "decimal", "double")
_BINARY_BOUNDS = Bounds(Decimal(0), Decimal(1))
_LEVEL_TYPES: dict[str, ScalarType] = {
    "boolean": "boolean",
    "integer": "int",
    "decimal": "decimal",
    "text": "text",
}


def declare_columns(statistic: Statistic, rows: PatientRows) -> Statistic:
    """Return a model with its inferred bounds and levels, and the parameters of its rounds."""
    columns = describe_columns(statistic, rows)
    assert statistic.model
    formula = parse_formula(statistic.model)
    bounds, keys, binary_columns = dict(statistic.bounds), dict(statistic.keys), []
    durations = formula.time, formula.exposure
    for name in formula.list_columns():
        facts = columns[name]
        kind = facts.type.kind
        is_factor = name in formula.factors or name in keys or kind == "text"
        if name in formula.terms and is_factor and kind in (*_NUMERIC_KINDS, "text"):
            keys[name] = _declare_levels(name, facts, keys.get(name))
        elif kind not in _NUMERIC_KINDS:
            raise InvalidRequestError(f"{name} has the type {kind}; convert it to a number in sql")
        elif name == formula.entry:
            continue
        elif limits := bounds.get(name) or facts.infer_bounds(name in durations):
            if name == formula.time and limits.low % 1:
                # Efron's method needs the periods of whole times to start at a whole time.
                limits = Bounds(Decimal(math.floor(limits.low)), limits.high)
            bounds[name] = limits
            is_integral = kind in ("boolean", "integer") and limits.low % 1 == 0
            is_binary = name in formula.terms and limits.high - limits.low == 1
            is_binary |= name in formula.compared_columns and limits == _BINARY_BOUNDS
            if is_integral and is_binary:
                binary_columns.append(name)
    if formula.compared_columns:
        _check_compared_ranges(formula, columns, bounds)
    time = columns[formula.time] if formula.time else None
    has_whole_times = time is not None and (
        time.type.kind == "integer" or (time.type.kind == "double" and time.domain.is_integral)
    )
    is_linear = statistic.model.family == "linear"
    statistic = replace(
        statistic,
        bounds=dict(sorted(bounds.items())),
        keys=dict(sorted(keys.items())),
        max_rows_per_patient=1,
        model=replace(
            statistic.model,
            round_count=len(LINEAR_ROUND_SHARES) if is_linear else statistic.model.round_count,
            binary_columns=tuple(binary_columns),
            has_whole_times=has_whole_times or UNSET,
        ),
    )
    domains = statistic.own_parameters | build_design(statistic).build_parameter_domains()
    return replace(statistic, parameters=dict(sorted(domains.items())))


def _check_compared_ranges(
    formula: Formula, columns: dict[str, ColumnFacts], bounds: dict[str, Bounds]
) -> None:
    """Refuse a treatment or an outcome that could be clamped, which no interval would allow for."""
    treatment = columns[formula.outcome]
    is_binary = treatment.infer_bounds(False) == _BINARY_BOUNDS
    if not (is_binary and treatment.type.kind in ("boolean", "integer")):
        raise InvalidRequestError(
            f"comparison.treatment names {formula.outcome}, which must be a Boolean, or 0 or 1"
        )
    for name in formula.compared_columns:
        facts, limits = columns[name], bounds.get(name)
        if not limits or facts.type.kind == "boolean":
            continue
        low, high = (end / 10**facts.type.scale for end in (facts.domain.low, facts.domain.high))
        if low < float(limits.low) or high > float(limits.high):
            capped = f"greatest(least({name}, {limits.high:f}), {limits.low:f})"
            raise InvalidRequestError(
                f"the outcome {name} can be outside bounds.{name}, which would bias its effect; "
                f"cap it in sql, as with CASE WHEN {name} IS NOT NULL THEN {capped} END"
            )


def describe_columns(statistic: Statistic, rows: PatientRows) -> dict[str, ColumnFacts]:
    """Return the formula's columns, or refuse `rows` if they may repeat a patient or a column."""
    # Version 4 set max_rows_per_patient to 1 in every model, so its author did not state that.
    is_stated = statistic.max_rows_per_patient == 1 and statistic.version != 4
    assert statistic.model
    rows.require_one_per_patient(f"a {statistic.model.section}", is_stated)
    names = parse_formula(statistic.model).list_columns()
    return {name: rows.describe_column(name, statistic.model.columns_label) for name in names}


def _declare_levels(name: str, facts: ColumnFacts, declared: KeyDomain | None) -> KeyDomain:
    if declared and declared.includes_null:
        raise InvalidRequestError(
            f"keys.{name} has includes_null; in a model, give NULL a level with coalesce in sql"
        )
    if declared and declared.type:
        if (declared.type == "text") != (facts.type.kind == "text") or declared.type == "date":
            raise InvalidRequestError(f"keys.{name} must list values of the type {facts.type.kind}")
        is_inexact = facts.type.kind == "double" and not facts.domain.is_integral
        return (
            replace(declared, type="decimal") if is_inexact and declared.type == "int" else declared
        )
    values = facts.domain.list_values(facts.type)
    if values is None or facts.type.kind not in _LEVEL_TYPES:
        raise InvalidRequestError(
            f"the levels of {name} do not follow from the schema; list them under [keys], with "
            f"the reference level first: {name} = [...]"
        )
    levels = (decode_value(value, facts.type) for value in values)
    texts = tuple(format_scalar(level) for level in levels if isinstance(level, Scalar))
    return KeyDomain(type=_LEVEL_TYPES[facts.type.kind], values=texts)


def lower_model(statistic: Statistic) -> tuple[Statistic, exp.Expr]:
    """Return the declarations and the syntax tree of one round."""
    design = build_design(statistic)
    if design.is_outdated:
        raise InvalidRequestError("linear and Poisson models of Riverbend 0.4 no longer run")
    if (time := design.formula.time) and design.bounds[time].low % 1:
        # Only a request of 0.4 has such a bound, since declare_columns rounds it down.
        raise InvalidRequestError(f"bounds.{time} must start at a whole number; submit its file")
    parameters = statistic.own_parameters | design.build_parameter_domains()
    if parameters != statistic.parameters:
        raise InvalidRequestError("the model does not declare the parameters of its rounds")
    del parameters[FIT_ID]
    periods = KeyDomain(type="int", minimum="0", maximum=str(LAST_PERIOD))
    keys = {"period": periods} if design.period_sums else {}
    if design.entry_sums:
        keys["entry_period"] = periods
    if design.arm_sums:
        keys["arm"] = KeyDomain(type="int", minimum="0", maximum="1")
    else:
        del parameters[FIT_ROUND]
    root = attach_cohort(format_round_sql(design), statistic.sql)
    return replace(
        statistic, parameters=parameters, bounds={}, keys=keys, max_rows_per_patient=1
    ), root


def assign_weights(aggregation: Aggregation, statistic: Statistic) -> Aggregation:
    """Return `aggregation`, whose components have their shares of the cost if it is a round."""
    if not statistic.model:
        return aggregation
    table, design = aggregation.table, build_design(statistic)
    key_name = table.keys[0].name if table.keys else ""
    sums = {"": design.sums, "period": design.period_sums, "entry_period": design.entry_sums}
    is_by_arm = key_name == "arm"
    weights = compute_arm_weights(design) if is_by_arm else compute_weights(design, sums[key_name])
    if len(table.components) != len(weights):
        label = design.model.columns_label
        raise InvalidRequestError(f"{label} has a constant or repeated column; remove it")
    components = (
        replace(item, weight=w) for item, w in zip(table.components, weights, strict=True)
    )
    return replace(aggregation, table=replace(table, components=tuple(components)))


def format_round_sql(design: Design) -> str:
    """Return the SQL of a round. Its first CTE is a placeholder for the patients' rows."""
    # In units, and 0 for a patient who lacks a value. The engine computes an integer once, but
    # would repeat the formula of a double in each sum.
    kinds: list[str] = [kind for kind, *_ in (*design.sums, *design.period_sums, *design.arm_sums)]
    units = {
        f"{kind}_units": f"(greatest(least(coalesce({kind} * patients, 0), 1), -1)"
        f" * {TERM_UNITS})::BIGINT"
        for kind in (*kinds, *(f"entry_{item.kind}" for item in design.entry_sums))
    }
    units["incomplete_units"] = f"(1 - patients) * {TERM_UNITS}"
    steps = [_select_columns(design), *_select_residuals(design), units]
    ctes, rows = [f"{FIT_PREFIX}0 AS (SELECT 1)"], f"{FIT_PREFIX}{len(steps)}"
    for index, step in enumerate(steps):
        items = ", ".join(["*"] * bool(index) + [f"{sql} AS {name}" for name, sql in step.items()])
        ctes.append(f"{FIT_PREFIX}{index + 1} AS (SELECT {items} FROM {FIT_PREFIX}{index})")
    # A fit reads the partials themselves, so the result needs only one column of each aggregation.
    totals = f"(SELECT {_format_sums(design.sums)} FROM {rows})"
    sql = f"WITH {', '.join(ctes)} SELECT patients_0_0 AS units FROM {totals}"
    if design.period_sums:
        periods = f"(SELECT period, {_format_sums(design.period_sums)} FROM {rows} GROUP BY period)"
        sql += f" UNION ALL SELECT events_0_0 FROM {periods}"
    if design.entry_sums:
        sums = _format_sums(design.entry_sums, "entry_")
        periods = f"(SELECT entry_period, {sums} FROM {rows} GROUP BY entry_period)"
        sql += f" UNION ALL SELECT last_mean_0_0 FROM {periods}"
    if design.arm_sums:
        sums = ", ".join(map(_format_arm_sum, design.arm_sums))
        sql += f" UNION ALL SELECT weight_ FROM (SELECT arm, {sums} FROM {rows} GROUP BY arm)"
    return sql


def _format_arm_sum(item: ArmSum) -> str:
    factors = [*(f"y{i}" for i in item.outcome_indexes), *(f"x{i}" for i in item.feature_indexes)]
    product = " * ".join([f"{item.kind}_units", *factors])
    return f"sum(({product})::BIGINT) AS {item.kind}_{'_'.join(factors)}"


def _format_last_round(design: Design, value: str, earlier_value: int) -> str:
    """The hospital checks a round's number, so a fit gets its outcomes only once."""
    return f"if(${FIT_ROUND} = {design.model.round_count}, {value}, {earlier_value})"


def _format_sums(sums: list[Sum], prefix: str = "") -> str:
    items = []
    for kind, *indexes in sums:
        product = " * ".join(
            [f"{prefix}{kind}_units", *(f"x{index}" for index in indexes if index)]
        )
        items.append(f"sum(({product})::BIGINT) AS {kind}_{indexes[0]}_{indexes[1]}")
    return ", ".join(items)


def _format_level(level: Scalar) -> str:
    return (
        exp.Literal.string(level).sql("duckdb") if isinstance(level, str) else format_scalar(level)
    )


def _clamp_column(design: Design, name: str) -> str:
    low, high = design.bounds[name].low, design.bounds[name].high
    return f'greatest(least("{name}"::DOUBLE, {high:f}), {low:f})'


def _scale_column(design: Design, name: str) -> str:
    """Return a column as a fraction of its bounds."""
    low, high = design.bounds[name].low, design.bounds[name].high
    return f"({_clamp_column(design, name)} - ({low:f})) / {high - low:f}"


def _format_factor(design: Design, name: str) -> str:
    """Return a categorical column without its rounding error, as for a group key."""
    numbers = [level for level in design.levels[name] if isinstance(level, Decimal)]
    is_rounded = design.rounds_levels and numbers
    return f'round("{name}", {count_key_places(numbers)})' if is_rounded else f'"{name}"'


def _format_covariate(design: Design, covariate: Covariate) -> str:
    if covariate.level is None:
        return f"{_scale_column(design, covariate.column)} * 2 - 1"
    factor = _format_factor(design, covariate.column)
    return f"if({factor} = {_format_level(covariate.level)}, 1, -1)::DOUBLE"


def _select_columns(design: Design) -> dict[str, str]:
    formula = design.formula
    tests = [f'"{name}" IS NOT NULL' for name in design.bounds]
    for name, levels in design.levels.items():
        tests.append(f"{_format_factor(design, name)} IN ({', '.join(map(_format_level, levels))})")
    columns = {"outcome": _clamp_column(design, formula.outcome)}
    columns["excess"] = f'"{formula.outcome}"::DOUBLE - {columns["outcome"]}'
    if design.model.family == "linear":
        columns["outcome"] = f"{_scale_column(design, formula.outcome)} * 2 - 1"
        limits = design.bounds[formula.outcome]
        columns["excess"] = f"({columns['excess']}) * 2 / {limits.high - limits.low:f}"
    if formula.time:
        # Follow-up ends at the upper bound, so a later event is censored there.
        is_observed = f'"{formula.time}"::DOUBLE <= {design.bounds[formula.time].high:f}'
        columns["outcome"] = f"if({is_observed}, {columns['outcome']}, 0)"
        columns["duration"] = f"{_scale_column(design, formula.time)} * {EDGE_UNITS}"
        time = f'"{formula.time}"::DOUBLE'
        columns["fractional"] = f"if({time} = floor({time}), 0, 1)"
    if formula.entry:
        assert formula.time
        limits, entry = design.bounds[formula.time], f'"{formula.entry}"::DOUBLE'
        tests.append(f'{entry} < "{formula.time}"::DOUBLE')
        # A whole time is after an entry exactly if it is after that entry's floor.
        entry = f"if(${TIME_STEP} > 0, floor({entry}), {entry})"
        share = (
            f"(least({entry}, {limits.high:f}) - ({limits.low:f})) / {limits.high - limits.low:f}"
        )
        columns["entry_duration"] = f"{share} * {EDGE_UNITS}"
    if formula.exposure:
        tests.append(f'"{formula.exposure}"::DOUBLE > 0')
        high = design.bounds[formula.exposure].high
        columns["exposure"] = f"{_clamp_column(design, formula.exposure)} / {high:f}"
    is_clamped = " OR ".join(
        f'"{name}"::DOUBLE < {bounds.low:f}'
        if name == formula.time
        else f'"{name}"::DOUBLE NOT BETWEEN {bounds.low:f} AND {bounds.high:f}'
        for name, bounds in design.bounds.items()
    )
    for index, covariate in enumerate(design.covariates, 1):
        columns[f"x{index}"] = _format_covariate(design, covariate)
    for index, name in enumerate(formula.compared_columns, 1):
        value = _scale_column(design, name) + " * 2 - 1" * (name not in design.model.binary_columns)
        columns[f"y{index}"] = _format_last_round(design, value, 0)
    return columns | {
        "patients": f"if({' AND '.join(tests)}, 1, 0)",
        "clamped": f"if({is_clamped}, 1, 0)",
    }


def _select_residuals(design: Design) -> list[dict[str, str]]:
    """Return the steps that give each patient's terms.

    `omitted` is the size of the residual that the outcome's bounds and MEAN_LIMIT remove.
    """
    family = design.model.family
    coefficients = [f"${name}::DOUBLE" for name in design.list_coefficient_parameters()]
    products = (f"{coefficients[index]} * x{index}" for index in range(1, design.feature_count))
    predictor = " + ".join([coefficients[0], *products])
    information_scale, residual_scale = f"${INFORMATION_SCALE}", f"${RESIDUAL_SCALE}"
    if family == "linear":
        # The score stays that of coefficients of 0, since the outcome has the narrower range.
        terms = {"score": "outcome", "information": "1", "squares": "residual * residual"}
        residual = f"(outcome - ({predictor})) / {residual_scale}"
        return [{"residual": residual}, terms | {"omitted": "abs(excess)"}]
    steps = [{"risk": f"exp(least({predictor}, 50))"}]
    if family == "logistic":
        information = f"mean * (1 - mean) / {information_scale}"
        steps += [{"mean": "risk / (1 + risk)"}]
        steps += [{"score": "outcome - mean", "information": information}]
        if design.arm_sums:
            weight = _format_last_round(design, "abs(score)", 1)
            slope = _format_last_round(design, "information", 0)
            steps += [{"arm": "if(outcome > 0.5, 1, 0)", "weight": weight, "slope": slope}]
            steps += [{"squared_weight": "weight * weight"}]
        return steps
    if family == "poisson":
        limit = f"${MEAN_LIMIT}"
        return [
            *steps,
            {"mean": "risk * exposure" if design.formula.exposure else "risk"},
            {"residual": f"greatest(outcome - mean, -{limit})"},
            {
                "score": f"residual / {residual_scale}",
                "information": f"least(mean, {limit}) / {information_scale}",
                "limited": f"if(mean > {limit}, 1, 0)",
                "omitted": f"abs(excess + outcome - mean - residual) / {limit}",
            },
            {"squares": "score * score"},
        ]
    return [*steps, *_select_martingale_residuals(design)]


def _select_martingale_residuals(design: Design) -> list[dict[str, str]]:
    """The hazard is constant in each period. Follow-up stops at MEAN_LIMIT expected events."""
    edges, hazards, tie_shares = (
        [f"${name}::DOUBLE" for name in design.list_period_parameters(field)]
        for field in PERIOD_FIELDS
    )
    limit, step = f"${MEAN_LIMIT}", f"${TIME_STEP}::DOUBLE"

    def find_period(column: str, ends: list[str]) -> str:
        branches = (f"WHEN {column} <= {end} THEN {index}" for index, end in enumerate(ends[:-1]))
        return f"CASE {' '.join(branches)} ELSE {LAST_PERIOD} END"

    def select_by_period(period: str, values: list[str]) -> str:
        branches = (f"WHEN {period} = {index} THEN {values[index]}" for index in range(LAST_PERIOD))
        return f"CASE {' '.join(branches)} ELSE {values[LAST_PERIOD]} END"

    def select_hazard(p: str) -> list[dict[str, str]]:
        """Return the steps to the cumulative hazard at the duration whose name has the prefix p."""
        periods = find_period(f"{p}midpoint", edges), find_period("max_hazard", hazards)
        values = {
            "start_time": [f"-{step}", *edges],
            "end_time": edges,
            "start_hazard": ["0", *hazards],
            "end_hazard": hazards,
        }
        elapsed = f"{p}duration - {p}start_time"
        if not p:
            values["tie_share"] = tie_shares
            elapsed = f"duration - outcome * (1 - tie_share) * {step} - start_time"
        fraction = f"least(coalesce(({elapsed}) / ({p}end_time - {p}start_time), 1), 1)"
        return [
            {f"{p}period": f"least({', '.join(periods)})"},
            {p + name: select_by_period(f"{p}period", items) for name, items in values.items()},
            {f"{p}fraction": fraction},
            {f"{p}hazard": f"{p}start_hazard + ({p}end_hazard - {p}start_hazard) * {p}fraction"},
        ]

    steps = [
        {"midpoint": f"duration - {step} / 2", "max_hazard": f"{limit} / risk"},
        *select_hazard(""),
        {"expected": f"least(hazard * risk, {limit})", "limited": "if(hazard >= max_hazard, 1, 0)"},
        {"events": "outcome * (1 - limited)", "last_expected": "expected - start_hazard * risk"},
    ]
    at_risk, entry_terms = "expected", {}
    if design.formula.entry:
        # Her follow-up is that from the time's lower bound, less that of a copy censored at entry.
        steps += [
            {"entry_midpoint": f"entry_duration - {step} / 2"},
            *select_hazard("entry_"),
            {"entry_expected": f"if(entry_duration < 0, 0, least(entry_hazard * risk, {limit}))"},
            {"entry_last": "entry_expected - entry_start_hazard * risk"},
        ]
        at_risk = "(expected - entry_expected)"
        entry_terms = {
            "entry_mean": f"entry_expected / ${INFORMATION_SCALE}",
            "entry_earlier_mean": f"entry_start_hazard * risk / ${INFORMATION_SCALE}",
            "entry_last_mean": f"entry_last / ${PERIOD_SCALE}",
            "entry_trend": f"entry_last * (1 - entry_fraction) / greatest(${PERIOD_SCALE}, 1)",
        }
    terms = {
        "score": f"(events - {at_risk}) / ${RESIDUAL_SCALE}",
        "information": f"{at_risk} / ${INFORMATION_SCALE}",
        "mean": f"expected / ${INFORMATION_SCALE}",
        "earlier_mean": f"start_hazard * risk / ${INFORMATION_SCALE}",
        "last_mean": f"last_expected / ${PERIOD_SCALE}",
        # The residual, weighted from -1 at the period's start to 1 at its end.
        "trend": "(events * (2 * fraction - 1) + last_expected * (1 - fraction))"
        f" / greatest(${PERIOD_SCALE}, 1)",
    }
    return [*steps, terms | entry_terms]
