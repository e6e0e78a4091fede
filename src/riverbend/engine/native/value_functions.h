/* The functions of module.c that compute, select and move elements. */

FUNCTION(combine_values) {
    PARSE("wVnXnnn");
    int width = arguments[0].number;
    LinearForm form = {arguments[2].number, arguments[4].number, arguments[5].number,
                       arguments[6].number};
    Tile a, b;
    if (form.a_factor == 1 && !(form.b_factor | form.constant | form.step)) {
        COMPUTE(length, width,
                get_typed(width)->convert[get_width_index(arguments[1].bit_width)](
                    result->data, arguments[1].data, length));
        return (PyObject *)result;
    }
    COMPUTE(
        length, width, FOR_EACH_TILE() {
            get_typed(width)->combine(get_address(result->data, first, width),
                                      read_tile(arguments[1], first, size, width, &a),
                                      read_tile(arguments[3], first, size, width, &b), size, form);
            form.constant += TILE_LENGTH * form.step;
        });
    return (PyObject *)result;
}

FUNCTION(divide_values) {
    PARSE("wVn");
    int width = MAX(arguments[1].bit_width, 8);
    REQUIRE(arguments[2].number > 0 && arguments[2].number < 1ull << 62);
    Tile input, output;
    COMPUTE(
        length, arguments[0].number, FOR_EACH_TILE() {
            get_typed(width)->divide(get_tile_output(result, first, width, &output),
                                     read_tile(arguments[1], first, size, width, &input), size,
                                     arguments[2].number);
            write_tile(result, first, size, width, &output);
        });
    return (PyObject *)result;
}

FUNCTION(multiply_values) {
    PARSE("wVV");
    int width = arguments[0].number;
    Tile a, b;
    COMPUTE(length, width,
            FOR_EACH_TILE() get_typed(width)->multiply(
                get_address(result->data, first, width),
                read_tile(arguments[1], first, size, width, &a),
                read_tile(arguments[2], first, size, width, &b), size));
    return (PyObject *)result;
}

FUNCTION(clamp_values) {
    PARSE("wVnnn");
    u64 low = arguments[2].number, high = arguments[3].number;
    int width =
        MAX(MAX(arguments[1].bit_width, (int)arguments[0].number), get_number_width(low | high));
    Tile input, output;
    COMPUTE(
        length, arguments[0].number, FOR_EACH_TILE() {
            get_typed(width)->clamp(get_tile_output(result, first, width, &output),
                                    read_tile(arguments[1], first, size, width, &input), size, low,
                                    high, arguments[4].number);
            write_tile(result, first, size, width, &output);
        });
    return (PyObject *)result;
}

FUNCTION(blend_values) {
    PARSE("wBXX");
    int width = arguments[0].number;
    Tile a, b;
    COMPUTE(length, width,
            FOR_EACH_TILE() get_typed(width)->blend(
                get_address(result->data, first, width), get_address(arguments[1].data, first, 1),
                read_tile(arguments[2], first, size, width, &a),
                read_tile(arguments[3], first, size, width, &b), size));
    return (PyObject *)result;
}

FUNCTION(match_range) {
    PARSE("wVXnnX");
    int width = arguments[0].number;
    Argument a = arguments[1], b = arguments[2], mask = arguments[5];
    u64 low = arguments[3].number + b.number, high = arguments[4].number + b.number;
    REQUIRE(!mask.vector || mask.bit_width == 1);
    Tile a_tile, b_tile;
    COMPUTE(length, 1, {
        if (a.bit_width == width && (!b.vector || b.bit_width == width))
            get_typed(width)->match(result->data, a.data, b.data, mask.data, length, low, high);
        else
            FOR_EACH_TILE()
                get_typed(width)->match(
                    get_address(result->data, first, 1), read_tile(a, first, size, width, &a_tile),
                    b.vector ? read_tile(b, first, size, width, &b_tile) : NULL,
                    mask.vector ? get_address(mask.data, first, 1) : NULL, size, low, high);
    });
    return (PyObject *)result;
}

FUNCTION(match_set) {
    PARSE("Vb");
    Argument set = arguments[1];
    REQUIRE(set.length > 0);
    Tile codes;
    COMPUTE(length, 1, {
        if (arguments[0].bit_width == 16)
            kernels->match_set(result->data, arguments[0].data, set.data, set.length - 1, length);
        else
            FOR_EACH_TILE()
                kernels->match_set(get_address(result->data, first, 1),
                                   read_tile(arguments[0], first, size, 16, &codes), set.data,
                                   set.length - 1, size);
    });
    return (PyObject *)result;
}

FUNCTION(match_planes) {
    PARSE("nXBBB");
    REQUIRE(!arguments[1].vector || arguments[1].bit_width == 1);
    COMPUTE(length, 1,
            kernels->match_planes(result->data, arguments[2].data, arguments[3].data,
                                  arguments[4].data, arguments[1].data, length,
                                  arguments[0].number));
    return (PyObject *)result;
}

FUNCTION(merge_planes) {
    REQUIRE(count >= 2 && count <= MAX_PLANE_COUNT + 1);
    char format[MAX_PLANE_COUNT + 2] = "X";
    int plane_count = count - 1;
    memset(format + 1, 'B', plane_count);
    PARSE(format);
    Argument mask = arguments[0];
    REQUIRE(!mask.vector || mask.bit_width == 1);
    const u64 *planes[MAX_PLANE_COUNT];
    for (int bit = 0; bit < plane_count; bit++) planes[bit] = arguments[bit + 1].data;
    COMPUTE(mask.vector ? count_set_bits(mask.vector) : length, 8,
            kernels->merge_planes(result->data, planes, plane_count, mask.data, length));
    return (PyObject *)result;
}

FUNCTION(copy_ranges) {
    PARSE("vII");
    Argument input = arguments[0];
    const u32 *lows = arguments[1].data, *highs = arguments[2].data;
    COMPUTE(kernels->sum_range_lengths(lows, highs, length, input.length), input.bit_width, {
        if (input.bit_width == 1)
            kernels->copy_bit_ranges(result->data, input.data, input.length, lows, highs, length);
        else
            kernels->copy_byte_ranges(result->data, input.data, input.length, input.bit_width / 8,
                                      lows, highs, length);
    });
    return (PyObject *)result;
}

FUNCTION(compress_vector) {
    PARSE("VB");
    Argument input = arguments[0], mask = arguments[1];
    if (count_set_bits(mask.vector) == length) return Py_NewRef(input.vector);
    COMPUTE(count_set_bits(mask.vector), input.bit_width, {
        if (input.bit_width == 1)
            kernels->compress_bits(result->data, input.data, mask.data, length,
                                   result->length < length / 12);
        else
            get_typed(input.bit_width)->compress(result->data, input.data, mask.data, length);
    });
    return (PyObject *)result;
}

FUNCTION(expand_vector) {
    PARSE("vBn");
    Argument input = arguments[0], mask = arguments[1];
    u64 fill = arguments[2].number;
    REQUIRE(count_set_bits(mask.vector) == input.length);
    if (input.length == length) return Py_NewRef(input.vector);
    REQUIRE(input.bit_width == 1 ? fill == 0 : get_number_width(fill) <= input.bit_width);
    COMPUTE(length, input.bit_width, {
        if (input.bit_width == 1)
            kernels->expand_bits(result->data, input.data, mask.data, WORD_COUNT(length),
                                 (Expansion){0});
        else
            get_typed(input.bit_width)->expand(result->data, input.data, mask.data, length, fill);
    });
    return (PyObject *)result;
}

FUNCTION(scatter_values) {
    PARSE("VI");
    Argument input = arguments[0];
    REQUIRE(input.bit_width > 1);
    COMPUTE(length, input.bit_width, {
        memset(result->data, 0, get_byte_count(length, input.bit_width));
        get_typed(input.bit_width)
            ->scatter(result->data, length - 1, input.data, arguments[1].data, length);
    });
    return (PyObject *)result;
}

FUNCTION(sum_values) {
    PARSE("V");
    Argument input = arguments[0];
    if (input.bit_width == 1) return PyLong_FromSize_t(count_set_bits(input.vector));
    u64 total;
    Py_BEGIN_ALLOW_THREADS
    total = get_typed(input.bit_width)->sum(input.data, length);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(total);
}
