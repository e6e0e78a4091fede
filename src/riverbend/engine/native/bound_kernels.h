/* Kernels that keep a cyclic window of each span's rows. bitmap_kernels.h includes this file. */

#define MIN_VECTOR_SPAN_COUNT 24
#define MAX_EQUAL_SPAN_COUNT 1024
/* With up to 7 bits before it, a span fits a 32-bit lane, and a pair of spans or a field a word. */
#define MAX_LANE_SPAN_LENGTH 25
#define MAX_FIELD_LENGTH 56
/* Bounding all spans together costs as much as bounding one in this many by itself. */
#define MIN_SPANS_PER_LISTED_SPAN 8

/* span_count adjacent spans of `length` bits each, from the bit `begin` on. Stored patients are
 * sorted by their row count, so most form such groups, whose positions need no offsets. */
typedef struct {
    size_t begin, length, span_count;
    const u16 *seeds;
} EqualSpans;

/* Returns the ranks outside the cyclic window, among `count` set bits. */
KERNEL u64 find_excess(u64 window, size_t count, size_t seed) {
    size_t start = seed * count >> 16;
    return ~(window << start | window >> (count - start));
}

/* Bounds a span of any length from `offset` up to `limit`, which is larger, and returns whether it
 * loses a bit. mask may be output. */
KERNEL int bound_span(u64 *output, const u64 *mask, size_t offset, size_t limit, u64 seed,
                     u32 window_length) {
    size_t first = offset / 64, last = (limit - 1) / 64;
    u64 head = ~0ull << offset % 64, tail = ~0ull >> (63 - (limit - 1) % 64);
    int64_t count = -POPCOUNT(mask[first] & ~head) - POPCOUNT(mask[last] & ~tail);
    for (size_t word = first; word <= last; word++) count += POPCOUNT(mask[word]);
    if (count <= window_length) return 0;
    /* The window's ends, counted in set bits from the current word. */
    int64_t start = seed * count >> 16, end = start + window_length;
    for (size_t word = first; word <= last; word++, head = ~0ull) {
        u64 bits = mask[word] & head & (word == last ? tail : ~0ull);
        u64 kept = (set_low_bits(end) ^ set_low_bits(start)) | set_low_bits(end - count);
        output[word] &= ~deposit_bits(~kept, bits);
        start -= POPCOUNT(bits);
        end -= POPCOUNT(bits);
    }
    return 1;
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
KERNEL void bound_spans(u64 *output, const u64 *starts, u32 bit_count, const u32 *offsets,
                       const u16 *seeds, size_t span_count, u32 limit) {
    const u64 window = set_low_bits(limit);
    for (size_t span = 0; span < span_count; span++) {
        size_t begin = MIN(offsets[span], bit_count - 1);
        u64 later_starts;
        memcpy(&later_starts, (const u8 *)starts + begin / 8, 8);
        later_starts = later_starts >> begin % 8 >> 1;
        if (!later_starts || begin + 64 > bit_count) {
            bound_span(output, output, begin, find_span_end(starts, begin, bit_count), seeds[span],
                      limit);
            continue;
        }
        size_t length = __builtin_ctzll(later_starts) + 1;
        u64 excess = keep_low_bits(find_excess(window, length, seeds[span]), length);
        output[begin / 64] &= ~(excess << begin % 64);
        output[begin / 64 + 1] &= ~(excess >> 1 >> (63 - begin % 64));
    }
}

/* Executes the statement for each of field_count fields of field_length bits, which start `stride`
 * bits apart from the bit `begin` of bitmap on. It has the field's `index`, the `word` that holds
 * it, and its `bits` in that word.
 *
 * Every eighth field starts at the same bit of a byte. Going in such steps also keeps a load from
 * overlapping the previous store, which would stall it. */
#define FOR_EACH_FIELD(bitmap, begin, stride, field_count, field_length, ...)                      \
    for (size_t phase = 0; phase < MIN(field_count, 8); phase++) {                                 \
        const size_t position = (begin) + phase * (stride);                                        \
        const u64 field = set_low_bits(field_length) << position % 8;                              \
        UnalignedWord *word = (void *)((u8 *)(bitmap) + position / 8);                             \
        _Pragma("GCC unroll 2") for (size_t index = phase; index < (field_count); index += 8) {    \
            u64 bits = *word & field;                                                              \
            __VA_ARGS__;                                                                           \
            word = (void *)((uintptr_t)word + (stride));                                           \
        }                                                                                          \
    }
#define FOR_EACH_OFFSET(offset)                                                                    \
    for (size_t offset = 0, size; size = MIN(spans.length - offset, MAX_FIELD_LENGTH),             \
                            offset < spans.length; offset += MAX_FIELD_LENGTH)

/* Writes the number of set bits in each span, and up to 15 further elements. */
KERNEL void count_span_bits(u32 *counts, const u64 *mask, EqualSpans spans) {
#ifdef AVX2
    if (spans.length <= MAX_LANE_SPAN_LENGTH) {
        /* Eight spans take spans.length bytes. With AVX2, each half of a register loads four. */
        const size_t lane_count = REGISTER_BYTES / 4;
        const size_t middle = lane_count == 8 ? (spans.begin % 8 + 4 * spans.length) / 8 : 0;
        Lanes_32 positions;
        for (size_t lane = 0; lane < lane_count; lane++)
            positions[lane] = spans.begin % 8 + lane * spans.length - lane / 4 * 8 * middle;
        const Lanes_32 indexes = (positions >> 3) * 0x01010101 + 0x03020100;
        const Lanes_32 fields = (u32)set_low_bits(spans.length) << (positions & 7);
        const u8 *bytes = (const u8 *)mask + spans.begin / 8;
        for (size_t span = 0; span < spans.span_count; span += lane_count) {
#ifdef AVX512
            __m512i lanes = _mm512_permutexvar_epi8((__m512i)indexes, LOAD(bytes));
            STORE(counts + span, _mm512_popcnt_epi32(lanes & (__m512i)fields));
#else
            const __m256i nibble = _mm256_set1_epi8(15), table = NIBBLE_BIT_COUNTS;
            __m256i lanes = _mm256_loadu2_m128i((void *)(bytes + middle), (void *)bytes);
            lanes = _mm256_shuffle_epi8(lanes, (__m256i)indexes) & (__m256i)fields;
            __m256i high = _mm256_shuffle_epi8(table, _mm256_srli_epi16(lanes, 4) & nibble);
            lanes = _mm256_add_epi8(_mm256_shuffle_epi8(table, lanes & nibble), high);
            lanes = _mm256_maddubs_epi16(lanes, _mm256_set1_epi8(1));
            STORE_256(counts + span, _mm256_madd_epi16(lanes, _mm256_set1_epi16(1)));
#endif
            bytes += lane_count / 8 * spans.length;
        }
        return;
    }
#endif
    memset(counts, 0, spans.span_count * sizeof(u32));
    FOR_EACH_OFFSET(offset)
        FOR_EACH_FIELD(mask, spans.begin + offset, spans.length, spans.span_count, size,
                       counts[index] += POPCOUNT(bits));
}

/* Computes find_excess in 32-bit lanes, and joins the results of two, four or more spans so that
 * they take one deposit. spans.span_count is even. */
KERNEL void bound_short_spans(u64 *output, EqualSpans spans, const u32 *counts, u32 limit) {
    typedef u16 Seeds __attribute__((vector_size(REGISTER_BYTES / 2), aligned(1)));
    _Alignas(64) u64 excesses[MAX_EQUAL_SPAN_COUNT / 2], totals[MAX_EQUAL_SPAN_COUNT / 2];
    const u32 window = set_low_bits(limit);
    for (size_t span = 0; span < spans.span_count; span += REGISTER_BYTES / 4) {
        Lanes_32 count = *(const Lanes_32 *)(counts + span);
        Lanes_32 seeds = __builtin_convertvector(*(const Seeds *)(spans.seeds + span), Lanes_32);
        Lanes_32 start = seeds * count >> 16;
        Words pairs = (Words)~(window << start | window >> (count - start) | ~0u << count);
        *(Words *)(excesses + span / 2) = (pairs & ~0u) | pairs >> 32 << ((Words)count & ~0u);
        *(Words *)(totals + span / 2) = ((Words)count & ~0u) + ((Words)count >> 32);
    }
    size_t length = 2 * spans.length, field_count = spans.span_count / 2;
    for (; 2 * length <= MAX_FIELD_LENGTH && field_count % 2 == 0; length *= 2) {
        field_count /= 2;
#pragma GCC ivdep
        for (size_t index = 0; index < field_count; index++) {
            excesses[index] = excesses[2 * index] | excesses[2 * index + 1] << totals[2 * index];
            totals[index] = totals[2 * index] + totals[2 * index + 1];
        }
    }
    FOR_EACH_FIELD(output, spans.begin, length, field_count, length,
                   *word ^= deposit_bits(excesses[index], bits));
}

/* Returns words whose lowest bits are clear, for any counts. */
KERNEL Words clear_low_bits(SignedWords counts) {
    return (Words)(counts < 64) << (Words)(counts & 63) | (Words)(counts < 0);
}

/* Bounds the first field of all spans, then the second, and so on. */
KERNEL void bound_long_spans(u64 *output, EqualSpans spans, const u32 *counts, u32 limit) {
    typedef u32 Counts __attribute__((vector_size(REGISTER_BYTES / 2), aligned(1)));
    /* The window's start, counted in set bits from the current field. */
    _Alignas(64) u64 starts[MAX_EQUAL_SPAN_COUNT], excesses[MAX_EQUAL_SPAN_COUNT];
    for (size_t span = 0; span < (spans.span_count + 31) / 32 * 32; span++)
        starts[span] = (u64)spans.seeds[span] * counts[span] >> 16;
    FOR_EACH_OFFSET(offset) {
        for (size_t span = 0; span < spans.span_count; span += REGISTER_BYTES / 8) {
            SignedWords start = *(SignedWords *)(starts + span), end = start + limit;
            SignedWords count = __builtin_convertvector(*(Counts *)(counts + span), SignedWords);
            *(Words *)(excesses + span) =
                ~(clear_low_bits(start) ^ clear_low_bits(end)) & clear_low_bits(end - count);
        }
        FOR_EACH_FIELD(output, spans.begin + offset, spans.length, spans.span_count, size,
                       *word ^= deposit_bits(excesses[index], bits),
                       starts[index] -= POPCOUNT(bits));
    }
}

/* Returns how many of spans have more than `limit` set bits. */
KERNEL size_t bound_equal_spans(u64 *output, const u64 *mask, EqualSpans spans, u32 limit) {
    _Alignas(64) u32 counts[MAX_EQUAL_SPAN_COUNT + 64], listed[MAX_EQUAL_SPAN_COUNT + 64];
    u64 exceeds[MAX_EQUAL_SPAN_COUNT / 64 + PADDING / 8];
    size_t excess_count = 0, listed_count = 0;
    if (spans.span_count < MIN_VECTOR_SPAN_COUNT) {
        for (size_t span = 0, end = spans.begin; end += spans.length, span < spans.span_count;
             span++)
            excess_count +=
                bound_span(output, mask, end - spans.length, end, spans.seeds[span], limit);
        return excess_count;
    }
    count_span_bits(counts, mask, spans);
    memset(counts + spans.span_count, 0, 64 * sizeof(u32));
    match_32(exceeds, counts, NULL, NULL, spans.span_count, limit + 1, UINT32_MAX);
    excess_count = count_bits(exceeds, spans.span_count);
    if (excess_count * MIN_SPANS_PER_LISTED_SPAN <= spans.span_count) {
        if ((listed_count = excess_count)) find_bits(listed, exceeds, spans.span_count);
    } else if (spans.length <= MAX_LANE_SPAN_LENGTH) {
        EqualSpans pairs = {spans.begin, spans.length, spans.span_count / 2 * 2, spans.seeds};
        bound_short_spans(output, pairs, counts, limit);
        listed[0] = pairs.span_count, listed_count = counts[pairs.span_count] > limit;
    } else {
        bound_long_spans(output, spans, counts, limit);
    }
    const u64 window = set_low_bits(limit), field = set_low_bits(spans.length);
    for (size_t index = 0; index < listed_count; index++) {
        size_t span = listed[index], begin = spans.begin + span * spans.length;
        if (spans.length > MAX_FIELD_LENGTH) {
            bound_span(output, mask, begin, begin + spans.length, spans.seeds[span], limit);
            continue;
        }
        u64 bits = *(const UnalignedWord *)((const u8 *)mask + begin / 8) >> begin % 8 & field;
        u64 dropped = deposit_bits(find_excess(window, counts[span], spans.seeds[span]), bits);
        /* volatile prevents one store of both words, which the next load could overlap. */
        ((volatile u64 *)output)[begin / 64] &= ~(dropped << begin % 64);
        output[begin / 64 + 1] &= ~(dropped >> 1 >> (~begin & 63));
    }
    return excess_count;
}

KERNEL size_t bound_patients(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                             u32 origin, const u16 *seeds, size_t patient_count, u32 limit) {
    size_t excess_count = 0;
    for (size_t first = 0, count; first < patient_count; first += count) {
        size_t length = offsets[first + 1] - offsets[first];
        size_t begin = MIN(offsets[first] - origin, bit_count);
        count = MIN(patient_count - first, MAX_EQUAL_SPAN_COUNT - first % MAX_EQUAL_SPAN_COUNT);
        if (first % MAX_EQUAL_SPAN_COUNT == 0) {
            prefetch_32(offsets, first + 4 * MAX_EQUAL_SPAN_COUNT, 16);
            prefetch_16(seeds, first + 2 * MAX_EQUAL_SPAN_COUNT, MAX_EQUAL_SPAN_COUNT);
        }
        /* Lengths never decrease, so the first ones are equal if their sum says so. */
        for (size_t low = 1, middle = count; low < count; middle = (low + count + 1) / 2) {
            if (offsets[first + middle] - offsets[first] == middle * length)
                low = middle;
            else
                count = middle - 1;
        }
        if (length <= limit || begin + count * length > bit_count) continue;
        EqualSpans spans = {begin, length, count, seeds + first};
        excess_count += bound_equal_spans(output, mask, spans, limit);
    }
    return excess_count;
}
