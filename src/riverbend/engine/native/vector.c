/* The Vector type and its memory. The GIL guards the counters. */
#include "vector.h"

#include <stdlib.h>
#include <structmember.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

#define ALIGNMENT 64

size_t live_byte_count, peak_byte_count;

/* By default glibc unmaps large blocks when they are freed, so each block of rows would fault its
 * vectors and NumPy's arrays in again. */
void configure_allocator(void) {
#ifdef __GLIBC__
    mallopt(M_MMAP_THRESHOLD, 16 << 20);
    mallopt(M_TRIM_THRESHOLD, 32 << 20);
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
    if (length > MAX_LENGTH)
        return (Vector *)PyErr_Format(PyExc_ValueError, "length %zu is too large", length);
    Vector *vector = create_view(NULL, NULL, length, bit_width);
    if (!vector) return NULL;
    size_t size = get_byte_count(length, bit_width) + PADDING;
    /* posix_memalign leaves small fragments between the vectors, which keeps them from merging. */
    vector->allocation = malloc(size + ALIGNMENT - 1);
    if (!vector->allocation) {
        PyObject_Free(vector);
        return (Vector *)PyErr_NoMemory();
    }
    vector->data =
        (void *)(((uintptr_t)vector->allocation + ALIGNMENT - 1) & -(uintptr_t)ALIGNMENT);
    live_byte_count += size;
    peak_byte_count = MAX(peak_byte_count, live_byte_count);
    return vector;
}

static void free_vector(Vector *vector) {
    if (vector->owner) {
        Py_DECREF(vector->owner);
    } else {
        live_byte_count -= get_byte_count(vector->length, vector->bit_width) + PADDING;
        free(vector->allocation);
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
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "riverbend.engine._kernels.Vector",
    .tp_basicsize = sizeof(Vector),
    .tp_dealloc = (destructor)free_vector,
    .tp_as_buffer = &buffer_procedures,
    .tp_members = members,
    .tp_flags = Py_TPFLAGS_DEFAULT,
};
