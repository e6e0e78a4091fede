/* The kernels for any little-endian processor. */
#define KERNEL static inline
#define KERNELS portable_kernels
#define NAME "portable"
#define MAX_PASS_COUNT 16
#define MAX_TRANSLATED_BYTES 0
#include "bitmap_kernels.h"
