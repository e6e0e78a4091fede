# Revocation by a counter, and restored authorities

## Problem

An authority that is restored from a backup lacks later keys and revocations. So a revocation covered every certificate of a
member that was issued before a time. Four rounds of fixes had moved that time 20 years ahead, and three tests still failed: a slow
clock spared an unrecorded key in two ways, and a key that was signed without the published list was refused by the nodes.

## Decision

A counter replaces the time. A certificate has its value at the signing, and each revocation increments it. A key replacement names
the one valid key. The counter starts at 2^63, above every time that release 0.3 wrote, so old and new lists are checked by the same
code, and the stored `RevocationList` did not change.

The counter is right only if the authority has the published list. An offline machine cannot ask for it.

| Option | Outcome |
|---|---|
| Every `sign` and `revoke` takes the published list | Not built. It breaks every script, has no input before the hub exists, and accepts the stale copy that the same backup holds. |
| **Refuse once the list's change time differs from the recorded one** | Chosen. No copy of a file keeps that time. A `chown` or a move also changes it, which costs one `certificate recover`. |
| **`certificate publish` fails if no list contains all the others** | Chosen too, for disk images. The list is still published, since it only adds revocations. |

## What it costs

After an unnoticed restore of an image, a correct clock used to cover a key that followed a lost revocation. The counter does not,
so the publication now fails until the revocation is repeated. A new key of such an image can still be refused by the nodes: it has
the same bytes as one that was signed before the lost revocation. That admits nobody.

`--keep-newest-key` is refused for a member with one recorded key. An unrecorded key could be the replaced one or the one in use,
and only the clock had told them apart.
