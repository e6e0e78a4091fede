# After a loss at the hub, a removed hospital contributed again, and a revoked admin let a revoked researcher in

Independent model testers of reboots and of recovery found five cases.

| Case | Cause | Fix |
|---|---|---|
| A removal lapsed while its one holder was absent. | One other hospital's copy sufficed for the acknowledgment, but a restored hub waits only for half of them. | More than half must store it, or all the others. |
| An admission under a fast clock outranked a later removal. | Across a loss, only the wall clock ordered them. | The same: the hospitals that acknowledge the removal have first returned that admission, so its number is higher or its call fails. |
| A rollback to images undid the removal of an admin who had replaced her key. | Only a missing receipt or hospital showed a rollback. | A returned revocation that the hub lacks shows one too. |
| A restore undid such an admin's admission. | The hub dropped it, although it takes an unsigned one on another hospital's word. | It is taken on the same terms. |
| A revoked admin published an old list, and a revoked researcher then read a result. | Any publication ended the wait for half of the hospitals, and so did removals. | Only a list that contains the generation's random id does, which only the authority can sign. |

## Cost

A removal or admission applies at once as before, but its call raises `UnavailableError` while most hospitals are absent. A hub that was restored without half of
its hospitals needs `certificate revoke --generation` at the authority.

A model tester of the earlier scripts found that such a failed removal was still undone by the returned admission, although its error said that the hospital "is removed". The outcome is rightly unknown: only the admin can sign
a higher number, and the hub learns the admission's number only when its holder returns. If that admission was acknowledged, no user is served before then. The error now says that the change can be undone, and to repeat it.

## What remains

With two members, the one that returns may be the removed one. In one history it was removed while it was down, and in the other nobody was. Until the other member returns, the disks and
messages are equal. Waiting for both would let either stop the network after a restore. Withholding the acknowledgment until the removed one is revoked would change the exit code, but not what the restored hub does.

After a rollback to images, the hub's disks equal those after a power loss, until a hospital shows a later receipt. Refusing until every hospital has returned would let one paused hospital stop all reads after each power loss.

## Tests

`tests/hub/test_changes_after_loss.py` and `tests/hub/test_network_records.py`. The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
