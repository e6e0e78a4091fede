/* Kernels over codes that are held as bit planes. bitmap_kernels.h includes this file. */

/* output may be one of the inputs. */
KERNEL void match_planes(u64 *output, const u64 *a, const u64 *b, const u64 *c, const u64 *mask,
                         size_t length, int truth_table) {
    u64 results[8];
    for (int code = 0; code < 8; code++) results[code] = -(u64)(truth_table >> code & 1);
#define CHOOSE(bits, if_clear, if_set) ((if_clear) ^ (((if_clear) ^ (if_set)) & (bits)))
#define MATCH_PAIR(code) CHOOSE(a[word], results[code], results[code + 1])
#define MATCH_WORD()                                                                               \
    CHOOSE(c[word], CHOOSE(b[word], MATCH_PAIR(0), MATCH_PAIR(2)),                                 \
           CHOOSE(b[word], MATCH_PAIR(4), MATCH_PAIR(6)))
    if (mask) {
#pragma GCC ivdep
        FOR_EACH_WORD(word) output[word] = MATCH_WORD() & mask[word];
    } else {
#pragma GCC ivdep
        FOR_EACH_WORD(word) output[word] = MATCH_WORD();
    }
}

KERNEL __attribute__((always_inline)) void merge_planes_with(u8 *output, const u64 *const *inputs,
                                                             int plane_count, const u64 *mask,
                                                             size_t length) {
    const u64 *planes[MAX_PLANE_COUNT];
    for (int bit = 0; bit < plane_count; bit++) planes[bit] = inputs[bit];
    FOR_EACH_WORD(word) {
        u64 selected = mask ? mask[word] : ~0ull;
#ifdef AVX512
        __m512i codes = _mm512_maskz_mov_epi8(planes[0][word], _mm512_set1_epi8(1));
        for (int bit = 1; bit < plane_count; bit++)
            codes =
                _mm512_mask_add_epi8(codes, planes[bit][word], codes, _mm512_set1_epi8(1 << bit));
        STORE(output, _mm512_mask_compress_epi8(codes, selected, codes));
#elif defined(AVX2)
        /* A byte tests its own bit of a plane. Most masks leave at most 32 rows of a word. */
        const __m256i sources = _mm256_set_epi64x(3 * EACH_BYTE, 2 * EACH_BYTE, EACH_BYTE, 0);
        const __m256i tests = _mm256_set1_epi64x(0x8040201008040201);
        for (int half = 0; half < 2; half++) {
            __m256i codes = _mm256_setzero_si256();
            for (int bit = plane_count - 1; bit >= 0; bit--) {
                u32 bits = extract_bits(planes[bit][word], selected) >> 32 * half;
                __m256i bytes = _mm256_shuffle_epi8(_mm256_set1_epi32(bits), sources) & tests;
                codes = _mm256_sub_epi8(_mm256_add_epi8(codes, codes),
                                        _mm256_cmpeq_epi8(bytes, tests));
            }
            STORE_256(output + 32 * half, codes);
            if (POPCOUNT(selected) <= 32) break;
        }
#else
        if (!selected) continue;
        u8 codes[64] = {0}, flags[64];
        for (int bit = plane_count - 1; bit >= 0; bit--) {
            unpack_flags(flags, extract_bits(planes[bit][word], selected));
            for (int index = 0; index < 64; index++) codes[index] += codes[index] + flags[index];
        }
        memcpy(output, codes, 64);
#endif
        output += POPCOUNT(selected);
    }
}

KERNEL void merge_planes(u8 *output, const u64 *const *planes, int plane_count, const u64 *mask,
                         size_t length) {
    if (plane_count == 1)
        merge_planes_with(output, planes, 1, mask, length);
    else if (plane_count == 2)
        merge_planes_with(output, planes, 2, mask, length);
    else if (plane_count == 3)
        merge_planes_with(output, planes, 3, mask, length);
    else
        merge_planes_with(output, planes, plane_count, mask, length);
}
