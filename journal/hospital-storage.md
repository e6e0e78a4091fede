# What a hospital stores per partial

## Problem

A partial took 6.4 kB in each replica's state, and the target is 4.7. Its values were stored twice, in eight bytes each: as the plaintext, for audits and reuse, and as the envelope, for a hub that loses it.

## Method

`python -m experiments.partial_cost` takes 4,000 runs of 12 hospitals through the state machine, and counts SQLite's pages. Five runs in six have 4 to 26 values and the sixth 1,005, much like `benchmarks/validation`.
The noise has a scale of 20,000, so a value takes 3 to 5 bytes as a MessagePack integer. Those of `validation` took 2.5 at three small hospitals.

| Bytes per partial | Runs and partials | Closures | Ledger | Debits and indexes | Total |
|---|--:|--:|--:|--:|--:|
| Before | 4,463 | 1,369 | 584 | 387 | 6,803 |
| Values once | 2,015 | 1,369 | 584 | 391 | **4,359** |

The earlier 6.4 kB had 180 values in every run, whose row happened to fill one page. The time to apply a partial did not change measurably.

## Decision

A row has the values as short integers, and the AES key and nonce of their envelope. A read encrypts them again, which gives the signed partial byte for byte. So the release rule sends what it did before.
The state machine makes that comparison before it drops the ciphertext, and stores both forms if they differ. It also does so for rows of format 5, and for a partial that it has fetched from the hub.

The key opens only the envelope whose values are beside it, and a refund erases both. The length of a row now depends on the noised values. No call shows it, and the envelope keeps its fixed length.

The library's HPKE does not return the key. So `protocol/hpke_sender.py` has the sender's key schedule, in ten lines over the library's X25519 and HKDF. It takes the same 0.11 ms.
The library still opens every envelope, so each test of a result checks those lines. [An earlier entry](hospital-batches.md#bytes) had judged them not worth it.

| Rejected by argument | Why |
|---|---|
| Drop the envelope at the closure, and seal again for a hub that has lost it | Resumption, recovery and the fetch of records would each need a second path. Rows that shrink also leave holes in their pages. |
| Derive the ephemeral key from the salt, and store no key | Every replica would need a key exchange to check a row, which is 0.1 ms. |
| Deflate runs and closures | It would save about 0.6 kB, for a third more time per partial. |

The log still carries both forms, until it is compacted.
