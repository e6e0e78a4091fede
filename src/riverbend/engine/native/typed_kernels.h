/* Kernels over unsigned integers of BITS bits. This file is included once for each width. */
#define PASTE_TOKENS(a, b) a##b
#define PASTE(a, b) PASTE_TOKENS(a, b)
#define T PASTE(u, BITS)
#define TYPED(name) PASTE(name##_, BITS)
#define LANE_COUNT (512 / BITS)
#define SIMD(name) PASTE(_mm512_##name##_epi, BITS)
#define SIMD_UNSIGNED(name) PASTE(_mm512_##name##_epu, BITS)
#define SIMD_COMPARE(name) PASTE(PASTE(_mm512_##name##_epu, BITS), _mask)
#ifdef AVX512
#define SHORT_RUN_LENGTH (16 * LANE_COUNT)
#else
#define SHORT_RUN_LENGTH 32
#endif
#define ALL_LANES (~0ull >> (64 - LANE_COUNT))
#define FOR_EACH_ELEMENT(index) for (size_t index = 0; index < WORD_COUNT(length) * 64; index++)
#define FOR_EACH_REGISTER(lane) for (int lane = 0; lane < 64; lane += LANE_COUNT)

#ifdef AVX512
KERNEL __m512i TYPED(widen_bytes)(__m512i bytes) {
#if BITS == 8
    return bytes;
#elif BITS == 16
    return _mm512_cvtepu8_epi16(_mm512_castsi512_si256(bytes));
#else
    return SIMD(cvtepu8)(_mm512_castsi512_si128(bytes));
#endif
}
#endif

KERNEL void TYPED(prefetch)(const T *input, size_t first, int count) {
    for (int line = 0; line < count / LANE_COUNT; line++)
        __builtin_prefetch((const void *)((uintptr_t)input + first * sizeof(T) + line * 64));
}

/* A piece is the bits of a mask for one cache line of elements or, without AVX-512, one word. */
#ifdef AVX512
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

KERNEL void TYPED(from_bits)(void *output, const void *input, size_t length) {
    for (size_t word = 0; word < WORD_COUNT(length); word++) {
        u8 flags[64];
        unpack_flags(flags, ((const u64 *)input)[word]);
        for (int index = 0; index < 64; index++) ((T *)output)[word * 64 + index] = flags[index];
    }
}

#define DEFINE_CONVERSION(source)                                                                  \
    KERNEL void TYPED(from_##source)(void *restrict output, const void *input, size_t length) {    \
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = (T)((const source *)input)[index];          \
    }
DEFINE_CONVERSION(u8)
DEFINE_CONVERSION(u16)
DEFINE_CONVERSION(u32)
DEFINE_CONVERSION(u64)

KERNEL void TYPED(combine)(void *restrict output, const void *a, const void *b, size_t length,
                           LinearForm form) {
    const T a_factor = form.a_factor, b_factor = form.b_factor, step = form.step;
    T constant = form.constant;
#define SUM(a_factor, b_factor)                                                                    \
    (1u * ((const T *)a)[index] * a_factor + 1u * ((const T *)b)[index] * b_factor + constant)
    if (step) {
        FOR_EACH_ELEMENT(index) {
            ((T *)output)[index] = SUM(a_factor, b_factor);
            constant += step;
        }
    } else if (a_factor == 1 && b_factor == 0) {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(1, 0);
    } else if (b_factor == 1) {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(a_factor, 1);
    } else {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(a_factor, b_factor);
    }
#undef SUM
}

/* The estimate is off by at most 1 if input is below 2**62 and the quotient below 2**50. */
KERNEL void TYPED(divide)(void *restrict output, const void *input, size_t length, u64 divisor) {
    const double reciprocal = 1.0 / (double)divisor;
    FOR_EACH_ELEMENT(index) {
        u64 dividend = ((const T *)input)[index] & (INT64_MAX >> 1);
        u64 quotient = (int64_t)((double)(int64_t)dividend * reciprocal);
        int64_t remainder = (int64_t)(dividend - quotient * divisor);
        ((T *)output)[index] = quotient + (remainder >= (int64_t)divisor) - (remainder < 0);
    }
}

KERNEL void TYPED(multiply)(void *restrict output, const void *a, const void *b, size_t length) {
    FOR_EACH_ELEMENT(index)
        ((T *)output)[index] = 1u * ((const T *)a)[index] * ((const T *)b)[index];
}

KERNEL void TYPED(clamp)(void *restrict output, const void *input, size_t length, u64 low, u64 high,
                         u64 addend) {
    const T lowest = low, highest = high;
    FOR_EACH_ELEMENT(index) {
        T value = MAX(((const T *)input)[index], lowest);
        ((T *)output)[index] = MIN(value, highest) + (T)addend;
    }
}

KERNEL void TYPED(blend)(void *restrict output, const u64 *mask, const void *a, const void *b,
                         size_t length) {
    for (size_t first = 0; first < length; first += 64) {
        const T *chosen = (const T *)a + first, *other = (const T *)b + first;
        T *result = (T *)output + first;
#ifdef AVX512
        FOR_EACH_REGISTER(lane)
            STORE(result + lane, SIMD(mask_blend)(mask[first / 64] >> lane, LOAD(other + lane),
                                                  LOAD(chosen + lane)));
#else
        u8 flags[64];
        unpack_flags(flags, mask[first / 64]);
        for (int index = 0; index < 64; index++)
            result[index] = other[index] ^ ((other[index] ^ chosen[index]) & -(T)flags[index]);
#endif
    }
}

/* Returns where a - b - low is at most span, for the piece at first. */
KERNEL u64 TYPED(match_piece)(const T *a, const T *b, size_t first, T low, T span) {
#ifdef AVX512
    __m512i values = SIMD(sub)(LOAD(a + first), SIMD(set1)(low));
    if (b) values = SIMD(sub)(values, LOAD(b + first));
    return SIMD_COMPARE(cmple)(values, SIMD(set1)(span));
#else
    static const T zeros[64];
    u8 flags[64];
    b = b ? b + first : zeros;
    for (int index = 0; index < 64; index++)
        flags[index] = -((T)(a[first + index] - b[index] - low) <= span);
    return pack_flags(flags);
#endif
}

KERNEL __attribute__((always_inline)) void TYPED(match_with)(TYPED(Piece) * output, const T *a,
                                                             const T *b, const TYPED(Piece) * mask,
                                                             size_t length, T low, T span) {
    if (mask) {
        memset(output, 0, WORD_COUNT(length) * 8);
        FOR_EACH_PIECE(a, mask,
                       output[piece] =
                           TYPED(match_piece)(a, b, piece * PIECE_LENGTH, low, span) & mask[piece]);
        return;
    }
#pragma GCC unroll 4
    for (size_t piece = 0; piece < WORD_COUNT(length) * (64 / PIECE_LENGTH); piece++) {
        TYPED(prefetch)(a, (piece + PIECE_DISTANCE) * PIECE_LENGTH, PIECE_LENGTH);
        output[piece] = TYPED(match_piece)(a, b, piece * PIECE_LENGTH, low, span);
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
        for (int index = 0; index < 64; index++) result[index] = fill;
        for (; bits; bits &= bits - 1) result[__builtin_ctzll(bits)] = *next++;
#endif
    }
}

KERNEL void TYPED(gather)(void *restrict output, const void *table, u32 last, const u32 *indexes,
                          size_t length) {
    for (size_t first = 0; first < length; first += 64) {
        u32 clamped[64];
        for (int index = 0; index < 64; index++) clamped[index] = MIN(indexes[first + index], last);
            /* Plain loads are faster than gather instructions, and volatile keeps them. */
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++)
            ((T *)output)[first + index] =
                ((const volatile T *)table)[((volatile u32 *)clamped)[index]];
    }
}

KERNEL void TYPED(translate)(void *restrict output, const u8 (*bytes)[MAX_TRANSLATED_LENGTH],
                             size_t page_count, const u8 *low_bytes, const u8 *high_bytes,
                             size_t length) {
    for (size_t first = 0; first < length; first += 64) {
        u8 found[BITS / 8][64];
        for (int byte = 0; byte < BITS / 8; byte++) {
#ifdef AVX512
            __m512i low = LOAD(low_bytes + first), result = lookup_bytes(bytes[byte], low);
            for (size_t page = 1; page < page_count; page++)
                result = _mm512_mask_mov_epi8(
                    result,
                    _mm512_cmpeq_epi8_mask(LOAD(high_bytes + first), _mm512_set1_epi8(page)),
                    lookup_bytes(bytes[byte] + 256 * page, low));
            STORE(found[byte], result);
#else
            for (int index = 0; index < 64; index++)
                found[byte][index] =
                    bytes[byte][low_bytes[first + index] +
                                256 * (page_count > 1 ? high_bytes[first + index] : 0)];
#endif
        }
        for (int index = 0; index < 64; index++) {
            T value = 0;
            for (int byte = 0; byte < BITS / 8; byte++) value |= (T)found[byte][index] << 8 * byte;
            ((T *)output)[first + index] = value;
        }
    }
}

KERNEL void TYPED(scatter)(void *output, u32 last, const void *input, const u32 *indexes,
                           size_t length) {
    for (size_t index = 0; index < length; index++)
        ((T *)output)[MIN(indexes[index], last)] = ((const T *)input)[index];
}

KERNEL void TYPED(extract_planes)(Plane *planes, const void *input, int bit_count) {
    for (int shift = 0; shift < MIN(bit_count, BITS); shift += 8) {
        _Alignas(64) u8 narrowed[64 * PLANE_WORD_COUNT];
        const u8 *bytes = BITS == 8 ? input : narrowed;
        for (int index = 0; BITS > 8 && index < 64 * PLANE_WORD_COUNT; index++)
            narrowed[index] = (T)(((const T *)input)[index] >> (shift & (BITS - 1)));
        for (int word = 0; word < PLANE_WORD_COUNT; word += 8) {
#ifdef AVX512
            __m512i values[8];
            for (int part = 0; part < 8; part++) values[part] = LOAD(bytes + (word + part) * 64);
#endif
            for (int bit = 0; bit < MIN(bit_count - shift, 8); bit++)
                for (int part = 0; part < 8; part++) {
#ifdef AVX512
                    /* volatile keeps the compiler from collecting the masks in a register. */
                    ((volatile u64 *)planes[shift + bit])[word + part] =
                        _mm512_test_epi8_mask(values[part], _mm512_set1_epi8(1 << bit));
#else
                    u8 flags[64];
                    for (int index = 0; index < 64; index++)
                        flags[index] = -((bytes[(word + part) * 64 + index] & (u8)(1 << bit)) != 0);
                    planes[shift + bit][word + part] = pack_flags(flags);
#endif
                }
        }
    }
}

/* Makes one pass for every four cells. length is a multiple of 64. */
KERNEL void TYPED(sum_by_cell)(u64 *totals, size_t cell_count, const void *cells,
                               const void *values, size_t length) {
    for (size_t first_cell = 0; first_cell < cell_count; first_cell += 4) {
#ifdef AVX512
        __m512i lane_sums[4] = {0};
        for (size_t first = 0; first < length; first += LANE_COUNT) {
            __m512i codes = LOAD((const T *)cells + first);
            __m512i addends = LOAD((const T *)values + first);
            for (int cell = 0; cell < 4; cell++)
                lane_sums[cell] = SIMD(mask_add)(
                    lane_sums[cell], SIMD_COMPARE(cmpeq)(codes, SIMD(set1)(first_cell + cell)),
                    lane_sums[cell], addends);
        }
        T sums[4][LANE_COUNT];
        for (int cell = 0; cell < 4; cell++) STORE(sums[cell], lane_sums[cell]);
#else
        T sums[4][LANE_COUNT] = {0};
        for (int cell = 0; cell < 4; cell++)
            for (size_t first = 0; first < length; first += LANE_COUNT)
                for (int lane = 0; lane < LANE_COUNT; lane++)
                    sums[cell][lane] +=
                        ((const T *)values)[first + lane] &
                        -(T)(((const T *)cells)[first + lane] == (T)(first_cell + cell));
#endif
        for (size_t cell = 0; cell < MIN(cell_count - first_cell, 4); cell++) {
            u64 total = 0;
            for (int lane = 0; lane < LANE_COUNT; lane++) total += sums[cell][lane];
            totals[first_cell + cell] += total;
        }
    }
}

KERNEL u64 TYPED(sum)(const void *input, size_t length) {
    u64 total = 0;
    for (size_t first = 0; first < length; first += 65536) {
#if BITS <= 16
        u32 part = 0;
#else
        u64 part = 0;
#endif
        for (size_t index = first; index < MIN(first + 65536, length); index++)
            part += ((const T *)input)[index];
        total += part;
    }
    return total;
}

#include "run_kernels.h"

static const TypedKernels TYPED(kernels) = {
    .convert = {TYPED(from_bits), TYPED(from_u8), TYPED(from_u16), TYPED(from_u32),
                TYPED(from_u64)},
    .combine = TYPED(combine),
    .multiply = TYPED(multiply),
    .divide = TYPED(divide),
    .clamp = TYPED(clamp),
    .blend = TYPED(blend),
    .match = TYPED(match),
    .compress = TYPED(compress),
    .expand = TYPED(expand),
    .broadcast = TYPED(broadcast),
    .scan = TYPED(scan),
    .gather = TYPED(gather),
    .translate = TYPED(translate),
    .scatter = TYPED(scatter),
    .search = TYPED(search),
    .sort = TYPED(sort),
    .extract_planes = TYPED(extract_planes),
    .sum_by_cell = TYPED(sum_by_cell),
    .sum = TYPED(sum),
};

#undef PIECE_LENGTH
#undef BITS
