/* The functions of module.c that create vectors and that work on bitmaps. */

static int is_bit_width(u64 number) {
    return number == 1 || number == 8 || number == 16 || number == 32 || number == 64;
}

static size_t external_byte_count;

FUNCTION(reset_peak_bytes) {
    size_t growth = peak_byte_count - live_byte_count + external_byte_count;
    peak_byte_count = live_byte_count;
    external_byte_count = 0;
    return PyLong_FromSize_t(growth);
}

FUNCTION(add_peak_bytes) {
    PARSE("n");
    external_byte_count += arguments[0].number;
    Py_RETURN_NONE;
}

FUNCTION(get_call_count) { return PyLong_FromSize_t(call_count); }

FUNCTION(get_l2_cache_bytes) {
#ifdef _SC_LEVEL2_CACHE_SIZE
    return PyLong_FromLong(MAX(sysconf(_SC_LEVEL2_CACHE_SIZE), 0));
#else
    return PyLong_FromLong(0);
#endif
}

FUNCTION(map_vector) {
    PyObject *source;
    REQUIRE(count == 4 && PyMemoryView_Check(objects[0]));
    source = *objects++, count--;
    PARSE("nnn");
    u64 offset = arguments[0].number, bit_width = arguments[2].number;
    length = arguments[1].number;
    REQUIRE(is_bit_width(bit_width) && length <= MAX_LENGTH);
    /* A private memoryview keeps the buffer exported, whatever the caller releases. */
    PyObject *owner = PyMemoryView_FromObject(source);
    if (!owner) return NULL;
    Py_buffer *buffer = PyMemoryView_GET_BUFFER(owner);
    u64 *data = (u64 *)((uintptr_t)buffer->buf + offset);
    int fits = PyBuffer_IsContiguous(buffer, 'C') && offset <= (u64)buffer->len &&
               (uintptr_t)data % 8 == 0 &&
               get_byte_count(length, bit_width) + PADDING <= buffer->len - offset &&
               (bit_width > 1 || length % 64 == 0 || data[length / 64] >> length % 64 == 0);
    Vector *result = fits ? create_view(owner, data, length, bit_width) : NULL;
    Py_DECREF(owner);
    REQUIRE(fits);
    return (PyObject *)result;
}

FUNCTION(copy_vector) {
    REQUIRE(count == 3 && PyMemoryView_Check(objects[0]));
    PyObject *source = *objects++;
    count--;
    PARSE("nn");
    u64 bit_width = arguments[1].number;
    length = arguments[0].number;
    REQUIRE(is_bit_width(bit_width) && length <= MAX_LENGTH);
    Py_buffer buffer;
    if (PyObject_GetBuffer(source, &buffer, PyBUF_SIMPLE) < 0) return NULL;
    int fits = (size_t)buffer.len == (length * bit_width + 7) / 8;
    Vector *result = fits ? allocate_vector(length, bit_width) : NULL;
    if (result) {
        memcpy(result->data, buffer.buf, buffer.len);
        clear_tail(result);
    }
    PyBuffer_Release(&buffer);
    REQUIRE(fits);
    return (PyObject *)result;
}

FUNCTION(fill_vector) {
    PARSE("nnn");
    u64 bit_width = arguments[1].number;
    length = arguments[0].number;
    REQUIRE(is_bit_width(bit_width));
    COMPUTE(length, bit_width, fill_elements(result->data, length, bit_width, arguments[2].number));
    if (bit_width == 1) result->set_count = arguments[2].number & 1 ? length : 0;
    return (PyObject *)result;
}

static void set_bit(u64 *bits, size_t index, u64 value) {
    bits[index / 64] = (bits[index / 64] & ~(1ull << index % 64)) | (value & 1) << index % 64;
}

/* Copies the elements of input from start on to the elements first to end of output. */
static void copy_elements(Vector *output, size_t first, size_t end, Argument input, size_t start) {
    u64 *bits = input.data;
    if (input.bit_width > 1) {
        memcpy(get_address(output->data, first, input.bit_width),
               get_address(input.data, start, input.bit_width),
               (end - first) * input.bit_width / 8);
        return;
    }
    for (; first < end && first % 64; first++, start++)
        set_bit(output->data, first, bits[start / 64] >> start % 64);
    if (first == end) return;
    u64 *last_word = (u64 *)output->data + end / 64, tail = ~0ull << end % 64,
        previous = *last_word;
    kernels->shift_bits((u64 *)output->data + first / 64, bits + start / 64, end - first,
                        start % 64);
    *last_word = (*last_word & ~tail) | (previous & tail);
}

FUNCTION(slice_vector) {
    PARSE("vnnn");
    Argument input = arguments[0];
    int64_t start = arguments[1].number;
    length = arguments[2].number;
    REQUIRE(length <= MAX_LENGTH && -MAX_LENGTH <= start && start <= MAX_LENGTH);
    int is_inside = start >= 0 && start + length <= input.length;
    /* A bitmap's view starts at a word, and has no set bits past its length. */
    int is_aligned = input.bit_width > 1 ||
                     (start % 64 == 0 && (length % 64 == 0 || start + length == input.length));
    if (is_inside && is_aligned)
        return (PyObject *)create_view((PyObject *)input.vector,
                                       get_address(input.data, start, input.bit_width), length,
                                       input.bit_width);
    int64_t first = MAX(-start, 0), end = MIN((int64_t)length, (int64_t)input.length - start);
    COMPUTE(length, input.bit_width, {
        /* Only the words that the copy does not cover are filled. */
        size_t head = first < end ? first : (int64_t)length, tail = MAX(end, 0) / 64 * 64;
        fill_elements(result->data, head, input.bit_width, arguments[3].number);
        if (first < end)
            fill_elements(get_address(result->data, tail, input.bit_width), length - tail,
                          input.bit_width, arguments[3].number);
        if (first < end) copy_elements(result, first, end, input, start + first);
    });
    return (PyObject *)result;
}

FUNCTION(count_bits) {
    PARSE("b");
    return PyLong_FromSize_t(count_set_bits(arguments[0].vector));
}

FUNCTION(estimate_bits) {
    PARSE("b");
    return PyLong_FromSize_t(estimate_set_bits(arguments[0].vector));
}

FUNCTION(is_full) {
    PARSE("B");
    /* The first word usually spares the count. */
    if (length >= 64 && ~*(u64 *)arguments[0].data) Py_RETURN_FALSE;
    return PyBool_FromLong(count_set_bits(arguments[0].vector) == length);
}

FUNCTION(combine_bits) {
    PARSE("nBB");
    COMPUTE(length, 1,
            kernels->combine_bits(result->data, arguments[1].data, arguments[2].data, length,
                                  arguments[0].number));
    return (PyObject *)result;
}

FUNCTION(find_boundaries) {
    PARSE("B");
    COMPUTE(count_set_bits(arguments[0].vector) + 1, 32, {
        kernels->find_bits(result->data, arguments[0].data, length);
        ((u32 *)result->data)[result->length - 1] = length;
    });
    return (PyObject *)result;
}

FUNCTION(set_bits) {
    PARSE("Inn");
    size_t bit_count = arguments[2].number;
    REQUIRE(bit_count > 0 || length == 0);
    COMPUTE(bit_count, 1, {
        memset(result->data, 0, get_byte_count(bit_count, 1));
        kernels->set_bits(result->data, bit_count - 1, arguments[0].data, length,
                          arguments[1].number);
    });
    return (PyObject *)result;
}

FUNCTION(rank_bits) {
    PARSE("biI");
    Argument bits = arguments[0], ranks = arguments[1];
    REQUIRE((bits.length > 0 || length == 0) && ranks.length >= WORD_COUNT(bits.length));
    COMPUTE(length, 32,
            kernels->rank_bits(result->data, bits.data, ranks.data, bits.length - 1,
                               arguments[2].data, length));
    return (PyObject *)result;
}
