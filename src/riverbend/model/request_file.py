"""Reading a request file into a draft. Equivalent spellings give equal drafts."""

import datetime
import numbers
import os
import re
import unicodedata
from collections.abc import Callable, Iterable, Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import UNSET, UnsetType

from riverbend.model.analyses import ANALYSIS_TYPES, MAX_GROUP_KEY_COUNT, Analysis
from riverbend.model.design import MAX_COEFFICIENT_COUNT, split_epsilon, validate_model
from riverbend.model.epsilon import parse_epsilon, validate_epsilon
from riverbend.model.formula import (
    DEFAULT_ROUND_COUNT,
    FAMILIES,
    MAX_OUTCOME_COUNT,
    Model,
    check_comparison_columns,
)
from riverbend.model.scalars import (
    Scalar,
    ScalarType,
    count_decimal_places,
    format_scalar,
    format_user_value,
    parse_boolean,
    parse_decimal,
    parse_integer,
    parse_scalar,
)
from riverbend.model.statistic import (
    CALENDAR_STEPS,
    MAX_CODE_COUNT,
    MAX_DOMAIN_VALUES,
    MAX_LIST_ITEMS,
    MAX_ROWS_PER_PATIENT,
    STATISTIC_VERSION,
    Bounds,
    Code,
    KeyDomain,
    ParameterDomain,
    Statistic,
    check_count,
    check_distinct,
    validate_statistic,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import check_prose, escape_for_terminal, quote_value
from riverbend.system.toml_files import parse_toml, read_text

MAX_REQUEST_BYTES = 512 * 1024
MAX_TITLE_LENGTH = 200
MAX_PURPOSE_LENGTH = 5_000
MAX_DATASETS = 1_000
MAX_COLLABORATORS = 20_000
MAX_RUNS = 10**9
MAX_REVISION = 10**9
DEFAULT_DECIMAL_SCALE = 4
ALL_RESEARCHERS = "all"

_FILE_ADVICE = "only `riverbend request submit` and Python read files"
_NAME = r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}"
_MEMBER_PATTERN = re.compile(_NAME)
_DATASET_PATTERN = re.compile(f"{_NAME}/{_NAME}")
_LIST_TYPE_PATTERN = re.compile(r"(\w+)(?:\[\]|[ _]list)|list(?:\[(\w+)\]|<(\w+)>| of (\w+))")
_SCALAR_TYPES: dict[str, ScalarType] = {
    "int": "int",
    "integer": "int",
    "decimal": "decimal",
    "date": "date",
    "text": "text",
    "string": "text",
    "boolean": "boolean",
    "bool": "boolean",
}
_REQUIRED_KEYS = (
    "title",
    "purpose",
    "datasets",
    "epsilon",
    "max_runs",
    "max_rows_per_patient",
    "sql",
)
_FLAG_KEYS = ("shared", "paced", "catalog")
_LABEL_KEYS = ("study", "ethics_reference")
# Each is the name of an attribute of RequestDraft that is false unless the file has the key.
TERM_KEYS = (*_FLAG_KEYS, *_LABEL_KEYS, "expires_on", "reuse_days")
MAX_REUSE_DAYS = 366
_SECTIONS = ("parameters", "bounds", "keys", "weights")
_MODEL_SECTIONS = ("model", "comparison")
_OPTIONAL_KEYS = (
    "collaborators",
    "revision",
    "noise",
    "max_row_norm",
    *_MODEL_SECTIONS,
    "code_lists",
    "cohorts",
    "vocabulary",
    *ANALYSIS_TYPES,
    *TERM_KEYS,
    *_SECTIONS,
)

RequestSource = str | os.PathLike[str] | Mapping[str, object]
# Replaces the files that a request names, relative to a directory, by their content.
FileExpander = Callable[[Mapping[str, object], Path], Mapping[str, object]]


class ReuseTerms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The keys shared and reuse_days of a request with the latter. Its truth value is shared's."""

    is_shared: bool
    reuse_days: int

    def __bool__(self) -> bool:
        return self.is_shared


class RequestDraft(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A request before it has an author and a resolved schema."""

    title: str
    purpose: str
    # Sorted, and at most one per owner.
    datasets: tuple[str, ...]
    collaborators: tuple[str, ...] = ()
    # The most that one run may spend per dataset, in units of 1e-9.
    epsilon: int
    max_runs: int
    revision: int = 0
    statistic: Statistic
    # An unset field is not encoded, so a request without these keys has the id that it had before
    # they existed. UNSET is false, and no field is ever False or empty.
    # The file has collaborators = "all". max_runs then counts per researcher.
    all_researchers: bool | UnsetType = UNSET
    shared: bool | ReuseTerms | UnsetType = UNSET
    paced: bool | UnsetType = UNSET
    catalog: bool | UnsetType = UNSET
    study: str | UnsetType = UNSET
    ethics_reference: str | UnsetType = UNSET
    # The last day, in UTC, on which a hospital debits a run.
    expires_on: datetime.date | UnsetType = UNSET
    # A 16th field would give every request another MessagePack header, and so another id.

    @property
    def reuse_days(self) -> int:
        """For this many UTC days, including its own, a value is reused after an import too."""
        return self.shared.reuse_days if isinstance(self.shared, ReuseTerms) else 0

    @property
    def reuses_by_default(self) -> bool:
        """Whether a run that does not choose may get released values."""
        return bool(self.shared or self.reuse_days)

    def get_terms(self) -> dict[str, Scalar]:
        """Return the values of those TERM_KEYS that are set."""
        terms = {key: getattr(self, key) for key in TERM_KEYS} | {"shared": bool(self.shared)}
        return {key: value for key, value in terms.items() if value}


def load_request_draft(
    source: RequestSource, expand_files: FileExpander = lambda fields, _: fields
) -> RequestDraft:
    """Return the validated draft of a TOML file, or of a mapping with the same keys."""
    if isinstance(source, Mapping):
        return _parse_draft(expand_files(source, Path()))
    if not isinstance(source, str | os.PathLike) or "\n" in str(source):
        raise InvalidRequestError(
            f"a request is the path of a file or a dict, got {quote_value(source)}"
        )
    try:
        path = Path(source).expanduser()
        fields = parse_request_text(read_text(path, MAX_REQUEST_BYTES))
        return _parse_draft(expand_files(fields, path.parent))
    except InvalidRequestError as error:
        raise InvalidRequestError(f"{escape_for_terminal(str(source))}: {error}") from None


def validate_draft(draft: RequestDraft) -> None:
    """Check every limit and text rule. Servers call this on drafts that they decode."""
    for name in ("title", "purpose", *_LABEL_KEYS):
        if (text := getattr(draft, name)) is not UNSET:
            _check_text(text, name, is_multiline=name == "purpose")
    for name in ("all_researchers", *_FLAG_KEYS):
        if getattr(draft, name) is False:
            raise InvalidRequestError(f"{name} is not in canonical form: omit it if it is false")
    if draft.all_researchers and draft.collaborators:
        raise InvalidRequestError('collaborators must be either "all" or a list of names')
    if draft.catalog and (draft.all_researchers or draft.collaborators):
        raise InvalidRequestError(
            "only its author runs a catalog, and every researcher may query it; "
            "remove collaborators or catalog"
        )
    if draft.catalog and draft.shared:
        raise InvalidRequestError(
            "a catalog cannot be shared, since it would publish the values of other requests"
        )
    if isinstance(draft.shared, ReuseTerms):
        check_count(draft.reuse_days, "reuse_days", MAX_REUSE_DAYS)
        if draft.catalog or draft.statistic.model:
            raise InvalidRequestError("a catalog or a model cannot have reuse_days")
    check_count(len(draft.datasets), "the number of datasets", MAX_DATASETS)
    _check_names(draft.datasets, "datasets", _DATASET_PATTERN, "hospital-01/visits")
    owners = (dataset.partition("/")[0] for dataset in draft.datasets)
    check_distinct(owners, "a request may read one dataset per owner, but datasets")
    check_count(len(draft.collaborators), "the number of collaborators", MAX_COLLABORATORS, 0)
    _check_names(draft.collaborators, "collaborators", _MEMBER_PATTERN, "researcher-0001")
    validate_epsilon(draft.epsilon)
    check_count(draft.max_runs, "max_runs", MAX_RUNS)
    check_count(draft.revision, "revision", MAX_REVISION, 0)
    validate_statistic(draft.statistic)
    if draft.catalog and draft.statistic.analysis:
        raise InvalidRequestError(f"a catalog cannot have [{draft.statistic.analysis.section}]")
    if draft.statistic.model:
        validate_model(draft.statistic.model)
        validate_epsilon(split_epsilon(draft.statistic, draft.epsilon)[0], "each round's epsilon")
        if draft.shared or draft.catalog or draft.statistic.weights or draft.statistic.max_row_norm:
            raise InvalidRequestError(
                "a model cannot have shared, catalog, max_row_norm or weights"
            )
    check_count(len(msgspec.msgpack.encode(draft)), "the request's byte count", MAX_REQUEST_BYTES)


def _check_text(text: str, name: str, *, is_multiline: bool) -> None:
    max_length = MAX_PURPOSE_LENGTH if is_multiline else MAX_TITLE_LENGTH
    check_count(len(text), f"the character count of {name}", max_length)
    check_prose(text, name)
    if "\n" in text and not is_multiline:
        raise InvalidRequestError(f"{name} must be a single line")


def check_dataset_name(name: str) -> None:
    """Raise InvalidRequestError unless a request could name this dataset."""
    _check_names([name], "dataset", _DATASET_PATTERN, "hospital-01/visits")


def parse_dataset_names(names: Iterable[str]) -> tuple[str, ...]:
    """Return a caller's dataset names. A single string would iterate as characters."""
    if isinstance(names, Iterable) and not isinstance(names, str):
        items = tuple(names)
        if all(isinstance(item, str) for item in items):
            return tuple(map(str, items))
    raise InvalidRequestError(f"datasets must be a list of names, got {quote_value(names)}")


def _check_names(names: Sequence[str], label: str, pattern: re.Pattern[str], example: str) -> None:
    for name in names:
        if not pattern.fullmatch(name):
            raise InvalidRequestError(
                f"{label} has the invalid name {quote_value(name)}; expected one like '{example}'"
            )
    check_distinct(names, label)


def parse_request_text(text: str) -> Mapping[str, object]:
    """Return the content of a request file as the mapping that load_request_draft takes."""
    return parse_toml(text, MAX_REQUEST_BYTES)


def _parse_draft(source: Mapping[str, object]) -> RequestDraft:
    table = parse_table(source, "the request")
    for section in (*_SECTIONS, *_MODEL_SECTIONS, *ANALYSIS_TYPES):
        for key, value in parse_table(table.get(section, {}), section).items():
            # Only [weights] takes a scalar, where a column with such a name needs another alias.
            is_optional = key in _OPTIONAL_KEYS and isinstance(
                value, numbers.Number | str | datetime.date
            )
            if (key in _REQUIRED_KEYS or is_optional) and key not in table:
                raise InvalidRequestError(
                    f"{key} is inside [{section}]; move it above the first [section] header"
                )
    if sections := [name for name in (*_MODEL_SECTIONS, *ANALYSIS_TYPES) if name in table]:
        if len(sections) > 1:
            raise InvalidRequestError(
                f"a request can have only one of [{'] and ['.join(sections)}]"
            )
        # The compiler lowers this to 1, and refuses SQL that can give a patient a second row.
        table.setdefault("max_rows_per_patient", MAX_ROWS_PER_PATIENT)
    check_keys(table, "the request", _REQUIRED_KEYS, _OPTIONAL_KEYS)
    parameters, bounds, keys, weights = (
        sorted(parse_table(table.get(section, {}), section).items()) for section in _SECTIONS
    )
    if "vocabulary" in table:
        raise InvalidRequestError(f"the request names a vocabulary; {_FILE_ADVICE}")
    code_lists = _parse_named_tables(table, "code_lists", "codes")
    cohorts = _parse_named_tables(table, "cohorts", "sql")
    statistic = Statistic(
        sql=_parse_string(table["sql"], "sql"),
        max_rows_per_patient=parse_integer(table["max_rows_per_patient"], "max_rows_per_patient"),
        parameters={name: _parse_parameter(value, name) for name, value in parameters},
        bounds={name: _parse_bounds(value, name) for name, value in bounds},
        keys={name: _parse_key(value, name) for name, value in keys},
        version=STATISTIC_VERSION,
        noise=_parse_noise(table.get("noise", "laplace")),
        weights={name: _parse_weight(value, name) for name, value in weights} or UNSET,
        max_row_norm=_parse_row_norm(table.get("max_row_norm")),
        model=_parse_model(table),
        analysis=_parse_analysis(table),
        code_lists={name: _parse_codes(*entry) for name, entry in code_lists.items()} or UNSET,
        cohorts={name: _parse_string(*entry) for name, entry in cohorts.items()} or UNSET,
    )
    collaborators = _parse_collaborators(table.get("collaborators", ()))
    draft = RequestDraft(
        title=_parse_prose(table["title"], "title"),
        purpose=_parse_prose(table["purpose"], "purpose"),
        datasets=_parse_names(table["datasets"], "datasets"),
        collaborators=collaborators or (),
        all_researchers=collaborators is None or UNSET,
        epsilon=parse_epsilon(parse_decimal(table["epsilon"], "epsilon")),
        max_runs=parse_integer(table["max_runs"], "max_runs"),
        revision=parse_integer(table.get("revision", 0), "revision"),
        statistic=statistic,
    )
    draft = msgspec.structs.replace(draft, **_parse_terms(table))
    validate_draft(draft)
    return draft


def format_named_tables(
    cohorts: Mapping[str, str], code_lists: Mapping[str, Sequence[Code]]
) -> dict[str, dict[str, object]]:
    """Return the sections of a request file that hold the SQL of cohorts, and code_lists."""
    return {
        "cohorts": {name: {"sql": f"{sql}\n"} for name, sql in cohorts.items()},
        "code_lists": {name: {"codes": codes} for name, codes in code_lists.items()},
    }


def _parse_named_tables(
    request: Mapping[str, object], section: str, key: str
) -> dict[str, tuple[object, str]]:
    """Return, for each entry of section, the value of its only key and that key's full name."""
    entries = {}
    for name, value in sorted(parse_table(request.get(section, {}), section).items()):
        label = f"{section}.{escape_for_terminal(name)}"
        table = parse_table(value, label)
        if "file" in table:
            raise InvalidRequestError(f"{label} names a file; {_FILE_ADVICE}. Here, give its {key}")
        check_keys(table, label, [], ["file", key])
        if not table:
            raise InvalidRequestError(f"{label} lacks file or {key}")
        entries[name] = table[key], f"{label}.{key}"
    return entries


def _parse_codes(value: object, name: str) -> tuple[Code, ...]:
    items = _parse_array(value, name, MAX_CODE_COUNT)
    if any(isinstance(item, str) for item in items):
        return tuple(sorted({_parse_prose(item, f"each item of {name}") for item in items}))
    return tuple(sorted({parse_integer(item, f"each item of {name}") for item in items}))


def _parse_model(request: Mapping[str, object]) -> Model | UnsetType:
    if not (section := next((name for name in _MODEL_SECTIONS if name in request), None)):
        return UNSET
    table = parse_table(request[section], section)
    model = _parse_regression(table) if section == "model" else _parse_comparison(table)
    stops_early = parse_boolean(table.get("stop_early", True), f"{section}.stop_early")
    return msgspec.structs.replace(
        model,
        round_count=parse_integer(table.get("rounds", model.round_count), f"{section}.rounds"),
        runs_all_rounds=not stops_early or UNSET,
    )


def _parse_regression(table: Mapping[str, object]) -> Model:
    check_keys(table, "model", ["family", "formula"], ["rounds", "stop_early"])
    name = _parse_string(table["family"], "model.family").lower()
    if (family := next((item for item in FAMILIES if item == name), None)) is None:
        raise InvalidRequestError(
            f"model.family is {quote_value(name)}; expected one of {', '.join(FAMILIES)}"
        )
    formula = " ".join(_parse_string(table["formula"], "model.formula").split())
    round_count = 1 if family == "linear" else DEFAULT_ROUND_COUNT
    return Model(family=family, formula=formula, round_count=round_count)


def _parse_comparison(table: Mapping[str, object]) -> Model:
    limits = {"treatment": 1, "covariates": MAX_COEFFICIENT_COUNT, "outcomes": MAX_OUTCOME_COUNT}
    check_keys(table, "comparison", list(limits), ["weighting", "rounds", "stop_early"])
    weighting = _parse_string(table.get("weighting", "overlap"), "comparison.weighting")
    if weighting.lower() != "overlap":
        raise InvalidRequestError(
            f'comparison.weighting is {quote_value(weighting)}; expected "overlap", since other '
            "weights have no bound for one patient"
        )
    columns = {}
    for key, limit in limits.items():
        value, label = table[key], f"comparison.{key}"
        items = _parse_array([value] if isinstance(value, str) else value, label, limit)
        check_count(len(items), f"the length of {label}", limit)
        columns[key] = tuple(_parse_string(item, f"each item of {label}") for item in items)
        check_comparison_columns(key, columns[key])
    return Model(
        family="logistic",
        formula=f"{columns['treatment'][0]} ~ {' + '.join(columns['covariates'])}",
        round_count=DEFAULT_ROUND_COUNT,
        outcomes=columns["outcomes"],
    )


def _parse_analysis(request: Mapping[str, object]) -> Analysis | UnsetType:
    if not (sections := [name for name in ANALYSIS_TYPES if name in request]):
        return UNSET
    [section] = sections
    table = parse_table(request[section], section)
    fields = msgspec.structs.fields(ANALYSIS_TYPES[section])
    optional_keys = [item.name for item in fields if not item.required]
    check_keys(table, section, [item.name for item in fields if item.required], optional_keys)
    values: dict[str, Any] = {}
    for item in (item for item in fields if item.name in table):
        value, label = table[item.name], f"{section}.{item.name}"
        if item.name == "by":
            items = [value] if isinstance(value, str) else value
            names = _parse_array(items, label, MAX_GROUP_KEY_COUNT)
            values["by"] = tuple(_parse_string(name, f"each item of {label}") for name in names)
        elif item.type is int:
            values[item.name] = parse_integer(value, label)
        elif isinstance(value, datetime.date):
            values[item.name] = format_user_value("date", value, label)
        else:
            values[item.name] = _parse_string(value, label)
    return ANALYSIS_TYPES[section](**values)


def _parse_noise(value: object) -> Literal["gaussian"] | UnsetType:
    name = _parse_string(value, "noise").lower()
    if name not in ("laplace", "gaussian"):
        raise InvalidRequestError(
            f'noise is {quote_value(value)}; expected "laplace" or "gaussian"'
        )
    return "gaussian" if name == "gaussian" else UNSET


def _parse_row_norm(value: object) -> Decimal | UnsetType:
    return UNSET if value is None else parse_decimal(value, "max_row_norm")


def _parse_weight(value: object, name: str) -> int:
    return parse_integer(value, f"weights.{escape_for_terminal(name)}")


def _parse_collaborators(value: object) -> tuple[str, ...] | None:
    """Return the sorted names, or None for all researchers."""
    if not isinstance(value, str):
        names = _parse_names(value, "collaborators")
        if names != (ALL_RESEARCHERS,):
            return names
    elif value.strip().lower() == ALL_RESEARCHERS:
        return None
    raise InvalidRequestError(
        'collaborators must be a list of names in brackets, or "all" without brackets, '
        f"got {quote_value(value)}"
    )


def _parse_terms(table: Mapping[str, object]) -> dict[str, Any]:
    """Return the fields for TERM_KEYS, without those that are false or empty."""
    terms: dict[str, Any] = {key: _parse_prose(table.get(key, ""), key) for key in _LABEL_KEYS}
    terms |= {key: parse_boolean(table.get(key, False), key) for key in _FLAG_KEYS}
    if "expires_on" in table:
        terms["expires_on"] = parse_scalar("date", table["expires_on"], "expires_on")
    fields = {key: value for key, value in terms.items() if value}
    if reuse_days := parse_integer(table.get("reuse_days", 0), "reuse_days"):
        fields["shared"] = ReuseTerms(terms["shared"], reuse_days)
    return fields


def parse_table(value: object, name: str) -> dict[str, object]:
    """Return the entries of the table value that are not None. name is for the error."""
    if not isinstance(value, Mapping) or not all(isinstance(key, str) for key in value):
        raise InvalidRequestError(f"{name} must be a table, got {quote_value(value)}")
    return {key: item for key, item in value.items() if item is not None}


def check_keys(
    table: Mapping[str, object], name: str, required: Sequence[str], optional: Sequence[str]
) -> None:
    """Refuse a table that lacks a required key, or has one that is not listed."""
    valid_keys = [*required, *optional]
    for key in table:
        if key not in valid_keys:
            import difflib

            matches = difflib.get_close_matches(key[:100].lower(), valid_keys, n=1)
            hint = f"did you mean {matches[0]}?" if matches else f"use {', '.join(valid_keys)}"
            raise InvalidRequestError(f"{name} has the unknown key {quote_value(key)}; {hint}")
    if missing_keys := [key for key in required if key not in table]:
        raise InvalidRequestError(f"{name} lacks {', '.join(missing_keys)}")


def _parse_string(value: object, name: str) -> str:
    if not isinstance(value, str):
        raise InvalidRequestError(f"{name} must be text in quotes, got {quote_value(value)}")
    return value.replace("\r\n", "\n").strip(" \t\n")


def _parse_prose(value: object, name: str) -> str:
    text = unicodedata.normalize("NFC", _parse_string(value, name))
    return text.replace("\N{NO-BREAK SPACE}", " ").strip()


def _parse_array(value: object, name: str, max_length: int) -> Sequence[object]:
    if not isinstance(value, list | tuple | range):
        raise InvalidRequestError(f"{name} must be a list in brackets, got {quote_value(value)}")
    check_count(len(value), f"the length of {name}", max_length, 0)
    return value


def _parse_names(value: object, name: str) -> tuple[str, ...]:
    items = _parse_array(value, name, MAX_COLLABORATORS)
    return tuple(sorted(_parse_string(item, f"each item of {name}") for item in items))


def _parse_bounds(value: object, name: str) -> Bounds:
    label = f"bounds.{escape_for_terminal(name)}"
    if not isinstance(value, list | tuple) or len(value) != 2:
        raise InvalidRequestError(
            f"{label} must be [low, high], got {quote_value(value)}; "
            'a name that contains a dot needs quotes, as in "v.age" = [0, 100]'
        )
    return Bounds(parse_decimal(value[0], label), parse_decimal(value[1], label))


def _format_domain(
    table: Mapping[str, object], scalar_type: ScalarType, name: str
) -> tuple[str | None, str | None, tuple[str, ...] | None]:
    """Return min, max and values of table as canonical text, with None for an absent key."""

    def format_item(item: object, key: str) -> str:
        return format_user_value(scalar_type, item, f"{name}.{key}")

    minimum, maximum = (
        format_item(table[key], key) if key in table else None for key in ("min", "max")
    )
    if "values" not in table:
        return minimum, maximum, None
    items = _parse_array(table["values"], f"{name}.values", MAX_DOMAIN_VALUES)
    return minimum, maximum, tuple(format_item(item, "values") for item in items)


def _parse_parameter_type(value: object, name: str) -> tuple[ScalarType, bool]:
    text = _parse_string(value, name).lower()
    match = _LIST_TYPE_PATTERN.fullmatch(text)
    scalar_type = _SCALAR_TYPES.get("".join(match.groups("")) if match else text)
    if scalar_type is None:
        raise InvalidRequestError(
            f"{name} is {quote_value(value)}; expected int, decimal, date, text, boolean, "
            "or a list of one such as text[]"
        )
    return scalar_type, match is not None


def _parse_parameter(value: object, name: str) -> ParameterDomain:
    label = f"parameters.{escape_for_terminal(name)}"
    table = parse_table(value, label)
    check_keys(table, label, ["type"], ["min", "max", "step", "values", "scale", "max_items"])
    scalar_type, is_list = _parse_parameter_type(table["type"], f"{label}.type")
    if "max_items" in table and not is_list:
        raise InvalidRequestError(f"{label} has max_items, but its type is not a list")
    minimum, maximum, values = _format_domain(table, scalar_type, label)
    if scalar_type == "boolean" and (minimum, maximum, values) == (None, None, None):
        values = ("false", "true")
    step = _format_step(table["step"], scalar_type, f"{label}.step") if "step" in table else UNSET
    scale = 0
    if scalar_type == "decimal":
        texts = values or (minimum or "0", maximum or "0", step or "0")
        scale = max(count_decimal_places(Decimal(text)) for text in texts)
        scale = scale if values else max(scale, DEFAULT_DECIMAL_SCALE)
    return ParameterDomain(
        type=scalar_type,
        is_list=is_list,
        max_items=parse_integer(table.get("max_items", MAX_LIST_ITEMS), f"{label}.max_items"),
        minimum=minimum,
        maximum=maximum,
        values=values,
        scale=parse_integer(table.get("scale", scale), f"{label}.scale"),
        step=step,
    )


def _infer_key_type(items: Sequence[object], name: str) -> ScalarType:
    if all(isinstance(item, bool) for item in items):
        return "boolean"
    if all(isinstance(item, str) for item in items):
        return "text"
    if all(isinstance(item, datetime.date) for item in items):
        return "date"
    if not all(isinstance(item, numbers.Number) for item in items):
        raise InvalidRequestError(f"{name} must be all numbers, dates, text or Booleans")
    has_fraction = any(count_decimal_places(parse_decimal(item, name)) for item in items)
    return "decimal" if has_fraction else "int"


def _parse_key(value: object, name: str) -> KeyDomain:
    label = f"keys.{escape_for_terminal(name)}"
    table = parse_table({"values": value} if isinstance(value, list | tuple) else value, label)
    check_keys(table, label, [], ["values", "min", "max", "step", "includes_null"])
    includes_null = parse_boolean(table.pop("includes_null", False), f"{label}.includes_null")
    if not table:
        return KeyDomain(includes_null=includes_null)
    step = table.get("step", None if "values" in table else 1)
    if "values" in table:
        items = _parse_array(table["values"], f"{label}.values", MAX_DOMAIN_VALUES)
        key_type = _infer_key_type(items, f"{label}.values")
    elif "min" not in table or "max" not in table:
        raise InvalidRequestError(f"{label} needs both min and max, or values")
    elif re.match(r"[0-9]{4}-", str(table["min"])):
        key_type = "date"
    else:
        limits = [table["min"], table["max"], step]
        key_type = _infer_key_type([parse_decimal(item, label) for item in limits], label)
    minimum, maximum, values = _format_domain(table, key_type, label)
    return KeyDomain(
        type=key_type,
        values=values,
        minimum=minimum,
        maximum=maximum,
        step=None if step is None else _format_step(step, key_type, f"{label}.step"),
        includes_null=includes_null,
    )


def _format_step(step: object, key_type: ScalarType, name: str) -> str:
    if key_type != "date" or not isinstance(step, str):
        return format_scalar(parse_decimal(step, name))
    if step.lower() not in CALENDAR_STEPS:
        raise InvalidRequestError(
            f"{name} is {quote_value(step)}; expected a number of days or one of "
            + ", ".join(CALENDAR_STEPS)
        )
    return step.lower()
