"""The partial of a large table has the mean of its reused draws, which an audit computes again."""

import random
from types import SimpleNamespace

import pytest

from riverbend import RiverbendError
from riverbend.audit import reuse
from riverbend.audit.lines import read_plaintext, write_plaintext
from riverbend.protocol import values
from riverbend.protocol.envelope import SALT_BYTES


@pytest.fixture(scope="module")
def draws():
    generator, count = random.Random(0), values.MAX_UNMERGED_VALUE_COUNT + 1
    return [
        values.Draw(f"{epsilon:032x}", epsilon, generator.choices(range(-99, 99), k=count), 7)
        for epsilon in (3, 4, 12)
    ]


def check_partial(released, draws):
    options = SimpleNamespace(reused_run_ids=[draw.id for draw in draws[:-1]])
    entry = SimpleNamespace(run_id=draws[-1].id, epsilon=draws[-1].epsilon, options=options)
    debits = {draw.id: SimpleNamespace(stored_draw=reuse.store_draw(draw, True)) for draw in draws}
    reuse.check_draws(entry, released, debits)


def test_merged_draws_are_stored_once_and_give_the_mean_of_all(draws):
    released = [*values.share_mean(draws[:2]), draws[2]]
    data = values.pack_draws(released)
    assert values.unpack_draws(data) == released
    assert len(data) < len(values.pack_draws(draws[:2])) + 32
    assert read_plaintext(write_plaintext(bytes(SALT_BYTES) + data))[SALT_BYTES:] == data
    actual, expected = values.merge_draws(released), values.merge_draws(draws)
    assert actual.epsilon == expected.epsilon == 13
    assert max(abs(a - b) for a, b in zip(actual.values, expected.values, strict=True)) <= 1
    check_partial(released, draws)


def test_audit_refuses_other_merged_values(draws):
    forged = values.share_mean([draws[0], draws[1]._replace(values=draws[2].values)])
    with pytest.raises(RiverbendError, match="not their runs' mean"):
        check_partial([*forged, draws[2]], draws)
    with pytest.raises(RiverbendError, match="not the reused ones"):
        check_partial(values.share_mean(draws), draws)


@pytest.mark.parametrize("merged_count", [0, 1, 3])
def test_partial_with_a_wrong_count_of_merged_draws_is_refused(merged_count):
    draws = values.share_mean([values.Draw(f"{n:032x}", n, [1, 2], 0) for n in (1, 2)])
    data = bytearray(values.pack_draws(draws))
    data[2] = merged_count
    with pytest.raises(RiverbendError, match="is not in value format"):
        values.unpack_draws(bytes(data))
