/* The Python functions of _kernels.pyi. Each checks its arguments, allocates its result, and runs a
 * kernel without the GIL. Inputs of another width are converted in tiles that fit the L1 cache. */
#include "vector.h"

#include <unistd.h>

#define MAX_ARGUMENT_COUNT (MAX_PLANE_COUNT + 1)
#define SAMPLE_LINE_COUNT 64

static const Kernels *kernels = &portable_kernels;
static size_t call_count;

/* A vector or, if that is NULL, an integer modulo 2**64. */
typedef struct {
    Vector *vector;
    u64 number;
    void *data;
    size_t length;
    int bit_width;
} Argument;

typedef struct {
    _Alignas(64) u64 words[TILE_LENGTH];
} Tile;

/* One letter per argument: v vector, b bitmap, i 32-bit vector, x vector or integer, n integer,
 * w bit width. A capital letter says that a vector has the common length, which is returned. */
static Py_ssize_t parse_arguments(PyObject *const *objects, Py_ssize_t count, const char *format,
                                  Argument *arguments) {
    Py_ssize_t length = -1;
    if (count != (Py_ssize_t)strlen(format))
        return PyErr_Format(PyExc_TypeError, "expected %zu arguments", strlen(format)), -1;
    for (Py_ssize_t index = 0; index < count; index++) {
        char kind = format[index] | 32;
        int is_valid;
        if (Py_IS_TYPE(objects[index], &VectorType)) {
            Vector *vector = (Vector *)objects[index];
            arguments[index] =
                (Argument){vector, 0, vector->data, vector->length, vector->bit_width};
            is_valid = kind == 'v' || kind == 'x' || (kind == 'b' && vector->bit_width == 1) ||
                       (kind == 'i' && vector->bit_width == 32);
            if (kind != format[index]) {
                is_valid &= length < 0 || (size_t)length == vector->length;
                length = vector->length;
            }
        } else {
            u64 number = PyLong_AsUnsignedLongLongMask(objects[index]);
            if (number == (u64)-1 && PyErr_Occurred()) return -1;
            arguments[index] = (Argument){.number = number};
            is_valid =
                kind == 'x' || kind == 'n' ||
                (kind == 'w' && (number == 8 || number == 16 || number == 32 || number == 64));
        }
        if (!is_valid)
            return PyErr_Format(PyExc_ValueError, "argument %zd has the wrong type or length",
                                index),
                   -1;
    }
    return MAX(length, 0);
}

#define FUNCTION(name)                                                                             \
    static PyObject *name(PyObject *module, PyObject *const *objects, Py_ssize_t count)
#define PARSE(format)                                                                              \
    Argument arguments[MAX_ARGUMENT_COUNT];                                                        \
    call_count++;                                                                                  \
    size_t length = parse_arguments(objects, count, format, arguments);                            \
    if (length == (size_t)-1) return NULL
#define REQUIRE(condition)                                                                         \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition)
/* Allocates `result` and executes the statements without the GIL. */
#define COMPUTE(result_length, result_width, ...)                                                  \
    Vector *result = allocate_vector(result_length, result_width);                                 \
    if (!result) return NULL;                                                                      \
    Py_BEGIN_ALLOW_THREADS                                                                         \
    __VA_ARGS__;                                                                                   \
    Py_END_ALLOW_THREADS                                                                           \
    clear_tail(result)
#define FOR_EACH_TILE()                                                                            \
    for (size_t first = 0, size; size = MIN(length - first, TILE_LENGTH), first < length;          \
         first += TILE_LENGTH)

static int get_width_index(int bit_width) {
    return bit_width == 1 ? 0 : __builtin_ctz(bit_width) - 2;
}

static const TypedKernels *get_typed(int bit_width) {
    return kernels->typed[__builtin_ctz(bit_width) - 3];
}

static int get_number_width(u64 number) {
    return number >> 32 ? 64 : number >> 16 ? 32 : number >> 8 ? 16 : 8;
}

static void *get_address(void *data, size_t index, int bit_width) {
    return (u8 *)data + index * bit_width / 8;
}

static void clear_tail(Vector *vector) {
    if (vector->bit_width == 1 && vector->length % 64)
        ((u64 *)vector->data)[vector->length / 64] &= ~(~0ull << vector->length % 64);
}

static size_t count_set_bits(Vector *vector) {
    if (vector->set_count < 0)
        vector->set_count = kernels->count_bits(vector->data, vector->length);
    return vector->set_count;
}

/* Counts the set bits of a short vector, and otherwise extrapolates from some cache lines. */
static size_t estimate_set_bits(Vector *vector) {
    size_t line_count = vector->length / 512, count = 0;
    if (vector->set_count >= 0 || line_count < 8 * SAMPLE_LINE_COUNT) return count_set_bits(vector);
    for (size_t sample = 0; sample < SAMPLE_LINE_COUNT; sample++) {
        size_t line = (2 * sample + 1) * line_count / (2 * SAMPLE_LINE_COUNT);
        count += kernels->count_bits((u64 *)vector->data + 8 * line, 512);
    }
    return count * vector->length / (512 * SAMPLE_LINE_COUNT);
}

static int has_first_start(Argument starts) { return !starts.length || *(u64 *)starts.data & 1; }

static void fill_elements(void *output, size_t length, int bit_width, u64 number) {
    for (int width = bit_width; width < 64; width *= 2)
        number = (number & ~(~0ull << width)) | number << width;
    for (size_t word = 0; word < WORD_COUNT(length * bit_width); word++)
        ((u64 *)output)[word] = number;
}

/* Returns elements first to first + size of argument, in bit_width bits. An integer fills the tile
 * on the call whose first is 0. */
static const void *read_tile(Argument argument, size_t first, size_t size, int bit_width,
                             Tile *tile) {
    if (!argument.vector) {
        if (!first) fill_elements(tile, WORD_COUNT(size) * 64, bit_width, argument.number);
        return tile;
    }
    void *input = get_address(argument.data, first, argument.bit_width);
    if (argument.bit_width == bit_width) return input;
    get_typed(bit_width)->convert[get_width_index(argument.bit_width)](tile, input, size);
    return tile;
}

/* Returns where a kernel of bit_width bits writes the tile at first; write_tile completes it. */
static void *get_tile_output(Vector *result, size_t first, int bit_width, Tile *tile) {
    return result->bit_width == bit_width ? get_address(result->data, first, bit_width) : tile;
}

static void write_tile(Vector *result, size_t first, size_t size, int bit_width, Tile *tile) {
    if (result->bit_width != bit_width)
        get_typed(result->bit_width)
            ->convert[get_width_index(bit_width)](
                get_address(result->data, first, result->bit_width), tile, size);
}

#include "storage_functions.h"
#include "value_functions.h"
#include "lookup_functions.h"
#include "bound_functions.h"
#include "cell_inputs.h"
#include "cell_functions.h"
#include "span_functions.h"
#include "tree_functions.h"
#include "double_functions.h"

static int list_kernels(const Kernels **supported) {
    int count = 0;
#ifdef HAS_X86_KERNELS
#define HAS(feature) __builtin_cpu_supports(feature)
    if (HAS("avx2") && HAS("bmi") && HAS("bmi2") && HAS("popcnt")) {
        if (HAS("avx512f") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl") &&
            HAS("avx512vbmi") && HAS("avx512vbmi2") && HAS("avx512vpopcntdq"))
            supported[count++] = &avx512_kernels;
        supported[count++] = &avx2_kernels;
    }
#endif
    supported[count++] = &portable_kernels;
    return count;
}

FUNCTION(list_instruction_sets) {
    const Kernels *supported[3];
    int supported_count = list_kernels(supported);
    PyObject *names = PyList_New(supported_count);
    for (int index = 0; names && index < supported_count; index++) {
        PyObject *name = PyUnicode_FromString(supported[index]->name);
        if (name)
            PyList_SET_ITEM(names, index, name);
        else
            Py_CLEAR(names);
    }
    return names;
}

FUNCTION(select_instruction_set) {
    const Kernels *supported[3];
    REQUIRE(count == 1 && PyUnicode_Check(objects[0]));
    for (int index = list_kernels(supported) - 1; index >= 0; index--) {
        if (!PyUnicode_CompareWithASCIIString(objects[0], supported[index]->name)) {
            kernels = supported[index];
            Py_RETURN_NONE;
        }
    }
    return PyErr_Format(PyExc_ValueError, "this processor does not support %R", objects[0]);
}

#define METHOD(name)                                                                               \
    { #name, (PyCFunction)(void (*)(void))name, METH_FASTCALL, NULL }
static PyMethodDef methods[] = {
    METHOD(list_instruction_sets),
    METHOD(select_instruction_set),
    METHOD(reset_peak_bytes),
    METHOD(add_peak_bytes),
    METHOD(get_call_count),
    METHOD(get_l2_cache_bytes),
    METHOD(map_vector),
    METHOD(copy_vector),
    METHOD(fill_vector),
    METHOD(slice_vector),
    METHOD(count_bits),
    METHOD(estimate_bits),
    METHOD(is_full),
    METHOD(combine_bits),
    METHOD(find_boundaries),
    METHOD(set_bits),
    METHOD(rank_bits),
    METHOD(combine_values),
    METHOD(multiply_values),
    METHOD(divide_values),
    METHOD(compute_doubles),
    METHOD(clamp_values),
    METHOD(blend_values),
    METHOD(match_range),
    METHOD(match_set),
    METHOD(match_tree),
    METHOD(compress_vector),
    METHOD(expand_vector),
    METHOD(gather_values),
    METHOD(scatter_values),
    METHOD(sum_values),
    METHOD(accumulate_cells),
    METHOD(scan_bits),
    METHOD(scan_spans),
    METHOD(broadcast_spans),
    METHOD(sort_spans),
    METHOD(number_groups),
    METHOD(reduce_by_index),
    METHOD(search_ranges),
    METHOD(mark_distinct),
    METHOD(reduce_spans),
    METHOD(mark_merge),
    METHOD(mark_changes),
    METHOD(mark_last_rows),
    METHOD(bound_spans),
    METHOD(bound_patients),
    METHOD(copy_ranges),
    METHOD(match_planes),
    METHOD(merge_planes),
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_kernels", .m_size = -1,
                                        .m_methods = methods};

PyMODINIT_FUNC PyInit__kernels(void) {
    const Kernels *supported[3];
    list_kernels(supported);
    kernels = supported[0];
    configure_allocator();
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &VectorType) < 0) Py_CLEAR(module);
    return module;
}
