/* Kernels over runs of unsigned integers of BITS bits. typed_kernels.h includes this file. */

/* Bit 0 of starts is set. */
KERNEL void TYPED(broadcast)(void *output, const void *input, const u64 *starts, size_t length) {
    ptrdiff_t run = -1;
    for (size_t first = 0; first < length; first += 64) {
        T *result = (T *)output + first;
        u64 bits = starts[first / 64];
#ifdef AVX512
        FOR_EACH_REGISTER(lane) {
            u64 part = bits >> lane & ALL_LANES;
            __m512i values = LOAD((const T *)input + run + (part & 1));
            STORE(result + lane,
                  SIMD(permutexvar)(TYPED(widen_bytes)(count_prefixes(part & ~1ull)), values));
            run += POPCOUNT(part);
        }
#else
        for (int index = 0; index < 64; index++, bits >>= 1) {
            run += bits & 1;
            result[index] = ((const T *)input)[run];
        }
#endif
    }
}

#ifdef AVX512
KERNEL __m512i TYPED(apply)(__m512i a, u64 mask, __m512i b, int operator) {
    if (operator== SCAN_SUM) return SIMD(mask_add)(a, mask, a, b);
    if (operator== SCAN_MIN) return SIMD_UNSIGNED(mask_min)(a, mask, a, b);
    if (operator== SCAN_MAX) return SIMD_UNSIGNED(mask_max)(a, mask, a, b);
    return _mm512_or_si512(a, SIMD(maskz_mov)(mask, b));
}
#endif

KERNEL __attribute__((always_inline)) void
TYPED(scan_with)(T *output, const T *input, const u64 *starts, size_t length, int operator) {
#ifdef AVX512
    const __m512i lanes = TYPED(widen_bytes)(BYTE_INDEXES);
    const u64 first_lanes = ~0ull / ALL_LANES;
    __m512i carry = _mm512_setzero_si512();
    for (size_t first = 0; first < length; first += 64) {
        /* Bit i of masks[step] says that element i - 2**step is in the same run and register. */
        u64 masks[6], continues = ~starts[first / 64];
        masks[0] = continues & ~first_lanes;
        for (int step = 1; 1 << step < LANE_COUNT; step++)
            masks[step] = masks[step - 1] & masks[step - 1] << (1 << (step - 1));
        FOR_EACH_REGISTER(lane) {
            __m512i values = LOAD(input + first + lane);
            for (int step = 0; 1 << step < LANE_COUNT; step++) {
                __m512i earlier =
                    SIMD(permutexvar)(SIMD(sub)(lanes, SIMD(set1)(1 << step)), values);
                values = TYPED(apply)(values, masks[step] >> lane, earlier, operator);
            }
            u64 rest = continues >> lane;
            values = TYPED(apply)(values, rest & ~(rest + 1), carry, operator);
            carry = SIMD(permutexvar)(SIMD(set1)(LANE_COUNT - 1), values);
            STORE(output + first + lane, values);
        }
    }
#else
    T total = 0;
    for (size_t first = 0; first < length; first += 64) {
        u64 bits = starts[first / 64];
        for (size_t index = first; index < first + 64; index++, bits >>= 1) {
            T value = input[index], reset = -(T)(bits & 1);
            total = operator== SCAN_MIN ? total | reset : total & ~reset;
            if (operator== SCAN_SUM) total += value;
            if (operator== SCAN_MIN) total = MIN(total, value);
            if (operator== SCAN_MAX) total = MAX(total, value);
            if (operator== SCAN_OR) total |= value;
            output[index] = total;
        }
    }
#endif
}

KERNEL void TYPED(scan)(void *output, const void *input, const u64 *starts, size_t length,
                        int operator) {
    if (operator== SCAN_SUM) TYPED(scan_with)(output, input, starts, length, SCAN_SUM);
    if (operator== SCAN_MIN) TYPED(scan_with)(output, input, starts, length, SCAN_MIN);
    if (operator== SCAN_MAX) TYPED(scan_with)(output, input, starts, length, SCAN_MAX);
    if (operator== SCAN_OR) TYPED(scan_with)(output, input, starts, length, SCAN_OR);
}

KERNEL void TYPED(search)(u32 *output, const void *key_array, u32 key_count, const void *targets,
                          const u32 *lows, const u32 *highs, size_t length) {
    const T *keys = key_array;
    for (size_t index = 0; index < length; index++) {
        u32 high = MIN(highs[index], key_count), low = MIN(lows[index], high), count = high - low;
        T target = ((const T *)targets)[index];
#ifdef AVX512
        for (; count > LANE_COUNT; count -= count / 2)
            low += keys[low + count / 2 - 1] < target ? count / 2 : 0;
        u64 less = SIMD_COMPARE(cmplt)(LOAD(keys + low), SIMD(set1)(target));
        output[index] = low + POPCOUNT(_bzhi_u64(less, count));
#else
        for (; count > 1; count -= count / 2)
            low += keys[low + count / 2 - 1] < target ? count / 2 : 0;
        output[index] = low + (count & (keys[low] < target));
#endif
    }
}

/* Sorts at most SHORT_RUN_LENGTH keys by counting, for each, the keys that precede it. */
KERNEL void TYPED(sort_short)(u32 *output, const T *keys, size_t first, size_t end) {
    for (size_t index = first; index < end; index++) {
        size_t rank = first;
#ifdef AVX512
        __m512i key = SIMD(set1)(keys[index]);
        size_t own = index - (index - first) % LANE_COUNT, lane = first;
        for (; lane < own; lane += LANE_COUNT)
            rank += POPCOUNT(SIMD_COMPARE(cmple)(LOAD(keys + lane), key));
        u64 less = SIMD_COMPARE(cmplt)(LOAD(keys + own), key) |
                   _bzhi_u64(SIMD_COMPARE(cmpeq)(LOAD(keys + own), key), index - own);
        for (lane = own; lane + LANE_COUNT < end;
             less = SIMD_COMPARE(cmplt)(LOAD(keys + lane), key)) {
            rank += POPCOUNT(less);
            lane += LANE_COUNT;
        }
        rank += POPCOUNT(_bzhi_u64(less, end - lane));
#else
        for (size_t other = first; other < end; other++)
            rank += (keys[other] < keys[index]) | ((keys[other] == keys[index]) & (other < index));
#endif
        output[rank] = index;
    }
}

KERNEL void TYPED(sort)(u32 *output, u32 *scratch, const void *key_array, const u64 *starts,
                        size_t length) {
    const T *keys = key_array;
    for (size_t first = 0, end; first < length; first = end) {
        end = find_run_end(starts, first, length);
        for (size_t low = first; low < end; low += SHORT_RUN_LENGTH)
            TYPED(sort_short)(output, keys, low, MIN(low + SHORT_RUN_LENGTH, end));
        for (size_t width = SHORT_RUN_LENGTH; width < end - first; width *= 2) {
            memcpy(scratch + first, output + first, (end - first) * sizeof(u32));
            for (size_t low = first; low + width < end; low += 2 * width) {
                size_t middle = low + width, high = MIN(middle + width, end);
                size_t left = low, right = middle, next = low;
                while (left < middle && right < high) {
                    int is_right = keys[scratch[right]] < keys[scratch[left]];
                    output[next++] = scratch[is_right ? right : left];
                    right += is_right;
                    left += !is_right;
                }
                memcpy(output + next, scratch + left, (middle - left) * sizeof(u32));
            }
        }
    }
}
