/* Kernels over spans of unsigned integers of BITS bits. typed_kernels.h includes this file. */

/* Bit 0 of starts is set. */
KERNEL void TYPED(broadcast)(void *output, const void *input, const u64 *starts, size_t length) {
    ptrdiff_t span = -1;
    for (size_t first = 0; first < length; first += 64) {
        T *result = (T *)output + first;
        u64 bits = starts[first / 64];
#ifdef AVX512
        FOR_EACH_REGISTER(lane) {
            u64 part = bits >> lane & ALL_LANES;
            __m512i values = LOAD((const T *)input + span + (part & 1));
            STORE(result + lane,
                  SIMD(permutexvar)(TYPED(widen_bytes)(count_prefixes(part & ~1ull)), values));
            span += POPCOUNT(part);
        }
#elif defined(AVX2)
        for (int index = 0; index < 64; index += 8, bits >>= 8) {
            TYPED(shuffle_eight)
            (result + index, (const T *)input + span + (bits & 1), &earlier_bit_counts, bits >> 1);
            span += POPCOUNT(bits & 255);
        }
#else
        for (int index = 0; index < 64; index++, bits >>= 1) {
            span += bits & 1;
            result[index] = ((const T *)input)[span];
        }
#endif
    }
}

#ifdef AVX512
KERNEL __m512i TYPED(apply)(__m512i a, u64 mask, __m512i b, int operation) {
    if (operation == SCAN_SUM) return SIMD(mask_add)(a, mask, a, b);
    if (operation == SCAN_MIN) return SIMD_UNSIGNED(mask_min)(a, mask, a, b);
    if (operation == SCAN_MAX) return SIMD_UNSIGNED(mask_max)(a, mask, a, b);
    return _mm512_or_si512(a, SIMD(maskz_mov)(mask, b));
}
#endif

/* total is the result so far of a span that starts before input. */
KERNEL __attribute__((always_inline)) void TYPED(scan_with)(T *output, const T *input,
                                                            const u64 *starts, size_t length,
                                                            int operation, T total) {
#ifdef AVX512
    const __m512i lanes = TYPED(widen_bytes)(BYTE_INDEXES);
    const u64 first_lanes = ~0ull / ALL_LANES;
    __m512i carry = SIMD(set1)(total);
    for (size_t first = 0; first < length; first += 64) {
        /* Bit i of masks[step] says that element i - 2**step is in the same span and register. */
        u64 masks[6], continues = ~starts[first / 64];
        masks[0] = continues & ~first_lanes;
        for (int step = 1; 1 << step < LANE_COUNT; step++)
            masks[step] = masks[step - 1] & masks[step - 1] << (1 << (step - 1));
        FOR_EACH_REGISTER(lane) {
            __m512i values = LOAD(input + first + lane);
            for (int step = 0; 1 << step < LANE_COUNT; step++) {
                __m512i earlier =
                    SIMD(permutexvar)(SIMD(sub)(lanes, SIMD(set1)(1 << step)), values);
                values = TYPED(apply)(values, masks[step] >> lane, earlier, operation);
            }
            u64 rest = continues >> lane;
            values = TYPED(apply)(values, rest & ~(rest + 1), carry, operation);
            carry = SIMD(permutexvar)(SIMD(set1)(LANE_COUNT - 1), values);
            STORE(output + first + lane, values);
        }
    }
#elif defined(AVX2) && BITS <= 32
    /* Bytes are widened to 16 bits. */
    const int is_wide = BITS == 32, lane_count = is_wide ? 4 : 8;
    const T complement = operation == SCAN_MIN ? (T)-1 : 0;
    const __m128i flipped = is_wide ? _mm_set1_epi32(complement) : _mm_set1_epi16(complement);
    __m128i carry = (is_wide ? _mm_set1_epi32(total) : _mm_set1_epi16(total)) ^ flipped;
    for (size_t first = 0; first < length; first += 64) {
#pragma GCC unroll 16
        for (int index = 0; index < 64; index += lane_count) {
            size_t bits = ((const u8 *)starts)[first / 8 + index / 8];
            const __m128i *shuffles = is_wide ? (void *)scan_shuffles_32[bits >> index % 8 & 15]
                                              : (void *)scan_shuffles_16[bits];
            const void *source = input + first + index;
            __m128i values = flipped ^ (BITS == 8 ? _mm_cvtepu8_epi16(_mm_loadl_epi64(source))
                                                  : _mm_loadu_si128(source));
            for (int step = 0; 1 << step < lane_count; step++)
                values = apply_operator(values, _mm_shuffle_epi8(values, shuffles[step]), operation,
                                        is_wide);
            carry = _mm_shuffle_epi8(carry, shuffles[3]);
            carry = apply_operator(values, carry, operation, is_wide);
            values = carry ^ flipped;
            if (BITS == 8)
                _mm_storel_epi64((void *)(output + first + index),
                                 _mm_shuffle_epi8(values, _mm_set1_epi64x(0x0e0c0a0806040200)));
            else
                _mm_storeu_si128((void *)(output + first + index), values);
        }
    }
#else
    for (size_t first = 0; first < length; first += 64) {
        u64 bits = starts[first / 64];
        for (size_t index = first; index < first + 64; index++, bits >>= 1) {
            T value = input[index], reset = -(T)(bits & 1);
            total = operation == SCAN_MIN ? total | reset : total & ~reset;
            if (operation == SCAN_SUM) total += value;
            if (operation == SCAN_MIN) total = MIN(total, value);
            if (operation == SCAN_MAX) total = MAX(total, value);
            if (operation == SCAN_OR) total |= value;
            output[index] = total;
        }
    }
#endif
}

KERNEL void TYPED(scan)(void *output, const void *input, const u64 *starts, size_t length,
                        int operation, u64 total) {
    if (operation == SCAN_SUM) TYPED(scan_with)(output, input, starts, length, SCAN_SUM, total);
    if (operation == SCAN_MIN) TYPED(scan_with)(output, input, starts, length, SCAN_MIN, total);
    if (operation == SCAN_MAX) TYPED(scan_with)(output, input, starts, length, SCAN_MAX, total);
    if (operation == SCAN_OR) TYPED(scan_with)(output, input, starts, length, SCAN_OR, total);
}

/* Writes the running sum of all elements, whatever their spans. */
KERNEL void TYPED(sum_prefixes)(T *output, const T *input, size_t length, T total) {
#if defined(AVX512)
    const __m512i lanes = TYPED(widen_bytes)(BYTE_INDEXES);
    __m512i carry = SIMD(set1)(total);
    for (size_t first = 0; first < length; first += LANE_COUNT) {
        __m512i values = LOAD(input + first);
        for (int step = 1; step < LANE_COUNT; step *= 2) {
            __m512i earlier = SIMD(permutexvar)(SIMD(sub)(lanes, SIMD(set1)(step)), values);
            values = SIMD(mask_add)(values, ALL_LANES << step & ALL_LANES, values, earlier);
        }
        STORE(output + first, SIMD(add)(values, carry));
        carry = SIMD(add)(carry, SIMD(permutexvar)(SIMD(set1)(LANE_COUNT - 1), values));
    }
#elif defined(AVX2) && (BITS == 16 || BITS == 32)
    const __m256i last_lanes = _mm256_set1_epi32(BITS == 16 ? 0x0f0e0f0e : 0x0f0e0d0c);
    __m256i carry = SIMD_256(set1)(total);
#pragma GCC unroll 4
    for (size_t first = 0; first < length; first += LANE_COUNT / 2) {
        __m256i values = LOAD_256(input + first);
        if (BITS == 16) values = SIMD_256(add)(values, _mm256_slli_si256(values, 2));
        values = SIMD_256(add)(values, _mm256_slli_si256(values, 4));
        values = SIMD_256(add)(values, _mm256_slli_si256(values, 8));
        __m256i sums = _mm256_shuffle_epi8(values, last_lanes);
        values = SIMD_256(add)(values, _mm256_permute2x128_si256(sums, sums, 0x08));
        STORE_256(output + first, SIMD_256(add)(values, carry));
        carry = SIMD_256(add)(carry, SIMD_256(add)(sums, _mm256_permute2x128_si256(sums, sums, 1)));
    }
#else
#pragma GCC unroll 8
    for (size_t index = 0; index < length; index++) output[index] = total += input[index];
#endif
}

/* Copies the values at the ends of spans, and returns how many. */
KERNEL size_t TYPED(copy_ends)(T *output, const T *values, const u64 *ends, size_t length) {
    T *next = output;
#pragma GCC unroll 2
    for (size_t piece = 0; piece < PIECE_COUNT(length); piece++)
        next = TYPED(compress_piece)(next, values + piece * PIECE_LENGTH,
                                     ((const TYPED(Piece) *)ends)[piece]);
    return next - output;
}

KERNEL size_t TYPED(reduce)(void *output, const void *input, const u64 *starts, const u64 *ends,
                            size_t length, int operation, u64 *total) {
    _Alignas(64) T running[TILE_LENGTH + 1], sums[1 + TILE_LENGTH + 64];
    if (!WORD_COUNT(length)) __builtin_unreachable();
    if (operation != SCAN_SUM) {
        TYPED(scan)(running, input, starts, length, operation, *total);
        *total = running[length - 1];
        return TYPED(copy_ends)(output, running, ends, length);
    }
    /* A span's sum is the difference of the running sums at its end and at the end before. */
    TYPED(sum_prefixes)(running, input, length, *total);
    size_t count = TYPED(copy_ends)(sums + 1, running, ends, length);
    sums[0] = 0;
    for (size_t index = 0; index < count; index++)
        ((T *)output)[index] = sums[index + 1] - sums[index];
    *total = (T)(running[length - 1] - sums[count]);
    return count;
}
