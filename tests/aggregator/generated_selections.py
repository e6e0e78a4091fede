"""Random SQL over the table `cells`, which has the keys sex and kind and the count n."""

CELLS = "SELECT sex, visit_type AS kind, count(*) AS n FROM visits GROUP BY ALL"
# Each has the columns of its inputs {a} and {b}, and at most one row for each pair of keys.
_SELECTIONS = [
    "FROM {a} WHERE n > {limit}",
    "FROM {a} WHERE n <= {limit}",
    "FROM {a} ORDER BY n DESC, sex, kind LIMIT 3",
    "FROM {a} WHERE sex = 'F' OR kind <> 'inpatient'",
    "FROM {a} QUALIFY row_number() OVER (PARTITION BY sex ORDER BY n, kind) = 1",
    "SELECT a.* FROM {a} a JOIN {b} b USING (sex, kind)",
    "SELECT b.* FROM {a} a JOIN {b} b USING (sex, kind)",
    "SELECT a.* FROM {a} a LEFT JOIN {b} b USING (sex, kind)",
    "SELECT sex, kind, coalesce(b.n, 0) AS n FROM {a} a LEFT JOIN {b} b USING (sex, kind)",
    """SELECT a.* FROM {a} a
    JOIN (SELECT kind FROM cells GROUP BY 1 ORDER BY sum(n), kind LIMIT 2) USING (kind)""",
    "FROM {a} WHERE n > (SELECT avg(n) FROM cells)",
    "FROM {a} WHERE kind IN (SELECT kind FROM {b})",
    "FROM {a} a ANTI JOIN {b} b USING (sex, kind)",
    "SELECT sex, kind, sum(n) AS n FROM cells WHERE n > {limit} GROUP BY ALL",
]


def generate_selection(generator, depth, limit=1_000):
    """Return a table expression of that depth, whose conditions compare n with limit."""
    if depth == 0:
        return "cells"
    first, second = (
        generate_selection(generator, item, limit)
        for item in (depth - 1, generator.randrange(depth))
    )
    return f"({generator.choice(_SELECTIONS).format(a=first, b=second, limit=limit)})"
