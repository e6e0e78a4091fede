/* accumulate_cells, the function of module.c that counts and adds up rows by cell. It selects,
 * looks up and adds PLANE_LENGTH rows at a time, so its intermediate results fit the L1 cache. */

#define MAX_KEY_COUNT 4
#define MAX_VALUE_COUNT 4
#define INPUT_ARGUMENT_COUNT 8
#define MAX_REPLICATED_CELL_COUNT 4096
/* An odd number of cache lines, so that the replicas of a cell do not alias modulo 4 KB. */
#define REPLICA_STRIDE(cell_count) (((cell_count) + 7) / 16 * 16 + 8)

typedef struct {
    u64 *totals;
    const u64 *mask, *planes[MAX_PLANE_COUNT];
    /* row_count is an estimate of the rows in mask. */
    size_t length, row_count, cell_count;
    int plane_count, key_count, value_count;
    /* The keys, and then the values. */
    Input inputs[MAX_KEY_COUNT + MAX_VALUE_COUNT];
    /* The counts of count_supersets. */
    _Alignas(64) u64 superset_counts[MAX_PLANE_CELL_COUNT][8];
    /* Eight replicas of the counts, and of the sums of each value. */
    u64 replicas[1 + MAX_VALUE_COUNT][8 * REPLICA_STRIDE(MAX_REPLICATED_CELL_COUNT)];
    /* Each points to one of the chunks. read_input alternates between the two of `codes`. */
    Chunk *cells, *codes[2], *spare;
    Chunk chunks[4];
} Accumulator;

static int get_bit_count(u64 number) { return number ? 64 - __builtin_clzll(number) : 0; }

static void swap_chunks(Chunk **a, Chunk **b) {
    Chunk *first = *a;
    *a = *b, *b = first;
}

/* Writes the cell of each selected row to state->cells, ignoring the planes unless has_planes. It
 * needs a key or a plane. */
static void compute_cells(Accumulator *state, Selection rows, int has_planes, int bit_width) {
    const TypedKernels *typed = get_typed(bit_width);
    size_t factor = 1;
    if (has_planes && state->plane_count) {
        const u64 *planes[MAX_PLANE_COUNT];
        for (int bit = 0; bit < state->plane_count; bit++)
            planes[bit] = state->planes[bit] + rows.first / 64;
        kernels->merge_planes((u8 *)state->cells, planes, state->plane_count,
                              rows.mask ? rows.mask + rows.first / 64 : NULL,
                              rows.end - rows.first);
        if (bit_width > 8) {
            typed->convert[get_width_index(8)](state->spare, state->cells, rows.row_count);
            swap_chunks(&state->cells, &state->spare);
        }
        factor <<= state->plane_count;
    }
    for (int key = 0; key < state->key_count; factor *= state->inputs[key++].size) {
        Chunk *codes = read_input(state->codes, &state->inputs[key], rows, bit_width);
        if (factor == 1) {
            swap_chunks(&state->cells, &state->codes[codes == state->codes[1]]);
            continue;
        }
        typed->combine(state->spare, codes, state->cells, rows.row_count,
                       (LinearForm){factor, 1, 0, 0});
        swap_chunks(&state->cells, &state->spare);
    }
    /* Wider cells are used as indexes, so they have to be inside the totals whatever a table holds.
     */
    if (bit_width == 8) return;
    typed->clamp(state->spare, state->cells, rows.row_count, 0, factor - 1, 0);
    swap_chunks(&state->cells, &state->spare);
}

/* Counts the first row_count rows of mask, or of all if it is NULL, by their cell. Its lowest bits
 * are the plane_count planes at word `first_word`, and its others the bytes of state->cells. */
static void count_by_planes(Accumulator *state, int plane_count, size_t first_word, const u64 *mask,
                            size_t row_count) {
    _Alignas(64) Plane extracted[MAX_PLANE_COUNT], rows;
    const u64 *planes[MAX_PLANE_COUNT];
    for (int bit = 0; bit < MAX_PLANE_COUNT; bit++)
        planes[bit] =
            bit < plane_count ? state->planes[bit] + first_word : extracted[bit - plane_count];
    int bit_count = get_bit_count(state->cell_count - 1) - plane_count;
    if (bit_count) kernels->extract_planes(extracted, (u8 *)state->cells, bit_count);
    if (!mask || row_count < PLANE_LENGTH) {
        memset(rows, 0, sizeof(Plane));
        if (mask)
            memcpy(rows, mask, WORD_COUNT(row_count) * 8);
        else
            memset(rows, 255, WORD_COUNT(row_count) * 8);
        if (row_count % 64) rows[row_count / 64] &= ~(~0ull << row_count % 64);
        mask = rows;
    }
    kernels->count_supersets(state->superset_counts, state->cell_count, planes, mask);
}

static void clear_superset_counts(Accumulator *state) {
    memset(state->superset_counts, 0, (state->cell_count + 7) / 8 * 8 * sizeof(u64[8]));
}

/* Derives each cell's own count by inclusion and exclusion, and adds it to the totals. */
static void add_superset_counts(Accumulator *state) {
    u64 counts[MAX_PLANE_CELL_COUNT] = {0};
    for (size_t cell = 0; cell < state->cell_count; cell++)
        for (int lane = 0; lane < 8; lane++) counts[cell] += state->superset_counts[cell][lane];
    for (size_t bit = 1; bit < state->cell_count; bit *= 2)
        for (size_t cell = bit; cell < state->cell_count; cell = (cell + 1) | bit)
            counts[cell ^ bit] -= counts[cell];
    for (size_t cell = 0; cell < state->cell_count; cell++) state->totals[cell] += counts[cell];
}

/* Counts rows under the mask, without selecting them. */
static void count_in_place(Accumulator *state) {
    clear_superset_counts(state);
    for (size_t first = 0; first < state->length; first += PLANE_LENGTH) {
        size_t size = MIN(state->length - first, PLANE_LENGTH);
        Selection rows = {first, first + size, size};
        if (state->key_count) compute_cells(state, rows, 0, 8);
        count_by_planes(state, state->plane_count, first / 64,
                        state->mask ? state->mask + first / 64 : NULL, size);
    }
    add_superset_counts(state);
}

/* Advances rows to the next chunk that has a selected row, and returns whether there is one. */
static int select_chunk(Accumulator *state, Selection *rows) {
    do {
        if ((rows->first = rows->end) == state->length) return 0;
        rows->row_count = MIN(state->length - rows->first, PLANE_LENGTH);
        rows->end = rows->mask ? kernels->find_chunk_end(rows->mask, rows->first, state->length,
                                                         &rows->row_count)
                               : rows->first + rows->row_count;
    } while (!rows->row_count);
    return 1;
}

#define FOR_EACH_CHUNK(rows)                                                                       \
    for (Selection rows = {.mask = state->mask}; select_chunk(state, &rows);)

/* Makes vector passes over the selected rows, for counts in a few cells or for sums in one. */
static void accumulate_by_passes(Accumulator *state) {
    size_t cell_count = state->cell_count;
    clear_superset_counts(state);
    FOR_EACH_CHUNK(rows) {
        if (cell_count > 1) {
            compute_cells(state, rows, 1, 8);
            count_by_planes(state, 0, 0, NULL, rows.row_count);
        } else {
            state->totals[0] += rows.row_count;
        }
        for (int index = 0; index < state->value_count; index++) {
            const Input *value = &state->inputs[state->key_count + index];
            int width = get_code_width(value);
            state->totals[1 + index] +=
                get_typed(width)->sum(read_input(state->codes, value, rows, width), rows.row_count);
        }
    }
    add_superset_counts(state);
}

/* Moves the replicas to the totals. If count_shift is not 0, the first sums have the counts from
 * that bit on. */
static void flush_replicas(Accumulator *state, int count_shift) {
    size_t cell_count = state->cell_count, stride = REPLICA_STRIDE(cell_count);
    for (int index = count_shift > 0; index <= state->value_count; index++) {
        u64 *replicas = state->replicas[index];
        for (size_t cell = 0; cell < cell_count; cell++) {
            u64 sum = 0;
            for (size_t replica = 0; replica < 8; replica++)
                sum += replicas[replica * stride + cell];
            u64 count = count_shift && index == 1 ? sum >> count_shift : 0;
            state->totals[cell] += count;
            state->totals[index * cell_count + cell] += sum - (count << count_shift);
        }
        memset(replicas, 0, 8 * stride * sizeof(u64));
    }
}

/* Adds one row at a time. If cells have 16 bits and the first value at most 32, one addition to a
 * replica updates both the count and that value's sum. */
static void accumulate_by_rows(Accumulator *state) {
    const Input *values = state->inputs + state->key_count;
    size_t cell_count = state->cell_count, pending_count = 0;
    int is_replicated = cell_count <= MIN(MAX_REPLICATED_CELL_COUNT, state->row_count / 16);
    size_t stride = is_replicated ? REPLICA_STRIDE(cell_count) : 0;
    int cell_width = cell_count <= 1 << 16 ? 16 : 32;
    int first_index = stride && state->value_count && get_code_width(values) <= 32;
    int count_shift = first_index ? 32 + (get_bit_count(values->size - 1) + 1) / 2 : 0;
    for (int index = first_index; index <= state->value_count; index++)
        memset(state->replicas[index], 0, 8 * stride * sizeof(u64));
    FOR_EACH_CHUNK(rows) {
        if ((pending_count += rows.row_count) > ~0ull >> count_shift) {
            flush_replicas(state, count_shift);
            pending_count = rows.row_count;
        }
        compute_cells(state, rows, 1, cell_width);
        for (int index = first_index; index <= state->value_count; index++) {
            u64 *totals = stride ? state->replicas[index] : state->totals + index * cell_count;
            int is_narrow =
                cell_width == 16 && (!index || get_code_width(&values[index - 1]) <= 32);
            int width = is_narrow ? 32 : 64;
            void *codes = index ? read_input(state->codes, &values[index - 1], rows, width) : NULL;
            if (is_narrow)
                kernels->accumulate_narrow(totals, stride, (u16 *)state->cells, codes,
                                           index == first_index ? 1ull << count_shift : 0,
                                           rows.row_count);
            else
                kernels->accumulate_wide(totals, stride, state->cells, cell_width, codes,
                                         rows.row_count);
        }
    }
    if (stride) flush_replicas(state, count_shift);
}

/* Chooses the cheapest method. Costs are in passes of count_supersets over one cell. */
static void accumulate_rows(Accumulator *state) {
    size_t cell_count = state->cell_count, scalar_cost = kernels->max_pass_count;
    size_t key_cost = 0, step_cost = scalar_cost / 4;
    state->cells = &state->chunks[0], state->spare = &state->chunks[1];
    state->codes[0] = &state->chunks[2], state->codes[1] = &state->chunks[3];
    for (int index = 0; index < state->key_count + state->value_count; index++) {
        Input *input = &state->inputs[index];
        prepare_input(input, state->row_count);
        if (index < state->key_count) {
            int is_fast = !input->table.vector || (input->is_translated && input->high < 256);
            key_cost += is_fast ? step_cost : scalar_cost;
        }
    }
    /* Selecting a key or the planes takes a step for each row, whether or not it is selected. */
    size_t selection_cost = state->length * (state->key_count + !!state->plane_count) * step_cost +
                            state->row_count * (cell_count + key_cost + step_cost);
    int is_countable = cell_count > 1 && cell_count <= MIN(MAX_PLANE_CELL_COUNT, scalar_cost) &&
                       !state->value_count;
    int is_dense = !state->key_count || state->row_count >= state->length / 8;
    if (is_countable && is_dense &&
        state->length * (cell_count + key_cost * 3 / 2) <= selection_cost)
        count_in_place(state);
    else if (is_countable || cell_count == 1)
        accumulate_by_passes(state);
    else
        accumulate_by_rows(state);
}

/* Reads the arguments that follow the totals into state. Returns None, or NULL after an error. */
static PyObject *parse_accumulator(Accumulator *state, PyObject *const *objects, Py_ssize_t count) {
    Argument arguments[MAX_ARGUMENT_COUNT], mask;
    if (parse_arguments(objects, MIN(count, 3), "xnn", arguments) < 0) return NULL;
    mask = arguments[0];
    u64 plane_count = arguments[1].number, key_count = arguments[2].number;
    REQUIRE(plane_count <= MAX_PLANE_COUNT && key_count <= MAX_KEY_COUNT);
    Py_ssize_t input_count = (count - 3 - (Py_ssize_t)plane_count) / INPUT_ARGUMENT_COUNT;
    REQUIRE(count == 3 + (Py_ssize_t)plane_count + input_count * INPUT_ARGUMENT_COUNT);
    REQUIRE(input_count >= (Py_ssize_t)key_count && input_count - key_count <= MAX_VALUE_COUNT);
    REQUIRE(plane_count + input_count > 0);
    objects += 3;
    state->cell_count = 1 << plane_count;
    for (size_t index = 0; index < plane_count + input_count; index++) {
        const char *format = index < plane_count ? "B" : "Vnnnxnnn";
        Py_ssize_t length = parse_arguments(objects, strlen(format), format, arguments);
        if (length < 0) return NULL;
        REQUIRE(index == 0 || (size_t)length == state->length);
        state->length = length;
        objects += strlen(format);
        if (index < plane_count) {
            state->planes[index] = arguments[0].data;
            continue;
        }
        Input *input = &state->inputs[index - plane_count];
        input->source = arguments[0], input->table = arguments[4];
        input->base = arguments[1].number, input->size = arguments[7].number;
        input->center = arguments[5].number, input->divisor = arguments[6].number;
        input->low = arguments[2].number, input->high = arguments[3].number;
        REQUIRE(input->size > 0 && input->divisor < 1ull << 62);
        REQUIRE(!input->table.vector || (input->table.length > 0 && input->table.bit_width > 1));
        if (index - plane_count >= key_count) continue;
        REQUIRE(input->size <= MAX_LENGTH / state->cell_count);
        state->cell_count *= input->size;
    }
    REQUIRE(!mask.vector || (mask.bit_width == 1 && mask.length == state->length));
    state->plane_count = plane_count, state->key_count = key_count;
    state->value_count = input_count - key_count;
    state->row_count = mask.vector ? estimate_set_bits(mask.vector) : state->length;
    state->mask = mask.data;
    Py_RETURN_NONE;
}

static PyObject *update_totals(Accumulator *state, PyObject *target) {
    Py_buffer totals;
    if (PyObject_GetBuffer(target, &totals, PyBUF_WRITABLE) < 0) return NULL;
    int fits = (size_t)totals.len == 8 * (1 + state->value_count) * state->cell_count &&
               (uintptr_t)totals.buf % 8 == 0;
    state->totals = totals.buf;
    Py_BEGIN_ALLOW_THREADS
    if (fits) accumulate_rows(state);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&totals);
    REQUIRE(fits);
    Py_RETURN_NONE;
}

FUNCTION(accumulate_cells) {
    REQUIRE(count > 0);
    /* The state is too large for a thread's stack. */
    void *allocation = malloc(sizeof(Accumulator) + 63);
    if (!allocation) return PyErr_NoMemory();
    Accumulator *state = (Accumulator *)(((uintptr_t)allocation + 63) & -(uintptr_t)64);
    PyObject *result = parse_accumulator(state, objects + 1, count - 1);
    if (result) Py_SETREF(result, update_totals(state, objects[0]));
    free(allocation);
    return result;
}
