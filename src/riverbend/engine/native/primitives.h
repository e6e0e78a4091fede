/* Operations on one word or on 64 bytes, in each instruction set. */
#include <string.h>

#include "kernels.h"
#ifdef AVX2
#include <immintrin.h>
#endif

#define POPCOUNT(word) ((size_t)__builtin_popcountll(word))
#define EACH_BYTE 0x0101010101010101ull
#define BATCH_WORD_COUNT 1024
/* In cache lines. */
#define PREFETCH_DISTANCE 64

#ifdef AVX512
#define LOAD(address) _mm512_loadu_si512((const void *)(address))
#define STORE(address, value) _mm512_storeu_si512((void *)(address), value)
#define BYTE_INDEXES                                                                               \
    _mm512_set_epi64(0x3f3e3d3c3b3a3938, 0x3736353433323130, 0x2f2e2d2c2b2a2928,                   \
                     0x2726252423222120, 0x1f1e1d1c1b1a1918, 0x1716151413121110,                   \
                     0x0f0e0d0c0b0a0908, 0x0706050403020100)

KERNEL __m512i lookup_bytes(const u8 *table, __m512i indexes) {
    __m512i low = _mm512_permutex2var_epi8(LOAD(table), indexes, LOAD(table + 64));
    __m512i high = _mm512_permutex2var_epi8(LOAD(table + 128), indexes, LOAD(table + 192));
    return _mm512_mask_blend_epi8(_mm512_movepi8_mask(indexes), low, high);
}

/* Byte i of the result is the number of set bits among bits 0 to i. */
KERNEL __m512i count_prefixes(u64 bits) {
    __m512i lower_bytes = _mm512_set_epi64(0xffffffffffffff, 0xffffffffffff, 0xffffffffff,
                                           0xffffffff, 0xffffff, 0xffff, 0xff, 0);
    __m512i before = _mm512_popcnt_epi64(_mm512_and_si512(_mm512_set1_epi64(bits), lower_bytes));
    __m512i counts = _mm512_add_epi64(before, _mm512_maskz_set1_epi8(bits, 1));
    return _mm512_mullo_epi64(counts, _mm512_set1_epi64(EACH_BYTE));
}
#endif

#if defined(AVX2) && !defined(AVX512)
/* AVX2 has no mask registers, so tables turn eight bits of a mask into a shuffle. */
#define AVX2_ONLY 1
#define LOAD_256(address) _mm256_loadu_si256((const __m256i *)(address))
#define STORE_256(address, value) _mm256_storeu_si256((__m256i *)(address), value)

/* For each value of eight bits, eight element indexes, and the same as indexes of byte pairs. */
typedef struct {
    _Alignas(64) u8 indexes[256][8];
    u8 pairs[256][16];
} ShuffleTable;

/* The index of each set bit, and the number of set bits before each bit. */
static ShuffleTable set_bit_indexes, earlier_bit_counts;
/* How many earlier elements are in each element's run, or 8 if the run starts before them all. */
static u8 run_positions[256][8];

__attribute__((constructor)) static void build_tables(void) {
    ShuffleTable *tables[2] = {&set_bit_indexes, &earlier_bit_counts};
    for (int bits = 0; bits < 256; bits++) {
        for (int index = 0, count = 0, start = -1; index < 8; index++) {
            earlier_bit_counts.indexes[bits][index] = count;
            if (bits >> index & 1) set_bit_indexes.indexes[bits][count++] = start = index;
            run_positions[bits][index] = start < 0 ? 8 : index - start;
        }
        for (int table = 0; table < 2; table++)
            for (int byte = 0; byte < 16; byte++)
                tables[table]->pairs[bits][byte] =
                    2 * tables[table]->indexes[bits][byte / 2] + byte % 2;
    }
}

KERNEL __m256i widen_eight_bytes(const u8 *bytes) {
    return _mm256_cvtepu8_epi32(_mm_loadl_epi64((const __m128i *)bytes));
}

KERNEL __m256i load_lookup_table(const u8 *bytes) {
    return _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)bytes));
}

/* Returns a, combined with b in the 32-bit lanes where mask is set. */
KERNEL __m256i apply_operator(__m256i a, __m256i mask, __m256i b, int operator) {
    if (operator== SCAN_SUM) return _mm256_add_epi32(a, b & mask);
    if (operator== SCAN_MIN) return _mm256_min_epu32(a, b | ~mask);
    if (operator== SCAN_MAX) return _mm256_max_epu32(a, b & mask);
    return a | (b & mask);
}

/* Writes first + the index of each of the eight bits that is set, and returns the output's end. */
KERNEL u32 *append_bit_indexes(u32 *output, u8 bits, u32 first) {
    STORE_256(output, _mm256_add_epi32(widen_eight_bytes(set_bit_indexes.indexes[bits]),
                                       _mm256_set1_epi32(first)));
    return output + POPCOUNT(bits);
}
#endif

#ifndef AVX2
/* Lists the bits of mask that move right by 1, 2, 4, ... 32 places when its zeros are removed
 * (Warren, Hacker's Delight, section 7-4). */
KERNEL void plan_moves(u64 *moves, u64 mask) {
    u64 zeros = ~mask << 1;
    for (int step = 0; step < 6; step++) {
        u64 parity = zeros;
        for (int shift = 1; shift < 64; shift *= 2) parity ^= parity << shift;
        moves[step] = parity & mask;
        mask = (mask ^ moves[step]) | moves[step] >> (1 << step);
        zeros &= ~parity;
    }
}
#endif

KERNEL u64 extract_bits(u64 bits, u64 mask) {
#ifdef AVX2
    return _pext_u64(bits, mask);
#else
    u64 moves[6];
    if (!(bits &= mask)) return 0;
    plan_moves(moves, mask);
    for (int step = 0; step < 6; step++)
        bits = (bits & ~moves[step]) | (bits & moves[step]) >> (1 << step);
    return bits;
#endif
}

KERNEL u64 deposit_bits(u64 bits, u64 mask) {
#ifdef AVX2
    return _pdep_u64(bits, mask);
#else
    u64 moves[6];
    if (!mask || !bits) return 0;
    plan_moves(moves, mask);
    for (int step = 5; step >= 0; step--)
        bits = (bits & ~moves[step]) | (bits << (1 << step) & moves[step]);
    return bits & mask;
#endif
}

/* Returns one bit for each of 64 flags, which are 0 or 255. */
KERNEL u64 pack_flags(const u8 *flags) {
#if defined(AVX512)
    return _mm512_movepi8_mask(LOAD(flags));
#elif defined(AVX2)
    u32 low = _mm256_movemask_epi8(_mm256_loadu_si256((const __m256i *)flags));
    return low | (u64)_mm256_movemask_epi8(_mm256_loadu_si256((const __m256i *)flags + 1)) << 32;
#else
    u64 bits = 0, eight;
    for (int index = 0; index < 64; index += 8) {
        memcpy(&eight, flags + index, 8);
        bits |= ((eight & EACH_BYTE) * 0x0102040810204080ull >> 56) << index;
    }
    return bits;
#endif
}

/* Writes one flag, 0 or 1, for each of 64 bits. */
KERNEL void unpack_flags(u8 *flags, u64 bits) {
#if defined(AVX512)
    STORE(flags, _mm512_maskz_set1_epi8(bits, 1));
#elif defined(AVX2)
    __m256i sources = _mm256_set_epi64x(3 * EACH_BYTE, 2 * EACH_BYTE, EACH_BYTE, 0);
    for (int half = 0; half < 2; half++, bits >>= 32) {
        __m256i bytes = _mm256_shuffle_epi8(_mm256_set1_epi32((int)bits), sources);
        bytes = _mm256_and_si256(bytes, _mm256_set1_epi64x(0x8040201008040201));
        _mm256_storeu_si256((__m256i *)flags + half, _mm256_min_epu8(bytes, _mm256_set1_epi8(1)));
    }
#else
    for (int index = 0; index < 64; index += 8, bits >>= 8) {
        u64 eight = ((bits & 255) * EACH_BYTE & 0x8040201008040201ull) + 0x7f * EACH_BYTE;
        eight = eight >> 7 & EACH_BYTE;
        memcpy(flags + index, &eight, 8);
    }
#endif
}

/* Returns the first start after position, or length. */
KERNEL size_t find_run_end(const u64 *starts, size_t position, size_t length) {
    size_t word = position / 64;
    u64 bits = starts[word] & (~1ull << position % 64);
    while (!bits) {
        if (++word >= WORD_COUNT(length)) return length;
        bits = starts[word];
    }
    return word * 64 + __builtin_ctzll(bits);
}
