/* Sorts spans of unsigned integers of BITS bits, mostly by comparing each with its neighbors.
 * typed_kernels.h includes this file. */

/* A tile of keys and the number of each one's span, with MAX_SHORT_SPAN_LENGTH more on both sides.
 * The keys' top bits are flipped, so that a signed comparison orders them. */
typedef struct {
    _Alignas(64) T keys[WINDOW_LENGTH], spans[WINDOW_LENGTH], numbers[WINDOW_LENGTH + 64];
} TYPED(Window);

KERNEL void TYPED(initialize_window)(TYPED(Window) * window) {
    for (size_t index = 0; index < WINDOW_LENGTH + 64; index++) window->numbers[index] = index;
    memset(window->keys, 0, sizeof(window->keys));
}

/* Reads the tile at first. Each element outside the array is a span of its own. */
KERNEL void TYPED(read_window)(TYPED(Window) *restrict window, const T *keys, const u64 *starts,
                               size_t first, size_t length) {
    u64 bits[WINDOW_LENGTH / 64];
    for (size_t word = 0; word < WINDOW_LENGTH / 64; word++) {
        size_t source = first + word * 64 - MAX_SHORT_SPAN_LENGTH;
        bits[word] = ~0ull;
        if (source >= length) continue;
        bits[word] = starts[source / 64] | (length - source < 64 ? ~0ull << (length - source) : 0);
        for (int index = 0; index < 64; index++)
            window->keys[word * 64 + index] = keys[source + index] ^ (T)1 << (BITS - 1);
    }
    bits[0] |= 1;
    TYPED(broadcast)(window->spans, window->numbers, bits, WINDOW_LENGTH);
}

/* Returns, for each key of one register, minus the number of others in its span with which it has
 * the comparison. All lanes look at the same distance, until that leaves all of their spans. */
KERNEL __attribute__((always_inline)) TYPED(SignedLanes)
    TYPED(count_neighbors)(const TYPED(Window) * window, size_t first, int comparison) {
#define READ_LANES(array, distance)                                                                \
    (*(const TYPED(SignedLanes) *)(window->array + MAX_SHORT_SPAN_LENGTH + first + (distance)))
    TYPED(SignedLanes) own = READ_LANES(keys, 0), counts = {0}, is_same;
    ptrdiff_t distance = 0;
    do {
#pragma GCC unroll 4
        for (int step = 0; step < 4; step++) {
            distance += comparison == LATER_AND_LESS ? 1 : -1;
            TYPED(SignedLanes) other = READ_LANES(keys, distance);
            is_same = READ_LANES(spans, 0) == READ_LANES(spans, distance);
            counts += is_same & (comparison == LATER_AND_LESS ? other < own : other > own);
        }
    } while (has_set_bit((Words)is_same));
    return counts;
#undef READ_LANES
}

/* No span is longer than MAX_SHORT_SPAN_LENGTH. A key moves past each later key that is less, and
 * each earlier key that is greater. */
KERNEL void TYPED(sort_short_spans)(u32 *output, const T *keys, const u64 *starts, size_t length) {
    TYPED(Window) window;
    TYPED(initialize_window)(&window);
    for (size_t first = 0; first < length; first += WINDOW_TILE_LENGTH) {
        size_t size = WORD_COUNT(MIN(length - first, WINDOW_TILE_LENGTH)) * 64;
        SIGNED_T moves[WINDOW_TILE_LENGTH];
        TYPED(read_window)(&window, keys, starts, first, length);
        for (size_t index = 0; index < size; index += REGISTER_LENGTH)
            *(TYPED(SignedLanes) *)(moves + index) =
                TYPED(count_neighbors)(&window, index, EARLIER_AND_GREATER) -
                TYPED(count_neighbors)(&window, index, LATER_AND_LESS);
        /* The elements past the array stay where they are, in its padding. */
#pragma GCC unroll 8
        for (size_t index = 0; index < size; index++)
            (output + first + index)[moves[index]] = first + index;
    }
}

/* Merges the sorted parts of MAX_SHORT_SPAN_LENGTH indexes from first up to end. */
KERNEL void TYPED(merge_parts)(u32 *output, u32 *scratch, const T *keys, size_t first, size_t end) {
    for (size_t width = MAX_SHORT_SPAN_LENGTH; width < end - first; width *= 2) {
        memcpy(scratch + first, output + first, (end - first) * sizeof(u32));
        for (size_t low = first; low + width < end; low += 2 * width) {
            size_t middle = low + width, high = MIN(middle + width, end);
            size_t left = low, right = middle, next = low;
            while (left < middle && right < high) {
                int is_right = keys[scratch[right]] < keys[scratch[left]];
                output[next++] = scratch[is_right ? right : left];
                right += is_right;
                left += !is_right;
            }
            memcpy(output + next, scratch + left, (middle - left) * sizeof(u32));
        }
    }
}

KERNEL void TYPED(sort)(u32 *output, u32 *scratch, const void *keys, const u64 *starts,
                        size_t length) {
    u64 *part_starts = memcpy(scratch, starts, WORD_COUNT(length) * 8);
    for (size_t first, end = 0; find_long_span(starts, length, &first, &end);)
        for (size_t index = first; index < end; index += MAX_SHORT_SPAN_LENGTH)
            part_starts[index / 64] |= 1ull << index % 64;
    TYPED(sort_short_spans)(output, keys, part_starts, length);
    for (size_t first, end = 0; find_long_span(starts, length, &first, &end);)
        TYPED(merge_parts)(output, scratch, keys, first, end);
}
