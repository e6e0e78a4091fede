/* The bound on runs of at most BITS bits, with AVX-512. range_kernels.h includes this file. */

/* Returns the BITS bits of mask at each position. */
KERNEL __m512i TYPED(load_bit_fields)(const T *mask, __m512i positions, __m512i words, u32 first) {
    __m512i indexes = SIMD(sub)(words, SIMD(set1)(first));
    if (SIMD_COMPARE(cmpge)(indexes, SIMD(set1)(LANE_COUNT))) {
#if BITS == 32
        return SIMD(shrdv)(_mm512_i32gather_epi32(words, mask, 4),
                           _mm512_i32gather_epi32(words, mask + 1, 4), positions);
#else
        return SIMD(shrdv)(_mm512_i64gather_epi64(words, mask, 8),
                           _mm512_i64gather_epi64(words, mask + 1, 8), positions);
#endif
    }
    return SIMD(shrdv)(SIMD(permutexvar)(indexes, LOAD(mask + first)),
                       SIMD(permutexvar)(indexes, LOAD(mask + first + 1)), positions);
}

/* Counts one run in each lane. Only the words that hold an excess reach scalar code, which clears
 * `excesses` deposited in `fields`. */
KERNEL void TYPED(bound_short_runs)(T *output, const T *mask, const RunBatch *batch, u32 limit) {
    enum { CAPACITY = 2 * RUN_BATCH_LENGTH + LANE_COUNT };
    T indexes[CAPACITY], fields[CAPACITY], excesses[CAPACITY];
    const __m512i zero = _mm512_setzero_si512(), window = SIMD(set1)(set_low_bits(limit));
    size_t count = 0;
    for (size_t run = 0; run < batch->size; run += LANE_COUNT) {
#if BITS == 32
        __m512i begins = LOAD(batch->begins + run), lengths = LOAD(batch->lengths + run);
        __m512i seeds = _mm512_cvtepu16_epi32(_mm256_loadu_si256((void *)(batch->seeds + run)));
#else
        __m512i begins = _mm512_cvtepu32_epi64(_mm256_load_si256((void *)(batch->begins + run)));
        __m512i lengths = _mm512_cvtepu32_epi64(_mm256_load_si256((void *)(batch->lengths + run)));
        __m512i seeds = _mm512_cvtepu16_epi64(_mm_loadu_si128((void *)(batch->seeds + run)));
#endif
        __m512i words = SIMD(srli)(begins, __builtin_ctz(BITS));
        __m512i bits = TYPED(load_bit_fields)(mask, begins, words, batch->begins[run] / BITS) &
                       ~SIMD(sllv)(~zero, lengths);
        __m512i counts = SIMD(popcnt)(bits), starts = _mm512_mulhi_epu16(seeds, counts);
        __m512i excess =
            ~(SIMD(sllv)(window, starts) | SIMD(srlv)(window, SIMD(sub)(counts, starts)));
        __m512i low = SIMD(shldv)(bits, zero, begins), high = SIMD(shldv)(zero, bits, begins);
#define APPEND_WORDS(condition, word_indexes, word_fields, word_excesses)                          \
    do {                                                                                           \
        u32 lanes = condition;                                                                     \
        STORE(indexes + count, SIMD(mask_compress)(word_indexes, lanes, word_indexes));            \
        STORE(fields + count, SIMD(mask_compress)(word_fields, lanes, word_fields));               \
        STORE(excesses + count, SIMD(mask_compress)(word_excesses, lanes, word_excesses));         \
        count += POPCOUNT(lanes);                                                                  \
    } while (0)
        u32 exceeds = SIMD_COMPARE(cmpgt)(counts, SIMD(set1)(limit));
        APPEND_WORDS(exceeds, words, low, excess);
        words = SIMD(add)(words, SIMD(set1)(1));
        excess = SIMD(srlv)(excess, SIMD(popcnt)(low));
        APPEND_WORDS(PASTE(SIMD(mask_test), _mask)(exceeds, high, high), words, high, excess);
    }
    /* Neighboring runs share a word, so four distant ones are cleared at a time. */
    size_t stride = count / 4;
#define CLEAR_EXCESS(index) output[indexes[index]] ^= deposit_bits(excesses[index], fields[index])
    for (size_t index = 0; index < stride; index++)
        for (size_t part = 0; part < 4; part++) CLEAR_EXCESS(index + part * stride);
    for (size_t index = 4 * stride; index < count; index++) CLEAR_EXCESS(index);
}

#undef BITS
