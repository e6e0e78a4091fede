/* Kernels that count and add up rows by cell. bitmap_kernels.h includes this file. */

/* The table of a shuffle that counts the set bits of a nibble. */
#define NIBBLE_BIT_COUNTS _mm256_setr_epi64x(0x0302020102010100, 0x0403030203020201,              \
                                             0x0302020102010100, 0x0403030203020201)

/* Writes (2 * code - center)**2, where the difference wraps to a signed number of 32 bits. */
KERNEL void square_differences(u64 *restrict output, const u32 *codes, size_t length, u32 center) {
    FOR_EACH_ELEMENT(index) {
        int64_t difference = (int32_t)(2 * codes[index] - center);
        output[index] = difference * difference;
    }
}

/* Writes each of the lowest bit_count bits of PLANE_LENGTH codes as a plane. */
KERNEL void extract_planes(Plane *planes, const u8 *codes, int bit_count) {
    for (int word = 0; word < PLANE_WORD_COUNT; word += 4, codes += 256)
        for (int bit = 0; bit < bit_count; bit++) {
#if defined(AVX512)
            /* volatile keeps the compiler from collecting the masks in a register. */
            for (int part = 0; part < 4; part++)
                ((volatile u64 *)planes[bit])[word + part] =
                    _mm512_test_epi8_mask(LOAD(codes + 64 * part), _mm512_set1_epi8(1 << bit));
#elif defined(AVX2)
            for (int part = 0; part < 8; part++)
                ((volatile u32 *)planes[bit])[2 * word + part] = _mm256_movemask_epi8(
                    _mm256_sllv_epi32(LOAD_256(codes + 32 * part), _mm256_set1_epi32(7 - bit)));
#else
            for (int part = 0; part < 4; part++) {
                u8 flags[64];
                for (int index = 0; index < 64; index++)
                    flags[index] = -(codes[64 * part + index] >> bit & 1);
                planes[bit][word + part] = pack_flags(flags);
            }
#endif
        }
}

/* Returns the end of the longest range from `first`, a multiple of 512, that has at most
 * PLANE_LENGTH set bits and ends at such a multiple or at length. Sets row_count to those bits. */
KERNEL size_t find_chunk_end(const u64 *mask, size_t first, size_t length, size_t *row_count) {
    size_t total = 0, count;
    for (; first < length; first += 512, total += count) {
        count = first + 512 <= length ? count_bits(mask + first / 64, 512)
                                      : count_bits(mask + first / 64, length - first);
        if (total + count > PLANE_LENGTH) break;
    }
    *row_count = total;
    return MIN(first, length);
}

/* For each subset of bit_count planes, counts the rows that are set in all planes of the subset. */
KERNEL __attribute__((always_inline)) void count_subsets(u64 (*totals)[8], const u64 *const *planes,
                                                         int bit_count, const u64 *rows) {
#define FOR_EACH_SUBSET(subset)                                                                    \
    _Pragma("GCC unroll 8") for (int subset = 0; subset < 1 << bit_count; subset++)
#define INTERSECT_PLANES(plane)                                                                    \
    _Pragma("GCC unroll 3") for (int bit = 0; bit < bit_count; bit++)                              \
        _Pragma("GCC unroll 4") for (int subset = 0; subset < 1 << bit; subset++)                  \
            masks[subset + (1 << bit)] = masks[subset] & (plane)
#if defined(AVX512)
    __m512i counts[8], masks[8];
    FOR_EACH_SUBSET(subset) counts[subset] = LOAD(totals[subset]);
    for (int word = 0; word < PLANE_WORD_COUNT; word += 8) {
        masks[0] = LOAD(rows + word);
        INTERSECT_PLANES(LOAD(planes[bit] + word));
        FOR_EACH_SUBSET(subset) counts[subset] += _mm512_popcnt_epi64(masks[subset]);
    }
    FOR_EACH_SUBSET(subset) STORE(totals[subset], counts[subset]);
#elif defined(AVX2)
    /* A shuffle counts the bits of each low nibble. No byte's count exceeds 128. */
    const __m256i bit_counts = NIBBLE_BIT_COUNTS;
    __m256i counts[8], masks[8];
    FOR_EACH_SUBSET(subset) counts[subset] = _mm256_setzero_si256();
#pragma GCC unroll 2
    for (int shift = 0; shift < 8; shift += 4)
#pragma GCC unroll 1
        for (int word = 0; word < PLANE_WORD_COUNT; word += 4) {
#define LOAD_NIBBLES(bits) _mm256_srli_epi64(LOAD_256((bits) + word), shift)
            masks[0] = LOAD_NIBBLES(rows) & _mm256_set1_epi8(15);
            INTERSECT_PLANES(LOAD_NIBBLES(planes[bit]));
            FOR_EACH_SUBSET(subset)
                counts[subset] =
                    _mm256_add_epi8(counts[subset], _mm256_shuffle_epi8(bit_counts, masks[subset]));
        }
    FOR_EACH_SUBSET(subset)
        STORE_256(totals[subset],
                  LOAD_256(totals[subset]) + _mm256_sad_epu8(counts[subset], (__m256i){0}));
#else
    u64 counts[8] = {0}, masks[8];
    for (int word = 0; word < PLANE_WORD_COUNT; word++) {
        masks[0] = rows[word];
        INTERSECT_PLANES(planes[bit][word]);
        FOR_EACH_SUBSET(subset) counts[subset] += POPCOUNT(masks[subset]);
    }
    FOR_EACH_SUBSET(subset) totals[subset][0] += counts[subset];
#endif
}

/* Adds to the eight partial counts of each cell the rows of one Plane whose code has all bits of
 * that cell's code. That takes one AND per cell, where an exact match would take two operations.
 * counts has MAX_PLANE_CELL_COUNT cells. The lowest three planes are intersected in registers. */
KERNEL void count_supersets(u64 (*counts)[8], size_t cell_count, const u64 *const *planes,
                            const u64 *rows) {
    _Alignas(64) Plane intersections[MAX_PLANE_CELL_COUNT / 8];
    size_t group_count = (cell_count + 7) / 8;
    for (size_t index = 0; index < group_count; index++) {
        const u64 *mask = rows;
        if (index) {
            size_t rest = index & (index - 1);
            const u64 *others = rest ? intersections[rest] : rows;
            const u64 *plane = planes[3 + __builtin_ctzll(index)];
            u64 any_row = 0;
#pragma GCC ivdep
            for (int word = 0; word < PLANE_WORD_COUNT; word++)
                any_row |= intersections[index][word] = others[word] & plane[word];
            /* Declared domains are often wider than the data. */
            if (!any_row) continue;
            mask = intersections[index];
        }
        size_t remaining = cell_count - 8 * index;
        if (remaining <= 2)
            count_subsets(counts + 8 * index, planes, 1, mask);
        else if (remaining <= 4)
            count_subsets(counts + 8 * index, planes, 2, mask);
        else
            count_subsets(counts + 8 * index, planes, 3, mask);
    }
}

/* Adds an expression of `index` to each row's cell. Consecutive rows often share a cell, and an
 * addition waits for the previous one to its address. So they go to eight tables, stride apart. */
#define ADD_ROWS(cells, addend)                                                                    \
    do {                                                                                           \
        u64 *tables[8];                                                                            \
        size_t index = 0;                                                                          \
        FOR_EIGHT(row) {                                                                           \
            tables[row] = totals + row * stride;                                                   \
            /* This keeps each address in a register. */                                           \
            __asm__("" : "+r"(tables[row]));                                                       \
        }                                                                                          \
        while (index + 8 <= length) FOR_EIGHT(row) tables[row][(cells)[index]] += addend, index++; \
        for (; index < length; index++) totals[(cells)[index]] += addend;                          \
    } while (0)

/* Adds each value plus addend to its cell or, if values is NULL, 1. */
KERNEL void accumulate_narrow(u64 *totals, size_t stride, const u16 *cells, const u32 *values,
                              u64 addend, size_t length) {
    if (values)
        ADD_ROWS(cells, values[index] + addend);
    else
        ADD_ROWS(cells, 1);
}

/* Like accumulate_narrow, for cells of 16 or 32 bits. If values is NULL, cells have 32 bits. */
KERNEL void accumulate_wide(u64 *totals, size_t stride, const void *cells, int cell_width,
                            const u64 *values, size_t length) {
    if (cell_width == 32)
        ADD_ROWS((const u32 *)cells, values ? values[index] : 1);
    else
        ADD_ROWS((const u16 *)cells, values[index]);
}
