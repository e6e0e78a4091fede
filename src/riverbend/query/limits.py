"""The limits of the SQL dialect, as docs/sql.md lists them. The request's are in protocol/."""

import sys

MAX_TOKENS = 20_000
# Parentheses, brackets and CASE expressions inside each other.
MAX_NESTING = 32
# The depth of the syntax tree or of an expression; a chain of AND or of OR counts once.
MAX_DEPTH = 128
# The longest chain of expressions and operators over patients' rows, through all CTEs.
MAX_PLAN_DEPTH = 600
# Enough for any SQL within the limits, so that acceptance does not depend on the caller's depth.
RECURSION_LIMIT = 10_000
# The parser backtracks, so its work is limited apart from the length of its input.
MAX_PARSER_STEPS = 40_000
# These two count after every reference to a CTE or an alias has been expanded.
MAX_SOURCES = 400
MAX_EXPRESSION_NODES = 50_000
# The items after IN are cheaper than other terms, so this many count as one.
LIST_ITEMS_PER_NODE = 4
MAX_INFERENCE_STEPS = 1_600_000
# The SELECTs that rank all patients' rows. The statistic is bound once more for each.
MAX_RANKINGS = 4
MAX_OPERATORS = 600
MAX_CONSTANT_ROWS = 2_000
# A join's condition is bound once for each row of a constant table that has at most this many.
MAX_BOUND_CONSTANT_ROWS = 400
MAX_TEXT_LENGTH = 4_096
MAX_LIKE_WILDCARDS = 4
# The most row pairs that one operator may examine for a patient with n rows is
# MAX_WORK_FACTORS[d] * n**d, for one of d = 0, 1, 2.
MAX_WORK_FACTORS = (1_000_000, 10_000, 400)
# With several tables, d may be up to this, with the last factor. Row limits then bound the work.
MAX_WORK_DEGREE = 4
# The most rows that one operator may hold for one patient. See Aggregation.row_limits.
MAX_PATIENT_RELATION_ROWS = 2**24
# That limit in a plan that enumerates pairs, whose slot has to hide the time that they take.
MAX_ENUMERATED_PAIRS = 1500**2
# The kernels split a block with more pairs of rows, or else test its pairs in slices of this many.
MAX_LISTED_PAIRS = 2**20
# The most memory that an executor may need for the patients of one block or statement, and DuckDB
# for the intermediate results of its expressions.
MAX_PATIENT_BYTES = 4 * 2**30
MAX_SCRATCH_BYTES = 2**29
# The most rows of one patient that an import accepts.
MAX_PATIENT_ROW_COUNT = 100_000
# The most distinct texts in one column that an import accepts.
MAX_DICTIONARY_SIZE = 250_000
# The most texts in one column that an import accepts for one patient, if no other patient has them.
MAX_OWN_TEXT_COUNT = 256
MAX_OUTPUT_ROWS = 250_000
# Two aggregations of the most cells.
MAX_OUTPUT_SUBQUERY_PAIRS = 100_000_000
# Regular expressions and formats, counting each value of a parameter.
MAX_PATTERNS = 500
# The bytes of one regular expression, with its counted repetitions expanded.
MAX_REGEXP_SIZE = 20_000


def raise_recursion_limit() -> None:
    """Let this process compile, describe and execute any plan within the limits."""
    sys.setrecursionlimit(max(sys.getrecursionlimit(), RECURSION_LIMIT))
