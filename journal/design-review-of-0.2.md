# Design review before 0.2

Background and method: [Design review](design-review.md). A model that wrote none of the code read `node`, most of `system`
and `transport`, about two thirds of `owner` and `hub`, and the manual. It did not read the compiler, the engine, the
importer, the scheduler, the Raft core, the console or the commands. All Python source went through a clone detector,
vulture, a search for import circles, and scripts that list equal names and parameters that no caller sets. They found no
circle and no unused function or constant. Some parameters are set only by tests and benchmarks.

## Logic that was written twice

| Logic | Copies | Now |
|---|--:|---|
| A timer handle with its due time, and the event loop's rounding | 3, besides `Timer` | `system/timers.py` |
| A blocking loop that polls until a deadline | 5 | `iterate_attempts` in `system/retries.py` |
| Completing a future that nobody may await | 6 | `system/futures.py` |
| A cache that evicts by count or size | 4 | `system/caches.py`. The client's and the gateway's now evict by last use instead of by age. |

The clone detector found none of these, since each copy had its own shape. A search for `sleep(`, `call_later` and
`next(iter(` did. Kept on purpose:

- Three `call_later` timeouts that are set and cancelled once. `Timer` would add nothing.
- Asynchronous loops with a backoff, a changing condition or their own error: redialing, opening the blob store, and waiting
  for a transfer of leadership, a vouch or a removed hospital's deliveries.
- `engine/synthetic.py` and `protocol/schema.py` are in the wrong packages, but the manual of 0.1 names them.

`owner` and `node` still have about 5,800 lines, against 5,167 in 0.1. The parts that were read had no mechanism without a
purpose, so nothing substantial was deleted.

## One word, one meaning

In the engine a *run* was both a researcher's run and a patient's adjacent rows. Batches had brought both into one file,
`operators/rows.py`. The rows are now a *span*; *segment* and *partition* already name parts of a snapshot. The snapshot
writer still has the runs of its external sort. The binder's `Block` is now `QueryBlock`.

## Tests that depended on each other

The 34 files whose tests share a cluster or other mutable fixtures ran in reverse order, and after the fixes in one
random order. So did, in one random order only, 1,036 tests of files that mostly share snapshots and plans.

| File | Dependence | Fix |
|---|---|---|
| `test_procedures.py`, `test_hub_procedures.py` | The manual's later procedures name the machine that an earlier test added, and one restored another test's backup | The replacement is a fixture, and each test makes its backup |
| `test_user_mistakes.py` | One test changed a schema that another imported into | It has its own cluster |

## Fuzzers

The [fuzzers](fuzzers.md) reached none of the hub's blobs, archives or epochs, six of the owner's commands, the calls between
blob stores, conditional handshakes, plan files or exports. Three new frame kinds came up in one frame of 600. The test now
fails if a log command is never accepted.

| Target | New property | Cases |
|---|---|--:|
| `hub_state` | Every referenced item is in a registered blob, which counts its references | 100,000 commands |
| `owner_state` | | 1,500 histories of 60 commands |
| `frames` | | 40,000 |
| `files` | A damaged blob or plan yields what was written, or nothing | 20,000 |
| `exports` | A changed export is refused, or gives the same report | 30,000 |
| `cluster` | | 25,000 |

| Finding | Fix |
|---|---|
| `ReadItems` from a hub machine allocated any length that it named, because `pread` allocates before it reads | An extent past the end of the file is missing |
| A peer's task with a noise secret of another length was refused, but logged as an internal error | The decoder refuses it |
| An archive whose tail is lost keeps counting those runs | None: archives are permanent anyway |

## Libraries

The systemd unit has `OOMPolicy=continue`, `CONNECT` has its `Host` header and IPv6 brackets, a container keeps its witness
under `/var/tmp`, and every series of `runs_total` starts at 0. None was tried under systemd or in a container.

The state machines have needed SQLite 3.35 since 0.1, and nothing said so. An older one would fail only when a replica first
applied such a statement, so a node now refuses to start on it.

A wrong guess: the ALPN callback that declines a handshake raises an exception, and the probe thread shares its TLS context.
But pyOpenSSL 26.5, the oldest version allowed, keeps such an exception on the connection.
