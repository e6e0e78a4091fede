# Two new limits stopped requests that 0.1 or 0.2 had approved

**Found by** an independent model tester of the SQL fixes. A chain of over 600 operators, or a pattern such as
`\pL{1,40}`, ran in 0.2 and was declined after the upgrade.

**Cause.** Both limits close a leak, a [stack overflow](data-dependent-errors.md) or a
[slow compilation](one-row-misses-deadline.md) that one row triggers, and so were applied to every version.

**Fix.** They apply from version 3, and earlier requests get other protection. A worker has a recursion limit of 10
frames for each of the 50,000 terms that any release accepts, and 128 MiB of stack. Padding includes 1 µs for each expanded
byte of a pattern past the limit, which is what `\pL{400}` took.

**Cost.** Such a pattern adds 43 µs of padding per byte: 2.6 s for `\pL{1,40}`. The review names the deadline that it needs.

**Tests.** `tests/query/test_earlier_requests.py`.
