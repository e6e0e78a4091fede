/* gather_values, and the lookup in registers that it shares with accumulate_cells. */

/* The entries of a small table, split by byte. The last entry repeats to the end of its page. */
typedef struct {
    int bit_width;
    size_t entry_count;
    u8 bytes[4][MAX_TRANSLATED_LENGTH];
} Translation;

/* Fills translation from the first entry_count entries of table, and returns 1, if that is faster
 * than gather for index_count indexes. */
static int prepare_translation(Translation *translation, Argument table, size_t entry_count,
                               size_t index_count) {
    size_t byte_count = table.bit_width / 8;
    if (byte_count > 4 || index_count < 2048 + 8 * entry_count ||
        entry_count > MAX_TRANSLATED_LENGTH ||
        entry_count * byte_count > kernels->max_translated_bytes)
        return 0;
    translation->bit_width = table.bit_width, translation->entry_count = entry_count;
    for (size_t byte = 0; byte < byte_count; byte++)
        for (size_t index = 0; index < (entry_count + 255) / 256 * 256; index++)
            translation->bytes[byte][index] =
                ((u8 *)table.data)[MIN(index, entry_count - 1) * byte_count + byte];
    return 1;
}

/* The indexes have 8 bits, or else they have 16, are less than entry_count, and are at most
 * PLANE_LENGTH in number. */
static void translate_indexes(void *output, const Translation *translation, const void *indexes,
                              int index_width, size_t length) {
    _Alignas(64) u8 low_bytes[PLANE_LENGTH], high_bytes[PLANE_LENGTH];
    if (index_width == 16) {
        kernels->split_bytes(low_bytes, high_bytes, indexes, length);
        indexes = low_bytes;
    }
    get_typed(translation->bit_width)
        ->translate(output, translation->bytes, translation->entry_count, indexes, high_bytes,
                    length);
}

static void gather_elements(Vector *result, Argument table, Argument indexes) {
    size_t length = indexes.length;
    size_t entry_count = indexes.bit_width == 8 ? MIN(table.length, 256) : table.length;
    Translation translation;
    Tile tile;
    int is_translated = (indexes.bit_width == 8 || indexes.bit_width == 16) &&
                        prepare_translation(&translation, table, entry_count, length);
    if (is_translated && indexes.bit_width == 8) {
        translate_indexes(result->data, &translation, indexes.data, 8, length);
        return;
    }
    FOR_EACH_TILE() {
        void *output = get_address(result->data, first, table.bit_width);
        if (is_translated) {
            get_typed(16)->clamp(&tile, get_address(indexes.data, first, 16), size, 0,
                                 table.length - 1, 0);
            translate_indexes(output, &translation, &tile, 16, size);
        } else {
            get_typed(table.bit_width)
                ->gather(output, table.data, table.length - 1,
                         read_tile(indexes, first, size, 32, &tile), size);
        }
    }
}

FUNCTION(gather_values) {
    PARSE("vV");
    Argument table = arguments[0], indexes = arguments[1];
    REQUIRE(table.length > 0 || length == 0);
    if (table.bit_width == 1) {
        Tile tile;
        COMPUTE(length, 1,
                FOR_EACH_TILE() kernels->gather_bits(
                    get_address(result->data, first, 1), table.data, table.length - 1,
                    read_tile(indexes, first, size, 32, &tile), size));
        return (PyObject *)result;
    }
    COMPUTE(length, table.bit_width, gather_elements(result, table, indexes));
    return (PyObject *)result;
}
