/* Computes a key or a value of accumulate_cells for up to PLANE_LENGTH selected rows. */

typedef struct {
    _Alignas(64) u64 words[PLANE_LENGTH + PADDING / 8];
} Chunk;

/* A key or a value. See _kernels.pyi. */
typedef struct {
    Argument source, table;
    u64 base, low, high, center, divisor, size;
    int is_translated;
    Translation translation;
} Input;

/* The rows from first up to end, of which row_count are in mask. A mask of NULL selects all. */
typedef struct {
    size_t first, end, row_count;
    const u64 *mask;
} Selection;

static int get_code_width(const Input *input) { return get_number_width(input->size - 1); }

/* Moves the clamp to the source's own codes, so that only a base that exceeds low is added after
 * it. Limits the clamp to the source's width and the table's length. */
static void prepare_input(Input *input, size_t row_count) {
    u64 base = input->base;
    input->base = MAX(MIN(base, input->high), input->low) - input->low;
    input->low -= MIN(input->low, base), input->high -= MIN(input->high, base);
    input->high = MIN(input->high, ~0ull >> (64 - MAX(input->source.bit_width, 8)));
    input->low = MIN(input->low, input->high);
    input->is_translated = 0;
    if (!input->table.vector) return;
    size_t first_entry = MIN(input->base, input->table.length - 1);
    input->table.data = get_address(input->table.data, first_entry, input->table.bit_width);
    input->table.length -= first_entry, input->base = 0;
    Argument table = input->table;
    input->high = input->low + MIN(input->high - input->low, table.length - 1);
    input->is_translated =
        prepare_translation(&input->translation, table, input->high - input->low + 1, row_count);
}

/* Codes that move between two chunks, one step of their computation at a time. */
typedef struct {
    const void *data;
    int bit_width;
    size_t length;
    Chunk *const *chunks;
} Codes;

/* Returns the chunk to which a step writes codes of bit_width bits. */
static void *advance_codes(Codes *codes, int bit_width) {
    Chunk *output = codes->chunks[codes->data == codes->chunks[0]];
    codes->data = output;
    codes->bit_width = bit_width;
    return output;
}

static void convert_codes(Codes *codes, int bit_width) {
    Codes input = *codes;
    if (input.bit_width != bit_width)
        get_typed(bit_width)->convert[get_width_index(input.bit_width)](
            advance_codes(codes, bit_width), input.data, input.length);
}

static void look_up_codes(Codes *codes, const Input *input) {
    size_t last = input->high - input->low;
    int width = input->table.bit_width;
    int index_width = !input->is_translated ? 32 : last < 256 ? 8 : 16;
    convert_codes(codes, index_width);
    const void *indexes = codes->data;
    void *output = advance_codes(codes, width);
    if (input->is_translated)
        translate_indexes(output, &input->translation, indexes, index_width, codes->length);
    else
        get_typed(width)->gather(output, input->table.data, last, indexes, codes->length);
}

static void square_codes(Codes *codes, const Input *input) {
    const void *data = codes->data;
    kernels->square_differences(advance_codes(codes, 64), data, codes->length, input->center);
    if (input->divisor == 1) return;
    data = codes->data;
    get_typed(64)->divide(advance_codes(codes, 64), data, codes->length, input->divisor);
}

/* Returns the codes of input for the selected rows in bit_width bits, in one of two chunks. */
static void *read_input(Chunk *const *chunks, const Input *input, Selection rows, int bit_width) {
    int width = input->source.bit_width;
    const void *source = get_address(input->source.data, rows.first, width);
    const u64 *mask = rows.mask ? rows.mask + rows.first / 64 : NULL;
    /* Without a mask no kernel prefetches, and the processor stops at the end of each chunk. */
    for (size_t byte = 0; !mask && byte < rows.row_count * width / 8; byte += 64)
        __builtin_prefetch((const void *)((uintptr_t)source + PLANE_LENGTH * width / 8 + byte));
    Codes codes = {source, width, rows.row_count, chunks};
    if (width == 1)
        kernels->merge_planes(advance_codes(&codes, 8), (const u64 *const *)&source, 1, mask,
                              rows.end - rows.first);
    else if (mask)
        get_typed(width)->compress(advance_codes(&codes, width), source, mask,
                                   rows.end - rows.first);
    source = codes.data;
    /* A translation repeats the last entry, so it clamps a byte by itself. */
    int is_clamped = input->is_translated ? codes.bit_width == 8
                                          : input->high == ~0ull >> (64 - codes.bit_width);
    int is_copied = mask || width != bit_width || input->table.vector || input->divisor;
    if (input->low || !is_clamped || !is_copied)
        get_typed(codes.bit_width)
            ->clamp(advance_codes(&codes, codes.bit_width), source, codes.length, input->low,
                    input->high, -input->low);
    if (input->table.vector) look_up_codes(&codes, input);
    convert_codes(&codes, input->divisor ? 32 : bit_width);
    source = codes.data;
    if (input->base)
        get_typed(codes.bit_width)
            ->clamp(advance_codes(&codes, codes.bit_width), source, codes.length, 0, ~0ull,
                    input->base);
    if (input->divisor) square_codes(&codes, input);
    convert_codes(&codes, bit_width);
    return (void *)codes.data;
}
