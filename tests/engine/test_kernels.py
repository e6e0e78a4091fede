"""Each kernel equals a NumPy definition in every instruction set, and refuses invalid arguments."""

import contextlib
import itertools
import random

import numpy as np
import pytest

from riverbend.engine import _kernels as kernels
from riverbend.engine.vectors import (
    DOUBLE_OPCODES,
    UNSIGNED_TYPES,
    create_program,
    from_numpy,
    to_numpy,
)

pytestmark = pytest.mark.usefixtures("instruction_set")
each_width = pytest.mark.parametrize("width", UNSIGNED_TYPES)

# Around the sizes of a word, a tile, a plane and a batch of words.
LENGTHS = (0, 1, 63, 64, 65, 511, 1024, 1025, 4100, 66_000, 140_001)
DENSITIES = (0.0, 0.002, 0.1, 0.6, 1.0)


def list_cases(max_length=LENGTHS[-1]):
    """Yield a generator, a length, a mask, and the starts of spans."""
    for seed, (length, density) in enumerate(itertools.product(LENGTHS, DENSITIES)):
        generator = np.random.default_rng(seed)
        starts = generator.random(length) < DENSITIES[seed * 7 // 3 % len(DENSITIES)]
        starts[:1] = True
        if length <= max_length:
            yield generator, length, generator.random(length) < density, starts


def draw_values(generator, length, width, limit=None):
    return generator.integers(0, limit or 2**width, length, dtype=UNSIGNED_TYPES[width])


def split_spans(values, starts):
    return np.split(values, np.flatnonzero(starts)[1:])


def assert_equal(vector, expected):
    np.testing.assert_array_equal(to_numpy(vector), expected)
    if vector.bit_width == 1:
        assert kernels.is_full(vector) == np.all(expected)
        assert kernels.count_bits(vector) == np.count_nonzero(expected)


@pytest.mark.parametrize("length", [0, 70, 262_143, 262_144, 3_000_001])
def test_set_bits_are_estimated_until_they_are_counted(length):
    mask = np.random.default_rng(0).random(length) < np.linspace(0, 0.6, length)
    vector = from_numpy(mask)
    assert kernels.estimate_bits(vector) == pytest.approx(mask.sum(), rel=0.05)
    assert kernels.count_bits(vector) == kernels.estimate_bits(vector) == mask.sum()


def test_bitmap_functions():
    for generator, length, mask, starts in list_cases():
        bits = generator.random(length) < 0.5
        vectors = [from_numpy(item) for item in (bits, mask, starts)]
        table = int(generator.integers(16))
        assert_equal(kernels.combine_bits(table, *vectors[:2]), table >> (bits + 2 * mask) & 1)
        compressed = kernels.compress_vector(*vectors[:2])
        assert_equal(compressed, bits[mask])
        assert_equal(kernels.expand_vector(compressed, vectors[1], 0), bits & mask)
        assert_equal(kernels.find_boundaries(vectors[1]), [*np.flatnonzero(mask), length])
        indexes = generator.permutation(np.flatnonzero(mask)).astype(np.uint32)
        assert_equal(kernels.set_bits(from_numpy(indexes + 9), 9, length), mask)
        assert_equal(kernels.gather_values(vectors[0], from_numpy(indexes)), bits[indexes])
        ranks = from_numpy((np.cumsum(starts) - starts)[::64].astype(np.uint32))
        spans = np.cumsum(starts) - 1
        assert_equal(kernels.rank_bits(vectors[2], ranks, from_numpy(indexes)), spans[indexes])
        counts = np.cumsum(mask) - (np.cumsum(mask) - mask)[starts][spans]
        assert_equal(kernels.scan_bits(*vectors[1:], False), counts > 0)
        assert_equal(kernels.scan_bits(*vectors[1:], True), mask & (counts == 1))


@pytest.mark.parametrize("width", [1, *UNSIGNED_TYPES])
def test_slices_are_filled_outside_the_vector(width):
    for generator, length, mask, _ in list_cases(4100):
        values = mask if width == 1 else draw_values(generator, length, width)
        start, size = (int(item) for item in generator.integers((-130, 0), length + 130))
        padded = np.concatenate([np.ones(130, values.dtype), values, np.ones(5000, values.dtype)])
        expected = padded[130 + start :][:size]
        assert_equal(kernels.slice_vector(from_numpy(values), start, size, 1), expected)
        for start, end in ((0, 64), (64, 192), (64, length), (64, 100), (1, length + 1), (-1, 70)):
            if start <= end:
                result = kernels.slice_vector(from_numpy(values), start, end - start, 1)
                assert_equal(result, padded[130 + start : 130 + end])


@pytest.mark.parametrize("width", [1, *UNSIGNED_TYPES])
def test_ranges_are_clamped_and_concatenated(width):
    for generator, length, mask, _ in list_cases(4100):
        values = mask if width == 1 else draw_values(generator, length, width)
        lows = draw_values(generator, 90, 32, length + 9)
        highs = np.maximum(lows + draw_values(generator, 90, 32, generator.choice([9, 300])), 2) - 2
        assert_equal(
            kernels.copy_ranges(*map(from_numpy, (values, lows, highs))),
            np.concatenate([values[low:high] for low, high in zip(lows, highs, strict=True)]),
        )


@pytest.mark.parametrize("width", [1, *UNSIGNED_TYPES])
def test_changes_are_marked(width):
    for _, _, mask, starts in list_cases(4100):
        values = mask if width == 1 else mask.astype(UNSIGNED_TYPES[width]) << (width - 1)
        assert_equal(
            kernels.mark_changes(from_numpy(values), from_numpy(starts)),
            starts | np.diff(mask, prepend=False),
        )


@pytest.mark.parametrize("plane_count", [1, 2, 3, 5, 8])
def test_functions_of_planes(plane_count):
    for generator, length, mask, _ in list_cases(66_000):
        codes = draw_values(generator, length, 8, 2**plane_count)
        planes = [from_numpy(codes >> bit & 1 == 1) for bit in range(plane_count)]
        for argument, selected in ((from_numpy(mask), mask), (0, mask | True)):
            assert_equal(kernels.merge_planes(argument, *planes), codes[selected])
            totals = np.ones(2**plane_count, np.uint64)
            kernels.accumulate_cells(totals, argument, plane_count, 0, *planes)
            expected = np.bincount(codes[selected], minlength=len(totals)) + 1
            np.testing.assert_array_equal(totals, expected)
            if plane_count == 3:
                table = int(generator.integers(256))
                assert_equal(
                    kernels.match_planes(table, argument, *planes), selected & (table >> codes & 1)
                )


@each_width
def test_arithmetic_converts_its_inputs_and_wraps(width):
    dtype = UNSIGNED_TYPES[width]
    for generator, length, mask, _ in list_cases(4100):
        a = draw_values(generator, length, int(generator.choice(list(UNSIGNED_TYPES))))
        b = draw_values(generator, length, width) if length % 2 else mask
        x, y, operands = a.astype(dtype), b.astype(dtype), (from_numpy(a), from_numpy(b))
        numbers = [int(item) for item in generator.choice([0, 0, 1, 1, 3, 200], 4)]
        expected = (
            x * numbers[0]
            + y * numbers[1]
            + numbers[2]
            + np.arange(length).astype(dtype) * numbers[3]
        )
        assert_equal(
            kernels.combine_values(width, operands[0], numbers[0], operands[1], *numbers[1:]),
            expected,
        )
        assert_equal(kernels.multiply_values(width, *operands), x * y)
        assert_equal(kernels.clamp_values(width, operands[0], 7, 200, -7), a.clip(7, 200) - 7)
        assert_equal(
            kernels.blend_values(width, from_numpy(mask), operands[0], 5), np.where(mask, x, 5)
        )
        low, high = draw_values(generator, 2, width).tolist()
        matches = x - y - dtype(low) <= (high - low) % 2**width
        assert_equal(
            kernels.match_range(width, *operands, low, high, from_numpy(mask)), matches & mask
        )
        assert kernels.sum_values(operands[0]) == sum(a.tolist()) % 2**64


@each_width
def test_division_is_exact_next_to_multiples(width):
    generator = np.random.default_rng(width)
    for divisor in (1, 2, 3, 7, 49, 100, 255, 4096, 10**6 + 3, 2**40 - 1, 2**40 + 1, 2**61 - 1):
        limit = min(2**width, 2**62, divisor << 50)
        multiples = draw_values(generator, 999, 64, limit) // divisor * divisor
        values = np.concatenate([multiples, np.maximum(multiples, 1) - 1]).astype(
            UNSIGNED_TYPES[width]
        )
        assert_equal(
            kernels.divide_values(width, from_numpy(values), divisor),
            values.astype(np.uint64) // divisor,
        )


@each_width
def test_selection_and_lookup(width):
    for generator, length, mask, _ in list_cases():
        values = draw_values(generator, length, width)
        vector, bitmap = from_numpy(values), from_numpy(mask)
        compressed = kernels.compress_vector(vector, bitmap)
        assert_equal(compressed, values[mask])
        assert_equal(kernels.expand_vector(compressed, bitmap, 3), np.where(mask, values, 3))
        assert_equal(
            kernels.match_range(width, vector, 0, 5, 2**width // 3, bitmap),
            mask & (values >= 5) & (values <= 2**width // 3),
        )
        permutation = generator.permutation(length).astype(np.uint32)
        assert_equal(
            kernels.scatter_values(from_numpy(values[permutation]), from_numpy(permutation)), values
        )
        for index_width, size in (
            (8, 100),
            (16, 700),
            (16, 2500),
            (16, 5000),
            (16, 17_000),
            (32, 70_000),
        ):
            table, indexes = (
                draw_values(generator, size, width),
                draw_values(generator, length, index_width, size + 20),
            )
            entries = table.take(indexes, mode="clip")
            assert_equal(kernels.gather_values(from_numpy(table), from_numpy(indexes)), entries)
            if index_width <= 16:
                assert_equal(
                    kernels.match_set(from_numpy(indexes), from_numpy(table % 2 == 1)), entries % 2
                )


@pytest.mark.parametrize("member_count", [0, 1, 3, 4, 5, 9])
def test_sets_with_few_members(member_count):
    generator = np.random.default_rng(member_count)
    codes, members = generator.permutation(2100).astype(np.uint16), np.zeros(2000, np.bool_)
    members[1999 - 201 * np.arange(member_count)] = True
    expected = members.take(codes, mode="clip")
    assert_equal(kernels.match_set(from_numpy(codes), from_numpy(members)), expected)


@each_width
def test_functions_of_spans(width):
    operators = (np.add, np.minimum, np.maximum, np.bitwise_or)
    for generator, length, _, starts in list_cases(4100):
        values = draw_values(
            generator, length, width, int(generator.choice([3, 256])) << (width - 8)
        )
        vector, bitmap, spans = from_numpy(values), from_numpy(starts), split_spans(values, starts)
        for number, operator in enumerate(operators):
            expected = [operator.accumulate(span, dtype=values.dtype) for span in spans]
            assert_equal(kernels.scan_spans(number, vector, bitmap), np.concatenate(expected))
            ends = np.append(starts, True)[1:]
            assert_equal(
                kernels.reduce_spans(number, width, vector, bitmap, from_numpy(ends)),
                np.concatenate(expected)[ends],
            )
        numbers = np.cumsum(starts) - 1
        assert_equal(
            kernels.broadcast_spans(from_numpy(values[starts]), bitmap), values[starts][numbers]
        )
        order = np.lexsort((values, numbers))
        assert_equal(kernels.sort_spans(vector, bitmap), order)
        lows, highs = (
            np.searchsorted(numbers, numbers, side).astype(np.uint32) for side in ("left", "right")
        )
        found = kernels.search_ranges(
            from_numpy(values[order]), vector, from_numpy(lows), from_numpy(highs)
        )
        assert_equal(
            found, lows + np.concatenate([np.searchsorted(np.sort(span), span) for span in spans])
        )
        keys = (values % 50).astype(np.uint32)
        first_indexes = np.unique(numbers * 50 + keys, return_index=True)[1]
        assert_equal(
            kernels.mark_distinct(from_numpy(keys), bitmap, 50),
            np.isin(np.arange(length), first_indexes),
        )


@each_width
@pytest.mark.parametrize("single_count", [0, 50_000])
def test_spans_of_every_length_are_sorted_and_deduplicated(width, single_count):
    generator = np.random.default_rng(width)
    lengths = generator.permutation([*range(1, 270), *[1] * single_count, 127, 128, 129, 5000])
    numbers = np.repeat(np.arange(len(lengths)), lengths)
    starts = from_numpy(np.diff(numbers, prepend=-1) > 0)
    for limit in (2, 200):
        keys = draw_values(generator, len(numbers), width, limit)
        order = np.lexsort((keys, numbers))
        assert_equal(kernels.sort_spans(from_numpy(keys << (width - 8)), starts), order)
        _, first_indexes, groups = np.unique(numbers * limit + keys, True, True)
        is_first = np.isin(np.arange(len(keys)), first_indexes)
        assert_equal(kernels.mark_distinct(from_numpy(keys), starts, limit), is_first)
        group_numbers, first_rows = kernels.number_groups(from_numpy(keys), starts, limit)
        assert_equal(first_rows, is_first)
        assert_equal(group_numbers, np.cumsum(is_first)[first_indexes[groups]] - 1)


@each_width
def test_values_are_reduced_by_index(width):
    for generator, length, _, _ in list_cases(4100):
        values = draw_values(generator, length, width)
        indexes = draw_values(generator, length, 32, 99)
        for number, operator in enumerate((np.add, np.minimum, np.maximum)):
            expected = np.full(90, 2**width - 1 if operator is np.minimum else 0, values.dtype)
            operator.at(expected, indexes.clip(0, 89), values)
            assert_equal(
                kernels.reduce_by_index(number, width, *map(from_numpy, (values, indexes)), 90),
                expected,
            )


def test_sums_of_32_bits_do_not_wrap_in_64():
    for generator, length, _, starts in list_cases():
        for limit in (2**20, 2**23, 2**32):
            values, ends = draw_values(generator, length, 32, limit), np.append(starts, True)[1:]
            assert_equal(
                kernels.reduce_spans(0, 64, *map(from_numpy, (values, starts, ends))),
                np.diff(np.cumsum(values, dtype=np.int64)[ends], prepend=0),
            )


def test_random_programs_never_crash():
    generator, success_count = np.random.default_rng(0), 0
    for length, _ in itertools.product((0, 1, 70, 600), range(500)):
        inputs = [from_numpy(draw_values(generator, length, width)) for width in (64, 8)]
        inputs.append(kernels.fill_vector(length + (generator.random() < 0.05), 1, 1))
        program = generator.integers(0, np.arange(5)[:, None] * 0.5 + 1.5, (5, 4), np.uint64)
        program[:, 0] = generator.integers(0, [2, 3, *[len(DOUBLE_OPCODES) + 1] * 3])
        with contextlib.suppress(ValueError, OverflowError):
            width = int(generator.choice([1, 64]))
            kernels.compute_doubles(length, width, from_numpy(program.ravel()), *inputs)
            success_count += 1
    assert success_count > 1000


def test_a_merge_is_stable():
    for generator, length, mask, _ in list_cases():
        values = draw_values(generator, length, 32, 300)
        shifts = generator.choice([0, 0, 200], 2).tolist()
        a, b = np.sort(values[~mask]) + shifts[0], np.sort(values[mask]) + shifts[1]
        assert_equal(
            kernels.mark_merge(from_numpy(a), from_numpy(b)),
            np.argsort(np.concatenate([a, b]), kind="stable") >= len(a),
        )


def test_invalid_arguments_are_refused():
    bits, values = kernels.fill_vector(70, 1, 0), kernels.fill_vector(70, 32, 0)
    totals = np.zeros(4, np.uint64)
    calls = [
        (kernels.compress_vector, values, kernels.fill_vector(71, 1, 0)),
        (kernels.compress_vector, values, values),
        (kernels.expand_vector, values, bits, 0),
        (kernels.broadcast_spans, values, bits),
        (kernels.gather_values, kernels.fill_vector(0, 8, 0), values),
        (kernels.set_bits, values, 0, 0),
        (kernels.fill_vector, -1, 8, 0),
        (kernels.divide_values, 32, values, 0),
        (kernels.map_vector, memoryview(bytes(600)), 0, 100, 8),
        (kernels.map_vector, memoryview(b"\xff" * 600), 0, 3, 1),
        (kernels.copy_vector, memoryview(bytes(8)), 9, 8),
        (kernels.sort_spans, values, bits),
        (kernels.compute_doubles, 70, 64, create_program([("load", (1,))]), values),
        (kernels.compute_doubles, 71, 64, create_program([("load", (0,))]), values),
        (kernels.compute_doubles, 70, 64, create_program([("abs", (0,))]), values),
        (kernels.select_instruction_set, "unknown"),
        (kernels.accumulate_cells, totals[:1], 0, 1, 0, bits),
        (kernels.accumulate_cells, totals[:1], 0, 0, 0),
        (kernels.accumulate_cells, totals[:2], 0, 1, 1, bits),
        (kernels.accumulate_cells, totals[:2], values, 1, 0, bits),
        (kernels.accumulate_cells, totals[:2], kernels.fill_vector(9, 1, 0), 1, 0, bits),
        (kernels.accumulate_cells, totals, 0, 2, 0, bits, kernels.fill_vector(9, 1, 0)),
        (kernels.accumulate_cells, totals[:2], 0, 0, 1, values, 0, 0, 1, bits, 0, 0, 2),
        (kernels.accumulate_cells, totals[:0], 0, 0, 1, values, 0, 0, 1, 0, 0, 0, 0),
    ]
    for function, *arguments in calls:
        with pytest.raises(ValueError, match=r"requires|wrong type|too large|does not support"):
            function(*arguments)


# v: any vector, b: a bitmap, a digit: a vector with elements of that many bytes, w: a width,
# n: any integer, t: totals, z: 0 or 1.
SIGNATURES = {
    "accumulate_cells": "tbzzvnnnvzzn",
    "blend_values": "wbvv",
    "bound_spans": "b42n",
    "broadcast_spans": "vb",
    "clamp_values": "wvnnn",
    "combine_bits": "nbb",
    "combine_values": "wvnvnnn",
    "compress_vector": "vb",
    "copy_ranges": "v44",
    "count_bits": "b",
    "divide_values": "wvn",
    "estimate_bits": "b",
    "expand_vector": "vbn",
    "fill_vector": "nwn",
    "find_boundaries": "b",
    "gather_values": "vv",
    "is_full": "b",
    "mark_changes": "vb",
    "mark_distinct": "vbn",
    "mark_last_rows": "bn",
    "mark_merge": "44",
    "match_planes": "nbbbb",
    "match_range": "wvvnnb",
    "match_set": "vb",
    "merge_planes": "bbb",
    "multiply_values": "wvv",
    "number_groups": "vbn",
    "rank_bits": "b44",
    "reduce_by_index": "nwv4n",
    "reduce_spans": "nwvbb",
    "scan_bits": "bbn",
    "scan_spans": "nvb",
    "scatter_values": "v4",
    "search_ranges": "vv44",
    "set_bits": "4nn",
    "slice_vector": "vnnn",
    "sort_spans": "vb",
    "sum_values": "v",
}


@pytest.mark.parametrize("name", SIGNATURES)
def test_random_arguments_never_crash(name):
    """Indexes are arbitrary here, so AddressSanitizer sees whether every kernel bounds them."""
    source, generator, anything = random.Random(0), np.random.default_rng(0), []
    for length in (1, 0, 64, 70, 3000):
        options = {"w": [8, 16, 32, 64], "n": [0, 1, 2, 3, 70, 3000, -1, 2**40]}
        options["t"] = [np.zeros(size, np.uint64) for size in (0, 2, 2, 3, 70)]
        options["z"] = [0, 0, 1]
        for width in UNSIGNED_TYPES:
            arrays = (draw_values(generator, length, width, limit) for limit in (None, 100))
            options[str(width // 8)] = list(map(from_numpy, arrays))
        bits = generator.random(length) < 0.3
        options["b"] = list(map(from_numpy, (bits, bits | (np.arange(length) == 0), bits | True)))
        options["v"] = [vector for kind in "b1248" for vector in options[kind]]
        anything += options["v"] + options["n"]
        success_count = 0
        for _ in range(600):
            pools = (
                anything if source.random() < 0.1 else options[kind] for kind in SIGNATURES[name]
            )
            with contextlib.suppress(ValueError, TypeError, BufferError):
                getattr(kernels, name)(*map(source.choice, pools))
                success_count += 1
        assert success_count > 0
