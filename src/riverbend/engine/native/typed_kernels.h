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

KERNEL void TYPED(prefetch)(const T *input, size_t word) {
    for (int line = 0; line < BITS / 8; line++)
        __builtin_prefetch((const void *)((uintptr_t)input + word * 8 * BITS + line * 64));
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

KERNEL u64 TYPED(match_word)(const T *a, const T *b, T low, T span) {
#ifdef AVX512
    u64 bits = 0;
    FOR_EACH_REGISTER(lane) {
        __m512i values = SIMD(sub)(LOAD(a + lane), SIMD(set1)(low));
        if (b) values = SIMD(sub)(values, LOAD(b + lane));
        bits |= (u64)SIMD_COMPARE(cmple)(values, SIMD(set1)(span)) << lane;
    }
    return bits;
#else
    static const T zeros[64];
    u8 flags[64];
    b = b ? b : zeros;
    for (int index = 0; index < 64; index++)
        flags[index] = -((T)(a[index] - b[index] - low) <= span);
    return pack_flags(flags);
#endif
}

KERNEL void TYPED(match)(u64 *output, const void *a, const void *b, const u64 *mask, size_t length,
                         u64 low, u64 high) {
    u32 words[BATCH_WORD_COUNT + PREFETCH_DISTANCE];
    for (size_t first = 0; first < WORD_COUNT(length); first += BATCH_WORD_COUNT) {
        size_t end = MIN(first + BATCH_WORD_COUNT, WORD_COUNT(length));
        size_t count = list_words(words, mask, first, end);
        if (count < end - first) memset(output + first, 0, (end - first) * 8);
        for (size_t index = 0; index < count; index++) {
            size_t word = words[index];
            TYPED(prefetch)(a, words[index + PREFETCH_DISTANCE]);
            u64 bits = TYPED(match_word)((const T *)a + word * 64,
                                         b ? (const T *)b + word * 64 : NULL, low, high - low);
            output[word] = mask ? bits & mask[word] : bits;
        }
    }
}

KERNEL void TYPED(compress)(void *output, const void *input, const u64 *mask, size_t length) {
    u32 words[BATCH_WORD_COUNT + PREFETCH_DISTANCE];
    T *next = output;
    for (size_t first = 0; first < WORD_COUNT(length); first += BATCH_WORD_COUNT) {
        size_t count =
            list_words(words, mask, first, MIN(first + BATCH_WORD_COUNT, WORD_COUNT(length)));
        for (size_t index = 0; index < count; index++) {
            const T *values = (const T *)input + (size_t)words[index] * 64;
            u64 bits = mask[words[index]];
            TYPED(prefetch)(input, words[index + PREFETCH_DISTANCE]);
#ifdef AVX512
            FOR_EACH_REGISTER(lane) {
                /* The merging form avoids a false dependency of the zeroing form on Zen. */
                __m512i all = LOAD(values + lane);
                STORE(next, SIMD(mask_compress)(all, bits >> lane, all));
                next += POPCOUNT(bits >> lane & ALL_LANES);
            }
#else
            for (; bits; bits &= bits - 1) *next++ = values[__builtin_ctzll(bits)];
#endif
        }
    }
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
    for (int word = 0; word < PLANE_WORD_COUNT; word++) {
        const T *values = (const T *)input + word * 64;
        for (int shift = 0; shift < MIN(bit_count, BITS); shift += 8) {
            u8 bytes[64];
            for (int index = 0; index < 64; index++)
                bytes[index] = (T)(values[index] >> (shift & (BITS - 1)));
            for (int bit = 0; bit < MIN(bit_count - shift, 8); bit++) {
#ifdef AVX512
                planes[shift + bit][word] =
                    _mm512_test_epi8_mask(LOAD(bytes), _mm512_set1_epi8(1 << bit));
#else
                u8 flags[64];
                for (int index = 0; index < 64; index++)
                    flags[index] = -((bytes[index] & (u8)(1 << bit)) != 0);
                planes[shift + bit][word] = pack_flags(flags);
#endif
            }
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
    .sum = TYPED(sum),
};

#undef BITS
