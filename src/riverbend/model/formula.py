"""The [model] table of a request, and the syntax of its formula."""

import re
from typing import Literal, NamedTuple, get_args

import msgspec

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

Family = Literal["linear", "logistic", "poisson", "cox"]
FAMILIES: tuple[Family, ...] = get_args(Family)
# Only a model has parameters with this prefix, and its client gives them their values.
FIT_PREFIX = "_fit_"
FIT_ADVICE = "the request is a model; fit it with fit_model or `riverbend model fit`"
DEFAULT_ROUND_COUNT, MIN_ROUND_COUNT, MAX_ROUND_COUNT = 5, 4, 20
MAX_FORMULA_LENGTH = 2_000

_NAME = r" ?([A-Za-z][A-Za-z0-9_]{0,63}) ?"
_SURVIVAL_PATTERN = re.compile(rf" ?Surv ?\({_NAME},{_NAME}\) ?")
_FACTOR_PATTERN = re.compile(rf" ?(?:C|factor) ?\({_NAME}\) ?")
_OFFSET_PATTERN = re.compile(rf" ?offset ?\( ?log ?\({_NAME}\) ?\) ?")


class Model(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A regression on the rows of a statistic's SQL."""

    family: Family
    formula: str
    round_count: int
    # The numeric terms that take only the two ends of their bounds. The compiler infers them.
    binary_columns: tuple[str, ...] = ()
    # Set if the compiler infers that a Cox model's times are whole numbers. Unset is not encoded.
    has_whole_times: bool | msgspec.UnsetType = msgspec.UNSET
    # Set if the file has stop_early = false. Otherwise far too few events end a fit after round 1.
    runs_all_rounds: bool | msgspec.UnsetType = msgspec.UNSET


class Formula(NamedTuple):
    """The columns of a formula. `factors` are those of `terms` that it marks as categorical."""

    outcome: str
    time: str | None
    exposure: str | None
    terms: tuple[str, ...]
    factors: frozenset[str]

    def list_columns(self) -> list[str]:
        """Return every column that the formula reads."""
        return [name for name in (self.outcome, self.time, self.exposure, *self.terms) if name]


def parse_formula(model: Model) -> Formula:
    """Return the columns of model.formula, or raise InvalidRequestError."""
    is_cox = model.family == "cox"
    left, separator, right = model.formula.partition("~")
    response = _SURVIVAL_PATTERN.fullmatch(left) if is_cox else re.fullmatch(_NAME, left)
    if not (separator and response) or len(model.formula) > MAX_FORMULA_LENGTH:
        raise InvalidRequestError(
            f"model.formula is {quote_value(model.formula)}; a {model.family} model needs one like "
            f"'{'Surv(days, died)' if is_cox else 'outcome'} ~ age + sex'"
        )
    terms, factors, exposures = [], set(), []
    for text in right.split("+"):
        if match := _OFFSET_PATTERN.fullmatch(text):
            exposures.append(match[1])
        elif match := _FACTOR_PATTERN.fullmatch(text):
            terms.append(match[1])
            factors.add(match[1])
        elif match := re.fullmatch(_NAME, text):
            terms.append(match[1])
        else:
            raise InvalidRequestError(
                f"model.formula has the term {quote_value(text.strip())}; expected a column, "
                "C(column) or offset(log(column)). Compute other terms, such as products, in sql"
            )
    if len(exposures) > (model.family == "poisson"):
        raise InvalidRequestError("only a poisson model takes an offset, and only one")
    if not terms:
        raise InvalidRequestError("model.formula needs a term beside its offset")
    *times, outcome = response.groups()
    time, exposure = next(iter(times), None), next(iter(exposures), None)
    return Formula(outcome, time, exposure, tuple(terms), frozenset(factors))
