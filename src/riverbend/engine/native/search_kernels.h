/* Kernels over sorted unsigned integers of BITS bits. typed_kernels.h includes this file. */

/* Returns how many of the PROBE_LENGTH keys precede the first that is at least target. */
KERNEL u32 TYPED(probe_keys)(const T *keys, T target) {
#ifdef AVX512
    return _tzcnt_u64(SIMD_COMPARE(cmple)(SIMD(set1)(target), LOAD(keys)));
#elif defined(AVX2)
    TYPED(Lanes) is_found = *(const TYPED(Lanes) *)keys >= target;
    return _tzcnt_u32(_mm256_movemask_epi8((__m256i)is_found)) / sizeof(T);
#else
    return *keys < target;
#endif
}

/* A batch of binary searches advances in lockstep, until one register holds each range. */
KERNEL void TYPED(search)(u32 *output, const void *key_array, u32 key_count,
                          const void *target_array, const u32 *lows, const u32 *highs,
                          size_t length) {
    const T *keys = key_array;
    for (size_t first = 0; first < length; first += SEARCH_BATCH_LENGTH) {
        const T *targets = (const T *)target_array + first;
        u32 begins[SEARCH_BATCH_LENGTH], counts[SEARCH_BATCH_LENGTH], max_count = 0;
        u32 found[SEARCH_BATCH_LENGTH];
        T middle_keys[SEARCH_BATCH_LENGTH];
        FOR_EACH_SEARCH(index) {
            u32 high = MIN(highs[first + index], key_count);
            begins[index] = MIN(lows[first + index], high);
            counts[index] = high - begins[index];
            max_count = MAX(max_count, counts[index]);
        }
        for (; max_count > PROBE_LENGTH; max_count -= max_count / 2) {
            FOR_EACH_SEARCH(index) found[index] = begins[index] + counts[index] / 2;
#pragma GCC unroll 16
            for (int index = 0; index < SEARCH_BATCH_LENGTH; index++)
                ((volatile T *)middle_keys)[index] = keys[((volatile u32 *)found)[index]];
            FOR_EACH_SEARCH(index) {
                begins[index] += counts[index] / 2 & -(middle_keys[index] < targets[index]);
                counts[index] -= counts[index] / 2;
            }
        }
#pragma GCC unroll 16
        for (int index = 0; index < SEARCH_BATCH_LENGTH; index++)
            ((volatile u32 *)found)[index] =
                TYPED(probe_keys)(keys + ((volatile u32 *)begins)[index], targets[index]);
        FOR_EACH_SEARCH(index)
            output[first + index] = begins[index] + MIN(found[index], counts[index]);
    }
}
