# Design review

A model that wrote none of the code read it against these criteria: one job per package and file, a
release rule that can be read at once, no logic twice, no dead code, and no reimplemented dependency.
It read `protocol`, `privacy`, `aggregator`, `deploy`, `cli`, `audit`, `console` and the importer nearly
whole, and the central files of `consensus`, `query`, `owner`, `hub` and `client`. Of `engine` it read
the executors, the joins and the snapshot writer. All source went through a clone detector, vulture, and scripts that
list equal names and parameters that no caller sets.

A second review, also by a model, read the Python under `src`, the C kernels and the console's templates,
and repeated the clone detector and vulture. It did not read the tests or the benchmarks.

A third review, again by a model, followed about 7,000 new lines of speed and restore work. It read most of the changes
to `owner`, `hub`, `consensus`, `transport`, `privacy`, `aggregator` and `client`, and the engine's executor, blocks and
memory limits. It did not read the new C kernels, most operators, or the changes to `query` and the commands, and it ran no
new differential statements. It found no wrong result and no leak, and [three other defects](#defects-outside-sql).

A [fourth review](design-review-of-the-engine.md), by a model, followed the next speed work while it was written.
A [fifth](design-review-of-0.2.md) preceded release 0.2.

## Wrong results

The second review compared 267 statements, written around suspicious code, with plain DuckDB on 5,000
synthetic rows. The tests already covered 97% of the lines of `query`, `aggregator` and `audit`, so
coverage did not point to any of these.

| Statement | Riverbend | DuckDB | Now |
|---|--:|--:|---|
| `GROUP BY a.patient_id, b.patient_id` after a `LEFT JOIN`: the inferred row bound ignored that the second key can be NULL | 656 | 1,200 | Fixed |
| `*` after a `RIGHT` or `FULL JOIN … USING`, with columns renamed by position | 0 | 942 | Fixed |
| `age()` across the end of a month | 350 | 360 | Fixed |
| `ILIKE … ESCAPE 'X'` | 0 | 220 | Fixed |
| Patients whose equal decimals have variance 0 | 0 | 2 | Fixed |
| `quantile_disc(x, 0.9 ORDER BY x DESC)` ignored the order | 82 | 11 | Refused |
| A comma before a `RIGHT`, `FULL` or `NATURAL` join had the wrong precedence | 3,695 | 5,000 | Refused |
| A series of months that starts after day 28 | 11 | 16 | Refused |

The first row escaped the dialect's tests because they remove the row bound before comparing. Smaller
errors were in `GROUPING()` with a key spelled in two ways, in `printf` and `format`, and in repeated
aliases. `log2`, `log10` and `%` of a noised value ignored its noise, so their intervals were missing or
wrong. `run submit` said that a failed run had spent nothing, although a lost hospital stays charged.

Three differences from DuckDB stay, and `docs/sql.md` lists them: NULL inside a row value or list, the type
of a median of decimals, and the rounding in a variance of doubles.

The kernels and the reference executor agreed on 486 of 488 plans from the same statements, with row bounds
of 2 and 1,000. The kernels pass the other two to DuckDB by design.

## Defects outside SQL

| Defect | Now |
|---|---|
| Dry runs moved from DuckDB to the kernels, which set `RLIMIT_DATA` for the process and restore it afterwards. A worker has one thread, but a client executes dry runs in several. If two overlapped, the second restored the first one's limit, and the user's notebook or console kept it. | Executions in one process take a lock. |
| The authority did not sync its record of an issued certificate. After a power loss that certificate could not be revoked. | The file and its directory are synced before the certificate is returned. |
| `list_runs` took an unknown `before` for none, and returned the newest runs again. | It raises `NotFoundError`, as `list_requests` does, and also for another researcher's run. |

## Logic that was written twice

| Logic | Copies | Now |
|---|--:|---|
| Parsing a user's TOML | 3 | `protocol/toml_files.py`. The copies had diverged: only request files were guarded against tomllib's quadratic cost on dotted keys. The first review missed the copy for profiles and node configurations |
| A relation's column names; the largest decimal scale; the code that a data owner approves in the console | 2 or more each | `get_output_names`; `MAX_SCALE`; one template macro |
| Syncing a path; replacing, reading and hashing a file | 3; 2 each | `protocol/files.py` |
| A non-blocking `flock` | 4 | `try_lock_file` |
| The core count | 5 | `count_cores`. Two copies ignored CPU affinity |
| Checking a snapshot's hashes; converting dates to months | 2 each | `verify_segment_hashes`; `to_months` |
| The paths within a data directory | 10 | Properties of `NodeConfig` |
| A node's role from its group | 4 | `get_node_role` |
| Paging, counting approvals, awaited owners, short ids, plurals, loading a certificate, a quantile's rank, an existence test, the constants 0 and 1 | 2 to 6 each | One function or constant each |

The clone detector reported 77 pairs. The first 60 were mostly import lists, struct fields and command
signatures; equal names found the real copies. One dead method and three parameters that nothing set were
removed. The second review found 60 pairs, and no copied logic in the first 40. Vulture found no dead function.
Reading found dead branches: casts to lists, which the parser refuses earlier.

In the third review the detector reported 11 pairs in the new lines: import lists, command signatures, struct fields and constructors. A count
of each name's uses found one dead constant. The writer of the DuckDB cache file, which only benchmarks and tests
called, moved to `benchmarks/`.

## Kept on purpose

- The audit's replay and the fault checker repeat the budget rules, and the DuckDB rendering repeats the
  kernels. Each is a check only because it is separate.
- The aggregator has its own operators, because each value carries up to 999 replicates.
- `engine/reference.py` still reads a DuckDB cache file that the product never writes. The benchmarks' DuckDB
  baseline would otherwise be timed while it decodes another engine's format.
- `engine/lazy.py` repeats `functools.cached_property`, which takes a lock on Python 3.11.
- `transport/tls_records.py` calls OpenSSL through pyOpenSSL's private handles; `tls.md` has the gain.
- The terminal table is not Rich's, which cuts ids at the terminal's width.
- The audit export replaces its file without `protocol/files.py`, because it needs a private temporary file.
- The command line, the notebook display and the console each word their own messages.
- `owner/release.py` is the release rule, in 145 lines. Its bookkeeping is in `debits.py`.

## Stored formats

Every stored and wire format had a version. One reader ignored it: a replica would install a snapshot of
an unknown version, which its workers then refused. Nothing tested that files written earlier still open, so
`tests/formats/` now keeps a 39 kB cluster per release. Two replicas in it were stopped, and so hold a
checkpoint; four were killed, and replay their logs. The test requires that none reports damage, since a
replica that cannot read its files would otherwise recover from a peer unnoticed.

## Related decisions

- [A failure that revealed one patient](failure-as-a-leak.md)
- [Design review of the engine](design-review-of-the-engine.md)
