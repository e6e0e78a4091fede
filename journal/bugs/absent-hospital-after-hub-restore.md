# After a hub restore, an absent hospital let a result change, a removed member take part and `max_runs` be passed

**Today.** Release 0.4 replaced this recovery and deleted `tests/hub/test_recovery.py`. [Which exceptions remain](../unavoidable-exceptions.md) supersedes the list below, and an undecided request [returns from its author's client](undecided-request-lost-with-hub.md). The rest of this entry is from the time of the bug.

Independent model testers of histories found the cases, and a model reviewer showed that a witness 25 s late still turned `incomplete` into `complete`.

## Cause

The hub could not tell a restore from a power loss. To stay available after the second, it waited only for some hospitals, and for outside witnesses only 20 s.

## Fix

`node restore`, an empty or damaged majority and a vouch now mark the epoch as a known loss. A syncing hospital that has an acknowledgment which the hub lacks
proves one too. The hub then admits, decides, ends and shows nothing that a record could contradict, until every hospital has synced or the admin has abandoned it.
That replaces the rules that chose whom to wait for. A strict delivery now waits too: it could overtake the witness of its hospital's removal.

A caller's key whose only possible record is at an absent outside witness is refused for good after 20 s, so that her call ends. Both answers are safe, whatever the timing.

Cost: after a restore, one absent hospital stops all runs and reads of results until it returns or is abandoned.

## What remains

Each case has two histories with equal reachable disks.

- **Machine images.** The hub's machines are rolled back without `node restore`, and only absent hospitals have a later record; or the hub lost power. Waiting in the
  second would let one paused hospital stall all runs, which the brief forbids.
- **An exclusion that no witness committed.** The envelope was refused, or was read. The budget needs the charge. Waiting for a witness at the deadline would let paused hospitals stall the run.
- **A hospital that joined after the backup, while the members that would [record it](new-witness-not-awaited.md) were down.** It exists, or never joined.
- **A request that no hospital has decided** is not such a case, and is open. Hospitals could commit every submitted request before it is acknowledged. That was not tried:
  any researcher could then fill their disks with 512 KiB per call, and submitting the same file again gives the same request.
- **A reason while its witness is absent.** A hospital that is cut off has declined, and only the absent witness knows whether the run showed that, `deadline` or `removed`. So the read waits.

## Tests

`tests/hub/test_recovery.py`, `tests/faults/test_hub_restores.py`, and the expected failures in `tests/hub/test_restore_limits.py`.
