"""The kernels of the bound and of the cell totals equal NumPy, in every instruction set."""

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.vectors import UNSIGNED_TYPES, from_numpy, to_numpy
from tests.engine.test_kernels import DENSITIES, assert_equal, draw_values, list_cases

pytestmark = pytest.mark.usefixtures("instruction_set")


def keep_cyclic_windows(mask, starts, seeds, limit):
    """Return the bounded mask, and the set bits of each span before the bound."""
    offsets, spans = np.flatnonzero(starts), np.cumsum(starts) - 1
    before = np.append(0, np.cumsum(mask))
    counts = before[np.append(offsets, len(mask))[1:]] - before[offsets]
    ranks = before[:-1] - before[offsets][spans] - (seeds * counts >> 16)[spans]
    return mask & (ranks % np.maximum(counts, 1)[spans] < limit), counts


@pytest.mark.parametrize("limit", [1, 2, 3, 7, 33, 62, 63, 64, 65, 200])
def test_the_bound_keeps_a_cyclic_window(limit):
    for generator, length, mask, starts in list_cases(66_000):
        if length % 2:
            # Spans of about a word.
            starts = starts & (generator.random(length) < 0.03) | (np.arange(length) == 0)
        offsets, bitmap = np.flatnonzero(starts).astype(np.uint32), from_numpy(starts)
        seeds = draw_values(generator, len(offsets), 16)
        expected, counts = keep_cyclic_windows(mask | True, starts, seeds, limit)
        remaining = np.repeat(offsets + counts, counts) - np.arange(length)
        assert_equal(kernels.mark_last_rows(bitmap, limit), remaining <= limit)
        for selected in (counts > limit, counts >= 0):
            vectors = from_numpy(offsets[selected]), from_numpy(seeds[selected])
            assert_equal(kernels.bound_spans(bitmap, *vectors, limit), expected)


@pytest.mark.parametrize("limit", [1, 2, 5, 24, 25, 55, 56, 64, 111])
def test_the_bound_on_patients_of_ascending_size_keeps_a_cyclic_window(limit):
    for seed, density in enumerate(DENSITIES):
        generator, sizes = np.random.default_rng([seed, limit]), [*range(1, 67), 111, 112, 113, 700]
        lengths = np.repeat(sizes, generator.choice([0, 1, 2, 7, 33, 70, 1024, 1100], len(sizes)))
        offsets = np.append(0, np.cumsum(lengths)).astype(np.uint32)
        mask, starts = generator.random(offsets[-1]) < density, np.zeros(offsets[-1], np.bool_)
        starts[offsets[:-1]] = True
        seeds = draw_values(generator, len(lengths), 16)
        expected, counts = keep_cyclic_windows(mask, starts, seeds, limit)
        bounded, excess_count = kernels.bound_patients(
            from_numpy(mask), from_numpy(offsets + 5), 5, from_numpy(seeds), limit
        )
        assert_equal(bounded, expected)
        assert excess_count == (counts > limit).sum()
        # Damaged offsets give a wrong result, but AddressSanitizer sees no access outside the mask.
        damaged = offsets + draw_values(generator, len(offsets), 32) * (
            seeds[0] % 3 == offsets % 97
        )
        for vector, origin in ((damaged, 0), (offsets, 2**31), (offsets * 2, 9)):
            arguments = from_numpy(vector), origin, from_numpy(seeds), limit
            result = to_numpy(kernels.bound_patients(from_numpy(mask), *arguments)[0])
            assert not (result & ~mask).any()


def draw_input(generator, length, size):
    """Return the eight arguments of a key or a value below size, and its code for each row."""
    width = int(generator.choice([1, 8, 16, 32, 64]))
    codes = draw_values(
        generator,
        length,
        max(width, 8),
        min(2**width, int(generator.choice([size, max(3000, 2 * size)]))),
    )
    source = from_numpy(codes == 1 if width == 1 else codes)
    base, low = generator.choice([0, 0, 0, 9, 300], 2).tolist()
    codes = codes.astype(np.int64) + base
    if generator.random() < 0.5:
        # A clamp that cannot change any code is left out.
        high = 2**64 - 1 if codes.max(initial=0) < low + size else low + size - 1
        return (source, base, low, high, 0, 0, 0, size), (
            codes.clip(low, low + size - 1) - low
        ).astype(np.uint64)
    high = low + int(generator.choice([0, 11, 200, 2000, 2900]))
    table_width = min(item for item in UNSIGNED_TYPES if size <= 2**item)
    table = draw_values(generator, high - low + 1, table_width, size)
    expected = table[codes.clip(low, high) - low].astype(np.uint64)
    return (source, base, low, high, from_numpy(table), 0, 0, size), expected


@pytest.mark.parametrize(
    ("plane_count", "key_sizes"),
    [
        (0, ()),
        (0, (1,)),
        (2, ()),
        (0, (3,)),
        (1, (3,)),
        (2, (12,)),
        (0, (5, 3, 2, 7)),
        (2, (64,)),
        (3, (125,)),
        (0, (250, 20)),
        (1, (300, 200)),
    ],
)
def test_cell_totals(plane_count, key_sizes):
    for generator, length, mask, _ in list_cases(66_000):
        cells = draw_values(generator, length, 64, 2**plane_count)
        arguments = [from_numpy(cells >> bit & 1 == 1) for bit in range(plane_count)]
        cell_count = 2**plane_count
        for size in key_sizes:
            key_arguments, codes = draw_input(generator, length, size)
            arguments += key_arguments
            cells, cell_count = cells + codes * cell_count, cell_count * size
        addends = [np.ones(length, np.uint64)]
        for value_count in range(int(generator.choice([2, 2, 3, 5]))):
            if value_count:
                size = 2 ** int(generator.choice([1, 8, 11, 19, 26, 32, 40]))
                value_arguments, codes = draw_input(generator, length, size)
                arguments += value_arguments
                addends.append(codes)
            for argument, selected in ((from_numpy(mask), mask), (0, mask | True)) * bool(
                arguments
            ):
                totals, expected = np.ones((2, len(addends), cell_count), np.uint64)
                for row, codes in zip(expected, addends, strict=True):
                    np.add.at(row, cells[selected], codes[selected])
                kernels.accumulate_cells(totals, argument, plane_count, len(key_sizes), *arguments)
                np.testing.assert_array_equal(totals, expected)


@pytest.mark.parametrize("cell_count", [2, 500])
@pytest.mark.parametrize("bit_count", [11, 26, 31, 32])
def test_partial_sums_of_the_largest_values_do_not_overflow(cell_count, bit_count):
    length, value = 200_000, 2**bit_count - 1
    key = kernels.fill_vector(length, 16, 1), 0, 0, cell_count - 1, 0, 0, 0, cell_count
    values = kernels.fill_vector(length, 32, value), 0, 0, value, 0, 0, 0, value + 1
    totals = np.zeros((2, cell_count), np.uint64)
    kernels.accumulate_cells(totals, 0, 0, 1, *key, *values)
    assert totals[:, 1].tolist() == totals.sum(axis=1).tolist() == [length, length * value]


@pytest.mark.parametrize("cell_count", [1, 3, 40])
@pytest.mark.parametrize("span", [200, 50_000, 5_000_000, 2**31 - 1])
def test_squares_are_centered_divided_and_added(cell_count, span):
    divisor = span**2 // 2**35 + 1
    for generator, length, mask, _ in list_cases(66_000):
        cells, codes = (
            draw_values(generator, length, 8, cell_count),
            draw_values(generator, length, 32, span + 50),
        )
        codes[:2] = (0, span + 49)[:length]
        key = from_numpy(cells), 0, 0, 255, 0, 0, 0, cell_count
        value = from_numpy(codes), 0, 9, 9 + span, 0, span, divisor, span**2 // divisor + 1
        totals, expected = np.zeros((2, cell_count), np.uint64), np.zeros(cell_count, np.int64)
        kernels.accumulate_cells(totals, from_numpy(mask), 0, 1, *key, *value)
        differences = 2 * (codes.astype(np.int64).clip(9, 9 + span) - 9) - span
        np.add.at(expected, cells[mask], differences[mask] ** 2 // divisor)
        np.testing.assert_array_equal(totals[1], expected)


def test_cells_stay_inside_the_totals_whatever_the_arguments():
    """Tables and sizes disagree here, so AddressSanitizer sees whether every cell is bounded."""
    for generator, length, mask, _ in list_cases(66_000):
        for sizes in ((1, 1), (3, 2), (200, 1000), (900, 2**32), (70_000, 2**40)):
            arguments = []
            for size in sizes:
                width, table_width = generator.choice(list(UNSIGNED_TYPES), 2).tolist()
                table = draw_values(generator, generator.choice([1, 300, 3000]), table_width)
                limits = generator.choice([0, 7, 2000, -1], 3).tolist()
                source = from_numpy(draw_values(generator, length, width))
                arguments += source, *limits, from_numpy(table) if width < 64 else 0
                arguments += (*generator.choice([0, 0, 1, 2**33], 2).tolist(), size)
            for row_count in (1, 2):
                totals = np.zeros((row_count, sizes[0]), np.uint64)
                kernels.accumulate_cells(
                    totals, from_numpy(mask), 0, 1, *arguments[: 8 * row_count]
                )
                assert (
                    totals[0].sum() >= mask.sum() if row_count > 1 else totals.sum() == mask.sum()
                )
