/* Operations on a tile of doubles, in which NULL is NaN. bitmap_kernels.h includes this file. */

typedef double Doubles __attribute__((vector_size(REGISTER_BYTES), aligned(1)));

#define DOUBLE_SIGN (1ull << 63)
/* Adding this double to an integer of a magnitude below 2**51 adds that integer to its bits. */
#define INTEGER_BIAS 0x1.8p52
#define INTEGER_BIAS_BITS 0x4338000000000000ull
#define FOR_EACH_DOUBLE(index) for (size_t index = 0; index < length; index++)
#define FOR_EACH_DOUBLE_REGISTER(index)                                                            \
    _Pragma("GCC unroll 4") for (size_t index = 0; index < length / (REGISTER_BYTES / 8); index++)

#ifdef AVX512
#define ROUND_LANES(values, function, mode) _mm512_roundscale_pd(values, mode | _MM_FROUND_NO_EXC)
#define ROOT_LANES(values) _mm512_sqrt_pd(values)
#elif defined(AVX2)
#define ROUND_LANES(values, function, mode) _mm256_round_pd(values, mode | _MM_FROUND_NO_EXC)
#define ROOT_LANES(values) _mm256_sqrt_pd(values)
#else
#define ROUND_LANES(lanes, function, mode) ((Doubles){function((lanes)[0]), function((lanes)[1])})
#define ROOT_LANES(values) ROUND_LANES(values, sqrt, 0)
#endif

/* Replaces infinities by NaN. The result is the same if the compiler fuses these operations. */
KERNEL Doubles keep_finite(Doubles values) { return values + values * 0.0; }

KERNEL void decode_integers(double *restrict output, const u64 *codes, size_t length, u64 base,
                            u64 null_code) {
    Words excess = {0};
    FOR_EACH_DOUBLE_REGISTER(index) {
        Words lanes = ((const Words *)codes)[index], is_null = lanes == null_code;
        Words biased = lanes + (base + INTEGER_BIAS_BITS);
        excess |= (biased ^ INTEGER_BIAS_BITS) & ~is_null;
        ((Words *)output)[index] = (Words)((Doubles)biased - INTEGER_BIAS) | is_null;
    }
    if (has_set_bit(excess >> 52))
        FOR_EACH_DOUBLE(index) {
            double value = (int64_t)(codes[index] + base);
            output[index] = codes[index] == null_code ? NAN : value;
        }
}

/* Rounds halves to even. */
KERNEL void encode_integers(u64 *restrict output, const double *values, size_t length) {
    Words excess = {0};
    FOR_EACH_DOUBLE_REGISTER(index) {
        Doubles lanes = ((const Doubles *)values)[index];
        Words is_null = lanes != lanes, biased = (Words)(lanes + INTEGER_BIAS);
        excess |= (biased ^ INTEGER_BIAS_BITS) & ~is_null;
        ((Words *)output)[index] = (biased + (INT64_MAX - INTEGER_BIAS_BITS)) | is_null;
    }
    if (has_set_bit(excess >> 52))
        FOR_EACH_DOUBLE(index) {
            double whole = rint(values[index]);
            output[index] = fabs(whole) < 0x1p63 ? (u64)(int64_t)whole + INT64_MAX : UINT64_MAX;
        }
}

/* The operator round_product of model/expressions.py. fma gives the error of the product. */
KERNEL double round_product(double a, double b) {
    double product = a * b, whole = trunc(product);
    int is_half = fabs(product) == fabs(whole) + 0.5 && b > 1 && b <= 1e22;
    return is_half && fma(a, b, -product) * product < 0 ? whole : round(product);
}

KERNEL double call_math_function(int opcode, double a, double b, double c) {
    switch (opcode) {
    case DOUBLE_LOG:
        return log(a);
    case DOUBLE_LOG2:
        return log2(a);
    case DOUBLE_LOG10:
        return log10(a);
    case DOUBLE_EXP:
        return exp(a);
    case DOUBLE_POW:
        return isunordered(a, b) ? NAN : pow(a, b);
    case DOUBLE_ROUND_PRODUCT:
        return round_product(a, b);
    default:
        return fma(a, b, c);
    }
}

/* length is a multiple of 64. A comparison gives all ones where it holds, and otherwise zero. */
KERNEL void apply_doubles(double *restrict output, int opcode, const double *first,
                          const double *second, const double *third, size_t length) {
#define CASE(name, expression)                                                                     \
    case DOUBLE_##name:                                                                            \
        FOR_EACH_DOUBLE_REGISTER(index) {                                                          \
            __attribute__((unused)) Doubles a = ((const Doubles *)first)[index],                   \
                                            b = ((const Doubles *)second)[index],                  \
                                            c = ((const Doubles *)third)[index];                   \
            ((Doubles *)output)[index] = (Doubles)(expression);                                    \
        }                                                                                          \
        return
#define IS_NEGATIVE(values) ((Words)((SignedWords)(values) < 0))
    switch (opcode) {
        CASE(DECODE, (Words)a ^ (~IS_NEGATIVE(a) | DOUBLE_SIGN));
        CASE(ENCODE, ((Words)(a + 0.0) ^ (IS_NEGATIVE(a + 0.0) | DOUBLE_SIGN)) | (a != a));
        CASE(ADD, keep_finite(a + b));
        CASE(SUBTRACT, keep_finite(a - b));
        CASE(MULTIPLY, keep_finite(a * b));
        CASE(DIVIDE, keep_finite(a / b));
        CASE(ABS, (Words)a & ~DOUBLE_SIGN);
        CASE(FLOOR, ROUND_LANES(a, floor, _MM_FROUND_TO_NEG_INF));
        CASE(CEIL, ROUND_LANES(a, ceil, _MM_FROUND_TO_POS_INF));
        /* Adding the double just below one half is exact enough to decide every case. */
        CASE(ROUND, ROUND_LANES(a + (Doubles)(((Words)a & DOUBLE_SIGN) | 0x3fdfffffffffffff), trunc,
                                _MM_FROUND_TO_ZERO));
        CASE(SQRT, ROOT_LANES(a));
        CASE(EQUAL, a == b);
        CASE(NOT_EQUAL, (a < b) | (a > b));
        CASE(LESS, a < b);
        CASE(LESS_EQUAL, a <= b);
        CASE(SELECT, ((Words)a & (Words)b) | (~(Words)a & (Words)c));
    }
#undef CASE
    FOR_EACH_DOUBLE(index)
        output[index] = call_math_function(opcode, first[index], second[index], third[index]);
    FOR_EACH_DOUBLE_REGISTER(index)
        ((Doubles *)output)[index] = keep_finite(((Doubles *)output)[index]);
}
