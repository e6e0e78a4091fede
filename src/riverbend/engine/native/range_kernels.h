/* Kernels over ranges of elements, which are clamped to their array. bitmap_kernels.h includes
 * this file. */

#define RANGE_PREFETCH_DISTANCE 32

/* Returns the lowest `count` bits, which is at most 64. */
KERNEL u64 keep_low_bits(u64 bits, u32 count) {
#ifdef AVX2
    return _bzhi_u64(bits, count);
#else
    return count < 64 ? bits & ~(~0ull << count) : bits;
#endif
}

/* Returns a word whose lowest `count` bits are set, for any count. */
KERNEL u64 set_low_bits(int64_t count) { return keep_low_bits(~0ull, MIN(MAX(count, 0), 64)); }

KERNEL u64 sum_range_lengths(const u32 *lows, const u32 *highs, size_t range_count, u32 length) {
    u64 total = 0;
    for (size_t index = 0; index < range_count; index++) {
        u32 high = MIN(highs[index], length);
        total += high - MIN(lows[index], high);
    }
    return total;
}

KERNEL void copy_byte_ranges(u8 *output, const u8 *input, u32 length, size_t element_size,
                             const u32 *lows, const u32 *highs, size_t range_count) {
    for (size_t index = 0; index < range_count; index++) {
        size_t ahead = index + RANGE_PREFETCH_DISTANCE;
        /* The copy loads 64 bytes at a time, so it also waits for a line past the range's end. */
        size_t last = ((highs[ahead] - lows[ahead]) * element_size - 1) | 63;
        uintptr_t address = (uintptr_t)input + lows[ahead] * element_size;
        FOR_EIGHT(line) __builtin_prefetch((const void *)(address + MIN(64 * line, last)));
        u32 high = MIN(highs[index], length), low = MIN(lows[index], high);
        size_t size = (high - low) * element_size, copied = 0;
        do memcpy(output + copied, input + low * element_size + copied, 64);
        while ((copied += 64) < size);
        output += size;
    }
}

/* Moves 56 bits at a time, which any byte address can load or store together with 7 others. */
KERNEL void copy_bit_ranges(u8 *output, const u8 *input, u32 length, const u32 *lows,
                            const u32 *highs, size_t range_count) {
    u64 pending = 0, bits;
    size_t pending_count = 0;
    for (size_t index = 0; index < range_count; index++) {
        __builtin_prefetch((const void *)((uintptr_t)input + lows[index + 64] / 8));
        u32 high = MIN(highs[index], length), low = MIN(lows[index], high);
        do {
            size_t count = MIN(high - low, 56);
            memcpy(&bits, input + low / 8, 8);
            pending |= keep_low_bits(bits >> low % 8, count) << pending_count;
            memcpy(output, &pending, 8);
            pending_count += count;
            output += pending_count / 8;
            pending >>= pending_count & 56;
            pending_count %= 8;
        } while ((low += 56) < high);
    }
}
