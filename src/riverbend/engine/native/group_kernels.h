/* Kernels that find equal keys of BITS bits within spans, and reduce their groups. typed_kernels.h
 * includes this file. */

KERNEL void broadcast_32(void *output, const void *input, const u64 *starts, size_t length);

/* A key's stamp is the number of the latest span in which it occurred, counted from 1. */
KERNEL void TYPED(mark_distinct)(u64 *output, const void *keys, const u64 *starts, size_t length,
                                 u32 *stamps, u32 last) {
    u32 span = 0, numbers[80];
    for (int index = 0; index < 80; index++) numbers[index] = index;
    for (size_t word = 0; word < WORD_COUNT(length); word++) {
        u64 later_starts = starts[word] | 1;
        u32 clamped[64], spans[64], previous[64];
        u8 flags[64];
        span += starts[word] & 1;
        broadcast_32(spans, numbers, &later_starts, 64);
        for (int index = 0; index < 64; index++) {
            spans[index] += span;
            clamped[index] = MIN(((const T *)keys)[word * 64 + index], last);
        }
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++) {
            u32 *stamp = stamps + ((volatile u32 *)clamped)[index];
            ((volatile u32 *)previous)[index] = *stamp;
            *stamp = ((volatile u32 *)spans)[index];
        }
        span += POPCOUNT(later_starts) - 1;
        for (int index = 0; index < 64; index++) flags[index] = -(previous[index] != spans[index]);
        output[word] = pack_flags(flags);
    }
}

/* A key's stamp is the number of its latest group, counted from 1. It belongs to an earlier span if
 * it is less than the number of this span's first group. */
KERNEL void TYPED(number_groups)(u32 *output, u64 *first_rows, const void *keys, const u64 *starts,
                                 size_t length, u32 *stamps, u32 last) {
    u32 next = 1, first_of_span = 1;
    for (size_t first = 0; first < length; first += 64) {
        u32 clamped[64], numbers[64], new_numbers[64];
        u8 flags[64];
        unpack_flags(flags, starts[first / 64]);
        for (int index = 0; index < 64; index++)
            clamped[index] = MIN(((const T *)keys)[first + index], last);
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++) {
            u32 *stamp = stamps + ((volatile u32 *)clamped)[index], number = *stamp;
            first_of_span = choose_if_less(0, ((volatile u8 *)flags)[index], next, first_of_span);
            ((volatile u32 *)new_numbers)[index] = next;
            ((volatile u32 *)numbers)[index] = *stamp =
                choose_if_less(number, first_of_span, next, number);
            next += number < first_of_span;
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
