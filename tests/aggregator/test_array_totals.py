"""Partials in arrays add up exactly, also past 64 bits."""

from array import array

import numpy as np
import pytest

from riverbend.aggregator.totals import add_partials
from riverbend.protocol.values import pack_values, unpack_array_draws
from tests.privacy.releases import build_release


@pytest.mark.parametrize("extreme", [0, 2**63 // 3, 2**63 // 3 + 1, 2**63 - 1, -(2**62), -(2**63)])
def test_totals_equal_the_sums_of_python_integers(extreme):
    release = build_release(cell_count=500)
    partials = np.random.default_rng(0).integers(-1000, 1000, (3, release.value_count)).tolist()
    for partial in partials:
        partial[7] = extreme
    arrays = [unpack_array_draws(pack_values(item, 0), "", 1)[0].values for item in partials]
    assert all(isinstance(item, array) for item in arrays)
    totals = add_partials(release, arrays, 10**9).values
    assert totals == list(map(sum, zip(*partials, strict=True)))
    assert set(map(type, totals)) == {int}
