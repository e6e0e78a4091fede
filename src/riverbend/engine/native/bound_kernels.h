/* Kernels that keep a cyclic window of each run's rows. bitmap_kernels.h includes this file. */

#define MAX_EQUAL_RUN_COUNT 1024
/* With up to 7 bits before it, a run fits a 32-bit lane, and a pair of runs or a field a word. */
#define MAX_LANE_RUN_LENGTH 25
#define MAX_FIELD_LENGTH 56

/* run_count adjacent runs of `length` bits each, from the bit `begin` on. Stored patients are
 * sorted by their row count, so most form such groups, whose positions need no offsets. */
typedef struct {
    size_t begin, length, run_count;
    const u16 *seeds;
} EqualRuns;

/* For each of field_count fields of field_length bits, which start `stride` bits apart from the bit
 * `begin` on, flips in output the set bits of mask whose rank is set in `excess`. That is an
 * expression of the field's `index` and `bits`.
 *
 * Every eighth field starts at the same bit of a byte. Going in such steps also keeps a load from
 * overlapping the previous store, which would stall it. */
#define CLEAR_EXCESSES(begin, stride, field_count, field_length, excess)                           \
    for (size_t step = (stride) < 8 ? 32 : 8, start = 0; start < step; start++) {                  \
        size_t position = (begin) + start * (stride), byte = position / 8;                         \
        const u64 field = set_low_bits(field_length) << position % 8;                              \
        for (size_t index = start; index < (field_count);                                          \
             index += step, byte += step / 8 * (stride)) {                                         \
            u64 bits, result;                                                                      \
            memcpy(&bits, (const u8 *)mask + byte, 8);                                             \
            memcpy(&result, (u8 *)output + byte, 8);                                               \
            bits &= field;                                                                         \
            result ^= deposit_bits(excess, bits);                                                  \
            memcpy((u8 *)output + byte, &result, 8);                                               \
        }                                                                                          \
    }

/* Returns the ranks outside the cyclic window, among `count` set bits. */
KERNEL u64 find_excess(u64 window, size_t count, size_t seed) {
    size_t start = seed * count >> 16;
    return ~(window << start | window >> (count - start));
}

/* Bounds the run of any length from `offset` up to `limit`, which is larger. mask may be
 * output. */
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

KERNEL void mark_last_rows(u64 *restrict output, const u64 *starts, size_t length, u32 count) {
    /* Each shift doubles the number of following bits that a bit has seen, up to count. */
    int shifts[6];
    for (u32 step = 0, seen = 1; step < 6; seen += shifts[step++])
        shifts[step] = MIN(seen, count - seen);
    FOR_EACH_WORD(word) {
        u64 bits = starts[word] >> 1;
        for (int step = 0; step < 6; step++) bits |= bits >> shifts[step];
        output[word] = bits;
    }
    /* The first start in a later word, or else the end, marks the highest bits of a word. */
    int64_t next = length;
    for (int64_t word = (int64_t)WORD_COUNT(length) - 1; word >= 0; word--) {
        output[word] |= ~set_low_bits(next - count - 64 * word);
        next = starts[word] ? 64 * word + __builtin_ctzll(starts[word]) : next;
    }
}

/* output has every bit set. */
KERNEL void bound_runs(u64 *output, const u64 *starts, u32 bit_count, const u32 *offsets,
                       const u16 *seeds, size_t run_count, u32 limit) {
    const u64 window = set_low_bits(limit);
    for (size_t run = 0; run < run_count; run++) {
        size_t begin = MIN(offsets[run], bit_count - 1);
        u64 later_starts;
        memcpy(&later_starts, (const u8 *)starts + begin / 8, 8);
        later_starts = later_starts >> begin % 8 >> 1;
        if (!later_starts || begin + 64 > bit_count) {
            bound_run(output, output, begin, find_run_end(starts, begin, bit_count), seeds[run],
                      limit);
            continue;
        }
        size_t length = __builtin_ctzll(later_starts) + 1;
        u64 excess = keep_low_bits(find_excess(window, length, seeds[run]), length);
        output[begin / 64] &= ~(excess << begin % 64);
        output[begin / 64 + 1] &= ~(excess >> 1 >> (63 - begin % 64));
    }
}

#ifdef AVX2
KERNEL __m256i count_lane_bits(__m256i lanes) {
#ifdef AVX512
    return _mm256_popcnt_epi32(lanes);
#else
    const __m256i nibble = _mm256_set1_epi8(15), counts = NIBBLE_BIT_COUNTS;
    __m256i low = _mm256_shuffle_epi8(counts, lanes & nibble);
    __m256i high = _mm256_shuffle_epi8(counts, _mm256_srli_epi16(lanes, 4) & nibble);
    __m256i halves = _mm256_maddubs_epi16(_mm256_add_epi8(low, high), _mm256_set1_epi8(1));
    return _mm256_madd_epi16(halves, _mm256_set1_epi16(1));
#endif
}

/* Computes find_excess in 32-bit lanes, and joins each two results so that they take one deposit.
 * runs.run_count is even. */
KERNEL void bound_run_pairs(u64 *output, const u64 *mask, EqualRuns runs, u32 limit) {
    u64 excesses[MAX_EQUAL_RUN_COUNT / 2];
    /* Eight runs take `length` bytes. Each half of a register loads and unpacks four. */
    u32 shift = runs.begin % 8, length = runs.length, middle = shift + 4 * length;
    __m256i positions = _mm256_add_epi32(
        _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 0, 1, 2, 3), _mm256_set1_epi32(length)),
        _mm256_setr_m128i(_mm_set1_epi32(shift), _mm_set1_epi32(middle % 8)));
    const __m256i byte_indexes = _mm256_add_epi32(
        _mm256_mullo_epi32(_mm256_srli_epi32(positions, 3), _mm256_set1_epi32(0x01010101)),
        _mm256_set1_epi32(0x03020100));
    const __m256i fields = _mm256_sllv_epi32(_mm256_set1_epi32(set_low_bits(length)),
                                             positions & _mm256_set1_epi32(7));
    const __m256i window = _mm256_set1_epi32(set_low_bits(limit)), ones = _mm256_set1_epi32(-1);
    const u8 *bytes = (const u8 *)mask + runs.begin / 8;
    __m256i max_counts = _mm256_setzero_si256();
    for (size_t run = 0; run < runs.run_count; run += 8, bytes += length) {
        __builtin_prefetch(runs.seeds + run + MAX_EQUAL_RUN_COUNT);
        __m256i packed =
            _mm256_loadu2_m128i((const void *)(bytes + middle / 8), (const void *)bytes);
        __m256i counts = count_lane_bits(_mm256_shuffle_epi8(packed, byte_indexes) & fields);
        __m256i seeds = _mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)(runs.seeds + run)));
        __m256i starts = _mm256_mulhi_epu16(seeds, counts);
        __m256i kept = _mm256_sllv_epi32(window, starts) |
                       _mm256_srlv_epi32(window, _mm256_sub_epi32(counts, starts));
        __m256i first_counts = counts & _mm256_set1_epi64x(0xffffffff);
        __m256i joined = _mm256_andnot_si256(_mm256_sllv_epi64(ones, first_counts), kept) |
                         _mm256_sllv_epi64(_mm256_srli_epi64(kept, 32), first_counts);
        _mm256_storeu_si256((__m256i *)(excesses + run / 2), ~joined);
        max_counts = _mm256_max_epi32(max_counts, counts);
    }
    if (_mm256_movemask_epi8(_mm256_cmpgt_epi32(max_counts, _mm256_set1_epi32(limit))))
        CLEAR_EXCESSES(runs.begin, 2 * length, runs.run_count / 2, 2 * length, excesses[index]);
}
#endif

/* runs.length exceeds limit. */
KERNEL void bound_equal_runs(u64 *output, const u64 *mask, EqualRuns runs, u32 limit) {
#ifdef AVX2
    if (runs.length <= MAX_LANE_RUN_LENGTH) {
        size_t count = runs.run_count / 2 * 2;
        bound_run_pairs(output, mask, (EqualRuns){runs.begin, runs.length, count, runs.seeds},
                        limit);
        runs.begin += count * runs.length, runs.seeds += count, runs.run_count -= count;
        if (!runs.run_count) return;
    }
#endif
    if (runs.length <= MAX_FIELD_LENGTH) {
        const u64 window = set_low_bits(limit);
        CLEAR_EXCESSES(runs.begin, runs.length, runs.run_count, runs.length,
                       find_excess(window, POPCOUNT(bits), runs.seeds[index]));
    } else {
        for (size_t run = 0, begin = runs.begin; run < runs.run_count; run++, begin += runs.length)
            bound_run(output, mask, begin, begin + runs.length, runs.seeds[run], limit);
    }
}

KERNEL void bound_patients(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                           u32 origin, const u16 *seeds, size_t patient_count, u32 limit) {
    for (size_t first = 0, count; first < patient_count; first += count) {
        size_t length = offsets[first + 1] - offsets[first];
        size_t begin = MIN(offsets[first] - origin, bit_count);
        count = MIN(patient_count - first, MAX_EQUAL_RUN_COUNT);
        __builtin_prefetch((const void *)((uintptr_t)(offsets + first) + 8 * MAX_EQUAL_RUN_COUNT));
        /* Lengths never decrease, so all are equal if their sum says so. */
        if (offsets[first + count] - offsets[first] != count * length) {
            size_t max_count = count;
            for (count = 1; count < max_count; count++)
                if (offsets[first + count + 1] - offsets[first + count] != length) break;
        }
        if (length > limit && begin + count * length <= bit_count)
            bound_equal_runs(output, mask, (EqualRuns){begin, length, count, seeds + first}, limit);
    }
}
