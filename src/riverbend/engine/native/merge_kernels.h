/* The stable merge of two sorted arrays. bitmap_kernels.h includes this file. */

/* Each step depends on the one before, so this many parts of the output are merged in turn. */
#define MERGE_PART_COUNT 4

typedef struct {
    const u32 *a, *a_end, *b, *b_end;
} Merge;

/* Returns merge without its first `count` elements. */
KERNEL Merge skip_elements(Merge merge, size_t count) {
    size_t a_length = merge.a_end - merge.a, b_length = merge.b_end - merge.b;
    size_t low = count - MIN(count, b_length), high = MIN(count, a_length);
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (merge.a[middle] <= merge.b[count - middle - 1])
            low = middle + 1;
        else
            high = middle;
    }
    return (Merge){merge.a + low, merge.a_end, merge.b + (count - low), merge.b_end};
}

/* Advances by up to 64 elements, and returns which of them come from b. */
KERNEL u64 merge_word(Merge *merge) {
    u64 bits = 0;
    int index = 0;
    for (; index < 64 && merge->a < merge->a_end && merge->b < merge->b_end; index++) {
        u64 is_b = *merge->b < *merge->a;
        bits |= is_b << index;
        merge->b += is_b;
        merge->a += 1 - is_b;
    }
    if (index == 64) return bits;
    if (merge->a == merge->a_end) bits |= ~0ull << index;
    merge->a += MIN(merge->a_end - merge->a, 64 - index);
    merge->b += MIN(merge->b_end - merge->b, 64 - index);
    return bits;
}

/* Like merge_word for each of parts, which all have 64 more elements in both arrays. */
KERNEL void merge_words(u64 *output, size_t stride, Merge *parts) {
    const u32 *a[MERGE_PART_COUNT], *b[MERGE_PART_COUNT];
    u8 flags[MERGE_PART_COUNT][64];
    for (int part = 0; part < MERGE_PART_COUNT; part++)
        a[part] = parts[part].a, b[part] = parts[part].b;
    for (int index = 0; index < 64; index++)
#pragma GCC unroll 4
        for (int part = 0; part < MERGE_PART_COUNT; part++) {
            ptrdiff_t negated = -(ptrdiff_t)(*b[part] < a[part][index]);
            flags[part][index] = negated;
            b[part] -= negated;
            a[part] += negated;
        }
    for (int part = 0; part < MERGE_PART_COUNT; part++) {
        output[part * stride] = pack_flags(flags[part]);
        parts[part].a = a[part] + 64, parts[part].b = b[part];
    }
}

KERNEL void mark_merge(u64 *output, const u32 *a, size_t a_length, const u32 *b, size_t b_length) {
    size_t length = a_length + b_length, stride = length / 64 / MERGE_PART_COUNT;
    Merge parts[MERGE_PART_COUNT];
    for (int part = 0; part < MERGE_PART_COUNT; part++)
        parts[part] = skip_elements((Merge){a, a + a_length, b, b + b_length}, part * stride * 64);
    for (size_t word = 0; word < stride; word++) {
        int is_inside = 1;
        for (Merge *item = parts; item < parts + MERGE_PART_COUNT; item++)
            is_inside &= MIN(item->a_end - item->a, item->b_end - item->b) >= 64;
        if (is_inside) merge_words(output + word, stride, parts);
        for (int part = 0; !is_inside && part < MERGE_PART_COUNT; part++)
            output[part * stride + word] = merge_word(&parts[part]);
    }
    for (size_t word = MERGE_PART_COUNT * stride; word < WORD_COUNT(length); word++)
        output[word] = merge_word(&parts[MERGE_PART_COUNT - 1]);
}
