"""What each round of a model's fit takes and releases. See docs/privacy.md#models.

A patient has features from -1 to 1: first the constant 1, and then one for each numeric term and
for each level of a categorical term but its first.

A Cox model also releases sums by the period in which a patient's follow-up ends. The periods are
parameters of a round. Period 0 is the time's lower bound alone. With delayed entry, it releases by
the period of her entry the events that would have been expected of her before it.

A comparison also releases sums by arm: 0 for the controls, and 1 for the treated.
"""

import itertools
import math
from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple, get_args

import msgspec

from riverbend.model.formula import (
    FIT_PREFIX,
    MAX_OUTCOME_COUNT,
    MAX_ROUND_COUNT,
    MIN_ROUND_COUNT,
    Formula,
    Model,
    parse_formula,
)
from riverbend.model.scalars import MAX_DECIMAL_PLACES, Scalar, format_scalar
from riverbend.model.statistic import (
    Bounds,
    ParameterDomain,
    Statistic,
    check_count,
    check_distinct,
    expand_key_domain,
)
from riverbend.system.errors import InvalidRequestError

FIT_ID, FIT_ROUND = f"{FIT_PREFIX}id", f"{FIT_PREFIX}round"
# A patient's residual and information are divided by these before they are clamped.
RESIDUAL_SCALE, INFORMATION_SCALE = f"{FIT_PREFIX}residual_scale", f"{FIT_PREFIX}information_scale"
# Likewise her expected events in one period.
PERIOD_SCALE = f"{FIT_PREFIX}period_scale"
# The most events that are expected of one patient. Past it, a Cox model censors her. A Poisson
# model limits her information to it, and likewise the amount by which her count can fall short.
MEAN_LIMIT = f"{FIT_PREFIX}mean_limit"
MAX_COEFFICIENT_COUNT = 20
MAX_PARAMETER_MAGNITUDE = 10**6
LAST_PERIOD = 32
# The parameters of each period: the time at its end, the cumulative baseline hazard there, and the
# share of her last TIME_STEP for which a patient with an event is at risk, as in Efron's method.
PERIOD_FIELDS = ("edge", "hazard", "tie_share")
# Times in parameters run from 0 to EDGE_UNITS over the time's bounds.
EDGE_UNITS = MAX_PARAMETER_MAGNITUDE
# The distance between whole times if all times are whole numbers, and otherwise 0.
TIME_STEP = f"{FIT_PREFIX}time_step"
# A patient adds an integer from -TERM_UNITS to TERM_UNITS to each sum.
TERM_UNITS = 10**8

CountKind = Literal["patients", "incomplete", "clamped", "limited"]
PeriodSumKind = Literal["events", "last_mean", "earlier_mean", "trend", "mean"]
SumKind = Literal[
    "score", "information", "squares", "omitted", "fractional", PeriodSumKind, CountKind
]
# The shares of a round's cost, by a sum's kind and its number of covariates. The sums of each
# group divide its share equally. See journal/model-fits.md.
_SHARES: dict[tuple[SumKind, int], int] = {
    ("score", 0): 1000,
    ("score", 1): 4400,
    ("information", 0): 500,
    ("information", 1): 1900,
    ("information", 2): 2200,
    ("squares", 0): 300,
    ("squares", 1): 60,
    ("squares", 2): 210,
    ("omitted", 0): 500,
    ("events", 0): 1600,
    ("last_mean", 0): 300,
    ("earlier_mean", 0): 800,
    ("mean", 1): 1500,
    ("trend", 0): 200,
    ("fractional", 0): 50,
    **{(kind, 0): 50 for kind in get_args(CountKind)},
    ("limited", 0): 300,
}
# A linear model's residuals are small against their bound, so their squares need more.
_LINEAR_SHARES = _SHARES | {("squares", 0): 500, ("squares", 1): 800, ("squares", 2): 420}
# A linear model's first round only predicts the outcome, for the second round's residuals.
LINEAR_ROUND_SHARES = (1, 9)
# A patient's weight is 1 before the last round, and her overlap weight in it. Its slope, the size
# of its derivative by her linear predictor, is 0 before the last round, as are her outcomes.
ArmSumKind = Literal["weight", "squared_weight", "slope"]
# As _SHARES, by a sum's kind and its numbers of outcomes and of covariates.
_ARM_SHARES: dict[tuple[ArmSumKind, int, int], int] = {
    ("weight", 0, 0): 1200,
    ("weight", 1, 0): 5000,
    ("weight", 0, 1): 2000,
    ("weight", 0, 2): 800,
    ("squared_weight", 0, 0): 150,
    ("squared_weight", 1, 0): 200,
    ("squared_weight", 2, 0): 100,
    ("slope", 0, 0): 100,
    ("slope", 0, 1): 300,
    ("slope", 1, 0): 300,
    ("slope", 1, 1): 1200,
}


class Covariate(NamedTuple):
    """A numeric term, or the indicator of one `level` of a categorical term."""

    column: str
    level: Scalar | None
    is_binary: bool

    @property
    def name(self) -> str:
        """The name of its coefficient."""
        return self.column if self.level is None else f"{self.column}[{format_scalar(self.level)}]"


class Sum(NamedTuple):
    """One released sum: a patient's value of `kind`, times her features at the two indexes."""

    kind: SumKind
    first_index: int = 0
    second_index: int = 0


class ArmSum(NamedTuple):
    """One sum by arm: a patient's value of `kind`, times her outcomes and features at the indexes.

    Both start at 1. A binary outcome is 0 or 1, and another is scaled like a feature.
    """

    kind: ArmSumKind
    outcome_indexes: tuple[int, ...] = ()
    feature_indexes: tuple[int, ...] = ()


@dataclass(frozen=True)
class Design:
    """A model with the bounds of its numeric columns, and the levels of its categorical ones."""

    model: Model
    formula: Formula
    bounds: dict[str, Bounds]
    levels: dict[str, list[Scalar]]
    # Whether it is a linear or Poisson model of Riverbend 0.4, whose rounds have fewer sums.
    is_outdated: bool = False
    # The epsilon of the last round, as a multiple of the first round's.
    last_epsilon_ratio: float = 1
    # Whether a number matches a decimal level as a group key does. In 0.4 it must be equal.
    rounds_levels: bool = True

    @cached_property
    def covariates(self) -> list[Covariate]:
        """The features from index 1 on."""
        return [
            Covariate(name, level, level is not None or name in self.model.binary_columns)
            for name in self.formula.terms
            for level in (self.levels[name][1:] if name in self.levels else [None])
        ]

    @property
    def feature_count(self) -> int:
        """The number of features."""
        return len(self.covariates) + 1

    @cached_property
    def _pairs(self) -> list[tuple[int, int]]:
        pairs = itertools.combinations_with_replacement(range(self.feature_count), 2)
        return [pair for pair in pairs if not self._is_implied(*pair)]

    @property
    def has_sandwich(self) -> bool:
        """Whether a round releases the squared residuals times each product of two features."""
        return self.model.family in ("linear", "poisson") and not self.is_outdated

    @cached_property
    def sums(self) -> list[Sum]:
        """The released totals in order, without the products that follow from other sums."""
        family = self.model.family
        squares = self._pairs if self.has_sandwich else [(0, 0)]
        has_residuals = family in ("linear", "poisson")
        return [
            *(Sum("score", 0, index) for index in range(self.feature_count)),
            *(Sum("information", *pair) for pair in self._pairs),
            *[*(Sum("squares", *pair) for pair in squares), Sum("omitted")] * has_residuals,
            *[Sum("limited")] * (family in ("poisson", "cox")),
            *[Sum("fractional")] * (family == "cox"),
            *(Sum("patients"), Sum("incomplete"), Sum("clamped")),
        ]

    @cached_property
    def period_sums(self) -> list[Sum]:
        """A Cox model's sums by last period.

        They are the events, the expected events in that period and before it, the trend of the
        residual within it, and all expected events times each covariate.
        """
        sums = [Sum("events"), Sum("last_mean"), Sum("earlier_mean"), Sum("trend")]
        sums += [Sum("mean", 0, index) for index in range(1, self.feature_count)]
        return sums * (self.model.family == "cox")

    @cached_property
    def entry_sums(self) -> list[Sum]:
        """The period_sums of the time before a delayed entry, which has no events."""
        return self.period_sums[1:] * bool(self.formula.entry)

    @cached_property
    def arm_sums(self) -> list[ArmSum]:
        """A comparison's sums by arm, without the squares of binary columns."""
        if not self.formula.compared_columns:
            return []
        features = [(), *((index,) for index in range(1, self.feature_count))]
        sums = [ArmSum(kind, (), item) for kind in ("weight", "slope") for item in features]
        sums.append(ArmSum("squared_weight"))
        for index, covariate in enumerate(self.covariates, 1):
            sums += [ArmSum("weight", (), (index, index))] * (not covariate.is_binary)
        for index, name in enumerate(self.formula.compared_columns, 1):
            sums += [ArmSum("weight", (index,)), ArmSum("squared_weight", (index,))]
            if name not in self.model.binary_columns:
                sums.append(ArmSum("squared_weight", (index, index)))
            sums += [ArmSum("slope", (index,), item) for item in features]
        return sums

    def _is_implied(self, first_index: int, second_index: int) -> bool:
        if first_index == 0:
            return False
        first, second = self.covariates[first_index - 1], self.covariates[second_index - 1]
        return first.is_binary and first.column == second.column

    def get_range(self, column: str) -> tuple[float, float]:
        """Return the bounds of a numeric column."""
        return float(self.bounds[column].low), float(self.bounds[column].high)

    def list_coefficient_parameters(self) -> list[str]:
        """Return the parameter for each feature's coefficient."""
        count = self.feature_count * (self.model.family != "linear" or self.has_sandwich)
        return [f"{FIT_PREFIX}coefficient_{index}" for index in range(count)]

    def list_period_parameters(self, field: str) -> list[str]:
        """Return each period's parameter for one of PERIOD_FIELDS."""
        count = (LAST_PERIOD + 1) * (self.model.family == "cox")
        return [f"{FIT_PREFIX}{field}_{index}" for index in range(count)]

    def list_numeric_parameters(self) -> list[str]:
        """Return the parameters that the SQL of a round reads, beside those of the request."""
        scales = [INFORMATION_SCALE, RESIDUAL_SCALE, MEAN_LIMIT, PERIOD_SCALE, TIME_STEP]
        del scales[{"linear": 0, "logistic": 1, "poisson": 3, "cox": 5}[self.model.family] :]
        scales += [RESIDUAL_SCALE] * (self.model.family == "linear" and self.has_sandwich)
        periods = itertools.chain(*map(self.list_period_parameters, PERIOD_FIELDS))
        return [*self.list_coefficient_parameters(), *periods, *scales]

    def build_parameter_domains(self) -> dict[str, ParameterDomain]:
        """Return the domains of all parameters that start with FIT_PREFIX."""
        limit, round_count = str(MAX_PARAMETER_MAGNITUDE), str(self.model.round_count)
        number = ParameterDomain(
            type="decimal", minimum=f"-{limit}", maximum=limit, scale=MAX_DECIMAL_PLACES
        )
        return dict.fromkeys(self.list_numeric_parameters(), number) | {
            FIT_ID: ParameterDomain(type="text", minimum="0", maximum="~"),
            FIT_ROUND: ParameterDomain(type="int", minimum="1", maximum=round_count),
        }


@dataclass(frozen=True)
class CohortSize:
    """How many `unit` a fit needs to converge, and for noise no larger than its sampling error."""

    unit: str
    minimum: int
    recommended: int

    def describe_need(self) -> str:
        """Return both sizes and their assumptions, in sentences."""
        return (
            f"A fit needs about {self.minimum:,} {self.unit} in all to give an estimate, and "
            f"{self.recommended:,} for noise no larger than its sampling error. It needs more if "
            "fewer than 5% of them have a level, or if bounds are much wider than the values."
        )


def compute_weights(design: Design, sums: list[Sum]) -> list[int]:
    """Return the share of a round's cost for each of a design's sums, or of its sums by period."""
    groups = [(kind, (first > 0) + (second > 0)) for kind, first, second in sums]
    sizes = Counter(groups)
    shares = _LINEAR_SHARES if design.model.family == "linear" else _SHARES
    return [shares[group] // sizes[group] for group in groups]


def compute_arm_weights(design: Design) -> list[int]:
    """Return the share of a round's cost for each of a design's arm_sums."""
    groups = [(kind, len(outcomes), len(features)) for kind, outcomes, features in design.arm_sums]
    sizes = Counter(groups)
    return [_ARM_SHARES[group] // sizes[group] for group in groups]


def validate_model(model: Model) -> Formula:
    """Check the limits that need no schema, and return the parsed formula."""
    formula = parse_formula(model)
    check_distinct((name.lower() for name in formula.list_columns()), model.columns_label)
    if model.outcomes is not msgspec.UNSET:
        check_count(len(model.outcomes), "the length of comparison.outcomes", MAX_OUTCOME_COUNT)
        if model.family != "logistic":
            raise InvalidRequestError("the propensity model of a comparison must be logistic")
    limits = MAX_ROUND_COUNT, MIN_ROUND_COUNT
    if model.family == "linear":
        # Drafts and requests of 0.4 have one round. Completing a draft sets the number.
        limits = len(LINEAR_ROUND_SHARES), 1
    check_count(model.round_count, f"rounds of a {model.family} model", *limits)
    if not set(model.binary_columns) <= {*formula.terms, *formula.compared_columns}:
        raise InvalidRequestError("the model has a binary column that is not in its formula")
    return formula


def build_design(statistic: Statistic) -> Design:
    """Return the design of a statistic that query.regression.complete_model has returned."""
    if not (model := statistic.model):
        raise InvalidRequestError("the request has no [model]; use submit_run or `run submit`")
    formula = validate_model(model)
    levels = {name: expand_key_domain(key, name) or [] for name, key in statistic.keys.items()}
    numeric_columns = set(formula.list_columns()).difference(levels.keys() & formula.terms)
    if formula.entry in statistic.bounds:
        raise InvalidRequestError(f"remove bounds.{formula.entry}: those of {formula.time} apply")
    numeric_columns -= {formula.entry}
    for section, names in (
        ("keys", levels.keys() - formula.terms),
        ("bounds", statistic.bounds.keys() - numeric_columns),
    ):
        if names:
            raise InvalidRequestError(
                f"[{section}] has the entry {min(names)!r}, which the formula does not use; "
                "[keys] lists the levels of categorical terms, and [bounds] covers other columns"
            )
    if names := numeric_columns - statistic.bounds.keys():
        raise InvalidRequestError(
            f"{min(names)} has no known range; add under [bounds]: {min(names)} = [low, high]"
        )
    for name, values in levels.items():
        check_count(len(values), f"the number of levels of {name}", MAX_COEFFICIENT_COUNT + 1, 2)
    is_outdated = model.family == "poisson" and statistic.version == 4
    is_outdated |= model.family == "linear" and model.round_count == 1
    epsilons = split_epsilon(statistic, 10**9)
    design = Design(
        *(model, formula, statistic.bounds, levels, is_outdated),
        last_epsilon_ratio=epsilons[-1] / epsilons[0],
        rounds_levels=statistic.version != 4,
    )
    check_count(len(design.covariates), "the number of coefficients", MAX_COEFFICIENT_COUNT)
    _check_response(design)
    return design


def _check_response(design: Design) -> None:
    family, formula = design.model.family, design.formula
    low, high = design.get_range(formula.outcome)
    if family in ("logistic", "cox") and (low, high) != (0, 1):
        raise InvalidRequestError(
            f"the outcome {formula.outcome} of a {family} model must be a Boolean, or 0 or 1; "
            f"its range is {low:g} to {high:g}"
        )
    if family == "poisson" and not (low >= 0 and 1 <= high <= 1000):
        raise InvalidRequestError(
            f"the outcome {formula.outcome} of a poisson model needs [bounds] within 0 to 1000; "
            f"its range is {low:g} to {high:g}"
        )
    if formula.exposure and design.get_range(formula.exposure)[1] <= 0:
        raise InvalidRequestError(f"bounds.{formula.exposure} must have high > 0")


def split_epsilon(statistic: Statistic, epsilon: int) -> list[int]:
    """Return the epsilon of each round of a fit. Without a model, the one run has all of it.

    Laplace rounds compose by their sum, and Gaussian rounds by the sum of their squares. The
    last two rounds get most, since the earlier ones only have to approach the estimate.
    """
    if not statistic.model or (count := statistic.model.round_count) == 1:
        return [epsilon]
    is_linear = statistic.model.family == "linear"
    # Only the last round of a comparison has its outcomes.
    last_share = 2 * count if statistic.model.outcomes else count
    shares = LINEAR_ROUND_SHARES if is_linear else (*[1] * (count - 2), 2, last_share)
    if statistic.noise == "gaussian":
        return [math.isqrt(epsilon**2 * share // sum(shares)) for share in shares]
    epsilons = [epsilon * share // sum(shares) for share in shares]
    # Approved regressions keep their rounding, which hospitals check.
    epsilons[-1] += epsilon - sum(epsilons) if statistic.model.outcomes else 0
    return epsilons
