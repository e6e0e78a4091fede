# Revocation by a counter, and restored authorities

## Problem

An authority that is restored from a backup lacks later keys and revocations. So a revocation covered every certificate of a
member that was issued before a time. Four rounds of fixes had moved that time 20 years ahead, and three tests still failed: a slow
clock spared an unrecorded key in two ways, and a key that was signed without the published list was refused by the nodes.

## Decision

A counter replaces the time. A certificate has its value at the signing, and each revocation increases it. A key replacement names
the one valid key. The counter starts at 2^63, above every time that release 0.3 wrote, so old and new lists are checked by the same
code, and the stored `RevocationList` did not change.

The counter is right only if the authority has the published list. An offline machine cannot ask for it.

| Option | Outcome |
|---|---|
| Every `sign` and `revoke` takes the published list | Not built. It breaks every script, has no input before the hub exists, and accepts the stale copy that the same backup holds. |
| **Refuse once the list's change time differs from the recorded one** | Chosen. No copy of a file keeps that time. A `chown` or a move also changes it, which costs one `certificate recover`. |
| **`certificate publish` fails if no list contains all the others** | Chosen too, for disk images. The list is still published, since it only adds revocations. |

## An unnoticed restore

The first design only incremented the counter, and argued that an unnoticed restore must then spare a key that followed a lost
revocation. That was wrong: release 0.3 covered that key whenever its clock was right, and the argument overlooked these remedies.

| Remedy | Outcome |
|---|---|
| **A revocation raises the counter to at least 2^63 plus the clock** | Chosen. A right clock orders it after the lost ones. A wrong clock does no harm, because certificates take the counter and never the time. |
| **`certificate recover` issues the directory's own later limits again, above the merged counter** | Chosen too, for a slow clock. Before, an admin who recovered and published without revoking again saw no error, and the key stayed valid. It happens only if one of those limits is not above the lost counter, since it also revokes the member's keys signed since. |
| Require one `recover` of a directory without `revocations.json` | Not built. It would detect a backup of 0.3, but also stop every authority at its upgrade, and it does nothing for images. |

## What it costs

With both an unnoticed restore and a slow clock, the key is spared until `certificate recover`, and every publication fails until
then. A new key of an unrecovered image can be refused by the nodes: it has the same bytes as one that was signed before the lost
revocation. That admits nobody.

`--keep-newest-key` is refused for a member with one recorded key. An unrecorded key could be the replaced one or the one in use,
and only the clock had told them apart.

## The format of the list in release 0.6

| File | Content | Version field |
|---|---|---|
| `revocations.crl` | One or more PEM X.509 v2 revocation lists, whose union applies. An entry's optional subject key identifier is the revoked raw key. An entry with the extension 2.25.135856554613058141225500881787702901457 revokes every certificate of a subject whose issue number is below a limit. It is a UTF8String with a JSON object from `CN=name`, `O=group` or `CN=name,except=KEY` to that limit. The last form names the member's valid key in hexadecimal, and overrides lower limits of that form. A member's serial number is its issue number and 64 random bits. The issue number is a counter that starts at 2^63 and rises with each revocation. Release 0.3 used Unix nanoseconds, and the longer serial numbers of 0.1 and 0.2 count as 0. | X.509's own |
