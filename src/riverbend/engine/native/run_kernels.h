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
#elif defined(AVX2)
        for (int index = 0; index < 64; index += 8, bits >>= 8) {
            TYPED(shuffle_eight)
            (result + index, (const T *)input + run + (bits & 1), &earlier_bit_counts, bits >> 1);
            run += POPCOUNT(bits & 255);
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

/* total is the result so far of a run that starts before input. */
KERNEL __attribute__((always_inline)) void TYPED(scan_with)(T *output, const T *input,
                                                            const u64 *starts, size_t length,
                                                            int operator, T total) {
#ifdef AVX512
    const __m512i lanes = TYPED(widen_bytes)(BYTE_INDEXES);
    const u64 first_lanes = ~0ull / ALL_LANES;
    __m512i carry = SIMD(set1)(total);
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
#elif defined(AVX2) && BITS <= 32
    const __m256i lanes = _mm256_set_epi32(7, 6, 5, 4, 3, 2, 1, 0);
    __m256i carry = _mm256_set1_epi32(total);
    for (size_t first = 0; first < length; first += 64) {
        u32 wide[64];
        for (int index = 0; index < 64; index++) wide[index] = input[first + index];
        for (int index = 0; index < 64; index += 8) {
            __m256i positions =
                widen_eight_bytes(run_positions[((u8 *)starts)[(first + index) / 8]]);
            __m256i values = LOAD_256(wide + index), reach = _mm256_min_epi32(positions, lanes);
            for (int step = 1; step < 8; step *= 2) {
                __m256i sources = _mm256_sub_epi32(lanes, _mm256_set1_epi32(step));
                values =
                    apply_operator(values, _mm256_cmpgt_epi32(reach, _mm256_set1_epi32(step - 1)),
                                   _mm256_permutevar8x32_epi32(values, sources), operator);
            }
            values = apply_operator(values, _mm256_cmpgt_epi32(positions, lanes), carry, operator);
            carry = _mm256_permutevar8x32_epi32(values, _mm256_set1_epi32(7));
            STORE_256(wide + index, values);
        }
        for (int index = 0; index < 64; index++) output[first + index] = wide[index];
    }
#else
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
                        int operator, u64 total) {
    if (operator== SCAN_SUM) TYPED(scan_with)(output, input, starts, length, SCAN_SUM, total);
    if (operator== SCAN_MIN) TYPED(scan_with)(output, input, starts, length, SCAN_MIN, total);
    if (operator== SCAN_MAX) TYPED(scan_with)(output, input, starts, length, SCAN_MAX, total);
    if (operator== SCAN_OR) TYPED(scan_with)(output, input, starts, length, SCAN_OR, total);
}

KERNEL void *TYPED(reduce)(void *output, const void *input, const u64 *starts, const u64 *ends,
                           size_t length, int operator, u64 * total) {
    _Alignas(64) T running[TILE_LENGTH + 1];
    TYPED(scan)(running, input, starts, length, operator, * total);
    *total = running[length - 1];
    for (size_t piece = 0; piece < PIECE_COUNT(length); piece++)
        output = TYPED(compress_piece)(output, running + piece * PIECE_LENGTH,
                                       ((const TYPED(Piece) *)ends)[piece]);
    return output;
}

#ifdef AVX2
/* Both compare the LANE_COUNT elements from keys on with key. */
KERNEL u64 TYPED(match_at_most)(const T *keys, T key) {
    return TYPED(match_piece)(keys, NULL, 0, 0, key);
}

KERNEL u64 TYPED(match_less)(const T *keys, T key) {
#ifdef AVX512
    return SIMD_COMPARE(cmplt)(LOAD(keys), SIMD(set1)(key));
#else
    return key ? TYPED(match_at_most)(keys, key - 1) : 0;
#endif
}
#endif

KERNEL void TYPED(search)(u32 *output, const void *key_array, u32 key_count, const void *targets,
                          const u32 *lows, const u32 *highs, size_t length) {
    const T *keys = key_array;
    for (size_t index = 0; index < length; index++) {
        u32 high = MIN(highs[index], key_count), low = MIN(lows[index], high), count = high - low;
        T target = ((const T *)targets)[index];
#ifdef AVX2
        for (; count > MIN(2 * LANE_COUNT, 64); count -= count / 2)
            low += keys[low + count / 2 - 1] < target ? count / 2 : 0;
        u64 less = TYPED(match_less)(keys + low, target);
        if (LANE_COUNT < 64)
            less |= TYPED(match_less)(keys + low + LANE_COUNT, target) << LANE_COUNT % 64;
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
#ifdef AVX2
        T key = keys[index];
        size_t own = index - (index - first) % LANE_COUNT, lane = first;
        for (; lane < own; lane += LANE_COUNT)
            rank += POPCOUNT(TYPED(match_at_most)(keys + lane, key));
        u64 less = TYPED(match_less)(keys + own, key) |
                   _bzhi_u64(TYPED(match_at_most)(keys + own, key), index - own);
        for (lane = own; lane + LANE_COUNT < end; less = TYPED(match_less)(keys + lane, key)) {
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
