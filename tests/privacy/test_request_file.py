"""Request files: equivalent spellings give one draft, and bad input is refused by name."""

import copy
import datetime
import random
import tomllib
from decimal import Decimal
from pathlib import Path

import msgspec
import pytest

from riverbend.model.request_file import (
    MAX_REQUEST_BYTES,
    RequestDraft,
    load_request_draft,
    validate_draft,
)
from riverbend.model.statistic import MAX_SQL_LENGTH, Bounds, expand_key_domain
from riverbend.protocol.encoding import decode, encode
from riverbend.system.configuration import Profile, load_config
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
DIABETES_PATH = EXAMPLES_DIRECTORY / "diabetes.toml"
DIABETES_TEXT = DIABETES_PATH.read_text()
DIABETES_TABLE = tomllib.loads(DIABETES_TEXT)


def load_bytes(directory, data):
    path = directory / "request.toml"
    path.write_bytes(data)
    return load_request_draft(path)


def test_example_has_the_declared_values():
    draft = load_request_draft(DIABETES_PATH)
    assert draft.epsilon == 100_000_000
    assert draft.datasets == tuple(f"hospital-{index:02}/visits" for index in range(1, 13))
    assert draft.statistic.max_rows_per_patient == 1
    assert draft.statistic.bounds == {"length_of_stay": Bounds(Decimal(0), Decimal(45))}
    assert draft.statistic.parameters["since"].maximum == "2026-12-31"
    assert expand_key_domain(draft.statistic.keys["age_band"], "key") == [0, 20, 40, 60, 80, 100]


@pytest.mark.parametrize(
    "data",
    [
        DIABETES_TEXT.encode("utf-8-sig"),
        DIABETES_TEXT.replace("\n", "\r\n").encode(),
        DIABETES_TEXT.replace("\n", "\r\n").encode("utf-8-sig"),
        DIABETES_TEXT.replace("\n", "\r").encode(),
        DIABETES_TEXT.rstrip().encode(),
        DIABETES_TEXT.replace("by age band", "by\u00a0age\u00a0band").encode(),
        f"\n# A comment\n\n{DIABETES_TEXT}\n\n".encode(),
        DIABETES_TEXT.replace("0.1", "0.100").encode(),
        DIABETES_TEXT.replace("0.1", "1e-1").encode(),
        DIABETES_TEXT.replace("0.1", '"0.1"').encode(),
        DIABETES_TEXT.replace("[0, 30]", "[-0.0, 3e1]").encode(),
        DIABETES_TEXT.replace("2015-01-01", '"2015-01-01"').encode(),
        DIABETES_TEXT.replace("2015-01-01", "2015-01-01T00:00:00").encode(),
        DIABETES_TEXT.replace('"""', "'''").encode(),
    ],
    ids=lambda data: "",
)
def test_equivalent_files_give_identical_bytes(tmp_path, data):
    assert encode(load_bytes(tmp_path, data)) == encode(load_request_draft(DIABETES_PATH))


def test_mapping_gives_the_same_bytes_as_the_file():
    table = dict(reversed(DIABETES_TABLE.items()))
    table["datasets"] = table["datasets"][::-1]
    table["sql"] = table["sql"].replace("\n", "\r\n")
    assert encode(load_request_draft(table)) == encode(load_request_draft(DIABETES_PATH))


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (DIABETES_TEXT.encode("utf-16"), "UTF-8"),
        (DIABETES_TEXT.encode("utf-16-le"), "UTF-8"),
        (DIABETES_TEXT.replace("study", "étude").encode("cp1252"), "UTF-8"),
        (DIABETES_TEXT.replace('"Diabetes', "\u201cDiabetes").encode(), "typographic quotes"),
        (DIABETES_TEXT.replace("= 0.1", "=\u00a00.1").encode(), "no-break spaces"),
        (DIABETES_TEXT.replace("0.1", "0,1").encode(), "line 8.*epsilon = 0,1"),
        (DIABETES_TEXT.replace("'inpatient'", "'\\d'").encode(), "backslash"),
        (DIABETES_TEXT.replace("0.1", "nan").encode(), "epsilon must be a finite number"),
        (DIABETES_TEXT.replace("0.1", "1e999999999999999999999").encode(), "exponent"),
        (DIABETES_TEXT.replace("0.1", "9" * 5_000).encode(), "invalid TOML"),
        (DIABETES_TEXT.replace("max_runs = 5\n", "").encode() + b"max_runs = 5", r"inside \[keys"),
        (DIABETES_TEXT.replace("length_of_stay = [", "v.age = [").encode(), "needs quotes"),
        (b"x = " + b"[" * 100_000, "nesting"),
        (b"x" + b".x" * 200_000 + b" = 1", "line 1 .* dotted"),
        (b"#" * (MAX_REQUEST_BYTES + 1), "larger than the limit"),
        (b"", "lacks title, purpose"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_file_is_refused_with_its_cause(tmp_path, data, message):
    with pytest.raises(InvalidRequestError, match=message):
        load_bytes(tmp_path, data)


def test_missing_file_is_refused(tmp_path):
    with pytest.raises(InvalidRequestError, match=r"absent\.toml: cannot open the file \(No such"):
        load_request_draft(tmp_path / "absent.toml")


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"epsilon": 0}, "epsilon must be greater than 0"),
        ({"epsilon": -1}, "epsilon must be greater than 0"),
        ({"epsilon": float("inf")}, "epsilon must be a finite number"),
        ({"epsilon": True}, "epsilon must be a finite number"),
        ({"epsilon": 1e-10}, "epsilon must have at most 9 decimal places"),
        ({"epsilon": 1e10}, "epsilon must be at most"),
        ({"epsilom": 1}, "unknown key 'epsilom'; did you mean epsilon"),
        ({"max_runs": 0}, "max_runs must be from 1"),
        ({"max_runs": 1.5}, "max_runs must be an integer"),
        ({"max_rows_per_patient": 0}, "max_rows_per_patient must be from 1"),
        ({"title": " "}, "title"),
        ({"title": "a\x1b[2Jb"}, r"title contains .* U\+001B"),
        ({"datasets": []}, "number of datasets"),
        ({"datasets": "hospital-01/visits"}, "datasets must be a list"),
        ({"datasets": ["hospital-01"]}, "invalid name 'hospital-01'"),
        ({"datasets": ["a/visits", "a/labs"]}, "one dataset per owner"),
        ({"sql": "x" * (MAX_SQL_LENGTH + 1)}, "character count of sql"),
        ({"sql": "SELECT 1\n-- \u202e"}, r"U\+202E .* line 2, column 4"),
        ({"sql": "SELECT\u00a01"}, "NO-BREAK SPACE"),
        ({"sql": "-- a\rSELECT 1"}, r"U\+000D"),
        ({"bounds": {"age": [5, 5]}}, "bounds.age must have low < high"),
        ({"parameters": {"$a": {"type": "boolean"}}}, "parameter name"),
        ({"parameters": {"a": {"type": "int"}}}, "parameters.a needs both min and max"),
        ({"parameters": {"a": {"type": "int", "min": 2, "max": 1}}}, "greater than max"),
        ({"parameters": {"a": {"type": "blob"}}}, "parameters.a.type is 'blob'"),
        ({"parameters": {"a": {"type": "text", "values": ["E\u200b11"]}}}, "ZERO WIDTH SPACE"),
        ({"parameters": {"a": {"type": "int", "values": [1], "min": 1}}}, "not both"),
        ({"keys": {"a": {"values": [1, 1.0]}}}, "more than once"),
        ({"keys": {"a": {"values": [1, "x"]}}}, "must be all numbers"),
        ({"keys": {"a": {"min": 0, "max": 10**14}}}, "more than 10000 values"),
        ({"keys": {"a": {"min": 0, "max": 1, "step": 0}}}, "step must be greater than 0"),
        ({"keys": {"a": {"min": "2020-01-01", "max": "2021-01-01", "step": "moon"}}}, "month"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_value_is_refused_by_name(changes, message):
    with pytest.raises(InvalidRequestError, match=message):
        load_request_draft(DIABETES_TABLE | changes)


@pytest.mark.parametrize(
    ("declaration", "expected"),
    [
        (["F", "M"], ["F", "M"]),
        ({"includes_null": True}, None),
        ({"min": 0, "max": 0.3, "step": 0.1}, [Decimal(index) / 10 for index in range(4)]),
        (
            {"min": "2024-01-31", "max": "2024-03-31", "step": "month"},
            [datetime.date(2024, 1, 31), datetime.date(2024, 2, 29), datetime.date(2024, 3, 31)],
        ),
        ({"min": "9999-12-30", "max": "9999-12-31", "step": 7}, [datetime.date(9999, 12, 30)]),
    ],
)
def test_key_declaration_expands(declaration, expected):
    draft = load_request_draft(DIABETES_TABLE | {"keys": {"a": declaration}})
    assert expand_key_domain(draft.statistic.keys["a"], "a") == expected


FUZZ_VALUES = [
    *(None, True, 0, -1, 7, 10**30, 0.5, float("nan"), Decimal("sNaN"), Decimal("1e999999")),
    *("", "x", "month", "int", "text[]", "date", "2024-02-30", "2024-01-01", "\ud800", "\x1b[0m"),
    *("NaN", "1e999999999", b"x", datetime.date.max, [], [[]], [1, 2], ["a"], {}, {1: 2}),
    {"values": [1]},
]
FUZZ_KEYS = ["min", "max", "step", "values", "type", "scale", "minimum", "is_list", "\x1b"]


def mutate_tree(tree, generator):
    """Replace, add or delete one entry at a random depth."""
    while True:
        key = generator.choice(list(tree)) if isinstance(tree, dict) else 0
        if not (isinstance(tree[key], dict | list) and tree[key] and generator.random() < 0.8):
            break
        tree = tree[key]
    if isinstance(tree, dict) and generator.random() < 0.2:
        key = generator.choice(FUZZ_KEYS)
    elif generator.random() < 0.1:
        del tree[key]
        return
    tree[key] = copy.deepcopy(generator.choice(FUZZ_VALUES))


def run_fuzz_cases(case_count, load_case):
    """Require a valid draft or a terminal-safe InvalidRequestError, and some of each."""
    accepted_count = 0
    paths = sorted(EXAMPLES_DIRECTORY.rglob("*.toml"))
    for seed in range(case_count):
        generator = random.Random(seed)
        try:
            draft = load_case(generator.choice(paths), generator)
        except InvalidRequestError as error:
            assert str(error) == escape_for_terminal(str(error)), f"seed {seed}"
        else:
            assert encode(decode(encode(draft), RequestDraft)) == encode(draft), f"seed {seed}"
            accepted_count += 1
    assert 0 < accepted_count < case_count


def test_fuzzed_bytes_never_crash_the_loader(tmp_path):
    def load_case(path, generator):
        data = bytearray(path.read_bytes())
        for _ in range(generator.randint(1, 3)):
            start, source = generator.randrange(len(data)), generator.randrange(len(data))
            replacements = [b"", generator.randbytes(1), data[source : source + 8]]
            data[start : start + generator.randrange(4)] = generator.choice(replacements)
        return load_bytes(tmp_path, data)

    run_fuzz_cases(3_000, load_case)


def test_fuzzed_mappings_never_crash_the_loader():
    def load_case(path, generator):
        table = tomllib.loads(path.read_text())
        for _ in range(generator.randint(1, 2)):
            mutate_tree(table, generator)
        return load_request_draft(table)

    run_fuzz_cases(6_000, load_case)


def test_fuzzed_drafts_never_crash_server_validation():
    def load_case(path, generator):
        tree = msgspec.json.decode(msgspec.json.encode(load_request_draft(path)))
        mutate_tree(tree if generator.random() < 0.2 else tree["statistic"], generator)
        try:
            data = msgspec.msgpack.encode(tree)
            draft = msgspec.msgpack.decode(data, type=RequestDraft)
        except (msgspec.MsgspecError, OverflowError, UnicodeError):
            raise InvalidRequestError("not a draft on the wire") from None
        validate_draft(draft)
        return draft

    run_fuzz_cases(6_000, load_case)


@pytest.mark.parametrize(
    ("data", "message"),
    [(b"x" + b".x" * 100_000 + b" = 1", "dotted key"), (b"#" * 2**20, "larger than the limit")],
    ids=["dotted_key", "size"],
)
def test_profile_has_the_limits_of_other_toml_files(tmp_path, data, message):
    (tmp_path / "profile.toml").write_bytes(data)
    with pytest.raises(InvalidRequestError, match=f"as a profile: .*{message}"):
        load_config(tmp_path / "profile.toml", Profile)
