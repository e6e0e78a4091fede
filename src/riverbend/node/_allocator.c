/* An allocator for Python's small objects that can return single pages to the operating system.
 *
 * CPython's own returns only arenas of 1 MiB in which no object is left. After a burst nearly each
 * holds a few, such as entries of free lists, so a process kept its peak. See journal/footprint.md.
 *
 * This one wraps it. A slab is 4 KiB of blocks of one size, within one reserved address range.
 * Larger sizes, earlier pointers and whatever exceeds the range stay with the wrapped allocator.
 * Python calls both wrapped domains with the GIL held.
 */
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

enum {
    ALIGNMENT = 16,
    MAX_BLOCK_BYTES = 512,
    SLAB_BYTES = 4096,
    MAX_SLAB_COUNT = 65536,
    STEP_SLAB_COUNT = 256,
};

typedef struct Slab {
    /* Each free block starts with the address of the next. NULL if the slab is full. */
    void *free_block;
    /* In partial_slabs, or with next alone in empty_slabs. */
    struct Slab *next, *previous;
    uint16_t block_bytes, used_count;
    /* The blocks from this offset on have never been in the free list. */
    uint16_t untouched_offset;
    bool is_resident;
} Slab;

static char *range;
static size_t range_bytes, slab_count;
/* Apart from the blocks, so that an empty slab's page holds nothing. */
static Slab slabs[MAX_SLAB_COUNT];
/* By block_bytes / ALIGNMENT: the slabs with both used and free blocks. */
static Slab *partial_slabs[MAX_BLOCK_BYTES / ALIGNMENT + 1];
static Slab *empty_slabs;

static inline char *get_address(const Slab *slab) { return range + (slab - slabs) * SLAB_BYTES; }

static inline Slab *find_slab(const void *block) {
    size_t offset = (uintptr_t)block - (uintptr_t)range;
    return offset < range_bytes ? &slabs[offset / SLAB_BYTES] : NULL;
}

static inline void link_slab(Slab *slab) {
    Slab **head = &partial_slabs[slab->block_bytes / ALIGNMENT];
    slab->previous = NULL;
    slab->next = *head;
    if (*head) (*head)->previous = slab;
    *head = slab;
}

static inline void unlink_slab(Slab *slab) {
    if (slab->next) slab->next->previous = slab->previous;
    if (slab->previous) slab->previous->next = slab->next;
    else partial_slabs[slab->block_bytes / ALIGNMENT] = slab->next;
}

/* The range becomes writable in steps, so that the engine's RLIMIT_DATA counts its use. */
static Slab *add_slab(void) {
    if (slab_count == MAX_SLAB_COUNT) return NULL;
    Slab *slab = &slabs[slab_count];
    if (slab_count % STEP_SLAB_COUNT == 0 &&
        mprotect(get_address(slab), STEP_SLAB_COUNT * SLAB_BYTES, PROT_READ | PROT_WRITE) != 0) {
        return NULL;
    }
    slab_count++;
    return slab;
}

/* Return NULL if no slab is available. */
static Slab *start_slab(size_t block_bytes) {
    Slab *slab = empty_slabs;
    if (slab) empty_slabs = slab->next;
    else if (!(slab = add_slab())) return NULL;
    slab->free_block = get_address(slab);
    *(void **)slab->free_block = NULL;
    slab->block_bytes = slab->untouched_offset = (uint16_t)block_bytes;
    slab->is_resident = true;
    link_slab(slab);
    return slab;
}

/* Return NULL for a byte_count that is left to the wrapped allocator. */
static inline void *allocate_block(size_t byte_count) {
    if (byte_count - 1 >= MAX_BLOCK_BYTES) return NULL;
    size_t size_class = (byte_count + ALIGNMENT - 1) / ALIGNMENT;
    Slab *slab = partial_slabs[size_class];
    if (!slab && !(slab = start_slab(size_class * ALIGNMENT))) return NULL;
    void *block = slab->free_block;
    slab->used_count++;
    if ((slab->free_block = *(void **)block)) return block;
    if (slab->untouched_offset + slab->block_bytes <= SLAB_BYTES) {
        slab->free_block = get_address(slab) + slab->untouched_offset;
        *(void **)slab->free_block = NULL;
        slab->untouched_offset += slab->block_bytes;
    } else {
        unlink_slab(slab);
    }
    return block;
}

static inline void free_block(Slab *slab, void *block) {
    if (!slab->free_block) link_slab(slab);
    *(void **)block = slab->free_block;
    slab->free_block = block;
    if (--slab->used_count == 0) {
        unlink_slab(slab);
        slab->next = empty_slabs;
        empty_slabs = slab;
    }
}

static void *handle_malloc(void *context, size_t byte_count) {
    PyMemAllocatorEx *wrapped = context;
    void *block = allocate_block(byte_count);
    return block ? block : wrapped->malloc(wrapped->ctx, byte_count);
}

/* Python has checked that the product does not overflow. */
static void *handle_calloc(void *context, size_t item_count, size_t item_bytes) {
    PyMemAllocatorEx *wrapped = context;
    void *block = allocate_block(item_count * item_bytes);
    if (block) return memset(block, 0, item_count * item_bytes);
    return wrapped->calloc(wrapped->ctx, item_count, item_bytes);
}

static void *handle_realloc(void *context, void *block, size_t byte_count) {
    PyMemAllocatorEx *wrapped = context;
    if (!block) return handle_malloc(context, byte_count);
    Slab *slab = find_slab(block);
    if (!slab) return wrapped->realloc(wrapped->ctx, block, byte_count);
    size_t block_bytes = slab->block_bytes;
    if (byte_count <= block_bytes && 4 * byte_count > 3 * block_bytes) return block;
    void *new_block = handle_malloc(context, byte_count);
    if (new_block) {
        memcpy(new_block, block, byte_count < block_bytes ? byte_count : block_bytes);
        free_block(slab, block);
    }
    return new_block;
}

static void handle_free(void *context, void *block) {
    PyMemAllocatorEx *wrapped = context;
    Slab *slab = find_slab(block);
    if (slab) free_block(slab, block);
    else wrapped->free(wrapped->ctx, block);
}

static void wrap_allocator(PyMemAllocatorDomain domain, PyMemAllocatorEx *wrapped) {
    PyMemAllocatorEx wrapper = {wrapped, handle_malloc, handle_calloc, handle_realloc, handle_free};
    PyMem_GetAllocator(domain, wrapped);
    PyMem_SetAllocator(domain, &wrapper);
}

static PyObject *install_allocator(PyObject *module, PyObject *unused) {
#ifndef Py_GIL_DISABLED
    static PyMemAllocatorEx wrapped_object_allocator, wrapped_buffer_allocator;
    if (range) Py_RETURN_NONE;
    size_t byte_count = (size_t)MAX_SLAB_COUNT * SLAB_BYTES;
    void *address = mmap(NULL, byte_count, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    /* Under a tight RLIMIT_AS, the process merely keeps its peak. */
    if (address == MAP_FAILED) Py_RETURN_NONE;
#ifdef MADV_NOHUGEPAGE
    madvise(address, byte_count, MADV_NOHUGEPAGE);
#endif
    range = address;
    range_bytes = byte_count;
    wrap_allocator(PYMEM_DOMAIN_OBJ, &wrapped_object_allocator);
    wrap_allocator(PYMEM_DOMAIN_MEM, &wrapped_buffer_allocator);
#endif
    Py_RETURN_NONE;
}

/* Release the whole pages within the empty slabs from index start to before end. */
static void release_slabs(size_t start, size_t end) {
    size_t page_mask = (size_t)sysconf(_SC_PAGESIZE) - 1;
    size_t start_offset = (start * SLAB_BYTES + page_mask) & ~page_mask;
    size_t end_offset = end * SLAB_BYTES & ~page_mask;
    if (start_offset < end_offset) {
        madvise(range + start_offset, end_offset - start_offset, MADV_DONTNEED);
    }
}

static PyObject *release_empty_slabs(PyObject *module, PyObject *unused) {
    for (size_t start = 0, end; start < slab_count; start = end + 1) {
        bool is_any_resident = false;
        for (end = start; end < slab_count && slabs[end].used_count == 0; end++) {
            is_any_resident |= slabs[end].is_resident;
            slabs[end].is_resident = false;
        }
        if (is_any_resident) release_slabs(start, end);
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"install_allocator", install_allocator, METH_NOARGS, NULL},
    {"release_empty_slabs", release_empty_slabs, METH_NOARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_allocator", NULL, -1, methods};

PyMODINIT_FUNC PyInit__allocator(void) { return PyModule_Create(&definition); }
