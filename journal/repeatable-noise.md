# Repeatable noise

Restoring one backup of a whole hospital 13 times left 13 differently noised partials of one run at the hub, for one
debit. No log can prevent that, because the restore rolls the log back. So the noise became a function of a secret and
of everything that fixes the exact values.

## Where the secret lives

| Option | Verdict |
|---|---|
| A key file beside each node's key | One more file that an operator must copy to every replica. A wrong copy is silent. |
| A random salt in the snapshot's manifest | It is in no log or backup, and also blinds the snapshot id. But snapshots of 0.1 have none, and importing the same files after a total loss would give other noise and another id. |
| **A log entry, made by the first leader** | Every replica has it, and a backup restores it. A hospital that loses all disks and backups gets a new one. |

A backup has the secret, but not the digest of the rows, which is a hash of the manifest under another prefix than the id.

## The engine's version

The same noise on two exact values reveals their difference without any noise. A version constant fails in that
direction when someone forgets to raise it. The version is therefore a hash of the sources, the library versions and the
C library's version (70 ms of CPU at start-up). The price: replicas with different software noise a run differently. Only
one of their candidates is ever committed, so that matters only after a restore.

The first version missed split scans: the worker that added the parts derived the noise from its own version, although a replica
with other software might have computed one of them. Parts now carry their versions. A mixed sum gets a random version, so its
noise is fresh, and a restored hospital cannot repeat it.

## The sampler

OpenDP cannot be seeded, so the sampler is our own, with OpenDP as the oracle of a test. CPU time on a shared machine,
with the derivation of the key; the first column is from `noise.md`:

| Values in a partial | OpenDP, with an empty reserve | Vectorized |
|--:|--:|--:|
| 20 | 0.3 ms | 0.09 ms |
| 218 | 2.4 ms | 0.13 ms |
| 10,000 | 110 ms | 3.4 ms |
| 100,000 | 1,100 ms | 21 ms |

A full reserve was faster for one value (29 µs), but only by moving 11 µs per value to idle time. A sample is the
difference of two geometric variables. A sign with the rejection of a negative zero would need half as many random
words, but also one more loop to audit. Scales above 2^44 run the same code on Python integers.

## Hashes of the rows

Debits carried the snapshot id, an unsalted hash of the rows, to the hub. Removing it was not enough:

- The record after a publication carries the hash of the publication's record, whose other fields the hub can guess. So
  a publication now has a random salt that no receipt carries.
- A keyed hash of the id would still show whether two publications have equal rows. Debits name a hash of the salt instead.

A first attempt added the salt to the existing entry with `omit_defaults`. msgspec ignores that for array-like structs, so
a replica that replayed a 0.1 command computed another chain hash. The stored release's test caught it, and the salted
entry is a type of its own.

## The inputs of the noise key in release 0.6

The samplers, in [`privacy/sampler.py`](../src/riverbend/privacy/sampler.py), are exact and use only integers.
`test_noise.py` and `test_gaussian_noise.py` in `tests/privacy` compare their distributions with OpenDP's. Noise cannot be disabled.

Their random bits are a ChaCha20 stream. HKDF-SHA256 derives the key, and the salt of the partial's commitment, from:

| Input | Covers | Kept in |
|---|---|---|
| The hospital's secret | Unpredictability | The hospital's replicated state and its backups, so protect those |
| The run document | The code, parameters and epsilon | |
| The mechanism and the draw's epsilon | The scale, since a run can need another refinement after a restore | |
| A digest of the rows | The data | The snapshot alone |
| A hash of the sources, the library versions and the rounding of `exp`, `ln` and `pow` | The engine and the sampler | |

So a job that is repeated on another replica, or after a crash or a restore, gives the same value, and there is nothing
to average. If any input differs, the noise is independent: the same noise never meets two different exact values, or two scales.

No hash of the rows leaves for the hub. A debit names the publication of its snapshot by a random id.
