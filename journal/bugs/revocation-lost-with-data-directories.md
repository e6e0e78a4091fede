# A hub without its data directories took revoked certificates

Independent model testers of restores found two ways, and a model reviewer of the exceptions noted that release 0.4 had listed neither. In both, a revoked researcher got a result.

- Only revoked hospitals returned to the restored hub, and they made half of the members that it knew.
- Only a hospital that had never joined reached a hub with empty disks, which then looked like that of a new network.

## Cause

The hub's only copies of the list were in its data directories, so it had to get the list back from the hospitals. No count of hospitals can be right, because the list itself says which of them count.
Members change, and a backup or a revoked hospital can show any earlier set. Six earlier fixes had each refined that count.

## Fix

A revocation no longer depends on the count. Every node keeps the list beside its certificate, as a client always did. A hub machine enforces it from its start, and commits it with the command that opens its store,
so the first command of a generation has it. No sync or run completes before most stores have opened. A machine that has lost its home directory needs its key back anyway, and the guide now copies
the authority's list there before the start. It used to publish that list only after the start, which left the interval in which both cases occurred.

## Two regressions

An independent model tester of the operator's tools found both on real processes.

- The first version took an entry of a machine's list that the state lacked for proof of a rollback. The authority's list can have unpublished entries, so after a mere power loss that voided every approval.
  Such an entry now shows a rollback only if a hospital returns it before it can have got it from this generation. Ignoring the entries would have hidden a rollback that a hospital's list showed before.
- The guide had dropped the publication after a restore. Earlier releases do not read `NAME.crl`, so going back to one let a revoked researcher in. The step is back, and the way back now names the file that those releases read.

## The alternative

We weighed opening a restored or empty hub only after the authority has signed the new generation's id. That also covers an operator who restores the home directories and omits the copy. It was not built:

- Every vouch, every restore and every new network would wait for an offline machine, although all hospitals have returned and none could contradict anything. Each installation or restore script of 0.4 would stop.
- It would not replace the wait for half of the hospitals. Removals and catalog keys are not in the list, so a statement that ended that wait at each restore would bring back [the lapsed removals](membership-lost-with-hub.md).

## Limit

If the home directories are rolled back or replaced too, and the guide's copy is omitted, only the hospitals have the list, as before. The hub's machines then equal those of a history without the revocation.

## Cost

None in availability. `revocations.crl` in a node's data directory is no longer read or written.

## Tests

`tests/hub/test_kept_revocations.py`, and on real processes `test_a_revoked_hospital_lets_no_revoked_researcher_in` in `tests/hub/test_erased_hub.py`.
The other tests of `tests/hub/` delete `NAME.crl` at each restore, so they still check the hospitals' copies alone.
