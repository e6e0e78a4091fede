"""A comparison or pattern is reported exactly if no declared text of its column satisfies it."""

import itertools
import random
import re

import pytest

from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.analysis.automata import (
    StepCounter,
    TextMatcher,
    build_range,
    build_trie,
    has_common_text,
    parse_regexp,
)
from riverbend.query.analysis.unmatched_texts import list_unmatched_texts
from riverbend.query.analysis.warnings import list_warnings
from riverbend.query.compiler import compile_statistic
from tests.data.samples import SCHEMA
from tests.query.harness import make_statistic


def check_condition(condition, **sections):
    sql = f"SELECT count(*) FROM (SELECT *, diagnosis_code AS code FROM visits) WHERE {condition}"
    statistic = make_statistic(sql, **sections)
    return list_warnings(compile_statistic(statistic, SCHEMA), SCHEMA, statistic.parameters)


@pytest.mark.parametrize(
    ("condition", "unmatched", "matched"),
    [
        ("code = {}", "I214", "I21.4"),
        ("{} <> code", "E11%", "E11"),
        ("code LIKE {}", "I214%", "I21.4%"),
        ("code LIKE {}", "i21%", "250%"),
        ("code LIKE {}", "$a", "_21%"),
        ("code NOT LIKE {}", "E11*", "%.9"),
        ("code ILIKE {}", "i214%", "i21%"),
        ("code LIKE {} ESCAPE '!'", "I2!%", "I2%"),
        ("code LIKE ANY ('E11%', {})", "I214%", "I21%"),
        ("starts_with(code, {})", "I214", "I21."),
        ("ends_with(code, {})", "x", "X"),
        ("contains(code, {})", "I21,4", "I21.4"),
        ("position({} IN code) = 1", "i21", "I21"),
        ("left(code, 4) = {}", "I214", "I21."),
        ("left(code, 3) IN ('E11', {})", "I21.4", "I21"),
        ("substr(code, 2, 3) = {}", "1.4.", "21."),
        ("substr(code, 4) = {}", "X", ".X"),
        ("lower(code) LIKE {}", "I21%", "i21%"),
        ("upper(trim(code)) = {}", "I214", "I21.4"),
        ("replace(code, '.', '') LIKE {}", "I21.4%", "I214%"),
        ("split_part(code, '.', 1) = {}", "I214", "I21"),
        ("coalesce(code, '-') = {}", "I214", "unknown"),
        ("code BETWEEN 'I210' AND {}", "I219", "I22"),
        ("code >= {}", "i21", "I21"),
        ("regexp_matches(code, {})", "^I214|^I219", "^I214|^I22"),
        ("regexp_matches(code, {})", r"^I21\d", r"(?i)^i2[12]\.\d$"),
        ("regexp_matches(code, {}, 'i')", "^i214", "^i21"),
        ("regexp_matches(code, {})", "^i", r"^\pL[[:digit:]]"),
        ("code SIMILAR TO {}", "I21[0-9]+", "I21.*"),
        ("visit_type LIKE {}", "In%", "%patient"),
        ("procedure_code = {}", "992%", "99213"),
        ("EXISTS (FROM (VALUES ('E11%'), ({})) t(p) WHERE code LIKE p)", "I214%", "I21%"),
        ("EXISTS (FROM (VALUES ('E11'), ({})) t(p) WHERE starts_with(code, p))", "I214", "I21"),
        ("EXISTS (FROM (VALUES ('E1'), ({})) t(p) WHERE left(code, length(p)) = p)", "I214", "I21"),
    ],
)
def test_only_an_unmatched_text_is_reported(condition, unmatched, matched):
    (warning,) = check_condition(condition.format(f"'{unmatched}'"))
    assert f"'{unmatched}" in warning
    assert check_condition(condition.format(f"'{matched}'")) == []


@pytest.mark.parametrize(
    ("condition", "parameter_type"),
    [
        ("code LIKE $p", "text"),
        ("code LIKE $p || '%'", "text"),
        ("starts_with(code, upper($p))", "text"),
        ("left(code, length($p)) = $p", "text"),
        ("code IN $p", "text[]"),
    ],
)
def test_each_value_of_a_parameter_is_checked(condition, parameter_type):
    parameters = {"p": {"type": parameter_type, "values": ["E11", "I214", "I21.4"]}}
    (warning,) = check_condition(condition, parameters=parameters)
    assert "'I214" in warning


@pytest.mark.parametrize(
    ("condition", "hint"),
    [
        ("code LIKE 'I214%'", "Import writes 'I21.4%'."),
        ("code LIKE 'i21%'", "Import writes 'I21%'."),
        ("code = 'E11%'", "Only LIKE reads % as a wildcard."),
        ("code LIKE '$a'", "without quotes"),
    ],
)
def test_a_warning_names_the_correction(condition, hint):
    assert hint in check_condition(condition)[0]


def test_the_last_code_of_a_long_list_is_checked():
    codes = [
        f"'{letter}{number:02}.1'" for letter in "ABCDEFGHIJKLMNOPQRS" for number in range(100)
    ]
    (warning,) = check_condition(f"code IN ({', '.join(codes)}, 'Z999')")
    assert "'Z999'" in warning


def test_no_example_has_an_unmatched_text(pytestconfig):
    paths = sorted((pytestconfig.rootpath / "examples").glob("*/*.toml"))
    assert paths
    for path in paths:
        statistic = load_request_draft(path).statistic
        schema = load_schema("omop") if path.parent.name == "omop" else SCHEMA
        domains = statistic.parameters.items()
        texts = {name: item.values or () for name, item in domains if item.type == "text"}
        assert not list_unmatched_texts(compile_statistic(statistic, schema), schema, texts), path


def draw_regexp(source, depth):
    if not depth:
        return source.choice(["a", "b", "1", ".", "[^a]", "[a-b]", r"\d", r"\D", "^", "$", ""])
    template = source.choice(["{}{}", "({}|{})", "({})*{}", "({}{})+", "{}({})?", "({}){{1,2}}{}"])
    return template.format(draw_regexp(source, depth - 1), draw_regexp(source, depth - 1))


def test_automata_accept_the_same_texts_as_python():
    source, steps = random.Random(0), StepCounter(10**9)
    texts = ["".join(item) for size in range(4) for item in itertools.product("ab1", repeat=size)]
    for pattern in (draw_regexp(source, source.randint(1, 3)) for _ in range(300)):
        automaton = parse_regexp(pattern)
        accepted = [
            text for text in texts if has_common_text([automaton, build_trie([text])], steps)
        ]
        assert accepted == [text for text in texts if re.fullmatch(pattern, text)], pattern
        assert accepted == list(filter(TextMatcher(automaton, steps).is_accepted, texts)), pattern
    for bound, text, is_lower in itertools.product(texts, texts, (True, False)):
        is_accepted = has_common_text([build_range(bound, is_lower), build_trie([text])], steps)
        assert is_accepted == (text >= bound if is_lower else text <= bound)
