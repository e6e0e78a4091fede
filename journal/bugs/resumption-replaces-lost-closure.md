# After a hub restore, a resumption gave a run a second result

An independent model auditor of the tests found that a count that had been read changed from 223 to 443, and that the excluded hospital was charged.
A model tester of reboots found that a hospital which only the first of two results lists kept that epsilon reserved, not spent.

## Cause

- A closure waited up to 0.5 s at the hub for the end of a pull, so a restore in that time lost it.
- `run resume` went ahead while the hospital that held the closure was absent.
- A hospital that had stored the second closure, which excludes it, never asked again. The hub asked only for missing partials, and the client had returned that one.

## Fix

A closure with an exclusion ends its contributors' pulls at once. Only such a result can change, since a resumption of a complete run collects the same partials.
After a known loss, a resumption is refused until every hospital of the run has synced, even one that has been removed since. When a further closure arrives,
the hub asks each hospital that only one of the closures lists, and only that hospital's own return ends the request.

## Cost

A run whose hospital is absent after a restore cannot be resumed until that hospital is removed and its group is revoked. The resumed run then lacks its partial, which the lost result may have had.
Refusing for good would be safe, but would leave the other hospitals' debits without a result.

## The first fix only shortened the race

The auditor's script still changed 2 of 3 results, from 221 to 442 and from 222 to 443. It restores the hub within milliseconds of the read. There were two causes.

- A hospital began to poll for a closure 50 ms before the deadline, and from then on dropped one that came with a pull. That hit 2 of 4 simulated deadlines. It now stores it.
- A resumption asked every hospital as if the run had never closed.

A lost closure can list only a hospital whose envelope the hub had accepted. So the hub marks a run that is resumed after a known loss, and a hospital then sends only a
partial whose debit is settled or has no verdict. One without a debit, or with a refusal, declines as `hub_restored`. We had rejected this as a guess, but it is right in
both histories: if the run had closed, it repeats the contributors, and if it was open, it is an uncharged exclusion. Final answers outrank availability.

The cost is that a run which was open at a restore stays incomplete, and the reason for an exclusion can change. A new run with reuse charges only the missing hospitals.
A reserve from before format 5 is sent again, since nothing says whether a refusal caused it.

Showing a result only after a contributor has stored its closure was the alternative. It lets a paused hospital hold a run past its deadline, and a timeout would bring the race back.

## What no fix can remove

A hospital has sent its envelope, and the hub is lost before that hospital has the verdict and before any other has the closure. In one history the envelope was accepted and the result was read.
In the other it was late, and the result without it was read. The disks are equal, so counting it changes the second result, and omitting it changes the first. Refusing the resumption
would leave every such debit unresolved, and the settled ones without any result. The partial is counted if it arrives within the new deadline.

## Tests

`tests/simulation/test_lost_closures.py`, the last test of `tests/simulation/test_pulled_closures.py`, and the tests of closures in `tests/hub/test_resumption.py`.
The remainder is an expected failure in `tests/hub/test_restore_limits.py`.
