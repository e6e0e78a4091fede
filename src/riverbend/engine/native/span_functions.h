/* The functions of module.c that work within spans, such as each patient's rows. */

FUNCTION(scan_bits) {
    PARSE("BBn");
    COMPUTE(length, 1,
            kernels->scan_bits(result->data, arguments[0].data, arguments[1].data, length,
                               arguments[2].number != 0));
    return (PyObject *)result;
}

FUNCTION(scan_spans) {
    PARSE("nVB");
    Argument input = arguments[1], starts = arguments[2];
    REQUIRE(arguments[0].number <= SCAN_OR && input.bit_width > 1 && has_first_start(starts));
    COMPUTE(length, input.bit_width,
            get_typed(input.bit_width)
                ->scan(result->data, input.data, starts.data, length, arguments[0].number, 0));
    return (PyObject *)result;
}

FUNCTION(reduce_spans) {
    PARSE("nwVBB");
    Argument starts = arguments[3], ends = arguments[4];
    int width = arguments[1].number;
    REQUIRE(arguments[0].number <= SCAN_OR && has_first_start(starts));
    int operation = arguments[0].number;
    int may_be_narrow = operation == SCAN_SUM && width == 64 && arguments[2].bit_width <= 32;
    Tile tile, sums;
    u64 total = 0;
    COMPUTE(count_set_bits(ends.vector), width, {
        size_t span_count = 0;
        FOR_EACH_TILE() {
            /* Most tiles of a sum that could need 64 bits fit lanes of 32. */
            int lane_width = may_be_narrow ? 32 : width;
            const void *input = read_tile(arguments[2], first, size, lane_width, &tile);
            if (may_be_narrow && total + get_typed(32)->sum(input, size) > UINT32_MAX)
                input = read_tile(arguments[2], first, size, lane_width = 64, &tile);
            size_t end_count = get_typed(lane_width)->reduce(
                get_tile_output(result, span_count, lane_width, &sums), input,
                get_address(starts.data, first, 1), get_address(ends.data, first, 1), size,
                operation, &total);
            write_tile(result, span_count, end_count, lane_width, &sums);
            span_count += end_count;
        }
    });
    return (PyObject *)result;
}

FUNCTION(broadcast_spans) {
    PARSE("vB");
    Argument input = arguments[0], starts = arguments[1];
    REQUIRE(input.bit_width > 1 && has_first_start(starts) &&
            count_set_bits(starts.vector) == input.length);
    if (input.length == length) return Py_NewRef(input.vector);
    COMPUTE(length, input.bit_width,
            get_typed(input.bit_width)->broadcast(result->data, input.data, starts.data, length));
    return (PyObject *)result;
}

/* Like COMPUTE, with a second vector `scratch` that is freed afterwards. */
#define COMPUTE_WITH_SCRATCH(result_length, result_width, scratch_length, scratch_width, ...)      \
    Vector *scratch = allocate_vector(scratch_length, scratch_width);                              \
    Vector *result = scratch ? allocate_vector(result_length, result_width) : NULL;                \
    if (result) {                                                                                  \
        Py_BEGIN_ALLOW_THREADS                                                                     \
        __VA_ARGS__;                                                                               \
        Py_END_ALLOW_THREADS                                                                       \
        clear_tail(result);                                                                        \
    }                                                                                              \
    Py_XDECREF(scratch)

FUNCTION(sort_spans) {
    PARSE("VB");
    Argument keys = arguments[0];
    REQUIRE(keys.bit_width > 1 && has_first_start(arguments[1]));
    COMPUTE_WITH_SCRATCH(
        length, 32, length, 32,
        get_typed(keys.bit_width)
            ->sort(result->data, scratch->data, keys.data, arguments[1].data, length));
    return (PyObject *)result;
}

FUNCTION(search_ranges) {
    PARSE("vVII");
    Argument keys = arguments[0], targets = arguments[1];
    REQUIRE(keys.bit_width > 1 && targets.bit_width == keys.bit_width);
    COMPUTE(length, 32,
            get_typed(keys.bit_width)
                ->search(result->data, keys.data, keys.length, targets.data, arguments[2].data,
                         arguments[3].data, length));
    return (PyObject *)result;
}

/* A table of zeros that is kept between calls, so that no call costs more than its rows. It is no
 * vector, since a block's size follows the bytes of those. The GIL guards spare_stamps. */
typedef struct {
    u32 *data;
    size_t count;
} Stamps;

static Stamps spare_stamps;

static Stamps take_stamps(size_t count) {
    Stamps stamps = spare_stamps;
    spare_stamps = (Stamps){NULL, 0};
    if (stamps.count >= count) return stamps;
    free(stamps.data);
    return (Stamps){calloc(count, sizeof(u32)), count};
}

/* Clears what a kernel has written for keys, which it reads in whole words of 64. */
static void return_stamps(Stamps stamps, Argument keys, size_t key_count) {
    if (key_count <= 8 * keys.length) {
        memset(stamps.data, 0, key_count * sizeof(u32));
    } else {
        for (size_t first = 0; first < keys.length; first += 64) {
            _Alignas(64) u64 codes[64];
            get_typed(64)->convert[get_width_index(keys.bit_width)](
                codes, get_address(keys.data, first, keys.bit_width), 64);
            for (int index = 0; index < 64; index++)
                stamps.data[MIN(codes[index], key_count - 1)] = 0;
        }
    }
    free(spare_stamps.data);
    spare_stamps = stamps;
}

/* Like COMPUTE for a bitmap, with `stamps` for `keys` and `key_count`. The result may be NULL. */
#define COMPUTE_WITH_STAMPS(...)                                                                   \
    Stamps stamps = take_stamps(key_count);                                                        \
    Vector *result = stamps.data ? allocate_vector(length, 1) : (Vector *)PyErr_NoMemory();        \
    if (result) {                                                                                  \
        Py_BEGIN_ALLOW_THREADS                                                                     \
        __VA_ARGS__;                                                                               \
        Py_END_ALLOW_THREADS                                                                       \
        clear_tail(result);                                                                        \
    }                                                                                              \
    if (stamps.data) return_stamps(stamps, keys, key_count)

FUNCTION(mark_distinct) {
    PARSE("VBn");
    Argument keys = arguments[0];
    u64 key_count = arguments[2].number;
    REQUIRE(keys.bit_width > 1 && key_count > 0 && key_count <= MAX_LENGTH &&
            has_first_start(arguments[1]));
    COMPUTE_WITH_STAMPS(get_typed(keys.bit_width)
                            ->mark_distinct(result->data, keys.data, arguments[1].data, length,
                                            stamps.data, key_count - 1));
    return (PyObject *)result;
}

FUNCTION(number_groups) {
    PARSE("VBn");
    Argument keys = arguments[0];
    u64 key_count = arguments[2].number;
    REQUIRE(keys.bit_width > 1 && key_count > 0 && key_count <= MAX_LENGTH &&
            has_first_start(arguments[1]));
    Vector *numbers = allocate_vector(length, 32);
    if (!numbers) return NULL;
    COMPUTE_WITH_STAMPS(get_typed(keys.bit_width)
                            ->number_groups(numbers->data, result->data, keys.data,
                                            arguments[1].data, length, stamps.data, key_count - 1));
    return Py_BuildValue("NN", numbers, result);
}

FUNCTION(reduce_by_index) {
    PARSE("nwXIn");
    int operation = arguments[0].number, width = arguments[1].number;
    size_t group_count = arguments[4].number;
    REQUIRE(arguments[0].number <= SCAN_MAX && (group_count > 0 || length == 0));
    Tile tile;
    COMPUTE(group_count, width, {
        fill_elements(result->data, group_count, width, operation == SCAN_MIN ? ~0ull : 0);
        FOR_EACH_TILE()
            get_typed(width)->reduce_by_index(
                result->data, group_count - 1, read_tile(arguments[2], first, size, width, &tile),
                get_address(arguments[3].data, first, 32), size, operation);
    });
    return (PyObject *)result;
}

FUNCTION(mark_merge) {
    PARSE("ii");
    Argument a = arguments[0], b = arguments[1];
    COMPUTE(a.length + b.length, 1,
            kernels->mark_merge(result->data, a.data, a.length, b.data, b.length));
    return (PyObject *)result;
}

FUNCTION(mark_changes) {
    PARSE("VB");
    Argument input = arguments[0];
    int width = input.bit_width;
    const u64 *starts = arguments[1].data, *bits = input.data;
    COMPUTE(length, 1, {
        u64 *output = result->data, first_word[65] = {0};
        if (width == 1 && length) {
            kernels->shift_bits(output + 1, bits, length, 63);
            output[0] = bits[0] << 1;
            kernels->match_planes(output, output, bits, starts, NULL, length, 0xf6);
        } else if (length) {
            /* The first word is compared in a copy, which has an element before the first. */
            memcpy(first_word + 1, input.data, 8 * width);
            get_typed(width)->match(output, first_word + 1, (u8 *)(first_word + 1) - width / 8,
                                    NULL, 64, 1, -1);
            get_typed(width)->match(output + 1, get_address(input.data, 64, width),
                                    get_address(input.data, 63, width), NULL,
                                    length - MIN(length, 64), 1, -1);
            kernels->match_planes(output, output, output, starts, NULL, length, 0xf8);
        }
    });
    return (PyObject *)result;
}
