# Overflow is refused from the public ranges

`total_cost * total_cost * age` was NULL for the largest costs, so they silently left a sum. An error at run time would reveal
a row, so the compiler decides. Promotion to doubles was rejected for written arithmetic, since it changes `//`, `%` and keys.
It is used inside a variance, whose result is a double anyway.

One patient's counts and sums have no public range, and taking them as unbounded would refuse every `sum`. They are checked for
4,096 rows at the end of their range. That accepts `sum(total_cost * age)` and refuses `sum(total_cost * total_cost)`.
More rows near that end, or a value without a range, such as a parsed text or a quotient, can still overflow to NULL.
