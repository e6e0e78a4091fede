/* Kernels that find equal keys of BITS bits within runs, and reduce their groups. typed_kernels.h
 * includes this file. */

KERNEL void broadcast_32(void *output, const void *input, const u64 *starts, size_t length);

/* Clears the bit of each element in the words from first up to end whose key's stamp is already the
 * number of its run. Runs are numbered from first_run, and it returns the next number. */
KERNEL u32 TYPED(clear_repeats)(u64 *output, const T *keys, const u64 *starts, size_t first,
                                size_t end, u32 *stamps, u32 last, u32 first_run) {
    u32 run = first_run, numbers[80];
    for (int index = 0; index < 80; index++) numbers[index] = index;
    for (size_t word = first; word < end; word++) {
        u64 later_starts = starts[word] | 1;
        u32 clamped[64], runs[64], previous[64];
        u8 flags[64];
        run += starts[word] & 1;
        broadcast_32(runs, numbers, &later_starts, 64);
        for (int index = 0; index < 64; index++) {
            runs[index] += run;
            clamped[index] = MIN(keys[word * 64 + index], last);
        }
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++) {
            u32 *stamp = stamps + ((volatile u32 *)clamped)[index];
            ((volatile u32 *)previous)[index] = *stamp;
            *stamp = ((volatile u32 *)runs)[index];
        }
        run += POPCOUNT(later_starts) - 1;
        for (int index = 0; index < 64; index++) flags[index] = -(previous[index] != runs[index]);
        output[word] &= pack_flags(flags);
    }
    return run + 1;
}

/* Marks the keys that equal no earlier one of their run. No run is longer than
 * MAX_SHORT_RUN_LENGTH. */
KERNEL void TYPED(mark_short_runs)(u64 *output, const T *keys, const u64 *starts, size_t length) {
    TYPED(Window) window;
    TYPED(initialize_window)(&window);
    for (size_t first = 0; first < length; first += WINDOW_TILE_LENGTH) {
        size_t size = WORD_COUNT(MIN(length - first, WINDOW_TILE_LENGTH)) * 64;
        T counts[WINDOW_TILE_LENGTH];
        TYPED(read_window)(&window, keys, starts, first, length);
        for (size_t index = 0; index < size; index += REGISTER_LENGTH)
            *(TYPED(SignedLanes) *)(counts + index) =
                TYPED(count_neighbors)(&window, index, EARLIER_AND_EQUAL);
        TYPED(match)(output + first / 64, counts, NULL, NULL, size, 0, 0);
    }
}

/* Comparing neighbors is faster than stamps if the mean run has at most MAX_COMPARED_BYTES. */
KERNEL void TYPED(mark_distinct)(u64 *output, const void *keys, const u64 *starts, size_t length,
                                 size_t run_count, u32 *stamps, u32 last) {
    if (length * sizeof(T) > run_count * MAX_COMPARED_BYTES) {
        memset(output, 255, WORD_COUNT(length) * 8);
        TYPED(clear_repeats)(output, keys, starts, 0, WORD_COUNT(length), stamps, last, 1);
        return;
    }
    u64 *short_starts = memcpy(stamps + (last | 1) + 1, starts, WORD_COUNT(length) * 8);
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        for (size_t index = first; index < end; index = (index | 63) + 1)
            short_starts[index / 64] |= ~0ull >> (64 - MIN(end - index, 64)) << index % 64;
    TYPED(mark_short_runs)(output, keys, short_starts, length);
    u32 run = 1;
    for (size_t first, end = 0; find_long_run(starts, length, &first, &end);)
        run = TYPED(clear_repeats)(output, keys, starts, first / 64, WORD_COUNT(end), stamps, last,
                                   run);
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
                                   size_t length, int operation) {
    u32 clamped[TILE_LENGTH];
    T *totals = output;
    const T *values = input;
    for (size_t index = 0; index < length; index++) clamped[index] = MIN(indexes[index], last);
#define UPDATE_TOTALS(function)                                                                    \
    _Pragma("GCC unroll 4") for (size_t index = 0; index < length; index++)                        \
        totals[clamped[index]] = function(totals[clamped[index]], values[index])
#define ADD(a, b) ((a) + (b))
    if (operation == SCAN_SUM) UPDATE_TOTALS(ADD);
    if (operation == SCAN_MIN) UPDATE_TOTALS(MIN);
    if (operation == SCAN_MAX) UPDATE_TOTALS(MAX);
#undef ADD
#undef UPDATE_TOTALS
}
