/* Kernels that spread bits under a mask, such as a node of a wavelet tree. bitmap_kernels.h
 * includes this file. */

/* Deposits the bits of input from `position` on at the set bits of mask ^ flip, and returns the
 * next position. word_count is a multiple of 8, and at most STAGE_WORD_COUNT. output has one word
 * more than that. */
KERNEL __attribute__((always_inline)) size_t deposit_words(volatile u64 *output, const u64 *input,
                                                           size_t position, const u64 *mask,
                                                           u64 flip, size_t word_count) {
#ifdef AVX512
    _Alignas(64) u64 fields[STAGE_WORD_COUNT], selected[STAGE_WORD_COUNT];
    for (size_t word = 0; word < word_count; word += 8) {
        prefetch_64(mask, word + 8 * PREFETCH_DISTANCE, 8);
        const u64 *source = input + position / 64;
        __m512i words = LOAD(mask + word) ^ _mm512_set1_epi64(flip), total;
        __m512i begins = count_earlier_bits(words, &total) + _mm512_set1_epi64(position % 64);
        __m512i low = _mm512_permutexvar_epi64(begins >> 6, LOAD(source));
        __m512i high = _mm512_permutexvar_epi64(begins >> 6, LOAD(source + 1));
        STORE(fields + word, _mm512_shrdv_epi64(low, high, begins));
        STORE(selected + word, words);
        position += total[0];
    }
    for (size_t word = 0; word < word_count; word += 8)
        FOR_EIGHT(lane)
            output[word + lane] = deposit_bits(fields[word + lane], selected[word + lane]);
#else
    /* Seven bytes of mask need at most 56 bits of input, which one load provides. */
    for (size_t first = 0; first < 8 * word_count; first += 56) {
        prefetch_8((const u8 *)mask, first + 64 * PREFETCH_DISTANCE, 64);
        FOR_EIGHT(field) {
            size_t byte = first + 7 * field;
            u64 selected = (*(const UnalignedWord *)((const u8 *)mask + byte) ^ flip) & ~0ull >> 8;
            u64 bits = *(const UnalignedWord *)((const u8 *)input + position / 8) >> position % 8;
            *(volatile UnalignedWord *)((u8 *)output + byte) = deposit_bits(bits, selected);
            position += POPCOUNT(selected);
        }
    }
#endif
    return position;
}

KERNEL void expand_bits(u64 *output, const u64 *input, const u64 *mask, size_t word_count,
                        Expansion options) {
    size_t position = options.position;
    for (size_t first = 0; first < word_count; first += STAGE_WORD_COUNT) {
        size_t size = (MIN(word_count - first, STAGE_WORD_COUNT) + 7) / 8 * 8;
        _Alignas(64) u64 fields[STAGE_WORD_COUNT + 1];
        position = options.mask_flip
                       ? deposit_words(fields, input, position, mask + first, ~0ull, size)
                       : deposit_words(fields, input, position, mask + first, 0, size);
        for (size_t word = 0; word < size; word += REGISTER_BYTES / 8) {
            Words *target = (Words *)(output + first + word);
            Words bits = *(Words *)(fields + word) ^ options.result_flip;
            if (options.filter) bits &= *(const Words *)(options.filter + first + word);
            *target = options.is_added ? *target ^ bits : bits;
        }
    }
}

KERNEL void finish_match(u64 *restrict bits, const u64 *mask, size_t length, int shift) {
    if (shift)
        FOR_EACH_WORD(word) bits[word] = bits[word] >> shift | bits[word + 1] << (64 - shift);
    if (mask) FOR_EACH_WORD(word) bits[word] &= mask[word];
}
