/* Kernels over unsigned integers of BITS bits. This file is included once for each width. */
#define PASTE_TOKENS(a, b) a##b
#define PASTE(a, b) PASTE_TOKENS(a, b)
#define T PASTE(u, BITS)
#define TYPED(name) PASTE(name##_, BITS)
#define LANE_COUNT (512 / BITS)
#define SIMD(name) PASTE(_mm512_##name##_epi, BITS)
#define SIMD_UNSIGNED(name) PASTE(_mm512_##name##_epu, BITS)
#define SIMD_COMPARE(name) PASTE(PASTE(_mm512_##name##_epu, BITS), _mask)
#define SIMD_256(name) PASTE(_mm256_##name##_epi, BITS)
#define SIGNED_T PASTE(PASTE(int, BITS), _t)
#define REGISTER_LENGTH (REGISTER_BYTES / sizeof(T))
#ifdef AVX2
#define PROBE_LENGTH REGISTER_LENGTH
#else
#define PROBE_LENGTH 1
#endif
#define ALL_LANES (~0ull >> (64 - LANE_COUNT))
#define FOR_EACH_ELEMENT(index) for (size_t index = 0; index < WORD_COUNT(length) * 64; index++)
#define FOR_EACH_REGISTER(lane) for (int lane = 0; lane < 64; lane += LANE_COUNT)

typedef T TYPED(Lanes) __attribute__((vector_size(REGISTER_BYTES), aligned(1)));
typedef SIGNED_T TYPED(SignedLanes) __attribute__((vector_size(REGISTER_BYTES), aligned(1)));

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
    } else if (a_factor == 1 && b_factor == 1) {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(1, 1);
    } else if (a_factor == 1 && b_factor == (T)-1) {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(1, (T)-1);
    } else if (b_factor == 1) {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(a_factor, 1);
    } else {
        FOR_EACH_ELEMENT(index) ((T *)output)[index] = SUM(a_factor, b_factor);
    }
#undef SUM
}

/* The estimate is off by at most 1 if input is below 2**62 and the quotient below 2**50. */
KERNEL void TYPED(divide)(void *restrict output, const void *input, size_t length, u64 divisor) {
#if BITS == 64 && defined(AVX512)
    const double reciprocal = 1.0 / (double)divisor;
    FOR_EACH_ELEMENT(index) {
        u64 dividend = ((const T *)input)[index] & (INT64_MAX >> 1);
        u64 quotient = (int64_t)((double)(int64_t)dividend * reciprocal);
        int64_t remainder = (int64_t)(dividend - quotient * divisor);
        ((T *)output)[index] = quotient + (remainder >= (int64_t)divisor) - (remainder < 0);
    }
#elif BITS == 64
    /* A reciprocal of 64 bits that is rounded up is exact for dividends below 2**62. */
    typedef unsigned __int128 Product;
    const int shift = 63 - __builtin_clzll(divisor) - !(divisor & (divisor - 1));
    if (divisor == 1) {
        memcpy(output, input, length * sizeof(T));
        return;
    }
    const u64 reciprocal = (((Product)1 << (64 + shift)) - 1) / divisor + 1;
#pragma GCC unroll 8
    FOR_EACH_ELEMENT(index) {
        u64 high_word = (Product)((const T *)input)[index] * reciprocal >> 64;
        ((T *)output)[index] = high_word >> shift;
    }
#else
#if BITS == 32
    typedef u64 Product;
#else
    typedef u32 Product;
#endif
    const T reciprocal = (T)-1 / divisor, largest_remainder = MIN(divisor - 1, (T)-1);
    FOR_EACH_ELEMENT(index) {
        T dividend = ((const T *)input)[index], quotient = (Product)dividend * reciprocal >> BITS;
        T remainder = dividend - 1u * quotient * (T)divisor;
        ((T *)output)[index] = quotient + (remainder > largest_remainder);
    }
#endif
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

#include "selection_kernels.h"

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
                             size_t entry_count, const u8 *low_bytes, const u8 *high_bytes,
                             size_t length) {
#if defined(AVX2_ONLY) && BITS == 8
    if (translate_steps(output, bytes[0], entry_count, low_bytes, length)) return;
#endif
    for (size_t first = 0; first < length; first += 64) {
        u8 found[BITS / 8][64];
        for (int byte = 0; byte < BITS / 8; byte++) {
#ifdef AVX512
            __m512i low = LOAD(low_bytes + first), result = lookup_bytes(bytes[byte], low);
            for (size_t page = 1; 256 * page < entry_count; page++)
                result = _mm512_mask_mov_epi8(
                    result,
                    _mm512_cmpeq_epi8_mask(LOAD(high_bytes + first), _mm512_set1_epi8(page)),
                    lookup_bytes(bytes[byte] + 256 * page, low));
            STORE(found[byte], result);
#elif defined(AVX2)
            /* One page, 16 entries at a time. The saturating sum zeroes the indexes outside them.
             */
            __m256i last = _mm256_set1_epi8(entry_count - 1), indexes[2], results[2] = {0};
            for (int half = 0; half < 2; half++)
                indexes[half] = _mm256_min_epu8(LOAD_256(low_bytes + first + 32 * half), last);
            for (size_t entry = 0; entry < entry_count; entry += 16)
                for (int half = 0; half < 2; half++) {
                    results[half] |=
                        _mm256_shuffle_epi8(load_lookup_table(bytes[byte] + entry),
                                            _mm256_adds_epu8(indexes[half], _mm256_set1_epi8(112)));
                    indexes[half] = _mm256_sub_epi8(indexes[half], _mm256_set1_epi8(16));
                }
            for (int half = 0; half < 2; half++) STORE_256(found[byte] + 32 * half, results[half]);
#else
            for (int index = 0; index < 64; index++)
                found[byte][index] =
                    bytes[byte][low_bytes[first + index] +
                                256 * (entry_count > 256 ? high_bytes[first + index] : 0)];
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
    size_t first = 0;
    for (; first + 64 <= length; first += 64) {
        u32 clamped[64];
        for (int index = 0; index < 64; index++) clamped[index] = MIN(indexes[first + index], last);
#pragma GCC unroll 8
        for (int index = 0; index < 64; index += 8) {
            size_t targets[8];
            for (int lane = 0; lane < 8; lane++)
                targets[lane] = ((volatile u32 *)clamped)[index + lane];
            for (int lane = 0; lane < 8; lane++)
                ((volatile T *)output)[targets[lane]] =
                    ((const volatile T *)input)[first + index + lane];
        }
    }
    for (; first < length; first++)
        ((T *)output)[MIN(indexes[first], last)] = ((const T *)input)[first];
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

#include "span_kernels.h"
#include "search_kernels.h"
#include "sort_kernels.h"
#include "group_kernels.h"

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
    .reduce = TYPED(reduce),
    .gather = TYPED(gather),
    .translate = TYPED(translate),
    .scatter = TYPED(scatter),
    .search = TYPED(search),
    .sort = TYPED(sort),
    .number_groups = TYPED(number_groups),
    .reduce_by_index = TYPED(reduce_by_index),
    .mark_distinct = TYPED(mark_distinct),
    .sum = TYPED(sum),
};

#undef PIECE_LENGTH
#undef BITS
