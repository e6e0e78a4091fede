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
    if (plane_count == 2)
        merge_planes_with(output, planes, 2, mask, length);
    else if (plane_count == 3)
        merge_planes_with(output, planes, 3, mask, length);
    else
        merge_planes_with(output, planes, plane_count, mask, length);
}

/* For each code of bit_count planes, adds its rows among rows & values, times 2**shift. */
KERNEL __attribute__((always_inline)) void count_codes(u64 (*totals)[8], const u64 *const *planes,
                                                       int bit_count, const u64 *rows,
                                                       const u64 *values, int shift) {
#ifdef AVX512
    __m512i counts[8] = {0}, masks[8];
    for (int word = 0; word < PLANE_WORD_COUNT; word += 8) {
        masks[0] = LOAD(rows + word) & LOAD(values + word);
#else
    u64 counts[8] = {0}, masks[8];
    for (int word = 0; word < PLANE_WORD_COUNT; word++) {
        masks[0] = rows[word] & values[word];
#endif
#pragma GCC unroll 3
        for (int bit = 0; bit < bit_count; bit++)
#pragma GCC unroll 4
            for (int code = 0; code < 1 << bit; code++) {
#ifdef AVX512
                masks[code + (1 << bit)] = masks[code] & LOAD(planes[bit] + word);
#else
                masks[code + (1 << bit)] = masks[code] & planes[bit][word];
#endif
                masks[code] ^= masks[code + (1 << bit)];
            }
#pragma GCC unroll 8
        for (int code = 0; code < 1 << bit_count; code++)
#ifdef AVX512
            counts[code] += _mm512_popcnt_epi64(masks[code]);
#else
            counts[code] += POPCOUNT(masks[code]);
#endif
    }
#pragma GCC unroll 8
    for (int code = 0; code < 1 << bit_count; code++)
#ifdef AVX512
        STORE(totals[code],
              _mm512_add_epi64(LOAD(totals[code]), _mm512_slli_epi64(counts[code], shift)));
#else
        totals[code][0] += counts[code] << shift;
#endif
}

/* A cell's total is the number of rows that it shares with each bit plane of the values. The rows
 * are split by the upper bits of their cells in memory, and by the lowest three in registers. */
KERNEL void accumulate_planes(u64 (*totals)[8], size_t cell_count, const u64 *const *cell_planes,
                              const Plane *value_planes, int value_bit_count) {
    _Alignas(64) Plane masks[MAX_PLANE_CELL_COUNT / 8];
    size_t mask_count = (cell_count + 7) / 8;
    memset(masks[0], 255, sizeof(Plane));
    for (size_t step = 1, bit = 3; step < mask_count; step *= 2, bit++)
        for (size_t index = 0; index < step && index + step < mask_count; index++) {
            u64 *restrict lower = masks[index], *restrict upper = masks[index + step];
            const u64 *restrict plane = cell_planes[bit];
            for (int word = 0; word < PLANE_WORD_COUNT; word++) {
                upper[word] = lower[word] & plane[word];
                lower[word] &= ~plane[word];
            }
        }
    for (size_t index = 0; index < mask_count; index++)
        for (int bit = 0; bit < value_bit_count; bit++) {
            size_t remaining = cell_count - 8 * index;
            u64(*part)[8] = totals + 8 * index;
            if (remaining <= 2)
                count_codes(part, cell_planes, 1, masks[index], value_planes[bit], bit);
            else if (remaining <= 4)
                count_codes(part, cell_planes, 2, masks[index], value_planes[bit], bit);
            else
                count_codes(part, cell_planes, 3, masks[index], value_planes[bit], bit);
        }
}
