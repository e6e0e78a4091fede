/* Kernels for the nodes of a wavelet tree. bitmap_kernels.h includes this file. */

/* Reads the 64 bits of input from `position` on. */
KERNEL u64 load_bits(const u64 *input, size_t position) {
    const u64 *source = input + position / 64;
    return source[0] >> position % 64 | source[1] << 1 << (63 - position % 64);
}

KERNEL __attribute__((always_inline)) void deposit_child_with(u64 *output, const u64 *input,
                                                              size_t position, const u64 *node,
                                                              size_t word_count, u64 flip,
                                                              u64 inversion, int accumulates) {
    for (size_t first = 0; first < word_count; first += 8) {
        prefetch_64(node, first + 8 * PREFETCH_DISTANCE, 8);
#pragma GCC unroll 8
        for (size_t word = first; word < first + 8; word++) {
            u64 selected = node[word] ^ flip;
            output[word] = deposit_bits(load_bits(input, position), selected) ^
                           (accumulates ? output[word] : inversion);
            position += POPCOUNT(selected);
        }
    }
}

KERNEL void deposit_child(u64 *output, const u64 *input, size_t position, const u64 *node,
                          size_t word_count, int side, enum deposit_mode mode) {
#define DEPOSIT(flip)                                                                              \
    if (mode == DEPOSIT_STORE)                                                                     \
        deposit_child_with(output, input, position, node, word_count, flip, 0, 0);                 \
    else if (mode == DEPOSIT_INVERT)                                                               \
        deposit_child_with(output, input, position, node, word_count, flip, ~0ull, 0);             \
    else                                                                                           \
        deposit_child_with(output, input, position, node, word_count, flip, 0, 1)
    if (side) {
        DEPOSIT(0);
    } else {
        DEPOSIT(~0ull);
    }
#undef DEPOSIT
}

KERNEL void finish_match(u64 *restrict bits, const u64 *mask, size_t length, int shift) {
    if (shift)
        FOR_EACH_WORD(word) bits[word] = bits[word] >> shift | bits[word + 1] << (64 - shift);
    if (mask) FOR_EACH_WORD(word) bits[word] &= mask[word];
}
