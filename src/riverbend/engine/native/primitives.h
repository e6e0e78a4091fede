/* Operations on one word or on 64 bytes, in each instruction set. */
#include <math.h>
#include <string.h>

#include "kernels.h"
#ifdef AVX2
#include <immintrin.h>
#endif

#define POPCOUNT(word) ((size_t)__builtin_popcountll(word))
#define EACH_BYTE 0x0101010101010101ull
#define BATCH_WORD_COUNT 1024
/* A kernel of several stages passes this many words from one to the next. One loop would have
 * longer chains of dependent instructions than the processor can overlap. deposit_words needs a
 * multiple of 56. */
#define STAGE_WORD_COUNT 224
#define FOR_EIGHT(index) _Pragma("GCC unroll 8") for (size_t index = 0; index < 8; index++)
/* In cache lines. */
#define PREFETCH_DISTANCE 64

#if defined(AVX512)
#define REGISTER_BYTES 64
#elif defined(AVX2)
#define REGISTER_BYTES 32
#else
#define REGISTER_BYTES 16
#endif
typedef u64 UnalignedWord __attribute__((aligned(1)));
typedef u64 Words __attribute__((vector_size(REGISTER_BYTES), aligned(1)));
typedef int64_t SignedWords __attribute__((vector_size(REGISTER_BYTES), aligned(1)));

/* Returns chosen if a is less than b, and otherwise other. GCC would use a branch on x86. */
KERNEL u32 choose_if_less(u32 a, u32 b, u32 chosen, u32 other) {
#ifdef HAS_X86_KERNELS
    __asm__("cmp %2, %1; cmovb %3, %0" : "+r"(other) : "r"(a), "r"(b), "r"(chosen) : "cc");
    return other;
#else
    return a < b ? chosen : other;
#endif
}

KERNEL int has_set_bit(Words words) {
#if defined(AVX512)
    return _mm512_test_epi64_mask((__m512i)words, (__m512i)words) != 0;
#elif defined(AVX2)
    return !_mm256_testz_si256((__m256i)words, (__m256i)words);
#else
    return (words[0] | words[1]) != 0;
#endif
}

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

/* Lane i has its lowest i bytes set. */
#define LOWER_BYTES                                                                                \
    _mm512_set_epi64(0xffffffffffffff, 0xffffffffffff, 0xffffffffff, 0xffffffff, 0xffffff, 0xffff, \
                     0xff, 0)

/* Returns the number of set bits before each of eight words. Each lane of total counts them all. */
KERNEL __m512i count_earlier_bits(__m512i words, __m512i *total) {
    __m512i counts =
        _mm512_permutexvar_epi8(_mm512_set1_epi64(0x3830282018100800), _mm512_popcnt_epi64(words));
    *total = _mm512_sad_epu8(counts, _mm512_setzero_si512());
    return _mm512_sad_epu8(counts & LOWER_BYTES, _mm512_setzero_si512());
}

/* Byte i of the result is the number of set bits among bits 0 to i. */
KERNEL __m512i count_prefixes(u64 bits) {
    __m512i before = _mm512_popcnt_epi64(_mm512_set1_epi64(bits) & LOWER_BYTES);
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
/* For each value of the starts of 16 bytes of elements, the shuffles of a scan. The last one reads
 * the last of the previous 16 bytes, and the others 1, 2 and 4 elements back. All give zero where
 * that element is in another run. */
static _Alignas(64) u8 scan_shuffles_16[256][4][16], scan_shuffles_32[16][4][16];

static void build_scan_shuffles(u8 (*shuffles)[4][16], int element_size) {
    for (int bits = 0; bits < 1 << 16 / element_size; bits++)
        for (int byte = 0, start = -1; byte < 16; byte++) {
            if (byte % element_size == 0 && bits >> byte / element_size & 1) start = byte;
            for (int step = 0; step < 3; step++) {
                int source = byte - (element_size << step);
                shuffles[bits][step][byte] = source >= MAX(start, 0) ? source : 128;
            }
            shuffles[bits][3][byte] = start < 0 ? 16 - element_size + byte % element_size : 128;
        }
}

__attribute__((constructor)) static void build_tables(void) {
    ShuffleTable *tables[2] = {&set_bit_indexes, &earlier_bit_counts};
    build_scan_shuffles(scan_shuffles_16, 2);
    build_scan_shuffles(scan_shuffles_32, 4);
    for (int bits = 0; bits < 256; bits++) {
        for (int index = 0, count = 0; index < 8; index++) {
            earlier_bit_counts.indexes[bits][index] = count;
            if (bits >> index & 1) set_bit_indexes.indexes[bits][count++] = index;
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

/* Looks up bytes in a table of 256 that changes at most twice within each 16 entries, such as from
 * months to years. Returns 0 for any other table, or if entry_count is too small to gain. */
KERNEL int translate_steps(u8 *output, const u8 *table, size_t entry_count, const u8 *indexes,
                           size_t length) {
    if (entry_count <= 48) return 0;
    /* For each page: its three values, and the last index of the first and of the second. */
    u8 steps[5][16];
    for (int page = 0; page < 16; page++, table += 16) {
        __m128i entries = _mm_loadu_si128((const void *)table);
        u32 ends = ~_mm_movemask_epi8(_mm_cmpeq_epi8(entries, _mm_srli_si128(entries, 1))) & 0x7fff;
        if (POPCOUNT(ends) > 2) return 0;
        steps[3][page] = _tzcnt_u32(ends | 0x8000);
        steps[4][page] = _tzcnt_u32(_blsr_u32(ends) | 0x8000);
        steps[0][page] = table[0], steps[2][page] = table[15];
        steps[1][page] = table[steps[4][page]];
    }
    __m256i tables[5];
    for (int index = 0; index < 5; index++) tables[index] = load_lookup_table(steps[index]);
#pragma GCC unroll 2
    for (size_t first = 0; first < 64 * WORD_COUNT(length); first += 32) {
        __m256i codes = LOAD_256(indexes + first), low = codes & _mm256_set1_epi8(15);
        __m256i pages = _mm256_srli_epi16(codes ^ low, 4);
#define LOOK_UP(index) _mm256_shuffle_epi8(tables[index], pages)
        codes = _mm256_blendv_epi8(LOOK_UP(0), LOOK_UP(1), _mm256_cmpgt_epi8(low, LOOK_UP(3)));
        codes = _mm256_blendv_epi8(codes, LOOK_UP(2), _mm256_cmpgt_epi8(low, LOOK_UP(4)));
        STORE_256(output + first, codes);
    }
    return 1;
}

/* Combines lanes of 16 bits or, if is_wide, of 32. Zero is the identity, so SCAN_MIN expects the
 * complements of its values. */
KERNEL __m128i apply_operator(__m128i a, __m128i b, int operation, int is_wide) {
    if (operation == SCAN_SUM) return is_wide ? _mm_add_epi32(a, b) : _mm_add_epi16(a, b);
    if (operation == SCAN_OR) return a | b;
    return is_wide ? _mm_max_epu32(a, b) : _mm_max_epu16(a, b);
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
KERNEL size_t find_span_end(const u64 *starts, size_t position, size_t length) {
    size_t word = position / 64;
    u64 bits = starts[word] & (~1ull << position % 64);
    while (!bits) {
        if (++word >= WORD_COUNT(length)) return length;
        bits = starts[word];
    }
    return word * 64 + __builtin_ctzll(bits);
}

/* Finds the next span that covers a whole word without a start. It begins at *end, which is a
 * start, or later. Returns 0 if there is none. Every other span has at most 127 elements. */
KERNEL int find_long_span(const u64 *starts, size_t length, size_t *first, size_t *end) {
    for (size_t word = *end / 64 + 1; word < length / 64; word++) {
        if (starts[word]) continue;
        *first = word * 64 - 1 - __builtin_clzll(starts[word - 1]);
        *end = find_span_end(starts, word * 64, length);
        return 1;
    }
    return 0;
}

#define SEARCH_BATCH_LENGTH 32
#define FOR_EACH_SEARCH(index)                                                                     \
    _Pragma("GCC unroll 1") for (size_t index = 0; index < SEARCH_BATCH_LENGTH; index++)
/* Differences of indexes within a short span fit a signed byte. */
#define MAX_SHORT_SPAN_LENGTH 128
#define WINDOW_TILE_LENGTH 2048
#define WINDOW_LENGTH (WINDOW_TILE_LENGTH + 2 * MAX_SHORT_SPAN_LENGTH)
enum neighbor_comparison { EARLIER_AND_GREATER, LATER_AND_LESS };
