/* The function of module.c that searches a wavelet tree (see storage/trees.py). */

#define MAX_TREE_DEPTH 64
#define TREE_RANK_WORD_COUNT 16
enum tree_status { TREE_OK, TREE_DAMAGED, TREE_NO_MEMORY };

typedef struct {
    u32 split, first_word, rank;
} TreeNode;

typedef struct {
    const u64 *words;
    const u32 *ranks;
    const TreeNode *nodes;
    size_t word_count;
    /* The leaves from first_match up to end_match are those that match. */
    u32 first_match, end_match;
} TreeSearch;

/* The node at `index`, which has the leaves from first_leaf up to end_leaf. */
typedef struct {
    u32 index, first_leaf, end_leaf, depth;
} Subtree;

/* Returns how many bits are set before `word`, modulo 2**32. */
static u32 rank_tree_word(const TreeSearch *search, size_t word) {
    size_t first = word / TREE_RANK_WORD_COUNT * TREE_RANK_WORD_COUNT;
    u64 words[TREE_RANK_WORD_COUNT];
    for (size_t index = 0; index < TREE_RANK_WORD_COUNT; index++)
        words[index] = first + index < word ? search->words[first + index] : 0;
    return search->ranks[word / TREE_RANK_WORD_COUNT] +
           kernels->count_bits(words, 64 * TREE_RANK_WORD_COUNT);
}

/* Returns 1 if every leaf of subtree matches, 0 if none does, and otherwise -1. */
static int classify_subtree(const TreeSearch *search, Subtree subtree) {
    if (MAX(subtree.first_leaf, search->first_match) >= MIN(subtree.end_leaf, search->end_match))
        return 0;
    return search->first_match <= subtree.first_leaf && subtree.end_leaf <= search->end_match ? 1
                                                                                              : -1;
}

/* Writes, for the rows in word_count of the node's words from `first` on, whether the row's match
 * differs from is_inverted, under filter unless that is NULL. Some leaves of subtree match and some
 * do not. */
static enum tree_status match_subtree(const TreeSearch *search, Subtree subtree, u64 *output,
                                      size_t first, size_t word_count, int is_inverted,
                                      const u64 *filter) {
    const TreeNode *node = search->nodes + subtree.index;
    size_t node_size = node[1].first_word - node->first_word;
    if (subtree.depth > MAX_TREE_DEPTH || node->split <= subtree.first_leaf ||
        node->split >= subtree.end_leaf || node[1].first_word > search->word_count ||
        node->first_word > node[1].first_word || first > node_size)
        return TREE_DAMAGED;
    /* The padding of the parent's last word can ask for one word more than the node has. */
    word_count = MIN(word_count, node_size - first);
    const u64 *words = search->words + node->first_word + first;
    /* These lines arrive while the children are searched. */
    for (size_t word = 0; word < MIN(word_count, 512); word += 8) __builtin_prefetch(words + word);
    Subtree children[2] = {
        {subtree.index + 1, subtree.first_leaf, node->split, subtree.depth + 1},
        {subtree.index + node->split - subtree.first_leaf, node->split, subtree.end_leaf,
         subtree.depth + 1}};
    int classes[2] = {classify_subtree(search, children[0]), classify_subtree(search, children[1])};
    if (classes[0] >= 0 && classes[1] >= 0) {
        kernels->match_planes(output, words, words, words, filter, 64 * word_count,
                              classes[1] != is_inverted ? 0xaa : 0x55);
        return TREE_OK;
    }
    size_t rank = (u32)(rank_tree_word(search, node->first_word + first) - node->rank);
    if (rank > 64 * first) return TREE_DAMAGED;
    size_t set_count = (u32)(rank_tree_word(search, node->first_word + first + word_count) -
                             node->rank - rank);
    if (set_count > 64 * word_count) return TREE_DAMAGED;
    /* With damaged ranks, the node's bits can consume this much of a child's result. */
    u64 *buffer = malloc(8 * word_count + 2 * PADDING);
    enum tree_status status = buffer ? TREE_OK : TREE_NO_MEMORY;
    for (int side = 0; side < 2 && !status; side++) {
        if (classes[side] >= 0) continue;
        size_t position = side ? rank : 64 * first - rank,
               count = side ? set_count : 64 * word_count - set_count;
        /* A deposit leaves zeros for the other child. If ones are due, all is inverted twice. */
        int fill = classes[!side] >= 0 && classes[!side] != is_inverted;
        status = match_subtree(search, children[side], buffer, position / 64,
                               WORD_COUNT(position % 64 + count), is_inverted != fill, NULL);
        Expansion options = {position % 64, -(u64)!side, -(u64)fill, filter,
                             side && classes[0] < 0};
        if (!status) kernels->expand_bits(output, buffer, words, word_count, options);
    }
    free(buffer);
    return status;
}

/* Returns how many of the ascending leaves are less than code. */
static u32 count_leaves_below(Argument leaves, u64 code) {
    size_t low = 0, high = leaves.length;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (((const u32 *)leaves.data)[middle] < code)
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

FUNCTION(match_tree) {
    PARSE("viiinnnnx");
    Argument words = arguments[0], ranks = arguments[1], nodes = arguments[2],
             leaves = arguments[3], mask = arguments[8];
    u64 first_row = arguments[4].number;
    u32 low = arguments[6].number, high = arguments[7].number;
    length = arguments[5].number;
    REQUIRE(words.bit_width == 64 && ranks.length > words.length / TREE_RANK_WORD_COUNT);
    REQUIRE(leaves.length > 0 && nodes.length >= 3 * leaves.length);
    REQUIRE(first_row <= MAX_LENGTH && length <= MAX_LENGTH);
    REQUIRE(!mask.vector || (mask.bit_width == 1 && mask.length == length));
    int is_inverted = low > high;
    TreeSearch search = {words.data,
                         ranks.data,
                         nodes.data,
                         words.length,
                         count_leaves_below(leaves, is_inverted ? high + 1ull : low),
                         count_leaves_below(leaves, is_inverted ? low : high + 1ull)};
    Subtree root = {0, 0, leaves.length, 0};
    int root_class = classify_subtree(&search, root), shift = first_row % 64;
    size_t word_count = WORD_COUNT(shift + length);
    const TreeNode *node = search.nodes;
    REQUIRE(root_class >= 0 ||
            first_row / 64 + word_count <= node[1].first_word - node->first_word);
    enum tree_status status = TREE_OK;
    COMPUTE(length, 1, {
        u64 *bits = result->data;
        int is_aligned = root_class < 0 && !shift;
        if (root_class >= 0)
            fill_elements(bits, length, 1, root_class != is_inverted);
        else
            status = match_subtree(&search, root, bits, first_row / 64, word_count, is_inverted,
                                   is_aligned ? mask.data : NULL);
        if (!is_aligned) kernels->finish_match(bits, mask.data, length, root_class < 0 ? shift : 0);
    });
    if (status) Py_DECREF(result);
    if (status == TREE_NO_MEMORY) return PyErr_NoMemory();
    REQUIRE(status != TREE_DAMAGED);
    return (PyObject *)result;
}
