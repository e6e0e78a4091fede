# Independent checks

The examples and the checker have the same author, so the examples cannot show that the manual is
enough to write a statistic. Likewise, the tests of the nodes send what the client sends. This entry
records two checks that start from outside: statistics written from the manual, and fuzzers.

## Thirty statistics from the manual

`tests/acceptance/statistics/` was written from `docs/sql.md` and `docs/requests.md` alone: 15
single-pass, 9 patient-level and 6 temporal. The comparison is with plain DuckDB on three hospitals'
generated rows, which never pass through a snapshot, at both ends of each parameter's domain.

| First attempt | Count | Cause and action |
|---|---|---|
| Accepted and equal | 24 | One of them also ranks its empty cells, as expected |
| Refused | 1 | The mean of a per-patient mean had no inferred range. The checker now infers it |
| A declared bound cut values | 2 | The author's error. The bounds were widened |
| A median of costs differed by up to 18 | 1 | Documented: one bin, here 200 wide |
| A window read an empty cell | 2 | Documented, see below |

No SQL was changed. The last row is the one that can mislead. A moving average over ISO weeks gave
5.67 for week 52 where DuckDB gave 8.5, because week 53 is a cell even in a year that lacks it.
Cells must be public, so the remedy is to declare the keys.

Over 300 simulated runs each, the intervals of the 69 noised columns covered the exact value 95.4%
of the time, from 90.7% to 100%. Exact quantiles and one age-standardized rate over-cover. In one
pass through a real cluster, 266 of 279 intervals covered it.

## Thirty more, held out

`benchmarks/holdout/` has the same mix and was written the same way, after the engine was tuned. All
were accepted at once, and none needs the fallback. Nine drafts asked nearly the same question as an
earlier file, judging by its name, and were replaced. On 1,000,000 rows of data variant 3 every
answer equals the reference. With their `[bounds]` widened, all also equal plain DuckDB.

## Fuzzers

Random bytes rarely pass a typed decoder or a signature check. So `tests/fuzz/mutation.py` changes
one field of a valid message, usually to an extreme value of the same type, and signs it afterwards.
Each case has 10 s of CPU time, and each process 3 GiB. `python -m tests.fuzz` runs a campaign.

| Target | Property | Longest campaign, without a failure |
|---|---|---|
| `frames` | Any split into packets has the same effect; the buffer is bounded | 100,000 streams |
| `cluster` | Every call type and role, and damaged TLS: no internal error, exit or hang | 30,000 cases |
| `hub_state`, `owner_state` | `apply` never raises; a refusal has no effect; a replica that restarts before each command stays equal | 166,000 and 175,000 commands |
| `releases` | What the hub accepts can be shown to a data owner | 100,000 requests |
| `sql` | A plan or `InvalidRequestError` | 75,000 statements, 14% accepted; the slowest took 2.3 s of CPU time on a shared machine |

| Finding | Fix |
|---|---|
| Adding a member with a host such as `a..b` ended two of three replicas: the resolver raises `UnicodeError`, and the dialer expects `OSError`. A port of 5,000 digits was an internal error | `split_address` validates both, for every caller |
| A researcher can sign any release. 155 of 3,000 mutated requests raised in a data owner's views, one by exhausting memory | The gateway calls `validate_release` |
| A snapshot chunk at a huge offset made a sparse manifest, which verification read into memory | A chunk cannot leave a hole |
| A refused connection buffered its input until it was aborted a second later | A closed connection drops input |
| A non-ASCII regular expression option raised `UnicodeDecodeError` from DuckDB's own message | It is a refusal |
| Two refusals quoted the input at any length | They are truncated |
| `part_count = 0` from a peer divided by zero in a worker | The decoder refuses it |

For the release, the alternative was to compile the SQL again in the data owner's client. That would
also expose a well-formed release that misdescribes its SQL, but it loads the compiler for every
view. Such a request cannot run anyway, because each owner compiles it before integrating it.

The state machines were the expected source of crashes and had none, because every decoded integer
and name is bounded. To check that those fuzzers can fail, three faults were injected: two values
that were cached but not stored, and one missing limit on a timestamp. The short campaign found each.

Not covered: well-formed but false consensus messages, since replicas are trusted not to lie, and a
member that is added at a valid address, which the deployment tests cover.
