import numpy as np
import pytest

from riverbend.storage.sorting import rank_integers, sort_rows


@pytest.mark.parametrize("row_count", [0, 1, 2, 255, 256, 3_000])
def test_sort_equals_lexsort_for_keys_of_any_width(row_count):
    random = np.random.default_rng(row_count)
    for _ in range(100):
        keys = []
        for bit_count in random.choice([0, 1, 8, 31, 52, 63, 64], random.integers(1, 6)).tolist():
            values = random.integers(0, 2**bit_count, 3, np.uint64)
            keys.append(random.choice(np.append(values, values >> 1 << 1), row_count))
        assert sort_rows(keys).tolist() == np.lexsort(keys[::-1]).tolist()


def test_ranks_span_the_whole_range_of_integers():
    values = np.array([2**63 - 1, -(2**63), 0, -1, 0, 2**63 - 2])
    assert rank_integers(values).tolist() == [4, 0, 2, 1, 2, 3]
