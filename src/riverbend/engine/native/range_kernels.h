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

#ifdef AVX512
/* Returns the 64 bits of mask at each of eight positions. */
KERNEL __m512i load_bit_fields(const u64 *mask, __m512i positions) {
    __m512i words = _mm512_srli_epi64(positions, 6);
    __m512i indexes = words - _mm512_broadcastq_epi64(_mm512_castsi512_si128(words));
    if (_mm512_cmpgt_epu64_mask(indexes, _mm512_set1_epi64(7)))
        return _mm512_shrdv_epi64(_mm512_i64gather_epi64(words, mask, 8),
                                  _mm512_i64gather_epi64(words, mask + 1, 8), positions);
    const u64 *source = mask + words[0];
    return _mm512_shrdv_epi64(_mm512_permutexvar_epi64(indexes, LOAD(source)),
                              _mm512_permutexvar_epi64(indexes, LOAD(source + 1)), positions);
}

/* Words of a bitmap, and which of their bits to clear: `excess` deposited in `bits`. */
typedef struct {
    u64 words[2 * RUN_BATCH_LENGTH + 8], bits[2 * RUN_BATCH_LENGTH + 8];
    u64 excess[2 * RUN_BATCH_LENGTH + 8];
} Removals;

KERNEL size_t append_removals(Removals *removals, size_t count, __mmask8 lanes, __m512i words,
                              __m512i bits, __m512i excess) {
    STORE(removals->words + count, _mm512_mask_compress_epi64(words, lanes, words));
    STORE(removals->bits + count, _mm512_mask_compress_epi64(bits, lanes, bits));
    STORE(removals->excess + count, _mm512_mask_compress_epi64(excess, lanes, excess));
    return count + POPCOUNT(lanes);
}

/* Bounds eight runs of at most 64 bits at a time. Only those over the limit reach scalar code. */
KERNEL void bound_runs(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                       const u32 *limits, u32 origin, const u16 *seeds, size_t run_count,
                       u32 limit) {
    const __m512i zero = _mm512_setzero_si512(), window = _mm512_set1_epi64(set_low_bits(limit));
    const __m256i origins = _mm256_set1_epi32(origin), bit_counts = _mm256_set1_epi32(bit_count);
#define LOAD_POSITIONS(array)                                                                      \
    _mm512_cvtepu32_epi64(_mm256_maskz_min_epu32(                                                  \
        is_inside, _mm256_sub_epi32(_mm256_loadu_si256((const __m256i *)(array + run)), origins),  \
        bit_counts))
    for (size_t first = 0; first < run_count; first += RUN_BATCH_LENGTH) {
        Removals removals;
        u32 long_runs[RUN_BATCH_LENGTH];
        size_t count = 0, long_count = 0, end = MIN(first + RUN_BATCH_LENGTH, run_count);
        for (size_t run = first; run < end; run += 8) {
            prefetch_32(offsets, run + 2 * RUN_BATCH_LENGTH, 16);
            prefetch_16(seeds, run + 2 * RUN_BATCH_LENGTH, 32);
            __mmask8 is_inside = _bzhi_u32(255, MIN(end - run, 8));
            __m512i begins = LOAD_POSITIONS(offsets);
            __m512i lengths = _mm512_max_epu64(LOAD_POSITIONS(limits), begins) - begins;
            __mmask8 is_long = _mm512_cmpgt_epu64_mask(lengths, _mm512_set1_epi64(64));
            if (is_long) {
                for (u32 lanes = is_long; lanes; lanes &= lanes - 1)
                    long_runs[long_count++] = run + __builtin_ctz(lanes);
                if (is_long == 255) continue;
                lengths = _mm512_maskz_mov_epi64(~is_long, lengths);
            }
            __m512i bits = load_bit_fields(mask, begins) & ~_mm512_sllv_epi64(~zero, lengths);
            __m512i counts = _mm512_popcnt_epi64(bits), words = _mm512_srli_epi64(begins, 6);
            __mmask8 exceeds = _mm512_cmpgt_epu64_mask(counts, _mm512_set1_epi64(limit));
            __m512i own_seeds = _mm512_cvtepu16_epi64(_mm_loadu_si128((void *)(seeds + run)));
            __m512i starts = _mm512_srli_epi64(_mm512_mul_epu32(own_seeds, counts), 16);
            __m512i excess =
                ~(_mm512_sllv_epi64(window, starts) | _mm512_srlv_epi64(window, counts - starts));
            __m512i low = _mm512_shldv_epi64(bits, zero, begins);
            __m512i high = _mm512_shldv_epi64(zero, bits, begins);
            count = append_removals(&removals, count, exceeds, words, low, excess);
            count = append_removals(&removals, count,
                                    _mm512_mask_test_epi64_mask(exceeds, high, high), words + 1,
                                    high, _mm512_srlv_epi64(excess, _mm512_popcnt_epi64(low)));
        }
        /* Neighboring runs share a word, so four distant ones are cleared at a time. */
        size_t stride = count / 4;
#define CLEAR_EXCESS(index)                                                                        \
    output[removals.words[index]] ^= deposit_bits(removals.excess[index], removals.bits[index])
        for (size_t index = 0; index < stride; index++)
            for (size_t part = 0; part < 4; part++) CLEAR_EXCESS(index + part * stride);
        for (size_t index = 4 * stride; index < count; index++) CLEAR_EXCESS(index);
        for (size_t index = 0; index < long_count; index++) {
            u32 run = long_runs[index], stop = MIN(limits[run] - origin, bit_count);
            bound_run(output, mask, offsets[run] - origin, stop, seeds[run], limit);
        }
    }
}
#else
/* Lists the runs of at most 56 bits that exceed the limit without branching, then bounds them. */
KERNEL void bound_runs(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                       const u32 *limits, u32 origin, const u16 *seeds, size_t run_count,
                       u32 limit) {
    const u64 window = set_low_bits(limit);
    for (size_t first = 0; first < run_count; first += RUN_BATCH_LENGTH) {
        u32 begins[RUN_BATCH_LENGTH], lengths[RUN_BATCH_LENGTH], runs[RUN_BATCH_LENGTH];
        u64 fields[RUN_BATCH_LENGTH], bits;
        size_t count = 0, size = MIN(run_count - first, RUN_BATCH_LENGTH);
        u32 max_length = 0;
        for (size_t run = 0; run < size; run++) {
            u32 end = MIN(limits[first + run] - origin, bit_count);
            begins[run] = MIN(offsets[first + run] - origin, end);
            lengths[run] = end - begins[run];
            max_length = MAX(max_length, lengths[run]);
        }
        for (size_t run = 0; max_length > 56 && run < size; run++) {
            if (lengths[run] <= 56) continue;
            bound_run(output, mask, begins[run], begins[run] + lengths[run], seeds[first + run],
                      limit);
            lengths[run] = 0;
        }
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
