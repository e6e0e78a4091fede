/* The functions of module.c that bound the rows of each patient. */

FUNCTION(mark_last_rows) {
    PARSE("Bn");
    REQUIRE(arguments[1].number > 0 && arguments[1].number <= MAX_LENGTH);
    COMPUTE(length, 1,
            kernels->mark_last_rows(result->data, arguments[0].data, length, arguments[1].number));
    return (PyObject *)result;
}

FUNCTION(bound_spans) {
    PARSE("bIVn");
    Argument starts = arguments[0], offsets = arguments[1], seeds = arguments[2];
    u64 limit = arguments[3].number;
    REQUIRE(seeds.bit_width == 16 && limit > 0 && limit <= MAX_LENGTH);
    REQUIRE(starts.length > 0 || length == 0);
    COMPUTE(starts.length, 1, {
        memset(result->data, 255, get_byte_count(starts.length, 1));
        kernels->bound_spans(result->data, starts.data, starts.length, offsets.data, seeds.data,
                            length, limit);
    });
    return (PyObject *)result;
}

FUNCTION(bound_patients) {
    PARSE("binVn");
    Argument mask = arguments[0], offsets = arguments[1], seeds = arguments[3];
    u64 limit = arguments[4].number;
    REQUIRE(seeds.bit_width == 16 && limit > 0 && limit <= MAX_LENGTH);
    REQUIRE(offsets.length == length + 1);
    size_t excess_count;
    COMPUTE(mask.length, 1, {
        memcpy(result->data, mask.data, get_byte_count(mask.length, 1));
        excess_count = kernels->bound_patients(result->data, mask.data, mask.length, offsets.data,
                                               arguments[2].number, seeds.data, length, limit);
    });
    return Py_BuildValue("Nn", result, excess_count);
}
