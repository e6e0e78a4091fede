/* Kernels over ranges of elements, which are clamped to their array. bitmap_kernels.h includes
 * this file. */

#define RANGE_PREFETCH_DISTANCE 16
#define RUN_BATCH_LENGTH 256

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
        __builtin_prefetch((const void *)((uintptr_t)input + lows[ahead] * element_size));
        __builtin_prefetch((const void *)((uintptr_t)input + highs[ahead] * element_size - 1));
        u32 high = MIN(highs[index], length), low = MIN(lows[index], high);
        size_t size = (high - low) * element_size, copied = 0;
        do memcpy(output + copied, input + low * element_size + copied, 32);
        while ((copied += 32) < size);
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

/* Bounds the run of any length from `offset` up to `limit`, which is larger. */
KERNEL void bound_run(u64 *output, const u64 *mask, size_t offset, size_t limit, u64 seed,
                      u32 window_length) {
    size_t first = offset / 64, last = (limit - 1) / 64;
    u64 head = ~0ull << offset % 64, tail = ~0ull >> (63 - (limit - 1) % 64);
    int64_t count = -POPCOUNT(mask[first] & ~head) - POPCOUNT(mask[last] & ~tail);
    for (size_t word = first; word <= last; word++) count += POPCOUNT(mask[word]);
    if (count <= window_length) return;
    /* The window's ends, counted in set bits from the current word. */
    int64_t start = seed * count >> 16, end = start + window_length;
    for (size_t word = first; word <= last; word++, head = ~0ull) {
        u64 bits = mask[word] & head & (word == last ? tail : ~0ull);
        u64 kept = (set_low_bits(end) ^ set_low_bits(start)) | set_low_bits(end - count);
        output[word] &= ~deposit_bits(~kept, bits);
        start -= POPCOUNT(bits);
        end -= POPCOUNT(bits);
    }
}

/* Up to RUN_BATCH_LENGTH runs inside a bitmap. Empty ones follow, up to a multiple of 16. */
typedef struct {
    _Alignas(64) u32 begins[RUN_BATCH_LENGTH], lengths[RUN_BATCH_LENGTH];
    const u16 *seeds;
    size_t size;
    u32 max_length;
} RunBatch;

KERNEL void read_run_batch(RunBatch *restrict batch, const u32 *offsets, const u32 *limits,
                           u32 origin, const u16 *seeds, size_t run_count, u32 bit_count) {
    size_t size = MIN(run_count, RUN_BATCH_LENGTH);
    u32 max_length = 0;
    prefetch_32(offsets, 2 * RUN_BATCH_LENGTH, RUN_BATCH_LENGTH);
    prefetch_16(seeds, 2 * RUN_BATCH_LENGTH, RUN_BATCH_LENGTH);
    for (size_t run = 0; run < size; run++) {
        u32 end = MIN(limits[run] - origin, bit_count), begin = MIN(offsets[run] - origin, end);
        batch->begins[run] = begin;
        batch->lengths[run] = end - begin;
        max_length = MAX(max_length, end - begin);
    }
    for (size_t run = size; run % 16; run++) batch->begins[run] = batch->lengths[run] = 0;
    batch->seeds = seeds;
    batch->size = size;
    batch->max_length = max_length;
}

/* Bounds the runs of more than max_length bits and empties them. Returns whether any others remain.
 */
KERNEL int bound_long_runs(u64 *output, const u64 *mask, RunBatch *batch, u32 max_length,
                           u32 limit) {
    size_t count = 0;
    for (size_t run = 0; batch->max_length > max_length && run < batch->size; run++) {
        size_t begin = batch->begins[run], length = batch->lengths[run];
        if (length <= max_length) continue;
        bound_run(output, mask, begin, begin + length, batch->seeds[run], limit);
        batch->lengths[run] = 0;
        count++;
    }
    return count < batch->size;
}

#ifdef AVX512
#define BITS 32
#include "bound_kernels.h"
#define BITS 64
#include "bound_kernels.h"

/* Neighboring runs usually have similar lengths, so each batch uses the narrowest lanes that fit.
 */
KERNEL void bound_runs(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                       const u32 *limits, u32 origin, const u16 *seeds, size_t run_count,
                       u32 limit) {
    for (size_t first = 0; first < run_count; first += RUN_BATCH_LENGTH) {
        RunBatch batch;
        read_run_batch(&batch, offsets + first, limits + first, origin, seeds + first,
                       run_count - first, bit_count);
        if (batch.max_length <= 32)
            bound_short_runs_32((u32 *)output, (const u32 *)mask, &batch, limit);
        else if (bound_long_runs(output, mask, &batch, 64, limit))
            bound_short_runs_64(output, mask, &batch, limit);
    }
}
#else
/* Lists the runs of at most 56 bits that exceed the limit without branching, then bounds them. */
KERNEL void bound_runs(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                       const u32 *limits, u32 origin, const u16 *seeds, size_t run_count,
                       u32 limit) {
    const u64 window = set_low_bits(limit);
    for (size_t first = 0; first < run_count; first += RUN_BATCH_LENGTH) {
        RunBatch batch;
        const u32 *begins = batch.begins, *lengths = batch.lengths;
        u32 runs[RUN_BATCH_LENGTH];
        u64 fields[RUN_BATCH_LENGTH], bits;
        read_run_batch(&batch, offsets + first, limits + first, origin, seeds + first,
                       run_count - first, bit_count);
        if (!bound_long_runs(output, mask, &batch, 56, limit)) continue;
        size_t count = 0, size = batch.size;
#pragma GCC unroll 4
        for (size_t run = 0; run < size; run++) {
            memcpy(&bits, (const u8 *)mask + begins[run] / 8, 8);
            fields[count] = bits = keep_low_bits(bits >> begins[run] % 8, lengths[run]);
            runs[count] = run;
            count += POPCOUNT(bits) > limit;
        }
        for (size_t index = 0; index < count; index++) {
            size_t begin = begins[runs[index]], set_count = POPCOUNT(fields[index]);
            size_t start = seeds[first + runs[index]] * set_count >> 16;
            bits = deposit_bits(~(window << start | window >> (set_count - start)), fields[index]);
            output[begin / 64] ^= bits << begin % 64;
            output[begin / 64 + 1] ^= bits >> 1 >> (63 - begin % 64);
        }
    }
}
#endif
