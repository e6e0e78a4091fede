/* The kernels for x86-64 with AVX2 and BMI2. */
#include "kernels.h"
#ifdef HAS_X86_KERNELS
#define AVX2 1
#define KERNEL static inline __attribute__((target("avx2,bmi,bmi2,popcnt")))
#define KERNELS avx2_kernels
#define NAME "avx2"
#define MAX_PASS_COUNT 96
#define MAX_TRANSLATED_BYTES 256
#include "bitmap_kernels.h"
#endif
