# Fuzzers

Background and method: [Independent checks](independent-checks.md).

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

## Fuzzers, repeated after the wire changes

Batches, session cursors, `StartChange` and the planner process came after the campaigns above. Every call type was
already generated, since the generator asserts that. But some new fields only had defaults to mutate, so it now also
sends batches, parts, `exact_parts`, cursors and waits. The `sql` target also requires that a plan survives encoding,
because a worker receives it from the planner. The planner's own pipe is private to a worker and is not fuzzed.

| Target, with new seeds | Cases | Failures |
|---|---|---|
| `frames` | 20,000 streams | 0 |
| `hub_state`, `owner_state` | 22,234 and 23,370 applied commands | 0 |
| `releases` | 8,000 requests | 0 |
| `sql` | 10,000 statements, 4,000 of them with the new check | 0 |
| `cluster` | 6,000 cases, then 10,000 after the fix | 1, then 0 |
| Damaged snapshots (`test_engine_damage.py`) | 4 seeds on each of 3 instruction sets | 0 |

The failure: a peer's `exact_parts` of another length raised `ValueError` in the worker. The call was refused and no
process ended, but it was logged as an internal error. The worker now checks the length.
