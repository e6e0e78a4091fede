"""A process that has compiled nothing can combine the deepest output plan."""

import subprocess
import sys

from riverbend.protocol.encoding import encode
from tests.query.harness import compile_sql

SCRIPT = """
import sys
from riverbend.aggregator.combine import combine_partials
from riverbend.model.release import ReleaseSpec
from riverbend.protocol.encoding import decode
release = decode(sys.stdin.buffer.read(), ReleaseSpec)
def count_rows(caller_depth):
    if caller_depth:
        return count_rows(caller_depth - 1)
    return len(combine_partials(release, [[100] * release.value_count], 10**9, {}).rows)
print(count_rows(200))
"""


def test_48_chained_selects_over_the_cells():
    step = """, t{} AS (SELECT DISTINCT sex, sum(sum(n + 1) + 1) OVER () / 2 AS n FROM t{}
        GROUP BY sex QUALIFY rank() OVER (ORDER BY sex) < 9 LIMIT 9)"""
    sql = f"""WITH t0 AS (SELECT sex, count(*) {"+ count(*)" * 120} AS n FROM visits GROUP BY sex)
        {"".join(step.format(index + 1, index) for index in range(48))} FROM t48"""
    release = encode(compile_sql(sql).release)
    process = subprocess.run([sys.executable, "-c", SCRIPT], input=release, capture_output=True)
    assert process.stdout == b"3\n", process.stderr[-200:]
