/* The function of module.c that executes a program on doubles, one tile at a time. */

#define DOUBLE_TILE_LENGTH 256

typedef struct {
    u64 opcode, a, b, c;
} Instruction;

/* Returns whether each instruction reads only earlier results, and inputs that exist. */
static int is_valid_program(const Instruction *program, size_t instruction_count,
                            size_t input_count) {
    for (size_t index = 0; index < instruction_count; index++) {
        Instruction item = program[index];
        if (item.opcode >= DOUBLE_OPCODE_COUNT) return 0;
        if (item.opcode <= DOUBLE_LOAD_INTEGER && item.a >= input_count) return 0;
        if (item.opcode > DOUBLE_CONSTANT && MAX(MAX(item.a, item.b), item.c) >= index) return 0;
    }
    return 1;
}

/* Executes the program on the elements from first up to first + size, with one tile of `slots`
 * for each instruction. */
static void execute_tile(double (*slots)[DOUBLE_TILE_LENGTH], const Instruction *program,
                         size_t instruction_count, Vector *const *inputs, size_t first,
                         size_t size) {
    size_t padded_size = WORD_COUNT(size) * 64;
    for (size_t index = 0; index < instruction_count; index++) {
        Instruction item = program[index];
        double *output = slots[index];
        if (item.opcode <= DOUBLE_LOAD_INTEGER) {
            Vector *input = inputs[item.a];
            _Alignas(64) u64 codes[DOUBLE_TILE_LENGTH];
            get_typed(64)->convert[get_width_index(input->bit_width)](
                item.opcode == DOUBLE_LOAD ? (void *)output : codes,
                get_address(input->data, first, input->bit_width), size);
            if (item.opcode == DOUBLE_LOAD_INTEGER)
                kernels->decode_integers(output, codes, padded_size, item.b, item.c);
        } else if (item.opcode == DOUBLE_CONSTANT) {
            if (!first) fill_elements(output, padded_size, 64, item.a);
        } else if (item.opcode == DOUBLE_ENCODE_INTEGER) {
            kernels->encode_integers((u64 *)output, slots[item.a], padded_size);
        } else {
            kernels->apply_doubles(output, item.opcode, slots[item.a], slots[item.b], slots[item.c],
                                   padded_size);
        }
    }
}

FUNCTION(compute_doubles) {
    REQUIRE(count >= 3);
    Vector *const *inputs = (Vector *const *)objects + 3;
    size_t input_count = count - 3;
    count = 3;
    PARSE("nnv");
    length = arguments[0].number;
    u64 width = arguments[1].number;
    const Instruction *program = arguments[2].data;
    size_t instruction_count = arguments[2].length / 4;
    REQUIRE((width == 1 || width == 64) && arguments[2].bit_width == 64 && instruction_count > 0);
    REQUIRE(is_valid_program(program, instruction_count, input_count));
    for (size_t index = 0; index < input_count; index++)
        REQUIRE(Py_IS_TYPE(inputs[index], &VectorType) && inputs[index]->length == length);
    size_t earlier_peak = peak_byte_count;
    COMPUTE_WITH_SCRATCH(length, width, instruction_count * DOUBLE_TILE_LENGTH, 64, {
        double(*slots)[DOUBLE_TILE_LENGTH] = scratch->data;
        for (size_t first = 0; first < length; first += DOUBLE_TILE_LENGTH) {
            size_t size = MIN(length - first, DOUBLE_TILE_LENGTH);
            void *output = get_address(result->data, first, width);
            execute_tile(slots, program, instruction_count, inputs, first, size);
            if (width == 1)
                get_typed(64)->match(output, slots[instruction_count - 1], NULL, NULL, size, 1, -1);
            else
                memcpy(output, slots[instruction_count - 1], size * sizeof(double));
        }
    });
    /* The scratch does not grow with the rows, so it must not shrink the next block. */
    peak_byte_count = MAX(earlier_peak, live_byte_count);
    return (PyObject *)result;
}
