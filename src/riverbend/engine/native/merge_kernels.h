/* The stable merge of two sorted arrays. bitmap_kernels.h includes this file. */

KERNEL void mark_merge(u64 *output, const u32 *a, size_t a_length, const u32 *b, size_t b_length) {
    const u32 *a_end = a + a_length, *b_end = b + b_length;
    for (size_t word = 0; word < WORD_COUNT(a_length + b_length); word++) {
        u64 bits = 0;
        int index = 0;
        for (; index < 64 && a < a_end && b < b_end; index++) {
            u64 is_b = *b < *a;
            bits |= is_b << index;
            b += is_b;
            a += 1 - is_b;
        }
        output[word] = index < 64 && a == a_end ? bits | ~0ull << index : bits;
    }
}
