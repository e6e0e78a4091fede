/* The functions of module.c that add up elements by cell. */

#define PLANE_LENGTH (64 * PLANE_WORD_COUNT)

/* Eight partial totals for each cell, as accumulate_planes keeps them. */
typedef struct {
    _Alignas(64) u64 lanes[MAX_PLANE_CELL_COUNT][8];
} PlaneTotals;

static void clear_plane_totals(PlaneTotals *partial, size_t cell_count) {
    memset(partial, 0, (cell_count + 7) / 8 * 8 * sizeof(partial->lanes[0]));
}

static void add_plane_totals(u64 *totals, const PlaneTotals *partial, size_t cell_count) {
    for (size_t cell = 0; cell < cell_count; cell++)
        for (int lane = 0; lane < 8; lane++) totals[cell] += partial->lanes[cell][lane];
}

/* Adds up whole planes of rows, and returns how many rows that is. */
static size_t accumulate_by_planes(u64 *totals, size_t cell_count, Argument cells, Argument values,
                                   int value_bit_count) {
    size_t length = cells.length / PLANE_LENGTH * PLANE_LENGTH;
    PlaneTotals partial;
    _Alignas(64) Plane cell_planes[MAX_PLANE_COUNT], value_planes[64];
    const u64 *planes[MAX_PLANE_COUNT];
    Tile tile;
    for (int bit = 0; bit < MAX_PLANE_COUNT; bit++) planes[bit] = cell_planes[bit];
    clear_plane_totals(&partial, cell_count);
    memset(value_planes[0], 255, sizeof(Plane));
    for (size_t first = 0; first < length; first += PLANE_LENGTH) {
        get_typed(8)->extract_planes(cell_planes, read_tile(cells, first, PLANE_LENGTH, 8, &tile),
                                     64 - __builtin_clzll((cell_count - 1) | 1));
        if (values.bit_width == 1)
            memcpy(value_planes[0], get_address(values.data, first, 1), sizeof(Plane));
        else if (values.vector)
            get_typed(values.bit_width)
                ->extract_planes(value_planes, get_address(values.data, first, values.bit_width),
                                 value_bit_count);
        kernels->accumulate_planes(partial.lanes, cell_count, planes, value_planes,
                                   value_bit_count);
    }
    add_plane_totals(totals, &partial, cell_count);
    return length;
}

/* Adds up whole tiles of rows in lanes of `width` bits, and returns how many rows that is. */
static size_t accumulate_by_lanes(u64 *totals, size_t cell_count, Argument cells, Argument values,
                                  int width) {
    size_t length = cells.length / TILE_LENGTH * TILE_LENGTH;
    Tile cell_tile, value_tile;
    FOR_EACH_TILE()
        get_typed(width)->sum_by_cell(totals, cell_count,
                                      read_tile(cells, first, size, width, &cell_tile),
                                      read_tile(values, first, size, width, &value_tile), size);
    return length;
}

static void accumulate_all(u64 *totals, size_t cell_count, Argument cells, Argument values,
                           u64 value_bit_count) {
    u64 replicas[4 * MAX_REPLICATED_CELL_COUNT];
    size_t length = cells.length, start = 0;
    value_bit_count = values.vector ? MIN(value_bit_count, (u64)values.bit_width) : 1;
    /* A lane adds up to 32, 64 or 128 of a tile's values. Both costs are in passes over planes. */
    int lane_width = value_bit_count <= 11 ? 16 : value_bit_count <= 26 ? 32 : 64;
    size_t lane_cost = ((cell_count + 3) / 4 * 3 + 2) * lane_width;
    size_t plane_cost = (cell_count + 8) * MAX(value_bit_count, 1);
    if (cell_count <= MAX_PLANE_CELL_COUNT && plane_cost <= MIN(lane_cost, kernels->max_pass_count))
        start = accumulate_by_planes(totals, cell_count, cells, values, value_bit_count);
    else if (values.vector && lane_cost <= MIN(4 * kernels->max_pass_count, 512))
        start = accumulate_by_lanes(totals, cell_count, cells, values, lane_width);
    size_t stride = cell_count <= MAX_REPLICATED_CELL_COUNT && length - start > 16 * cell_count
                        ? cell_count
                        : 0;
    memset(replicas, 0, 4 * stride * sizeof(u64));
    Tile cell_tile, clamped, value_tile;
    for (size_t first = start; first < length; first += TILE_LENGTH) {
        size_t size = MIN(length - first, TILE_LENGTH);
        get_typed(32)->clamp(&clamped, read_tile(cells, first, size, 32, &cell_tile), size, 0,
                             cell_count - 1, 0);
        kernels->accumulate(stride ? replicas : totals, stride, (u32 *)&clamped,
                            values.vector ? read_tile(values, first, size, 64, &value_tile) : NULL,
                            size);
    }
    for (size_t replica = 0; replica < 4; replica++)
        for (size_t cell = 0; cell < stride; cell++)
            totals[cell] += replicas[replica * stride + cell];
}

/* Executes the statement without the GIL if `totals`, the buffer of target, has an array's size. */
#define UPDATE_TOTALS(target, min_cell_count, ...)                                                 \
    Py_buffer totals;                                                                              \
    if (PyObject_GetBuffer(target, &totals, PyBUF_WRITABLE) < 0) return NULL;                      \
    int fits = totals.len / 8 >= (min_cell_count) && totals.len <= MAX_LENGTH &&                   \
               (uintptr_t)totals.buf % 8 == 0;                                                     \
    Py_BEGIN_ALLOW_THREADS                                                                         \
    if (fits) __VA_ARGS__;                                                                         \
    Py_END_ALLOW_THREADS                                                                           \
    PyBuffer_Release(&totals);                                                                     \
    REQUIRE(fits)

FUNCTION(accumulate_cells) {
    REQUIRE(count == 4);
    PyObject *target = *objects++;
    count--;
    PARSE("VXn");
    REQUIRE(arguments[1].vector || arguments[1].number == 1);
    UPDATE_TOTALS(target, 1,
                  accumulate_all(totals.buf, totals.len / 8, arguments[0], arguments[1],
                                 arguments[2].number));
    Py_RETURN_NONE;
}

static void count_plane_codes(u64 *totals, const u64 **planes, int plane_count, const u64 *mask,
                              size_t length) {
    PlaneTotals partial;
    _Alignas(64) Plane last_rows;
    clear_plane_totals(&partial, 1 << plane_count);
    memset(last_rows, 255, sizeof(Plane));
    for (size_t first = 0; first < length; first += PLANE_LENGTH) {
        const u64 *rows = mask ? mask + first / 64 : last_rows;
        if (length - first < PLANE_LENGTH) {
            for (size_t word = 0, size = length - first; word < PLANE_WORD_COUNT; word++)
                last_rows[word] = word < size / 64    ? rows[word]
                                  : word == size / 64 ? rows[word] & ~(~0ull << size % 64)
                                                      : 0;
            rows = last_rows;
        }
        kernels->accumulate_planes(partial.lanes, 1 << plane_count, planes, (const Plane *)rows, 1);
        for (int bit = 0; bit < plane_count; bit++) planes[bit] += PLANE_WORD_COUNT;
    }
    add_plane_totals(totals, &partial, 1 << plane_count);
}

FUNCTION(count_planes) {
    REQUIRE(count > 0);
    PyObject *target = *objects++;
    count--;
    PARSE_PLANES();
    UPDATE_TOTALS(target, 1 << plane_count,
                  count_plane_codes(totals.buf, planes, plane_count, mask.data, length));
    Py_RETURN_NONE;
}
