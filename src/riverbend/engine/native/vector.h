/* Vector: an immutable array of bits or unsigned integers, followed by PADDING bytes. */
#ifndef RIVERBEND_VECTOR_H
#define RIVERBEND_VECTOR_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernels.h"

#define MAX_LENGTH 0x7fffffff

typedef struct {
    PyObject_HEAD
    void *data;
    size_t length;
    int bit_width;
    /* The number of set bits, or -1 until it is first needed. */
    Py_ssize_t set_count;
    /* The object that owns data, or NULL if data lies in allocation. */
    PyObject *owner;
    void *allocation;
} Vector;

extern PyTypeObject VectorType;
/* The bytes of all live vectors that own their data, and their maximum since it was last reset. */
extern size_t live_byte_count, peak_byte_count;

static inline size_t get_byte_count(size_t length, int bit_width) {
    return bit_width == 1 ? WORD_COUNT(length) * 8 : length * (bit_width / 8);
}

void configure_allocator(void);
/* Returns a vector with undefined content. */
Vector *allocate_vector(size_t length, int bit_width);
Vector *create_view(PyObject *owner, void *data, size_t length, int bit_width);

#endif
