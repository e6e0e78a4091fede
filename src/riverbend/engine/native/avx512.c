/* The kernels for x86-64 with AVX-512 as on Ice Lake, Zen 4 and later. */
#include "kernels.h"
#ifdef HAS_X86_KERNELS
#define AVX2 1
#define AVX512 1
#define KERNEL                                                                                     \
    static inline __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,"           \
                                        "avx512vbmi2,avx512vpopcntdq,bmi,bmi2,popcnt")))
#define KERNELS avx512_kernels
#define NAME "avx512"
#define MAX_PASS_COUNT 256
#define MAX_TRANSLATED_BYTES 5120
#include "bitmap_kernels.h"
#endif
