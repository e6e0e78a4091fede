# One set of SQL rules

A hospital compiles an approved request again, and requires the release that its data owners saw. Many
corrections of the compiler change that release: a type, a sample, a cut-off count or a refusal.

Release 0.3 therefore kept the rules of 0.1 and 0.2 behind the statistic's version, which the code read
in 96 places. That was a mistake. Old requests kept wrong answers, such as 4.6 for
`quantile_disc(age, 0.5) // 10`. The client sets the version, so a researcher could also choose the
unlimited pairs of 0.1, and their timing leak, for a new request. Their unlimited depth needed a
128 MiB stack, and still raised `RecursionError` on Python 3.12.

| Option | Outcome |
|---|---|
| Keep the old rules, and refuse them for new approvals | Approved requests stay wrong, and each release adds flags. |
| Run an old request if the old and the new compiler agree | It keeps the old compiler, only to compare. |
| Decline every older request | Each hospital reviews every request again after each upgrade. |
| **One compiler; a request of 0.3 runs if its release is still the compiled one** | Chosen. |

A correction that keeps the release reaches approved requests at once. One that changes it, or refuses
the SQL, makes hospitals decline as `needs_revision`. That follows from the request and the public
schema alone. Requests of 0.1 and 0.2 never run: their data owners did not approve the count of
omitted patients that every partial now has.

A hospital integrates a request lazily. It integrates an outdated one too, and declines it when it is
planned, so that researchers see one reason whichever came first.

The cost is in reading. Without the old compiler, the review of a declined request has numbered labels
in place of derived ones, and every stored result of 0.2 has the notice on its rules.
`tests/formats/test_statistic_versions.py` checks which of 201 statistics of 0.3 keep their release.

## What each version of a statistic added, up to version 5

### Release specification and DuckDB cache

The release specification (`model/release.py`) is part of the request document and has that
document's version. It fixes the order of a partial's integers: by cell table, component, cell and
histogram bin. An owner compiles the SQL itself and requires a specification that is equal apart from the internal names of its columns.
A statistic's `version` is 5 in a new request, 4 in one of 0.4, 3 in one of 0.3, 2 in one of 0.2, and absent in one of 0.1. All of them
stay readable, but [not all of them run](../docs/requests.md#requests-of-earlier-releases).
The fields for `noise`, `step`, `[weights]`, `[model]` and `max_row_norm` are encoded only if a request has those keys.
So are a model's `runs_all_rounds`, for `stop_early = false`, and `analysis`, which holds `[survival]` or `[rate]`, with that name in its field `section`.
A `[comparison]` is a logistic model with the field `outcomes`.
A Cox model of version 5 has `has_whole_times` if its time is integral. A linear or Poisson model of version 4 has one sum of squares in a round, and one of
version 5 has one for each sum of its information matrix. A linear model has one round in version 4, and two in version 5.
A model of version 5 rounds a column before it compares it with decimal levels, and one of version 4 does not.
A release of version 4 or 5 with declared keys has `truncated_keys`, which the log-rank test reads.

In version 5, `column_ranges` can also list the columns of a union's branches.
A release of version 4 or 5 has `assumed_term_ranges` if its SQL does not prove the range of a running sum or product of quotients.
A request of version 4 or 5 has `has_unmatched_values` if a listed parameter value matches no code. Clients then check each of its runs.
A request of 0.5 can have `redundant_tests` and `limited_keys`, which nothing reads any more.

`SNAPSHOT_ID.v2.duckdb`, next to a snapshot's directory, is an optional DuckDB copy of its rows for
the reference executor. Only benchmarks and tests write it. The version is in its name. It holds raw rows,
and can be deleted at any time.

### Request files

A [request file](../docs/requests.md) is read once, by its author's client. What is stored and sent is the
request document, which carries the version. An optional key that is absent, false or empty is not encoded, unless 0.3 had it.
