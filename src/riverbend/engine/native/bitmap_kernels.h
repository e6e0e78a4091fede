/* Kernels over bitmaps and fixed widths, and the table of all kernels. This file is included once
 * for each instruction set. */
#include "primitives.h"

#define BITS 8
#include "typed_kernels.h"
#define BITS 16
#include "typed_kernels.h"
#define BITS 32
#include "typed_kernels.h"
#define BITS 64
#include "typed_kernels.h"

#define FOR_EACH_WORD(word) for (size_t word = 0; word < WORD_COUNT(length); word++)
/* Executes the statement for each `word` at which bits is not zero. */
#define FOR_EACH_NONZERO_WORD(bits, ...)                                                           \
    for (size_t first = 0; first < WORD_COUNT(length); first += BATCH_WORD_COUNT) {                \
        u32 words[BATCH_WORD_COUNT + PREFETCH_DISTANCE];                                           \
        size_t word_count =                                                                        \
            list_pieces_8(words, bits, first, MIN(first + BATCH_WORD_COUNT, WORD_COUNT(length)));  \
        for (size_t entry = 0; entry < word_count; entry++) {                                      \
            size_t word = words[entry];                                                            \
            __VA_ARGS__;                                                                           \
        }                                                                                          \
    }

#ifdef AVX2_ONLY
/* Adds a and b to sum bit by bit, and returns the carries. */
KERNEL __m256i add_carry_save(__m256i *sum, __m256i a, __m256i b) {
    __m256i partial = a ^ b, carries = (a & b) | (partial & *sum);
    *sum ^= partial;
    return carries;
}

KERNEL size_t count_register_bits(__m256i bits) {
    return POPCOUNT(bits[0]) + POPCOUNT(bits[1]) + POPCOUNT(bits[2]) + POPCOUNT(bits[3]);
}
#endif

KERNEL size_t count_bits(const u64 *input, size_t length) {
    size_t count = 0, first = 0;
#ifdef AVX2_ONLY
    /* A carry-save adder reduces eight registers to one whose bits each stand for eight. */
    if (length >= 4096) {
        __m256i ones = {0}, twos = {0}, fours = {0};
        for (; first + 32 <= length / 64; first += 32) {
            const __m256i_u *bits = (const void *)(input + first);
            __m256i pairs[4], quads[2];
            for (int pair = 0; pair < 4; pair++)
                pairs[pair] = add_carry_save(&ones, bits[2 * pair], bits[2 * pair + 1]);
            for (int quad = 0; quad < 2; quad++)
                quads[quad] = add_carry_save(&twos, pairs[2 * quad], pairs[2 * quad + 1]);
            count += 8 * count_register_bits(add_carry_save(&fours, quads[0], quads[1]));
        }
        count += 4 * count_register_bits(fours) + 2 * count_register_bits(twos) +
                 count_register_bits(ones);
    }
#endif
#pragma GCC unroll 4
    for (size_t word = first; word < WORD_COUNT(length); word++) count += POPCOUNT(input[word]);
    return count;
}

KERNEL void combine_bits(u64 *restrict output, const u64 *a, const u64 *b, size_t length,
                         int truth_table) {
    /* The function's algebraic normal form. */
    u32 differences = truth_table ^ (truth_table & 5) << 1;
    u32 terms = differences ^ differences << 2;
    u64 constant = -(u64)(terms & 1), with_a = -(u64)(terms >> 1 & 1);
    u64 with_b = -(u64)(terms >> 2 & 1), with_both = -(u64)(terms >> 3 & 1);
    if (truth_table == 0x8) {
        FOR_EACH_WORD(word) output[word] = a[word] & b[word];
    } else {
        FOR_EACH_WORD(word)
            output[word] =
                constant ^ (a[word] & with_a) ^ (b[word] & (with_b ^ (a[word] & with_both)));
    }
}

KERNEL void shift_bits(u64 *restrict output, const u64 *input, size_t length, int shift) {
    FOR_EACH_WORD(word) output[word] = input[word] >> shift | input[word + 1] << 1 << (63 - shift);
}

/* compress_bits rotates each word's extracted bits into place. The parts of one output word are
 * disjoint, so it is the difference of their running sum between two word boundaries. */
#ifdef AVX512
#define SHIFT_LANES(values, previous, count) _mm512_alignr_epi64(values, previous, 8 - (count))

KERNEL void compress_bits(u64 *output, const u64 *all_input, const u64 *all_mask, size_t length,
                          int is_sparse) {
    const __m512i zero = _mm512_setzero_si512();
    /* The previous register's sums of the last 1, 2 and 4 words, and of all words. */
    __m512i ones = zero, twos = zero, fours = zero, running = zero, position = zero;
    u64 previous = 0;
    for (size_t first = 0; first < WORD_COUNT(length); first += STAGE_WORD_COUNT) {
        size_t size = MIN(WORD_COUNT(length) - first, STAGE_WORD_COUNT), count = 0;
        _Alignas(64) u64 bits[STAGE_WORD_COUNT + 8], selected[STAGE_WORD_COUNT + 8];
        _Alignas(64) u64 begins[STAGE_WORD_COUNT + 8], sums[STAGE_WORD_COUNT + 16];
        const u64 *input = all_input + first, *mask = all_mask + first;
        if (is_sparse || size % 8) {
            for (size_t word = 0; word < size; word += 8) {
                __m512i values = LOAD(input + word), flags = LOAD(mask + word);
                __mmask8 lanes =
                    _mm512_mask_test_epi64_mask(_bzhi_u32(255, MIN(size - word, 8)), flags, flags);
                STORE(bits + count, _mm512_mask_compress_epi64(values, lanes, values));
                STORE(selected + count, _mm512_mask_compress_epi64(flags, lanes, flags));
                count += POPCOUNT(lanes);
            }
            STORE(selected + count, zero);
            input = bits, mask = selected, size = count, count = 0;
        }
        for (size_t word = 0; word < size; word += 8) {
            __m512i total, earlier = count_earlier_bits(LOAD(mask + word), &total);
            STORE(begins + word, position + earlier);
            position += total;
            FOR_EIGHT(lane)
                ((volatile u64 *)bits)[word + lane] =
                    extract_bits(input[word + lane], mask[word + lane]);
        }
        STORE(begins + (size + 7) / 8 * 8, position);
        for (size_t word = 0; word < size; word += 8) {
            __m512i values = LOAD(bits + word), shifts = LOAD(begins + word);
            __m512i one = _mm512_rolv_epi64(values, shifts);
            __m512i two = _mm512_add_epi64(one, SHIFT_LANES(one, ones, 1));
            __m512i four = _mm512_add_epi64(two, SHIFT_LANES(two, twos, 2));
            __m512i eight = _mm512_add_epi64(four, SHIFT_LANES(four, fours, 4));
            running = _mm512_add_epi64(running, eight);
            ones = one, twos = two, fours = four;
            /* The bits that were rotated past the word's end belong to the next word. */
            __m512i completed = _mm512_sub_epi64(running, _mm512_shldv_epi64(zero, values, shifts));
            __mmask8 completes =
                _mm512_test_epi64_mask(shifts ^ LOAD(begins + word + 1), _mm512_set1_epi64(64));
            STORE(sums + 1 + count, _mm512_mask_compress_epi64(completed, completes, completed));
            count += POPCOUNT(completes);
        }
        sums[0] = previous;
        for (size_t word = 0; word < count; word += 8)
            STORE(output + word, _mm512_sub_epi64(LOAD(sums + word + 1), LOAD(sums + word)));
        previous = sums[count];
        output += count;
    }
    *output = running[7] - previous;
}
#else
KERNEL void compress_bits(u64 *output, const u64 *input, const u64 *mask, size_t length,
                          int is_sparse) {
    u64 running = output[0] = 0, position = 0;
#define APPEND_WORD()                                                                              \
    u64 bits = extract_bits(input[word], mask[word]), count = POPCOUNT(mask[word]);                \
    output[position / 64 + 1] = running + (bits << position % 64);                                 \
    running += bits << position % 64 | bits >> -position % 64;                                     \
    position += count
    if (is_sparse) {
        FOR_EACH_NONZERO_WORD(mask, APPEND_WORD());
    } else {
#pragma GCC unroll 8
        FOR_EACH_WORD(word) { APPEND_WORD(); }
    }
    output[position / 64 + 1] = running;
    for (size_t word = 0; word <= position / 64; word++)
        output[word] = output[word + 1] - output[word];
}
#endif

/* A prefix OR within spans is a carry chain: a set bit generates a carry, a start absorbs it. */
KERNEL void scan_bits(u64 *output, const u64 *input, const u64 *starts, size_t length,
                      int only_first) {
    u64 carry = 0;
#ifdef AVX512
    const __m512i one = _mm512_set1_epi64(1);
    for (size_t word = 0; word < WORD_COUNT(length); word += 8) {
        /* bits + (bits | ~starts) is bits - (starts & ~bits) - 1, which needs no negation. */
        __m512i bits = LOAD(input + word), begins = LOAD(starts + word),
                stops = _mm512_andnot_si512(bits, begins);
        u64 propagated = _mm512_cmpeq_epu64_mask(bits, stops);
        carry += 2 * (u64)_mm512_cmpgt_epu64_mask(bits, stops) + propagated;
        __m512i sum = _mm512_sub_epi64(bits, stops);
        sum = _mm512_mask_sub_epi64(sum, ~(carry ^ propagated), sum, one);
        carry >>= 8;
        /* ~(sum ^ bits) & ~starts: where an earlier bit of the span is set. */
        __m512i seen = _mm512_ternarylogic_epi64(sum, bits, begins, 0x41);
        STORE(output + word,
              only_first ? _mm512_andnot_si512(seen, bits) : _mm512_or_si512(seen, bits));
    }
#elif defined(AVX2)
    const __m256i top_bits = _mm256_set1_epi64x(INT64_MIN), lanes = _mm256_set_epi64x(3, 2, 1, 0);
    for (size_t word = 0; word < WORD_COUNT(length); word += 4) {
        __m256i bits = LOAD_256(input + word), begins = LOAD_256(starts + word),
                stops = begins & ~bits;
        u64 propagated = _mm256_movemask_pd((__m256d)_mm256_cmpeq_epi64(bits, stops));
        __m256i generates = _mm256_cmpgt_epi64(bits ^ top_bits, stops ^ top_bits);
        carry += 2 * (u64)_mm256_movemask_pd((__m256d)generates) + propagated;
        __m256i borrows = _mm256_srlv_epi64(_mm256_set1_epi64x(~(carry ^ propagated)), lanes) & 1;
        __m256i sum = _mm256_sub_epi64(_mm256_sub_epi64(bits, stops), borrows);
        __m256i unseen = (sum ^ bits) | begins;
        carry >>= 4;
        STORE_256(output + word, only_first ? bits & unseen : bits | ~unseen);
    }
#else
    FOR_EACH_WORD(word) {
        u64 bits = input[word], addend = bits | ~starts[word];
        u64 seen = ((bits + addend + carry) ^ bits ^ addend) & ~starts[word];
        carry = (seen | bits) >> 63;
        output[word] = only_first ? bits & ~seen : bits | seen;
    }
#endif
}

/* Writes the index of each set bit of one word, and returns the end of the output. */
KERNEL u32 *find_word_bits(u32 *output, const u64 *input, size_t word) {
#ifdef AVX512
    __m512i indexes = _mm512_mask_compress_epi8(BYTE_INDEXES, input[word], BYTE_INDEXES);
    size_t count = POPCOUNT(input[word]), written = 0;
    do {
        STORE(output + written,
              _mm512_add_epi32(widen_bytes_32(indexes), _mm512_set1_epi32(word * 64)));
        indexes = _mm512_alignr_epi32(indexes, indexes, 4);
    } while ((written += 16) < count);
    output += count;
#elif defined(AVX2)
    u64 bits = input[word];
    u32 *end = output + POPCOUNT(bits);
    if (POPCOUNT(bits) <= 8) {
        for (int index = 0; index < 8; index++, bits &= bits - 1)
            ((volatile u32 *)output)[index] = word * 64 + _tzcnt_u64(bits);
    } else {
        for (int first = 0; first < 64; first += 8)
            output = append_bit_indexes(output, bits >> first, word * 64 + first);
    }
    output = end;
#else
    for (u64 bits = input[word]; bits; bits &= bits - 1)
        *output++ = word * 64 + __builtin_ctzll(bits);
#endif
    return output;
}

KERNEL void find_bits(u32 *output, const u64 *input, size_t length) {
    FOR_EACH_NONZERO_WORD(input, output = find_word_bits(output, input, word));
}

/* Neighboring indexes often share a word, so four distant ones are set at a time. */
KERNEL void set_bits(u64 *output, u32 last, const u32 *indexes, size_t length, u32 origin) {
    for (size_t first = 0; first < length; first += 128) {
        u32 words[128], bits[128], size = MIN(length - first, 128);
        for (u32 index = 0; index < 128; index++) {
            u32 position = MIN(indexes[first + index] - origin, last);
            words[index] = position / 32, bits[index] = (u32)(index < size) << position % 32;
        }
#pragma GCC unroll 4
        for (size_t index = 0; index < 32; index++)
            for (size_t part = 0; part < 128; part += 32)
                ((u32 *)output)[words[part + index]] |= bits[part + index];
    }
}

KERNEL void rank_bits(u32 *output, const u64 *bits, const u32 *ranks, u32 last, const u32 *indexes,
                      size_t length) {
    for (size_t first = 0; first < length; first += 64) {
        u32 words[64], shifts[64];
        u64 found[64];
        for (size_t index = 0; index < 64; index++) {
            u32 position = MIN(indexes[first + index], last);
            words[index] = position / 64, shifts[index] = ~position & 63;
        }
#pragma GCC unroll 16
        for (size_t index = 0; index < 64; index++) {
            size_t word = ((volatile u32 *)words)[index];
            ((volatile u64 *)found)[index] = bits[word];
            ((volatile u32 *)words)[index] = ranks[word];
        }
        for (size_t index = 0; index < 64; index++)
            output[first + index] = words[index] + POPCOUNT(found[index] << shifts[index]) - 1;
    }
}

KERNEL void split_bytes(u8 *restrict low_bytes, u8 *restrict high_bytes, const u16 *input,
                        size_t length) {
    FOR_EACH_ELEMENT(index) {
        low_bytes[index] = input[index];
        high_bytes[index] = input[index] >> 8;
    }
}

#ifdef AVX2_ONLY
#define MAX_CHUNK_COUNT 32

/* The chunks of 128 codes that have members: their bits, and their number in every byte. */
typedef struct {
    __m256i tables[MAX_CHUNK_COUNT], numbers[MAX_CHUNK_COUNT];
} Chunks;

KERNEL __attribute__((always_inline)) void look_up_chunks(u32 *restrict output, const u16 *codes,
                                                          const Chunks *chunks, size_t count,
                                                          u32 last, size_t length) {
    const __m256i largest = _mm256_set1_epi16(MIN(last, 65535)), low_bits = _mm256_set1_epi16(127);
#pragma GCC unroll 2
    for (size_t piece = 0; piece < 2 * WORD_COUNT(length); piece++) {
        prefetch_16(codes, 32 * (piece + PREFETCH_DISTANCE), 32);
        __m256i first = _mm256_min_epu16(LOAD_256(codes + 32 * piece), largest);
        __m256i second = _mm256_min_epu16(LOAD_256(codes + 32 * piece + 16), largest);
        __m256i low = _mm256_packus_epi16(first & low_bits, second & low_bits), bytes = {0};
        __m256i numbers =
            _mm256_packus_epi16(_mm256_srli_epi16(first, 7), _mm256_srli_epi16(second, 7));
        __m256i indexes = _mm256_srli_epi16(low, 3) & _mm256_set1_epi8(15);
#pragma GCC unroll 4
        for (size_t index = 0; index < count; index++)
            bytes |= _mm256_shuffle_epi8(chunks->tables[index], indexes) &
                     _mm256_cmpeq_epi8(numbers, chunks->numbers[index]);
        __m256i bit = _mm256_shuffle_epi8(_mm256_set1_epi64x(0x8040201008040201), low);
        output[piece] = _mm256_movemask_epi8(
            _mm256_permute4x64_epi64(_mm256_cmpeq_epi8(bytes & bit, bit), 0xd8));
    }
}

/* Looks up each chunk that has members in turn. Returns 0 if there are too many. */
KERNEL int match_chunks(u32 *output, const u16 *codes, const u64 *set, u32 last, size_t length) {
    Chunks chunks = {0};
    size_t count = 0;
    for (size_t chunk = 0; chunk <= last / 128; chunk++) {
        if (!set[2 * chunk] && (chunk * 128 + 64 > last || !set[2 * chunk + 1])) continue;
        if (count == MAX_CHUNK_COUNT || chunk >= 255) return 0;
        chunks.tables[count] = load_lookup_table((const u8 *)(set + 2 * chunk));
        chunks.numbers[count++] = _mm256_set1_epi8(chunk);
    }
    /* A constant count keeps the chunks in registers. The added ones have no members. */
    if (count <= 2)
        look_up_chunks(output, codes, &chunks, 2, last, length);
    else if (count <= 4)
        look_up_chunks(output, codes, &chunks, 4, last, length);
    else
        look_up_chunks(output, codes, &chunks, (count + 3) / 4 * 4, last, length);
    return 1;
}
#endif

KERNEL void match_set(u64 *output, const u16 *codes, const u64 *set, u32 last, size_t length) {
    const u8 *table = (const u8 *)set;
#ifdef AVX2_ONLY
    if (match_chunks((u32 *)output, codes, set, last, length)) return;
#endif
    FOR_EACH_WORD(word) {
        const u16 *values = codes + word * 64;
        prefetch_16(codes, word * 64 + PREFETCH_DISTANCE * 32, 64);
#ifdef AVX512
        if (last < 16384) {
            __m512i first = _mm512_min_epu16(LOAD(values), _mm512_set1_epi16(last));
            __m512i second = _mm512_min_epu16(LOAD(values + 32), _mm512_set1_epi16(last));
            __m512i even = _mm512_add_epi8(BYTE_INDEXES, BYTE_INDEXES);
            __m512i low = _mm512_permutex2var_epi8(first, even, second);
            __m512i index = _mm512_permutex2var_epi8(_mm512_srli_epi16(first, 3), even,
                                                     _mm512_srli_epi16(second, 3));
            /* The table is looked up in pages of 256 bytes. */
            __m512i bytes = lookup_bytes(table, index);
            for (u32 page = 1; page <= last >> 11; page++) {
                __m512i pages = _mm512_permutex2var_epi8(_mm512_srli_epi16(first, 11), even,
                                                         _mm512_srli_epi16(second, 11));
                bytes = _mm512_mask_mov_epi8(bytes,
                                             _mm512_cmpeq_epi8_mask(pages, _mm512_set1_epi8(page)),
                                             lookup_bytes(table + 256 * page, index));
            }
            __m512i bit = _mm512_permutexvar_epi8(low, _mm512_set1_epi64(0x8040201008040201));
            output[word] = _mm512_test_epi8_mask(bytes, bit);
            continue;
        }
#endif
        u8 flags[64];
        for (int index = 0; index < 64; index++) {
            u32 code = MIN(values[index], last);
            flags[index] = -(table[code / 8] >> code % 8 & 1);
        }
        output[word] = pack_flags(flags);
    }
}

KERNEL void gather_bits(u64 *output, const u64 *table, u32 last, const u32 *indexes,
                        size_t length) {
    FOR_EACH_WORD(word) {
        u32 positions[64];
        u8 bytes[64];
        for (int index = 0; index < 64; index++)
            positions[index] = MIN(indexes[word * 64 + index], last);
#pragma GCC unroll 16
        for (int index = 0; index < 64; index++)
            ((volatile u8 *)bytes)[index] =
                ((const u8 *)table)[((volatile u32 *)positions)[index] / 8];
        for (int index = 0; index < 64; index++)
            bytes[index] = -(bytes[index] >> positions[index] % 8 & 1);
        output[word] = pack_flags(bytes);
    }
}

#include "merge_kernels.h"
#include "double_kernels.h"
#include "cell_kernels.h"
#include "plane_kernels.h"
#include "range_kernels.h"
#include "bound_kernels.h"
#include "expansion_kernels.h"

const Kernels KERNELS = {
    .name = NAME,
    .max_pass_count = MAX_PASS_COUNT,
    .max_translated_bytes = MAX_TRANSLATED_BYTES,

    .typed = {&kernels_8, &kernels_16, &kernels_32, &kernels_64},
    .count_bits = count_bits,
    .combine_bits = combine_bits,
    .shift_bits = shift_bits,
    .compress_bits = compress_bits,
    .expand_bits = expand_bits,
    .finish_match = finish_match,
    .scan_bits = scan_bits,
    .find_bits = find_bits,
    .set_bits = set_bits,
    .rank_bits = rank_bits,
    .split_bytes = split_bytes,
    .match_set = match_set,
    .mark_merge = mark_merge,
    .decode_integers = decode_integers,
    .encode_integers = encode_integers,
    .apply_doubles = apply_doubles,
    .gather_bits = gather_bits,
    .sum_range_lengths = sum_range_lengths,
    .copy_byte_ranges = copy_byte_ranges,
    .copy_bit_ranges = copy_bit_ranges,
    .mark_last_rows = mark_last_rows,
    .bound_spans = bound_spans,
    .bound_patients = bound_patients,
    .match_planes = match_planes,
    .merge_planes = merge_planes,
    .square_differences = square_differences,
    .extract_planes = extract_planes,
    .find_chunk_end = find_chunk_end,
    .count_supersets = count_supersets,
    .accumulate_narrow = accumulate_narrow,
    .accumulate_wide = accumulate_wide,
};
