"""The [model] or [comparison] table of a request, and the syntax of its formula."""

import re
from collections.abc import Sequence
from typing import Literal, NamedTuple, get_args

import msgspec

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

Family = Literal["linear", "logistic", "poisson", "cox"]
FAMILIES: tuple[Family, ...] = get_args(Family)
# Only a model has parameters with this prefix, and its client gives them their values.
FIT_PREFIX = "_fit_"
FIT_ADVICE = (
    "the request is a model; fit it with fit_model or `riverbend model fit`, or a [comparison] "
    "with compare_groups or `riverbend comparison run`"
)
DEFAULT_ROUND_COUNT, MIN_ROUND_COUNT, MAX_ROUND_COUNT = 5, 4, 20
MAX_FORMULA_LENGTH = 2_000
MAX_OUTCOME_COUNT = 6

_NAME = r" ?([A-Za-z][A-Za-z0-9_]{0,63}) ?"
_SURVIVAL_PATTERN = re.compile(rf" ?Surv ?\((?:{_NAME},)?{_NAME},{_NAME}\) ?")
_STRATA_PATTERN = re.compile(rf" ?strata ?\({_NAME}\) ?")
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
    # Set for a [comparison]. The model is then that of the propensity, and its last round also
    # releases these columns with overlap weights. See journal/comparisons.md.
    outcomes: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def section(self) -> str:
        """The name of its table in a request file."""
        return "comparison" if self.outcomes else "model"

    @property
    def columns_label(self) -> str:
        """What names its columns in a request file."""
        return "[comparison]" if self.outcomes else "model.formula"

    def get_entries(self) -> dict[str, object]:
        """Return the keys and values of its table in a request file."""
        entries: dict[str, object] = {"family": self.family, "formula": self.formula}
        if self.outcomes:
            treatment, _, terms = self.formula.partition("~")
            covariates = [term.strip() for term in terms.split("+")]
            entries = {"treatment": treatment.strip(), "covariates": covariates}
            entries |= {"outcomes": list(self.outcomes), "weighting": "overlap"}
        entries["rounds"] = self.round_count
        return entries | ({"stop_early": False} if self.runs_all_rounds else {})


class Formula(NamedTuple):
    """The columns of a formula. `factors` are those of `terms` that it marks as categorical."""

    outcome: str
    time: str | None
    exposure: str | None
    terms: tuple[str, ...]
    factors: frozenset[str]
    # The outcomes of a comparison, whose treatment is `outcome`.
    compared_columns: tuple[str, ...] = ()
    # The time after which a patient of a Cox model is at risk. It has the bounds of `time`.
    entry: str | None = None
    # Whether each hospital has its own baseline hazard.
    is_stratified: bool = False

    def list_columns(self) -> list[str]:
        """Return every column that the formula reads."""
        names = self.outcome, self.entry, self.time, self.exposure
        return [name for name in (*names, *self.terms, *self.compared_columns) if name]


def require_comparison(model: Model | msgspec.UnsetType) -> None:
    """Raise InvalidRequestError unless model is that of a [comparison]."""
    if not (model and model.outcomes):
        call = "fit_model or `riverbend model fit`" if model else "submit_run or `run submit`"
        raise InvalidRequestError(f"the request has no [comparison]; use {call}")


def check_comparison_columns(key: str, names: Sequence[str]) -> None:
    """Raise InvalidRequestError unless each of names, the values of comparison.key, is a column."""
    for name in names:
        is_factor = key == "covariates" and _FACTOR_PATTERN.fullmatch(name)
        if not is_factor and (" " in name or not re.fullmatch(_NAME, name)):
            raise InvalidRequestError(
                f"comparison.{key} has {quote_value(name)}; expected the name of a column of sql, "
                "of letters, digits and underscores. Compute expressions in sql"
            )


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
    terms, factors, exposures, is_stratified = [], set(), [], False
    for text in right.split("+"):
        if match := _OFFSET_PATTERN.fullmatch(text):
            exposures.append(match[1])
        elif match := _STRATA_PATTERN.fullmatch(text):
            if not is_cox or match[1] != "hospital":
                raise InvalidRequestError(
                    f"model.formula has the term {quote_value(text.strip())}; the only strata are "
                    "strata(hospital), in a cox model"
                )
            is_stratified = True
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
        raise InvalidRequestError("model.formula needs a term beside its offset or strata")
    entry, time, outcome = response.groups() if is_cox else (None, None, response[1])
    exposure = next(iter(exposures), None)
    check_comparison_columns("outcomes", compared := model.outcomes or ())
    return Formula(
        outcome, time, exposure, tuple(terms), frozenset(factors), compared, entry, is_stratified
    )
