/* Kernels that compare unsigned integers of BITS bits within runs. typed_kernels.h includes this
 * file. */

/* Compares each element with the next one, unless that starts a run. */
KERNEL int TYPED(is_sorted)(const void *input, const u64 *starts, size_t length, int is_reversed) {
    const T *lower = (const T *)input + is_reversed, *upper = (const T *)input + !is_reversed;
    for (size_t first = 0; first + 1 < length; first += 64) {
        u8 flags[64];
        for (int index = 0; index < 64; index++)
            flags[index] = -(upper[first + index] < lower[first + index]);
        u64 ends = starts[first / 64] >> 1 | starts[first / 64 + 1] << 63;
        if ((pack_flags(flags) & ~ends) << (64 - MIN(length - 1 - first, 64))) return 0;
    }
    return 1;
}

/* Returns how many of the PROBE_LENGTH keys precede the first that is at least target. */
KERNEL u32 TYPED(probe_keys)(const T *keys, T target) {
#ifdef AVX512
    return _tzcnt_u64(SIMD_COMPARE(cmple)(SIMD(set1)(target), LOAD(keys)));
#elif defined(AVX2)
    TYPED(Lanes) is_found = *(const TYPED(Lanes) *)keys >= target;
    return _tzcnt_u32(_mm256_movemask_epi8((__m256i)is_found)) / sizeof(T);
#else
    return *keys < target;
#endif
}

/* A batch of binary searches advances in lockstep, until one register holds each range. */
KERNEL void TYPED(search)(u32 *output, const void *key_array, u32 key_count,
                          const void *target_array, const u32 *lows, const u32 *highs,
                          size_t length) {
    const T *keys = key_array;
    for (size_t first = 0; first < length; first += SEARCH_BATCH_LENGTH) {
        const T *targets = (const T *)target_array + first;
        u32 begins[SEARCH_BATCH_LENGTH], counts[SEARCH_BATCH_LENGTH], max_count = 0;
        u32 found[SEARCH_BATCH_LENGTH];
        T middle_keys[SEARCH_BATCH_LENGTH];
        FOR_EACH_SEARCH(index) {
            u32 high = MIN(highs[first + index], key_count);
            begins[index] = MIN(lows[first + index], high);
            counts[index] = high - begins[index];
            max_count = MAX(max_count, counts[index]);
        }
        for (; max_count > PROBE_LENGTH; max_count -= max_count / 2) {
            FOR_EACH_SEARCH(index) found[index] = begins[index] + counts[index] / 2;
#pragma GCC unroll 16
            for (int index = 0; index < SEARCH_BATCH_LENGTH; index++)
                ((volatile T *)middle_keys)[index] = keys[((volatile u32 *)found)[index]];
            FOR_EACH_SEARCH(index) {
                begins[index] += counts[index] / 2 & -(middle_keys[index] < targets[index]);
                counts[index] -= counts[index] / 2;
            }
        }
#pragma GCC unroll 16
        for (int index = 0; index < SEARCH_BATCH_LENGTH; index++)
            ((volatile u32 *)found)[index] =
                TYPED(probe_keys)(keys + ((volatile u32 *)begins)[index], targets[index]);
        FOR_EACH_SEARCH(index)
            output[first + index] = begins[index] + MIN(found[index], counts[index]);
    }
}

/* A tile of keys and the number of each one's run, with MAX_SHORT_RUN_LENGTH more on both sides.
 * The keys' top bits are flipped, so that a signed comparison orders them. */
typedef struct {
    _Alignas(64) T keys[WINDOW_LENGTH], runs[WINDOW_LENGTH], numbers[WINDOW_LENGTH + 64];
} TYPED(Window);

KERNEL void TYPED(initialize_window)(TYPED(Window) * window) {
    for (size_t index = 0; index < WINDOW_LENGTH + 64; index++) window->numbers[index] = index;
    memset(window->keys, 0, sizeof(window->keys));
}

/* Reads the tile at first. Each element outside the array is a run of its own. */
KERNEL void TYPED(read_window)(TYPED(Window) *restrict window, const T *keys, const u64 *starts,
                               size_t first, size_t length) {
    u64 bits[WINDOW_LENGTH / 64];
    for (size_t word = 0; word < WINDOW_LENGTH / 64; word++) {
        size_t source = first + word * 64 - MAX_SHORT_RUN_LENGTH;
        bits[word] = ~0ull;
        if (source >= length) continue;
        bits[word] = starts[source / 64] | (length - source < 64 ? ~0ull << (length - source) : 0);
        for (int index = 0; index < 64; index++)
            window->keys[word * 64 + index] = keys[source + index] ^ (T)1 << (BITS - 1);
    }
    bits[0] |= 1;
    TYPED(broadcast)(window->runs, window->numbers, bits, WINDOW_LENGTH);
}

/* Subtracts from counts, for each of GROUP_LENGTH keys, how many others of its run it has the
 * comparison with. All lanes look at the same distance, until that leaves all of their runs. */
KERNEL __attribute__((always_inline)) void TYPED(count_neighbors)(TYPED(SignedLanes) * counts,
                                                                  const TYPED(Window) * window,
                                                                  size_t first, int comparison) {
#define READ_LANES(array, distance)                                                                \
    ((const TYPED(SignedLanes) *)(window->array + MAX_SHORT_RUN_LENGTH + first + (distance)))[part]
    TYPED(SignedLanes) is_inside;
    ptrdiff_t distance = 0;
    do {
        is_inside = (TYPED(SignedLanes)){0};
#pragma GCC unroll 4
        for (int step = 0; step < 4; step++) {
            distance += comparison == LATER_AND_LESS ? 1 : -1;
            for (int part = 0; part < GROUP_REGISTER_COUNT; part++) {
                TYPED(SignedLanes) own = READ_LANES(keys, 0), other = READ_LANES(keys, distance);
                TYPED(SignedLanes) is_same = READ_LANES(runs, 0) == READ_LANES(runs, distance);
                counts[part] += is_same & (comparison == EARLIER_AND_EQUAL ? other == own
                                           : comparison == LATER_AND_LESS  ? other < own
                                                                           : other > own);
                if (step == 3) is_inside |= is_same;
            }
        }
    } while (has_set_bit((Words)is_inside));
#undef READ_LANES
}

/* No run is longer than MAX_SHORT_RUN_LENGTH. A key moves past each later key that is less, and
 * each earlier key that is greater. */
KERNEL void TYPED(sort_short_runs)(u32 *output, const T *keys, const u64 *starts, size_t length) {
    TYPED(Window) window;
    TYPED(initialize_window)(&window);
    for (size_t first = 0; first < length; first += WINDOW_TILE_LENGTH) {
        size_t size = WORD_COUNT(MIN(length - first, WINDOW_TILE_LENGTH)) * 64;
        SIGNED_T moves[WINDOW_TILE_LENGTH];
        TYPED(read_window)(&window, keys, starts, first, length);
        for (size_t index = 0; index < size; index += GROUP_LENGTH) {
            TYPED(SignedLanes) earlier[GROUP_REGISTER_COUNT] = {0};
            TYPED(SignedLanes) later[GROUP_REGISTER_COUNT] = {0};
            TYPED(count_neighbors)(earlier, &window, index, EARLIER_AND_GREATER);
            TYPED(count_neighbors)(later, &window, index, LATER_AND_LESS);
            for (int part = 0; part < GROUP_REGISTER_COUNT; part++)
                ((TYPED(SignedLanes) *)(moves + index))[part] = earlier[part] - later[part];
        }
        /* The elements past the array stay where they are, in its padding. */
        for (size_t index = 0; index < size; index += 8) {
            ptrdiff_t offsets[8];
            for (int lane = 0; lane < 8; lane++)
                offsets[lane] = ((volatile SIGNED_T *)moves)[index + lane];
            for (int lane = 0; lane < 8; lane++)
                ((volatile u32 *)output)[first + index + lane + offsets[lane]] = first + index + lane;
        }
    }
}

/* Merges the sorted parts of MAX_SHORT_RUN_LENGTH indexes from first up to end. */
KERNEL void TYPED(merge_parts)(u32 *output, u32 *scratch, const T *keys, size_t first, size_t end) {
    for (size_t width = MAX_SHORT_RUN_LENGTH; width < end - first; width *= 2) {
        memcpy(scratch + first, output + first, (end - first) * sizeof(u32));
        for (size_t low = first; low + width < end; low += 2 * width) {
            size_t middle = low + width, high = MIN(middle + width, end);
            size_t left = low, right = middle, next = low;
            while (left < middle && right < high) {
                int is_right = keys[scratch[right]] < keys[scratch[left]];
                output[next++] = scratch[is_right ? right : left];
                right += is_right;
                left += !is_right;
            }
            memcpy(output + next, scratch + left, (middle - left) * sizeof(u32));
        }
    }
}

KERNEL void TYPED(sort)(u32 *output, u32 *scratch, const void *keys, const u64 *starts,
                        size_t length) {
    u64 *part_starts = memcpy(scratch, starts, WORD_COUNT(length) * 8);
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        for (size_t index = first; index < end; index += MAX_SHORT_RUN_LENGTH)
            part_starts[index / 64] |= 1ull << index % 64;
    TYPED(sort_short_runs)(output, keys, part_starts, length);
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        TYPED(merge_parts)(output, scratch, keys, first, end);
}

/* Clears the bit of each repeated key in the run from first up to end, whose stamp is end. */
KERNEL void TYPED(clear_repeats)(u64 *output, const T *keys, size_t first, size_t end, u32 *stamps,
                                 u32 last) {
    for (size_t word = first / 64; word < WORD_COUNT(end); word++) {
        u32 previous[64] = {0}, clamped[64];
        u8 flags[64];
        for (int index = 0; index < 64; index++) clamped[index] = MIN(keys[word * 64 + index], last);
        size_t low = MAX(first, word * 64) % 64, high = MIN(end - word * 64, 64);
#pragma GCC unroll 4
        for (size_t index = low; index < high; index++) {
            previous[index] = stamps[clamped[index]];
            stamps[clamped[index]] = end;
        }
        for (int index = 0; index < 64; index++) flags[index] = -(previous[index] != (u32)end);
        output[word] &= pack_flags(flags);
    }
}

/* Keys are compared with their neighbors in short runs, and looked up in stamps in long ones. */
KERNEL void TYPED(mark_distinct)(u64 *output, const void *keys, const u64 *starts, size_t length,
                                 u32 *stamps, u32 last) {
    u64 *short_starts = memcpy(stamps + (last | 1) + 1, starts, WORD_COUNT(length) * 8);
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        for (size_t index = first; index < end; index = (index | 63) + 1)
            short_starts[index / 64] |= ~0ull >> (64 - MIN(end - index, 64)) << index % 64;
    TYPED(Window) window;
    TYPED(initialize_window)(&window);
    for (size_t first = 0; first < length; first += WINDOW_TILE_LENGTH) {
        size_t size = WORD_COUNT(MIN(length - first, WINDOW_TILE_LENGTH)) * 64;
        T counts[WINDOW_TILE_LENGTH];
        TYPED(read_window)(&window, keys, short_starts, first, length);
        for (size_t index = 0; index < size; index += GROUP_LENGTH) {
            TYPED(SignedLanes) equal[GROUP_REGISTER_COUNT] = {0};
            TYPED(count_neighbors)(equal, &window, index, EARLIER_AND_EQUAL);
            memcpy(counts + index, equal, sizeof(equal));
        }
        TYPED(match)(output + first / 64, counts, NULL, NULL, size, 0, 0);
    }
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        TYPED(clear_repeats)(output, keys, first, end, stamps, last);
}

/* A key's stamp is the number of its latest group, counted from 1. It belongs to an earlier run if
 * it is less than the number of this run's first group. */
KERNEL void TYPED(number_groups)(u32 *output, u64 *first_rows, const void *keys, const u64 *starts,
                                 size_t length, u32 *stamps, u32 last) {
    u32 next = 1, first_of_run = 1;
    for (size_t first = 0; first < length; first += 64) {
        u32 clamped[64], numbers[64], new_numbers[64];
        u8 flags[64];
        unpack_flags(flags, starts[first / 64]);
        for (int index = 0; index < 64; index++)
            clamped[index] = MIN(((const T *)keys)[first + index], last);
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++) {
            u32 *stamp = stamps + ((volatile u32 *)clamped)[index], number = *stamp;
            first_of_run = choose_if_less(0, ((volatile u8 *)flags)[index], next, first_of_run);
            ((volatile u32 *)new_numbers)[index] = next;
            ((volatile u32 *)numbers)[index] = *stamp =
                choose_if_less(number, first_of_run, next, number);
            next += number < first_of_run;
        }
        for (int index = 0; index < 64; index++) {
            output[first + index] = numbers[index] - 1;
            flags[index] = -(numbers[index] == new_numbers[index]);
        }
        first_rows[first / 64] = pack_flags(flags);
    }
}

KERNEL void TYPED(reduce_by_index)(void *output, u32 last, const void *input, const u32 *indexes,
                                   size_t length, int operator) {
    u32 clamped[TILE_LENGTH];
    T *totals = output;
    const T *values = input;
    for (size_t index = 0; index < length; index++) clamped[index] = MIN(indexes[index], last);
#define UPDATE_TOTALS(function)                                                                    \
    _Pragma("GCC unroll 4") for (size_t index = 0; index < length; index++)                        \
        totals[clamped[index]] = function(totals[clamped[index]], values[index])
#define ADD(a, b) ((a) + (b))
    if (operator== SCAN_SUM) UPDATE_TOTALS(ADD);
    if (operator== SCAN_MIN) UPDATE_TOTALS(MIN);
    if (operator== SCAN_MAX) UPDATE_TOTALS(MAX);
#undef ADD
#undef UPDATE_TOTALS
}
