"""Every example is accepted as written, and equals plain DuckDB when no bound cuts anything."""

from decimal import Decimal

import msgspec
import pytest

from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import Bounds, decode_parameters
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.examples import EXAMPLE_PATHS
from tests.query.harness import (
    assert_same_rows,
    get_bin_width,
    remove_bound,
    run_noiseless,
    run_plain,
)

each_example = pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)


def choose_parameters(domains):
    encoded = {}
    for name, domain in domains.items():
        values = domain.values or (domain.minimum,)
        encoded[name] = list(values[:3]) if domain.is_list else values[0]
    return decode_parameters(domains, encoded)


def widen_bounds(statistic):
    """Return `statistic` with bounds that clamp no value of the test data."""
    wide_bounds = {
        name: Bounds(min(10 * bounds.low, Decimal(0)), min(40 * bounds.high, Decimal(10**7)))
        for name, bounds in statistic.bounds.items()
    }
    return msgspec.structs.replace(statistic, bounds=wide_bounds)


def test_there_are_at_least_30_examples():
    assert len(EXAMPLE_PATHS) >= 30


@each_example
def test_example_compiles_to_the_same_encodable_release(path):
    statistic = load_request_draft(path).statistic
    release = compile_statistic(statistic, load_default_schema()).release
    encoded = msgspec.msgpack.encode(release)
    decoded = msgspec.msgpack.decode(encoded, type=ReleaseSpec)
    assert decoded == compile_statistic(statistic, load_default_schema()).release


@each_example
def test_example_equals_plain_duckdb(path, snapshot, plain_database):
    statistic = widen_bounds(load_request_draft(path).statistic)
    # A large bound on rows would drop decimal places of the widened ranges.
    statistic = msgspec.structs.replace(statistic, max_rows_per_patient=1)
    plan = compile_statistic(statistic, load_default_schema())
    parameters = choose_parameters(statistic.parameters)
    table = run_noiseless(remove_bound(plan), snapshot, parameters)
    names, expected_rows = run_plain(plain_database, statistic.sql, parameters)
    assert table.columns == names
    assert expected_rows
    # DuckDB truncates a quantile of decimals to their scale.
    components = [item for cells in plan.release.tables for item in cells.components]
    units = [10**-item.scale for item in components if item.kind == "histogram"]
    has_window = "OVER (ORDER BY" in statistic.sql
    assert_same_rows(
        plan, table, expected_rows, max(get_bin_width(plan, table), 1e-5, *units), has_window
    )
