"""IN tests a long code list as one node, with the results of a constant for each code."""

import numpy as np
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.model.expressions import Constant
from riverbend.protocol.encoding import decode, encode
from riverbend.query.binder import declarations
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan, walk_plan
from tests.engine.compiled.harness import assert_same_values
from tests.query.generator import generate_rows, write_rows
from tests.query.harness import make_statistic

TEXTS = ["I10", "E11.9", "I", *(f"X{number}" for number in range(300))]
NUMBERS = list(range(0, 900, 3))
JOIN = "visits JOIN (VALUES (1, 'I'), (2, 'E')) v(n, letter) ON starts_with(diagnosis_code, letter)"


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_rows(generate_rows(4, 80), tmp_path_factory.mktemp("rows"))


@pytest.mark.parametrize(
    ("sql", "codes"),
    [
        ("SELECT sex, count(*) FROM visits WHERE diagnosis_code IN $list GROUP BY 1", TEXTS),
        (
            "SELECT diagnosis_code, count(*) FROM visits WHERE diagnosis_code IN $list GROUP BY 1",
            TEXTS,
        ),
        ("SELECT count_if(procedure_code NOT IN (SELECT code FROM list)) FROM visits", TEXTS),
        ("SELECT count(*) FROM visits WHERE upper(left(diagnosis_code, 1)) IN $list", TEXTS),
        (f"SELECT sum(n) FROM {JOIN} AND (n = 2 OR diagnosis_code IN $list)", TEXTS),
        ("SELECT count_if(list_contains($list, systolic_bp)) FROM visits", NUMBERS),
        ("SELECT count(*) FROM visits WHERE age + $shift IN $list", NUMBERS),
    ],
    ids=["filter", "key", "negation", "function", "join", "numbers", "parameter"],
)
def test_one_node_gives_the_release_and_the_values_of_constants(sql, codes, snapshot, monkeypatch):
    sections, batch = {"code_lists": {"list": {"codes": codes}}}, [{}]
    if "$shift" in sql:
        sections["parameters"] = {"shift": {"type": "int", "min": 0, "max": 9}}
        batch = [{"shift": 0}, {"shift": 1}]
    statistic = make_statistic(sql, 5, **sections)
    plan = compile_statistic(statistic, snapshot.schema)
    monkeypatch.setattr(declarations, "MAX_EXPANDED_CODE_COUNT", len(codes))
    expanded = compile_statistic(statistic, snapshot.schema)
    counts = [sum(isinstance(x, Constant) for x in walk_plan(item)) for item in (plan, expanded)]
    assert counts[0] < 30 < len(codes) <= counts[1]
    assert plan.release == expanded.release
    assert decode(encode(plan), Plan) == plan
    expected = prepare_statistic(expanded, snapshot).execute_batch(batch)
    assert expected[0].any()
    np.testing.assert_array_equal(prepare_statistic(plan, snapshot).execute_batch(batch), expected)
    values = assert_same_values(plan, statistic.parameters, snapshot, batch)
    np.testing.assert_array_equal(values, expected[0])
