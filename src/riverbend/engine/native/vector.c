/* Vectors and their buffer pool. The GIL guards the pool. A freed buffer is the next one reused in
 * its size class, so intermediate results stay in cache and cause no page faults. */
#include "vector.h"

#include <stdlib.h>
#include <structmember.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

#define MIN_SIZE_CLASS 10
#ifdef __SANITIZE_ADDRESS__
/* AddressSanitizer must see each buffer at its exact size. */
#define MAX_POOLED_BYTE_COUNT 0
#define GET_CAPACITY(size, size_class) (size)
#else
#define MAX_POOLED_BYTE_COUNT (64 << 20)
#define GET_CAPACITY(size, size_class) ((size_t)1 << (size_class))
#endif

size_t live_byte_count, peak_byte_count;
static void *free_lists[64];
static size_t pooled_byte_count;

void configure_allocator(void) {
#ifdef __GLIBC__
    /* Otherwise NumPy's temporary arrays are mapped, faulted in and unmapped for every block. */
    mallopt(M_MMAP_THRESHOLD, 2 << 20);
    mallopt(M_TRIM_THRESHOLD, 8 << 20);
#endif
}

void empty_pool(void) {
    for (int size_class = 0; size_class < 64; size_class++) {
        while (free_lists[size_class]) {
            void *buffer = free_lists[size_class];
            free_lists[size_class] = *(void **)buffer;
            free(buffer);
        }
    }
    pooled_byte_count = 0;
#ifdef __GLIBC__
    malloc_trim(0);
#endif
}

Vector *create_view(PyObject *owner, void *data, size_t length, int bit_width) {
    Vector *vector = PyObject_New(Vector, &VectorType);
    if (!vector) return NULL;
    vector->data = data;
    vector->length = length;
    vector->bit_width = bit_width;
    vector->set_count = -1;
    vector->owner = Py_XNewRef(owner);
    return vector;
}

Vector *allocate_vector(size_t length, int bit_width) {
    if (length > MAX_LENGTH) return (Vector *)PyErr_Format(PyExc_ValueError, "length %zu is too large", length);
    Vector *vector = create_view(NULL, NULL, length, bit_width);
    if (!vector) return NULL;
    size_t size = get_byte_count(length, bit_width) + PADDING;
    int size_class = vector->size_class = MAX(64 - __builtin_clzll(size - 1), MIN_SIZE_CLASS);
    if (free_lists[size_class]) {
        vector->data = free_lists[size_class];
        free_lists[size_class] = *(void **)vector->data;
        pooled_byte_count -= (size_t)1 << size_class;
    } else if (posix_memalign(&vector->data, 64, GET_CAPACITY(size, size_class))) {
        PyObject_Free(vector);
        return (Vector *)PyErr_NoMemory();
    }
    live_byte_count += size;
    peak_byte_count = MAX(peak_byte_count, live_byte_count);
    return vector;
}

static void free_vector(Vector *vector) {
    if (vector->owner) {
        Py_DECREF(vector->owner);
    } else {
        size_t capacity = (size_t)1 << vector->size_class;
        live_byte_count -= get_byte_count(vector->length, vector->bit_width) + PADDING;
        if (pooled_byte_count + capacity > MAX_POOLED_BYTE_COUNT) {
            free(vector->data);
        } else {
            *(void **)vector->data = free_lists[vector->size_class];
            free_lists[vector->size_class] = vector->data;
            pooled_byte_count += capacity;
        }
    }
    PyObject_Free(vector);
}

static int get_buffer(Vector *vector, Py_buffer *view, int flags) {
    size_t size = get_byte_count(vector->length, vector->bit_width);
    return PyBuffer_FillInfo(view, (PyObject *)vector, vector->data, size, 1, flags);
}

static PyBufferProcs buffer_procedures = {.bf_getbuffer = (getbufferproc)get_buffer};

static PyMemberDef members[] = {
    {"length", T_PYSSIZET, offsetof(Vector, length), READONLY, NULL},
    {"bit_width", T_INT, offsetof(Vector, bit_width), READONLY, NULL},
    {NULL, 0, 0, 0, NULL},
};

PyTypeObject VectorType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "riverbend.engine._kernels.Vector",
    .tp_basicsize = sizeof(Vector),
    .tp_dealloc = (destructor)free_vector,
    .tp_as_buffer = &buffer_procedures,
    .tp_members = members,
    .tp_flags = Py_TPFLAGS_DEFAULT,
};
