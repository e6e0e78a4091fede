/* The table of kernels that each instruction set provides.
 *
 * A kernel sees raw arrays; module.c checks lengths and allocates outputs. Every array is followed
 * by PADDING bytes, so a kernel may read and write up to the next multiple of 64 elements. A
 * bitmap's bits past its length are zero on input. No kernel trusts an index that it reads from an
 * array. A "span" is the elements from one set bit of `starts` up to the next. */
#ifndef RIVERBEND_KERNELS_H
#define RIVERBEND_KERNELS_H

#include <stddef.h>
#include <stdint.h>

#define PADDING 512
#define TILE_LENGTH 1024
#define MAX_TRANSLATED_LENGTH 2560
#define WORD_COUNT(length) (((length) + 63) / 64)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

#if defined(__x86_64__) && defined(__GNUC__)
#define HAS_X86_KERNELS 1
#endif

typedef uint8_t u8;
typedef uint16_t u16;
typedef uint32_t u32;
typedef uint64_t u64;

#define MAX_PLANE_COUNT 8
#define MAX_PLANE_CELL_COUNT (1 << MAX_PLANE_COUNT)
/* One bit of each of 4,096 elements. It is no longer than PADDING. */
#define PLANE_WORD_COUNT 64
#define PLANE_LENGTH (64 * PLANE_WORD_COUNT)
typedef u64 Plane[PLANE_WORD_COUNT];

/* expand_bits reads its input from `position` on, and deposits it at the set bits of
 * mask ^ mask_flip. That ^ result_flip, under filter unless that is NULL, replaces the output or,
 * if is_added, is added to it modulo 2. */
typedef struct {
    size_t position;
    u64 mask_flip, result_flip;
    const u64 *filter;
    int is_added;
} Expansion;

enum scan_operator { SCAN_SUM, SCAN_MIN, SCAN_MAX, SCAN_OR };
/* In the order of DOUBLE_OPCODES in vectors.py. */
enum double_opcode {
    DOUBLE_LOAD,
    DOUBLE_LOAD_INTEGER,
    DOUBLE_CONSTANT,
    DOUBLE_ENCODE_INTEGER,
    DOUBLE_DECODE,
    DOUBLE_ENCODE,
    DOUBLE_ADD,
    DOUBLE_SUBTRACT,
    DOUBLE_MULTIPLY,
    DOUBLE_DIVIDE,
    DOUBLE_ABS,
    DOUBLE_FLOOR,
    DOUBLE_CEIL,
    DOUBLE_ROUND,
    DOUBLE_SQRT,
    DOUBLE_EQUAL,
    DOUBLE_NOT_EQUAL,
    DOUBLE_LESS,
    DOUBLE_LESS_EQUAL,
    DOUBLE_SELECT,
    DOUBLE_LOG,
    DOUBLE_LOG2,
    DOUBLE_LOG10,
    DOUBLE_EXP,
    DOUBLE_POW,
    DOUBLE_FMA,
    DOUBLE_ROUND_PRODUCT,
    DOUBLE_OPCODE_COUNT,
};

/* a * a_factor + b * b_factor + constant + index * step */
typedef struct {
    u64 a_factor, b_factor, constant, step;
} LinearForm;

/* Kernels over unsigned integers of one width. See _kernels.pyi for what each computes. */
typedef struct {
    /* From a bitmap, and from 8, 16, 32 and 64 bits. */
    void (*convert[5])(void *output, const void *input, size_t length);
    void (*combine)(void *output, const void *a, const void *b, size_t length, LinearForm form);
    void (*multiply)(void *output, const void *a, const void *b, size_t length);
    void (*divide)(void *output, const void *input, size_t length, u64 divisor);
    void (*clamp)(void *output, const void *input, size_t length, u64 low, u64 high, u64 addend);
    void (*blend)(void *output, const u64 *mask, const void *a, const void *b, size_t length);
    void (*match)(u64 *output, const void *a, const void *b, const u64 *mask, size_t length,
                  u64 low, u64 high);
    void (*compress)(void *output, const void *input, const u64 *mask, size_t length);
    void (*expand)(void *output, const void *input, const u64 *mask, size_t length, u64 fill);
    void (*broadcast)(void *output, const void *input, const u64 *starts, size_t length);
    void (*scan)(void *output, const void *input, const u64 *starts, size_t length, int operation,
                 u64 total);
    /* Continues from total over 1 to TILE_LENGTH elements, and returns the output's length. */
    size_t (*reduce)(void *output, const void *input, const u64 *starts, const u64 *ends,
                     size_t length, int operation, u64 *total);
    void (*gather)(void *output, const void *table, u32 last, const u32 *indexes, size_t length);
    /* bytes[b] holds byte b of each entry of a table, padded to whole pages of 256 entries. */
    void (*translate)(void *output, const u8 (*bytes)[MAX_TRANSLATED_LENGTH], size_t entry_count,
                      const u8 *low_bytes, const u8 *high_bytes, size_t length);
    void (*scatter)(void *output, u32 last, const void *input, const u32 *indexes, size_t length);
    void (*search)(u32 *output, const void *keys, u32 key_count, const void *targets,
                   const u32 *lows, const u32 *highs, size_t length);
    /* In both, stamps has last + 1 elements, all zero. */
    void (*mark_distinct)(u64 *output, const void *keys, const u64 *starts, size_t length,
                          u32 *stamps, u32 last);
    void (*number_groups)(u32 *output, u64 *first_rows, const void *keys, const u64 *starts,
                          size_t length, u32 *stamps, u32 last);
    /* length is at most TILE_LENGTH. */
    void (*reduce_by_index)(void *output, u32 last, const void *input, const u32 *indexes,
                            size_t length, int operation);
    /* scratch has as many elements as keys. */
    void (*sort)(u32 *output, u32 *scratch, const void *keys, const u64 *starts, size_t length);
    u64 (*sum)(const void *input, size_t length);
} TypedKernels;

typedef struct {
    const char *name;
    /* The most cells for which count_supersets is faster than accumulate_narrow. */
    size_t max_pass_count;
    /* The most bytes of a table for which translate is faster than gather. */
    size_t max_translated_bytes;
    /* For 8, 16, 32 and 64 bits. */
    const TypedKernels *typed[4];
    size_t (*count_bits)(const u64 *input, size_t length);
    void (*combine_bits)(u64 *output, const u64 *a, const u64 *b, size_t length, int truth_table);
    void (*shift_bits)(u64 *output, const u64 *input, size_t length, int shift);
    /* If is_sparse, it skips the words of mask that are zero. */
    void (*compress_bits)(u64 *output, const u64 *input, const u64 *mask, size_t length,
                          int is_sparse);
    void (*expand_bits)(u64 *output, const u64 *input, const u64 *mask, size_t word_count,
                        Expansion options);
    /* Shifts bits towards index 0 in place, and keeps those in mask unless it is NULL. */
    void (*finish_match)(u64 *bits, const u64 *mask, size_t length, int shift);
    void (*scan_bits)(u64 *output, const u64 *input, const u64 *starts, size_t length,
                      int only_first);
    void (*find_bits)(u32 *output, const u64 *input, size_t length);
    void (*set_bits)(u64 *output, u32 last, const u32 *indexes, size_t length, u32 origin);
    void (*rank_bits)(u32 *output, const u64 *bits, const u32 *ranks, u32 last, const u32 *indexes,
                      size_t length);
    void (*split_bytes)(u8 *low_bytes, u8 *high_bytes, const u16 *input, size_t length);
    void (*match_set)(u64 *output, const u16 *codes, const u64 *set, u32 last, size_t length);
    /* These three take a multiple of 64 elements. */
    void (*decode_integers)(double *output, const u64 *codes, size_t length, u64 base,
                            u64 null_code);
    void (*encode_integers)(u64 *output, const double *values, size_t length);
    void (*apply_doubles)(double *output, int opcode, const double *first, const double *second,
                          const double *third, size_t length);
    void (*mark_merge)(u64 *output, const u32 *a, size_t a_length, const u32 *b, size_t b_length);
    void (*gather_bits)(u64 *output, const u64 *table, u32 last, const u32 *indexes, size_t length);
    u64 (*sum_range_lengths)(const u32 *lows, const u32 *highs, size_t range_count, u32 length);
    void (*copy_byte_ranges)(u8 *output, const u8 *input, u32 length, size_t element_size,
                             const u32 *lows, const u32 *highs, size_t range_count);
    void (*copy_bit_ranges)(u8 *output, const u8 *input, u32 length, const u32 *lows,
                            const u32 *highs, size_t range_count);
    void (*mark_last_rows)(u64 *output, const u64 *starts, size_t length, u32 count);
    void (*bound_spans)(u64 *output, const u64 *starts, u32 bit_count, const u32 *offsets,
                       const u16 *seeds, size_t span_count, u32 limit);
    /* output is a copy of mask. Returns the number of patients who lose a row. */
    size_t (*bound_patients)(u64 *output, const u64 *mask, u32 bit_count, const u32 *offsets,
                             u32 origin, const u16 *seeds, size_t patient_count, u32 limit);
    /* In both, a mask of NULL selects all rows. */
    void (*match_planes)(u64 *output, const u64 *a, const u64 *b, const u64 *c, const u64 *mask,
                         size_t length, int truth_table);
    void (*merge_planes)(u8 *output, const u64 *const *planes, int plane_count, const u64 *mask,
                         size_t length);
    /* cell_kernels.h documents the next six. */
    void (*square_differences)(u64 *output, const u32 *codes, size_t length, u32 center);
    void (*extract_planes)(Plane *planes, const u8 *codes, int bit_count);
    size_t (*find_chunk_end)(const u64 *mask, size_t first, size_t length, size_t *row_count);
    void (*count_supersets)(u64 (*counts)[8], size_t cell_count, const u64 *const *planes,
                            const u64 *rows);
    void (*accumulate_narrow)(u64 *totals, size_t stride, const u16 *cells, const u32 *values,
                              u64 addend, size_t length);
    void (*accumulate_wide)(u64 *totals, size_t stride, const void *cells, int cell_width,
                            const u64 *values, size_t length);
} Kernels;

extern const Kernels portable_kernels;
#ifdef HAS_X86_KERNELS
extern const Kernels avx2_kernels, avx512_kernels;
#endif

#endif
