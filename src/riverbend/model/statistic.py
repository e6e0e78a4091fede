"""A statistic as its request file declares it, and the parameter values of its runs.

Parameter and key values are held as canonical text (see scalars.py), which has one encoding in
every format.
"""

import calendar
import datetime
import itertools
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Mapping
from decimal import Decimal, localcontext
from typing import Final, Literal, TypeVar

import msgspec

from riverbend.model.analyses import Analysis, validate_analysis
from riverbend.model.formula import FIT_ADVICE, FIT_PREFIX, Model
from riverbend.model.scalars import (
    MAX_DECIMAL_PLACES,
    Scalar,
    ScalarType,
    count_decimal_places,
    format_scalar,
    format_user_value,
    is_between,
    parse_decimal,
    parse_integer,
    parse_scalar,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import check_visible_text, quote_value

# The version of the rules by which the compiler turns SQL into a release.
STATISTIC_VERSION: Final = 5
RESUBMIT_ADVICE = "submit it under the present SQL rules with `riverbend request resubmit ID`"
MAX_SQL_LENGTH = 65_536
MAX_ROWS_PER_PATIENT = 100_000
MAX_CELLS = 250_000
MAX_PARAMETERS = 64
_MAX_FIT_PARAMETERS = 128
MAX_DOMAIN_VALUES = 10_000
MAX_LIST_ITEMS = 2_000
MAX_DECLARATIONS = 128
# In all code lists of a request.
MAX_CODE_COUNT = 80_000
MAX_CODE_LENGTH = 200
MAX_COHORT_COUNT = 32
MAX_WEIGHT = 10_000
MAX_ROW_NORM = 1_000
MAX_DECLARATION_NAME_LENGTH = 1_000

_PARAMETER_NAME_PATTERN = re.compile(r"[A-Za-z_][A-Za-z0-9_]{0,63}")
_STEP_MONTHS = {"month": 1, "quarter": 3, "year": 12}
_STEP_DAYS = {"day": 1, "week": 7}
_STEP_DIGITS = 80
CALENDAR_STEPS = (*_STEP_DAYS, *_STEP_MONTHS)

_Number = TypeVar("_Number", int, Decimal)
Code = int | str
ParameterValue = Scalar | tuple[Scalar, ...]
EncodedParameters = dict[str, str | list[str]]
_SCALAR_TYPES: dict[type, ScalarType] = {
    int: "int",
    float: "decimal",
    Decimal: "decimal",
    bool: "boolean",
    datetime.date: "date",
}


class ParameterDomain(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The values that runs may give one parameter: values, or minimum to maximum inclusive."""

    type: ScalarType
    # True for a list of 1 to max_items items, each of which lies in the domain.
    is_list: bool = False
    max_items: int = MAX_LIST_ITEMS
    minimum: str | None = None
    maximum: str | None = None
    values: tuple[str, ...] | None = None
    # The most decimal places that a value may have. 0 unless type is "decimal".
    scale: int = 0
    # If set, only minimum plus its multiples are allowed. It has the form of KeyDomain.step.
    step: str | msgspec.UnsetType = msgspec.UNSET


class Bounds(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The inclusive range to which an aggregate's argument is clamped."""

    low: Decimal
    high: Decimal


class KeyDomain(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The declared values of one group key: values, or minimum to maximum by step.

    type is None when only includes_null is declared; the compiler then infers the values.
    """

    type: ScalarType | None = None
    values: tuple[str, ...] | None = None
    minimum: str | None = None
    maximum: str | None = None
    # A number, or for dates a number of days or one of CALENDAR_STEPS.
    step: str | None = None
    includes_null: bool = False


class Statistic(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The code that data owners approve."""

    sql: str
    max_rows_per_patient: int
    parameters: dict[str, ParameterDomain] = {}
    # By an aggregate's argument as written, or by output column.
    bounds: dict[str, Bounds] = {}
    # By output column.
    keys: dict[str, KeyDomain] = {}
    # The rules that gave the request its release. The encoding of version 1 has no such field.
    version: Literal[2, 3, 4, 5] | msgspec.UnsetType = msgspec.UNSET
    # An unset field is not encoded, so it does not change a request's id. Unset noise is Laplace.
    noise: Literal["gaussian"] | msgspec.UnsetType = msgspec.UNSET
    # By output column, the Component.weight of the components that it derives from.
    weights: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    # The largest L2 norm of a patient's row counts by cell. See Component.max_norm.
    max_row_norm: Decimal | msgspec.UnsetType = msgspec.UNSET
    # With a model, sql gives one row per patient, and bounds and keys describe its columns.
    model: Model | msgspec.UnsetType = msgspec.UNSET
    # With an analysis, sql gives the patients' rows, and the compiler generates their aggregation.
    analysis: Analysis | msgspec.UnsetType = msgspec.UNSET
    # Sorted concept ids or text codes, which the SQL reads as the list $name or the table name.
    code_lists: dict[str, tuple[Code, ...]] | msgspec.UnsetType = msgspec.UNSET
    # SELECT statements, each of which the SQL reads as the table of that name.
    cohorts: dict[str, str] | msgspec.UnsetType = msgspec.UNSET

    @property
    def own_parameters(self) -> dict[str, ParameterDomain]:
        """The parameters that its author declared, without those of a model's rounds."""
        return {k: v for k, v in self.parameters.items() if not k.startswith(FIT_PREFIX)}

    @property
    def is_version_1(self) -> bool:
        """Whether it has equal bins, one sample per aggregation and no cut-off counts."""
        return self.version is msgspec.UNSET

    @property
    def is_before_version_3(self) -> bool:
        """Whether it no longer runs. Its stored results stay readable."""
        return self.version in (msgspec.UNSET, 2)


def check_count(count: int, name: str, maximum: int, minimum: int = 1) -> None:
    """Raise InvalidRequestError unless minimum <= count <= maximum."""
    if not minimum <= count <= maximum:
        raise InvalidRequestError(f"{name} must be from {minimum} to {maximum}, got {count}")


def check_distinct(values: Iterable[object], name: str) -> None:
    """Raise InvalidRequestError if values has a duplicate."""
    seen = set()
    for value in values:
        if value in seen:
            raise InvalidRequestError(f"{name} lists {quote_value(value)} more than once")
        seen.add(value)


def validate_statistic(statistic: Statistic) -> None:
    """Check every limit and text rule that does not need the SQL to be parsed."""
    check_count(len(statistic.sql), "the character count of sql", MAX_SQL_LENGTH)
    check_visible_text(statistic.sql, "sql", multiline=True)
    check_count(statistic.max_rows_per_patient, "max_rows_per_patient", MAX_ROWS_PER_PATIENT)
    _validate_named_tables(statistic)
    own_count = len(statistic.own_parameters)
    check_count(own_count, "the number of parameters", MAX_PARAMETERS, 0)
    fit_count = len(statistic.parameters) - own_count
    check_count(fit_count, "the number of a fit's parameters", _MAX_FIT_PARAMETERS, 0)
    for name, domain in statistic.parameters.items():
        if not _PARAMETER_NAME_PATTERN.fullmatch(name):
            raise InvalidRequestError(
                f"parameter name {quote_value(name)} must be 1 to 64 ASCII letters, digits or "
                "underscores, without a leading digit or $"
            )
        _validate_parameter_domain(domain, f"parameters.{name}")
    check_distinct((name.lower() for name in statistic.parameters), "parameters")
    if not statistic.model and own_count < len(statistic.parameters):
        raise InvalidRequestError(f"a parameter's name cannot start with {FIT_PREFIX}")
    weights = statistic.weights or {}
    if statistic.analysis:
        validate_analysis(statistic.analysis)
        if statistic.model or weights or statistic.max_row_norm:
            raise InvalidRequestError(
                f"[{statistic.analysis.section}] cannot have [model], [weights] or max_row_norm"
            )
    sections = ("bounds", statistic.bounds), ("keys", statistic.keys), ("weights", weights)
    for section, names in sections:
        check_count(len(names), f"the number of {section}", MAX_DECLARATIONS, 0)
        for name in names:
            label = f"the name {quote_value(name)} in {section}"
            check_count(len(name), f"the length of {label}", MAX_DECLARATION_NAME_LENGTH)
            check_visible_text(name, label, multiline=True)
    for name, bounds in statistic.bounds.items():
        label = f"bounds.{name}"
        if parse_decimal(bounds.low, label) >= parse_decimal(bounds.high, label):
            raise InvalidRequestError(
                f"{label} must have low < high, got [{bounds.low}, {bounds.high}]"
            )
    for name, key in statistic.keys.items():
        expand_key_domain(key, f"keys.{name}")
    for name, weight in weights.items():
        check_count(weight, f"weights.{name}", MAX_WEIGHT)
    if statistic.max_row_norm is not msgspec.UNSET:
        if not statistic.noise:
            raise InvalidRequestError('max_row_norm needs noise = "gaussian"')
        if not 1 <= parse_decimal(statistic.max_row_norm, "max_row_norm") <= MAX_ROW_NORM:
            raise InvalidRequestError(
                f"max_row_norm must be from 1 to {MAX_ROW_NORM}, got {statistic.max_row_norm}"
            )


def check_table_name(name: str, section: str) -> None:
    """Raise InvalidRequestError unless name can be that of a code list or a cohort."""
    if not _PARAMETER_NAME_PATTERN.fullmatch(name) or name.startswith("_"):
        raise InvalidRequestError(
            f"the name {quote_value(name)} in {section} must be an ASCII letter followed by at "
            "most 63 letters, digits or underscores"
        )


def _validate_named_tables(statistic: Statistic) -> None:
    if {} in (statistic.code_lists, statistic.cohorts):
        raise InvalidRequestError("code_lists or cohorts is not in canonical form: it is empty")
    code_lists, cohorts = statistic.code_lists or {}, statistic.cohorts or {}
    check_count(len(code_lists), "the number of code_lists", MAX_DECLARATIONS, 0)
    check_count(sum(map(len, code_lists.values())), "the number of codes", MAX_CODE_COUNT, 0)
    check_count(len(cohorts), "the number of cohorts", MAX_COHORT_COUNT, 0)
    for name, codes in code_lists.items():
        check_table_name(name, "code_lists")
        label = f"code_lists.{name}"
        check_count(len(codes), f"the number of codes in {label}", MAX_CODE_COUNT)
        if len(set(map(type, codes))) > 1 or list(codes) != sorted(set(codes)):
            raise InvalidRequestError(f"{label} must be sorted, and all integers or all text")
        for code in codes:
            if isinstance(code, int):
                check_count(code, f"each concept_id in {label}", 2**31 - 1, 0)
            else:
                check_count(len(code), f"the length of each code in {label}", MAX_CODE_LENGTH)
                check_visible_text(code, f"a code in {label}")
                if not unicodedata.is_normalized("NFC", code):
                    raise InvalidRequestError(f"{label} has a code that is not in the form NFC")
    for name, sql in cohorts.items():
        check_table_name(name, "cohorts")
        check_count(len(sql), f"the character count of cohorts.{name}", MAX_SQL_LENGTH)
        check_visible_text(sql, f"cohorts.{name}", multiline=True)
    names = (*statistic.parameters, *code_lists, *cohorts) if code_lists or cohorts else ()
    check_distinct(map(str.lower, names), "the union of parameters, code_lists and cohorts")


def _parse_canonical(scalar_type: ScalarType, text: object, name: str) -> Scalar:
    value = parse_scalar(scalar_type, text, name)
    if format_scalar(value) != text:
        raise InvalidRequestError(f"{name} is not in canonical form: {quote_value(text)}")
    return value


def _parse_values(domain: ParameterDomain | KeyDomain, name: str) -> list[Scalar]:
    assert domain.type is not None and domain.values is not None
    if domain.minimum is not None or domain.maximum is not None:
        raise InvalidRequestError(f"{name} must have either values or min and max, not both")
    check_count(len(domain.values), f"the length of {name}.values", MAX_DOMAIN_VALUES)
    check_distinct(domain.values, f"{name}.values")
    return [_parse_canonical(domain.type, text, f"{name}.values") for text in domain.values]


def _parse_range(domain: ParameterDomain | KeyDomain, name: str) -> list[Scalar]:
    if domain.type is None or domain.minimum is None or domain.maximum is None:
        raise InvalidRequestError(f"{name} needs both min and max, or values")
    minimum = _parse_canonical(domain.type, domain.minimum, f"{name}.min")
    maximum = _parse_canonical(domain.type, domain.maximum, f"{name}.max")
    if not is_between(minimum, minimum, maximum):
        raise InvalidRequestError(
            f"{name} has min {quote_value(minimum)} greater than max {quote_value(maximum)}"
        )
    return [minimum, maximum]


def _validate_parameter_domain(domain: ParameterDomain, name: str) -> None:
    check_count(domain.max_items, f"{name}.max_items", MAX_LIST_ITEMS)
    max_scale = MAX_DECIMAL_PLACES if domain.type == "decimal" else 0
    check_count(domain.scale, f"{name}.scale", max_scale, 0)
    parse_domain = _parse_range if domain.values is None else _parse_values
    for value in parse_domain(domain, name):
        _check_scale(domain, value, name)
    if domain.step is not msgspec.UNSET:
        _validate_parameter_step(domain, domain.step, name)


def _validate_parameter_step(domain: ParameterDomain, step: str, name: str) -> None:
    if domain.values is not None or domain.type in ("text", "boolean"):
        raise InvalidRequestError(
            f"{name}.step needs a range of numbers or dates, with min and max"
        )
    if domain.type != "date" or step not in CALENDAR_STEPS:
        _parse_step(parse_decimal, step, name)
        step_type: ScalarType = "decimal" if domain.type == "decimal" else "int"
        _check_scale(domain, _parse_canonical(step_type, step, f"{name}.step"), f"{name}.step")


def round_down_to_step(domain: ParameterDomain, value: Scalar) -> Scalar:
    """Return the greatest value up to value that domain.step allows. value is within the range."""
    if not domain.step:
        return value
    start = parse_scalar(domain.type, domain.minimum, "min")
    if not isinstance(value, datetime.date) or not isinstance(start, datetime.date):
        numbers = (parse_decimal(item, "a value") for item in (value, start, domain.step))
        # The default context would round a difference of 18 digits and 18 decimal places.
        with localcontext(prec=_STEP_DIGITS):
            number, minimum, step = numbers
            return parse_scalar(domain.type, number - (number - minimum) % step, "a value")
    if month_count := _STEP_MONTHS.get(domain.step):
        distance = (value.year - start.year) * 12 + value.month - start.month
        distance -= _add_months(start, distance) > value
        return _add_months(start, distance - distance % month_count)
    day_count = _STEP_DAYS.get(domain.step) or int(domain.step)
    return value - datetime.timedelta((value - start).days % day_count)


def _check_scale(domain: ParameterDomain, value: Scalar, name: str) -> None:
    if isinstance(value, Decimal) and count_decimal_places(value) > domain.scale:
        raise InvalidRequestError(
            f"{name} must have at most {domain.scale} decimal places (its scale), "
            f"got {format_scalar(value)}"
        )


def expand_key_domain(domain: KeyDomain, name: str) -> list[Scalar] | None:
    """Return the declared values in order and without NULL, or None if they are to be inferred."""
    if domain == KeyDomain(includes_null=domain.includes_null):
        return None
    if domain.values is not None and domain.type is not None:
        if domain.step is not None:
            raise InvalidRequestError(f"{name} must have either values or step, not both")
        return _parse_values(domain, name)
    minimum, maximum = _parse_range(domain, name)
    steps = _generate_steps(minimum, domain.step or "1", name)
    in_range = itertools.takewhile(lambda value: is_between(value, minimum, maximum), steps)
    values = list(itertools.islice(in_range, MAX_DOMAIN_VALUES + 1))
    if len(values) > MAX_DOMAIN_VALUES:
        raise InvalidRequestError(
            f"{name} has more than {MAX_DOMAIN_VALUES} values; narrow min and max or increase step"
        )
    return values


def _generate_steps(start: Scalar, step: str, name: str) -> Iterator[Scalar]:
    if isinstance(start, bool | str):
        raise InvalidRequestError(f"{name} is neither a number nor a date; list its values")
    if isinstance(start, datetime.date):
        return _generate_dates(start, step, name)
    if isinstance(start, int):
        return itertools.count(start, _parse_step(parse_integer, step, name))
    increment = _parse_step(parse_decimal, step, name)
    return (Decimal(format_scalar(start + index * increment)) for index in itertools.count())


def _parse_step(parse: Callable[[object, str], _Number], step: str, name: str) -> _Number:
    increment = parse(step, f"{name}.step")
    if increment <= 0:
        raise InvalidRequestError(f"{name}.step must be greater than 0, got {step}")
    return increment


def _generate_dates(start: datetime.date, step: str, name: str) -> Iterator[datetime.date]:
    if step not in _STEP_MONTHS:
        day_count = _STEP_DAYS.get(step) or _parse_step(parse_integer, step, name)
        ordinals = range(start.toordinal(), datetime.date.max.toordinal() + 1, day_count)
        yield from map(datetime.date.fromordinal, ordinals)
        return
    max_month_count = (datetime.MAXYEAR - start.year) * 12 + 12 - start.month
    for month_count in range(0, max_month_count + 1, _STEP_MONTHS[step]):
        yield _add_months(start, month_count)


def _add_months(start: datetime.date, month_count: int) -> datetime.date:
    """Return the same day of a later month, or that month's last day if it is shorter."""
    year, month_index = divmod(start.year * 12 + start.month - 1 + month_count, 12)
    last_day = calendar.monthrange(year, month_index + 1)[1]
    return datetime.date(year, month_index + 1, min(start.day, last_day))


def describe_domain(domain: ParameterDomain) -> str:
    """Return a parameter's domain in plain words, abbreviated if it has many values."""
    if domain.values is None:
        description = f"from {domain.minimum} to {domain.maximum}"
        description += f" by {domain.step}" if domain.step else ""
    else:
        description = "one of " + ", ".join(domain.values[:12])
        if len(domain.values) > 12:
            description += f" and {len(domain.values) - 12} more"
    if domain.is_list:
        return f"a list of {domain.type} values, each {description}"
    return f"{domain.type}, {description}"


def encode_parameters(
    domains: Mapping[str, ParameterDomain], user_values: Mapping[str, object]
) -> EncodedParameters:
    """Return a run's parameter values as canonical text, checked against their domains.

    A value is a Python value or command-line text. As text, a list is separated by commas or
    is a JSON array.
    """
    _check_parameter_names(domains, user_values)
    encoded: EncodedParameters = {}
    for name, domain in sorted(domains.items()):
        label, value = f"parameter {name}", user_values[name]
        items = _split_list(value, label) if domain.is_list else [value]
        if domain.is_list and domain.type == "text" and domain.values is None:
            _check_separators(value, label)
        texts = [format_user_value(domain.type, item, label) for item in items]
        encoded[name] = texts if domain.is_list else texts[0]
    decode_parameters(domains, encoded)
    return encoded


def guess_encoding(user_values: Mapping[str, object]) -> tuple[EncodedParameters, list[str]]:
    """Encode values without their domains. Also return the names of those that are not text.

    If decode_parameters accepts the encoding, and none of those names has the type text, then
    encode_parameters gives the same. Raise InvalidRequestError for a value of any other class.
    """
    encoded: EncodedParameters = {}
    non_text_names = []
    for key, value in user_values.items():
        name = str(parse_scalar("text", key, "a parameter's name"))
        is_list = isinstance(value, list | tuple)
        items = _split_list(value, name) if is_list else [value]
        types = [_SCALAR_TYPES.get(type(item), "text") for item in items]
        texts = [format_user_value(*pair, name) for pair in zip(types, items, strict=True)]
        encoded[name] = texts if is_list else texts[0]
        if set(types) != {"text"}:
            non_text_names.append(name)
    return encoded, non_text_names


def _check_separators(value: object, name: str) -> None:
    """Refuse a typed list with a semicolon, or with an item whose words all look like codes."""
    if not isinstance(value, str) or value.lstrip().startswith("["):
        return
    for item in value.split(","):
        words = item.split()
        if ";" in item or (len(words) > 1 and all(any(map(str.isdigit, w)) for w in words)):
            raise InvalidRequestError(
                f"{name}: {quote_value(item.strip())} could be one item or several; separate "
                'items with commas, or give a JSON array such as ["one item"]'
            )


def _split_list(value: object, name: str) -> list[object]:
    if isinstance(value, str):
        if not value.lstrip().startswith("["):
            return [item.strip() for item in value.split(",")] if value.strip() else []
        try:
            return list(msgspec.json.decode(value, type=list[str | int | float | bool]))
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InvalidRequestError(f"{name} is not a valid JSON array: {error}") from None
    if isinstance(value, set | frozenset):
        return sorted(value, key=str)
    # Iterating over a table gives its column names, and over a mapping its keys.
    if isinstance(value, Mapping) or len(getattr(value, "shape", ())) > 1:
        raise InvalidRequestError(
            f"{name} must be a list or one column, not a {type(value).__name__}"
        )
    if isinstance(value, Iterable):
        return list(itertools.islice(value, MAX_LIST_ITEMS + 1))
    return [value]


def get_first_parameters(domains: Mapping[str, ParameterDomain]) -> EncodedParameters:
    """Return the first value, or else the minimum, of each of domains."""
    encoded: EncodedParameters = {}
    for name, domain in domains.items():
        text = domain.values[0] if domain.values else domain.minimum or format_scalar(False)
        encoded[name] = [text] if domain.is_list else text
    return encoded


def decode_parameters(
    domains: Mapping[str, ParameterDomain], encoded: Mapping[str, str | list[str]]
) -> dict[str, ParameterValue]:
    """Return the typed values of encoded, which must be canonical and within the domains."""
    _check_parameter_names(domains, encoded)
    decoded: dict[str, ParameterValue] = {}
    for name, domain in domains.items():
        label, texts = f"parameter {name}", encoded[name]
        if isinstance(texts, str) == domain.is_list:
            raise InvalidRequestError(f"{label} must be {describe_domain(domain)}")
        if isinstance(texts, str):
            decoded[name] = _decode_items(domain, [texts], label)[0]
        else:
            check_count(len(texts), f"the item count of {label}", domain.max_items)
            decoded[name] = _decode_items(domain, texts, label)
    return decoded


def _decode_items(domain: ParameterDomain, texts: list[str], name: str) -> tuple[Scalar, ...]:
    values = tuple(_parse_canonical(domain.type, text, name) for text in texts)
    if domain.values is not None:
        invalid_texts = set(texts).difference(domain.values)
    else:
        minimum, maximum = _parse_range(domain, name)
        invalid_texts = set()
        for value in values:
            _check_scale(domain, value, name)
            if not is_between(value, minimum, maximum):
                invalid_texts.add(format_scalar(value))
            elif (allowed := round_down_to_step(domain, value)) != value:
                raise InvalidRequestError(
                    f"{name} is not min plus a multiple of step: got {format_scalar(value)}, "
                    f"expected {describe_domain(domain)}, such as {format_scalar(allowed)}"
                )
    if invalid_texts:
        raise InvalidRequestError(
            f"{name} is outside its approved domain: got {quote_value(min(invalid_texts))}, "
            f"expected {describe_domain(domain)}"
        )
    return values


def _check_parameter_names(
    domains: Mapping[str, ParameterDomain], values: Mapping[str, object]
) -> None:
    if domains.keys() == values.keys():
        return
    for name in values:
        if name not in domains:
            raise InvalidRequestError(
                f"unknown parameter {quote_value(name)}; "
                f"the request declares {', '.join(domains) or 'none'}"
            )
    if any(name.startswith(FIT_PREFIX) for name in domains.keys() - values.keys()):
        raise InvalidRequestError(FIT_ADVICE)
    missing = [
        f"{name} ({describe_domain(domains[name])})" for name in domains if name not in values
    ]
    raise InvalidRequestError(f"missing parameter {'; '.join(missing)}")
