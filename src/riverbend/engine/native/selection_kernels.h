/* Kernels that test and select unsigned integers of BITS bits. typed_kernels.h includes this file.
 */

/* A piece is the bits of a mask for one cache line of elements or, without AVX2, one word. */
#ifdef AVX2
#define PIECE_LENGTH LANE_COUNT
#else
#define PIECE_LENGTH 64
#endif
#if PIECE_LENGTH == 64
typedef u64 TYPED(Piece);
#elif PIECE_LENGTH == 32
typedef u32 TYPED(Piece);
#elif PIECE_LENGTH == 16
typedef u16 TYPED(Piece);
#else
typedef u8 TYPED(Piece);
#endif
#define PIECE_COUNT(length) (((length) + PIECE_LENGTH - 1) / PIECE_LENGTH)
#define BATCH_PIECE_COUNT 4096
#define PIECE_DISTANCE (PREFETCH_DISTANCE * LANE_COUNT / PIECE_LENGTH)

/* Lists the nonzero pieces of mask from first to end, and returns how many. A loop over them can
 * prefetch without branching. PIECE_DISTANCE further entries repeat the piece `end - 1`. */
KERNEL size_t TYPED(list_pieces)(u32 *pieces, const TYPED(Piece) * mask, size_t first, size_t end) {
    size_t count = 0;
#ifdef AVX512
    for (size_t piece = first; piece < end; piece += 16) {
        const void *address = mask + piece;
#if BITS == 8
        u32 nonzero = _mm512_cmpneq_epi64_mask(LOAD(address), _mm512_setzero_si512()) |
                      _mm512_cmpneq_epi64_mask(LOAD(mask + piece + 8), _mm512_setzero_si512()) << 8;
#elif BITS == 16
        u32 nonzero = _mm512_cmpneq_epi32_mask(LOAD(address), _mm512_setzero_si512());
#elif BITS == 32
        u32 nonzero = _mm256_cmpneq_epi16_mask(_mm256_loadu_si256(address), _mm256_setzero_si256());
#else
        u32 nonzero = _mm_cmpneq_epi8_mask(_mm_loadu_si128(address), _mm_setzero_si128());
#endif
        nonzero = _bzhi_u32(nonzero, MIN(end - piece, 16));
        __m512i numbers = _mm512_add_epi32(
            _mm512_cvtepu8_epi32(_mm512_castsi512_si128(BYTE_INDEXES)), _mm512_set1_epi32(piece));
        STORE(pieces + count, _mm512_mask_compress_epi32(numbers, nonzero, numbers));
        count += POPCOUNT(nonzero);
    }
#elif defined(AVX2)
    for (size_t piece = first; piece < end; piece += 8) {
#if BITS == 8
        /* Signed saturation keeps a half that is not zero. */
        __m256i bits = _mm256_permute4x64_epi64(
            _mm256_packs_epi32(LOAD_256(mask + piece), LOAD_256(mask + piece + 4)), 0xd8);
#elif BITS == 16
        __m256i bits = LOAD_256(mask + piece);
#elif BITS == 32
        __m256i bits = _mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)(mask + piece)));
#else
        __m256i bits = widen_eight_bytes(mask + piece);
#endif
        u32 zeros = _mm256_movemask_ps((__m256)_mm256_cmpeq_epi32(bits, _mm256_setzero_si256()));
        count = append_bit_indexes(pieces + count, _bzhi_u32(~zeros, MIN(end - piece, 8)), piece) -
                pieces;
    }
#else
    for (size_t piece = first; piece < end; piece++) {
        pieces[count] = piece;
        count += mask[piece] != 0;
    }
#endif
    for (size_t index = 0; index < PIECE_DISTANCE; index++) pieces[count + index] = end - 1;
    return count;
}

/* Executes the statement for each nonzero `piece` of mask, and prefetches input. */
#define FOR_EACH_PIECE(input, mask, ...)                                                           \
    for (size_t first = 0; first < PIECE_COUNT(length); first += BATCH_PIECE_COUNT) {              \
        u32 pieces[BATCH_PIECE_COUNT + PREFETCH_DISTANCE];                                         \
        size_t count = TYPED(list_pieces)(pieces, mask, first,                                     \
                                          MIN(first + BATCH_PIECE_COUNT, PIECE_COUNT(length)));    \
        for (size_t index = 0; index < PIECE_DISTANCE; index++)                                    \
            TYPED(prefetch)(input, (size_t)pieces[index] * PIECE_LENGTH, PIECE_LENGTH);            \
        for (size_t index = 0; index < count; index++) {                                           \
            size_t piece = pieces[index], ahead = pieces[index + PIECE_DISTANCE];                  \
            TYPED(prefetch)(input, ahead * PIECE_LENGTH, PIECE_LENGTH);                            \
            __VA_ARGS__;                                                                           \
        }                                                                                          \
    }

#ifdef AVX2_ONLY
KERNEL __m256i TYPED(repeat)(T value) {
#if BITS == 64
    return _mm256_set1_epi64x(value);
#else
    return SIMD_256(set1)(value);
#endif
}

/* Writes the eight elements of input that table lists for bits. */
KERNEL void TYPED(shuffle_eight)(T *output, const T *input, const ShuffleTable *table, u8 bits) {
#if BITS == 8
    _mm_storel_epi64((void *)output,
                     _mm_shuffle_epi8(_mm_loadl_epi64((const void *)input),
                                      _mm_loadl_epi64((void *)table->indexes[bits])));
#elif BITS == 16
    _mm_storeu_si128((void *)output, _mm_shuffle_epi8(_mm_loadu_si128((const void *)input),
                                                      _mm_load_si128((void *)table->pairs[bits])));
#elif BITS == 32
    STORE_256(output, _mm256_permutevar8x32_epi32(LOAD_256(input),
                                                  widen_eight_bytes(table->indexes[bits])));
#else
    for (int index = 0; index < 8; index++) output[index] = input[table->indexes[bits][index]];
#endif
}
#endif

/* Returns where a - b - low is at most size, for the piece at first. */
KERNEL u64 TYPED(match_piece)(const T *a, const T *b, size_t first, T low, T size) {
#ifdef AVX512
    __m512i values = SIMD(sub)(LOAD(a + first), SIMD(set1)(low));
    if (b) values = SIMD(sub)(values, LOAD(b + first));
    return SIMD_COMPARE(cmple)(values, SIMD(set1)(size));
#elif defined(AVX2)
    /* Flipping the top bits lets a signed comparison order unsigned values. */
    const T top_bit = (T)1 << (BITS - 1);
    __m256i outside[2];
    for (int half = 0; half < 2; half++) {
        size_t index = first + half * LANE_COUNT / 2;
        __m256i values = SIMD_256(sub)(LOAD_256(a + index), TYPED(repeat)(low ^ top_bit));
        if (b) values = SIMD_256(sub)(values, LOAD_256(b + index));
        outside[half] = SIMD_256(cmpgt)(values, TYPED(repeat)(size ^ top_bit));
    }
#if BITS == 8
    u64 bits = (u32)_mm256_movemask_epi8(outside[0]) | (u64)_mm256_movemask_epi8(outside[1]) << 32;
#elif BITS == 16
    u32 bits = _mm256_movemask_epi8(
        _mm256_permute4x64_epi64(_mm256_packs_epi16(outside[0], outside[1]), 0xd8));
#elif BITS == 32
    u32 bits = _mm256_movemask_ps((__m256)outside[0]) | _mm256_movemask_ps((__m256)outside[1]) << 8;
#else
    u32 bits = _mm256_movemask_pd((__m256d)outside[0]) | _mm256_movemask_pd((__m256d)outside[1])
                                                             << 4;
#endif
    return bits ^ ALL_LANES;
#else
    static const T zeros[64];
    u8 flags[64];
    b = b ? b + first : zeros;
    for (int index = 0; index < 64; index++)
        flags[index] = -((T)(a[first + index] - b[index] - low) <= size);
    return pack_flags(flags);
#endif
}

KERNEL __attribute__((always_inline)) void TYPED(match_with)(TYPED(Piece) * output, const T *a,
                                                             const T *b, const TYPED(Piece) * mask,
                                                             size_t length, T low, T size) {
    if (mask) {
        memset(output, 0, WORD_COUNT(length) * 8);
        FOR_EACH_PIECE(a, mask,
                       output[piece] =
                           TYPED(match_piece)(a, b, piece * PIECE_LENGTH, low, size) & mask[piece]);
        return;
    }
#pragma GCC unroll 4
    for (size_t piece = 0; piece < WORD_COUNT(length) * (64 / PIECE_LENGTH); piece++) {
        TYPED(prefetch)(a, (piece + PIECE_DISTANCE) * PIECE_LENGTH, PIECE_LENGTH);
        output[piece] = TYPED(match_piece)(a, b, piece * PIECE_LENGTH, low, size);
    }
}

KERNEL void TYPED(match)(u64 *output, const void *a, const void *b, const u64 *mask, size_t length,
                         u64 low, u64 high) {
    if (b)
        TYPED(match_with)((void *)output, a, b, (const void *)mask, length, low, high - low);
    else
        TYPED(match_with)((void *)output, a, NULL, (const void *)mask, length, low, high - low);
}

/* Copies the values whose bit is set, and returns the end of the output. */
KERNEL T *TYPED(compress_piece)(T *output, const T *values, u64 bits) {
#ifdef AVX512
    /* The merging form avoids a false dependency of the zeroing form on Zen. */
    __m512i all = LOAD(values);
    STORE(output, SIMD(mask_compress)(all, bits, all));
    return output + POPCOUNT(bits);
#elif defined(AVX2)
    if (BITS == 8 && POPCOUNT(bits) <= 5) {
        T *end = output + POPCOUNT(bits);
        for (int index = 0; index < 5; index++, bits &= bits - 1)
            ((volatile T *)output)[index] = values[_tzcnt_u64(bits)];
        return end;
    }
    for (int first = 0; first < PIECE_LENGTH; first += 8, bits >>= 8) {
        TYPED(shuffle_eight)(output, values + first, &set_bit_indexes, bits);
        output += POPCOUNT(bits & 255);
    }
    return output;
#else
    for (; bits; bits &= bits - 1) *output++ = values[__builtin_ctzll(bits)];
    return output;
#endif
}

KERNEL void TYPED(compress)(void *output, const void *input, const u64 *mask, size_t length) {
    const TYPED(Piece) *bits = (const void *)mask;
    const T *values = input;
    T *next = output;
    FOR_EACH_PIECE(values, bits,
                   next = TYPED(compress_piece)(next, values + piece * PIECE_LENGTH, bits[piece]));
}

KERNEL void TYPED(expand)(void *output, const void *input, const u64 *mask, size_t length,
                          u64 fill) {
    const T *next = input;
    for (size_t first = 0; first < length; first += 64) {
        T *result = (T *)output + first;
        u64 bits = mask[first / 64];
#ifdef AVX512
        FOR_EACH_REGISTER(lane) {
            STORE(result + lane, SIMD(mask_expand)(SIMD(set1)(fill), bits >> lane, LOAD(next)));
            next += POPCOUNT(bits >> lane & ALL_LANES);
        }
#else
#ifdef AVX2
        if (POPCOUNT(bits) > 8) {
            T spread[64];
            u8 flags[64];
            unpack_flags(flags, bits);
            for (int index = 0; index < 64; index += 8, bits >>= 8) {
                TYPED(shuffle_eight)(spread + index, next, &earlier_bit_counts, bits);
                next += POPCOUNT(bits & 255);
            }
            for (int index = 0; index < 64; index++)
                result[index] = (T)fill ^ (((T)fill ^ spread[index]) & -(T)flags[index]);
            continue;
        }
#endif
        for (int index = 0; index < 64; index++) result[index] = fill;
        for (; bits; bits &= bits - 1) result[__builtin_ctzll(bits)] = *next++;
#endif
    }
}
