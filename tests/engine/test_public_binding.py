"""Binding at planning time changes no result, and evaluates nothing on a private dictionary."""

import numpy as np
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.operators.storage import get_storage
from tests.engine.cases import REQUEST_PATHS, load_case, write_synthetic_rows


@pytest.fixture(scope="module")
def snapshot(tmp_path_factory):
    return write_synthetic_rows(tmp_path_factory.mktemp("binding"), 20_000, 15_000)


@pytest.mark.parametrize("path", REQUEST_PATHS, ids=lambda path: path.stem)
def test_public_terms_are_bound_without_a_dictionary(path, snapshot, monkeypatch):
    plan, parameters = load_case(path)
    prepared, storage = prepare_statistic(plan, snapshot), get_storage(snapshot)
    with monkeypatch.context() as patch:
        patch.setattr(storage, "segments", None)
        for name in ("diagnosis_code", "procedure_code"):
            patch.delattr(storage.encodings[name], "dictionary")
            patch.delattr(storage.encodings[name], "_domain")
        prepared.bind_public_terms(load_case(path, 1)[1])
    expected = prepare_statistic(plan, snapshot).execute(parameters)
    np.testing.assert_array_equal(prepared.execute(parameters), expected)
