# After a rollback of the hub to machine images, reads showed the image's state

**Found by** an independent model tester.

**Symptom.** Until a hospital had reconnected and shown the loss, a result that had been read gave `NotFoundError`.

**Cause.** In a new epoch, new runs waited for the hospitals, and reads did not.

**Fix.** Reads of runs, requests and datasets share that wait of up to 3 s.

**Cost.** After a reboot of the hub with a hospital absent, reads take up to 3 s longer, once.

**What remains.** If no hospital with a later record reconnects in that time, reads show the image's state until one does. Every reachable disk is then as
[after a power loss](bug-absent-hospital-after-hub-restore.md), when one absent hospital must not stop all reads.

**Test.** `tests/simulation/test_hub_rollbacks.py`, with an expected failure for absent hospitals.
