/* Kernels that keep a cyclic window of each run's rows. bitmap_kernels.h includes this file. */

#define MAX_EQUAL_RUN_COUNT 1024
/* With up to 7 bits before it, a run fits a 32-bit lane, and a pair of runs or a field a word. */
#define MAX_LANE_RUN_LENGTH 25
#define MAX_FIELD_LENGTH 56
/* Bounding all runs in pairs costs as much as bounding one in this many by itself. */
#define MAX_RUNS_PER_PAIRED_RUN 6

/* run_count adjacent runs of `length` bits each, from the bit `begin` on. Stored patients are
 * sorted by their row count, so most form such groups, whose positions need no offsets. */
typedef struct {
    size_t begin, length, run_count;
    const u16 *seeds;
} EqualRuns;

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

/* Returns `length` bits, at most MAX_FIELD_LENGTH, from the bit `begin` on. */
KERNEL u64 load_field(const u64 *mask, size_t begin, size_t length) {
    u64 bits;
    memcpy(&bits, (const u8 *)mask + begin / 8, 8);
    return keep_low_bits(bits >> begin % 8, length);
}

/* Declares the `position` and the `bits` of each field of a run. */
#define FOR_EACH_FIELD(runs, run)                                                                  \
    for (size_t done = 0, position = runs.begin + (run) * runs.length, bits;                       \
         done < runs.length &&                                                                     \
         (bits = load_field(mask, position, MIN(runs.length - done, MAX_FIELD_LENGTH)), 1);        \
         done += MAX_FIELD_LENGTH, position += MAX_FIELD_LENGTH)

/* Writes the number of set bits in each run, and up to 15 further elements. */
KERNEL __attribute__((always_inline)) void count_run_bits(u32 *counts, const u64 *mask,
                                                          EqualRuns runs) {
#ifdef AVX2
    if (runs.length <= MAX_LANE_RUN_LENGTH) {
        /* Eight runs take runs.length bytes. With AVX2, each half of a register loads four. */
        const size_t lane_count = REGISTER_BYTES / 4;
        const size_t middle = lane_count == 8 ? (runs.begin % 8 + 4 * runs.length) / 8 : 0;
        Lanes_32 positions;
        for (size_t lane = 0; lane < lane_count; lane++)
            positions[lane] = runs.begin % 8 + lane * runs.length - lane / 4 * 8 * middle;
        const Lanes_32 indexes = (positions >> 3) * 0x01010101 + 0x03020100;
        const Lanes_32 fields = (u32)set_low_bits(runs.length) << (positions & 7);
        const u8 *bytes = (const u8 *)mask + runs.begin / 8;
        for (size_t run = 0; run < runs.run_count; run += lane_count) {
#ifdef AVX512
            __m512i lanes = _mm512_permutexvar_epi8((__m512i)indexes, LOAD(bytes));
            STORE(counts + run, _mm512_popcnt_epi32(lanes & (__m512i)fields));
#else
            const __m256i nibble = _mm256_set1_epi8(15), table = NIBBLE_BIT_COUNTS;
            __m256i lanes = _mm256_loadu2_m128i((const void *)(bytes + middle), (const void *)bytes);
            lanes = _mm256_shuffle_epi8(lanes, (__m256i)indexes) & (__m256i)fields;
            lanes = _mm256_add_epi8(_mm256_shuffle_epi8(table, lanes & nibble),
                                    _mm256_shuffle_epi8(table, _mm256_srli_epi16(lanes, 4) & nibble));
            lanes = _mm256_maddubs_epi16(lanes, _mm256_set1_epi8(1));
            STORE_256(counts + run, _mm256_madd_epi16(lanes, _mm256_set1_epi16(1)));
#endif
            bytes += lane_count / 8 * runs.length;
        }
        return;
    }
#endif
    for (size_t run = 0; run < runs.run_count; run++) {
        u32 count = 0;
        FOR_EACH_FIELD(runs, run) count += POPCOUNT(bits);
        counts[run] = count;
    }
}

/* Computes find_excess in 32-bit lanes, and joins each two results so that they take one deposit.
 * runs.run_count is even. */
KERNEL void bound_run_pairs(u64 *output, EqualRuns runs, const u32 *counts, u32 limit) {
    typedef u16 Seeds __attribute__((vector_size(REGISTER_BYTES / 2), aligned(1)));
    _Alignas(64) u64 excesses[MAX_EQUAL_RUN_COUNT / 2];
    const u32 window = set_low_bits(limit);
    for (size_t run = 0; run < runs.run_count; run += REGISTER_BYTES / 4) {
        Lanes_32 count = *(const Lanes_32 *)(counts + run) & 31;
        Lanes_32 seeds = __builtin_convertvector(*(const Seeds *)(runs.seeds + run), Lanes_32);
        Lanes_32 start = seeds * count >> 16;
        Words pairs = (Words)~(window << start | window >> (count - start) | ~0u << count);
        *(Words *)(excesses + run / 2) = (pairs & ~0u) | pairs >> 32 << ((Words)count & 31);
    }
    /* Every eighth pair starts at the same bit of a byte. Going in such steps also keeps a load from
     * overlapping the previous store, which would stall it. */
    for (size_t length = 2 * runs.length, step = length < 8 ? 32 : 8, first = 0; first < step; first++) {
        size_t position = runs.begin + first * length, byte = position / 8;
        const u64 field = set_low_bits(length) << position % 8;
#pragma GCC unroll 4
        for (size_t pair = first; pair < runs.run_count / 2; pair += step) {
            u64 bits;
            memcpy(&bits, (u8 *)output + byte, 8);
            bits ^= deposit_bits(excesses[pair], bits & field);
            memcpy((u8 *)output + byte, &bits, 8);
            byte += step / 8 * length;
        }
    }
}

/* Returns how many of runs have more than `limit` set bits. */
KERNEL __attribute__((always_inline)) size_t bound_equal_runs(u64 *output, const u64 *mask,
                                                              EqualRuns runs, u32 limit) {
    _Alignas(64) u32 counts[MAX_EQUAL_RUN_COUNT + 64], long_runs[MAX_EQUAL_RUN_COUNT + 64];
    u64 is_long[MAX_EQUAL_RUN_COUNT / 64 + PADDING / 8];
    count_run_bits(counts, mask, runs);
    memset(counts + runs.run_count, 0, 64 * sizeof(u32));
    match_32(is_long, counts, NULL, NULL, runs.run_count, limit + 1, UINT32_MAX);
    size_t long_count = count_bits(is_long, runs.run_count), listed_count = long_count;
    if (runs.length <= MAX_LANE_RUN_LENGTH && long_count * MAX_RUNS_PER_PAIRED_RUN > runs.run_count) {
        EqualRuns pairs = {runs.begin, runs.length, runs.run_count / 2 * 2, runs.seeds};
        bound_run_pairs(output, pairs, counts, limit);
        long_runs[0] = pairs.run_count, listed_count = counts[pairs.run_count] > limit;
    } else {
        find_bits(long_runs, is_long, runs.run_count);
    }
    const u64 window = set_low_bits(limit);
    for (size_t index = 0; index < listed_count; index++) {
        size_t run = long_runs[index], begin = runs.begin + run * runs.length;
        if (runs.length >= 64 && counts[run] >= 64) {
            bound_run(output, mask, begin, begin + runs.length, runs.seeds[run], limit);
            continue;
        }
        u64 excess = find_excess(window, counts[run], runs.seeds[run]);
        FOR_EACH_FIELD(runs, run) {
            u64 dropped = deposit_bits(excess, bits);
            ((volatile u64 *)output)[position / 64] &= ~(dropped << position % 64);
            output[position / 64 + 1] &= ~(dropped >> 1 >> (~position & 63));
            excess >>= POPCOUNT(bits);
        }
    }
    return long_count;
}

KERNEL size_t bound_patients(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                             u32 origin, const u16 *seeds, size_t patient_count, u32 limit) {
    size_t long_count = 0;
    for (size_t first = 0, count; first < patient_count; first += count) {
        size_t length = offsets[first + 1] - offsets[first];
        size_t begin = MIN(offsets[first] - origin, bit_count);
        count = MIN(patient_count - first, MAX_EQUAL_RUN_COUNT - first % MAX_EQUAL_RUN_COUNT);
        if (first % MAX_EQUAL_RUN_COUNT == 0) {
            prefetch_32(offsets, first + 4 * MAX_EQUAL_RUN_COUNT, 16);
            prefetch_16(seeds, first + 2 * MAX_EQUAL_RUN_COUNT, MAX_EQUAL_RUN_COUNT);
        }
        /* Lengths never decrease, so the first ones are equal if their sum says so. */
        for (size_t low = 1, middle = count; low < count; middle = (low + count + 1) / 2) {
            if (offsets[first + middle] - offsets[first] == middle * length)
                low = middle;
            else
                count = middle - 1;
        }
        if (length <= limit || begin + count * length > bit_count) continue;
        EqualRuns runs = {begin, length, count, seeds + first};
        /* The compiler removes the loops over fields from the first call. */
        if (length <= MAX_FIELD_LENGTH)
            long_count += bound_equal_runs(output, mask, runs, limit);
        else
            long_count += bound_equal_runs(output, mask, runs, limit);
    }
    return long_count;
}
