# A proof of the disk at an orderly shutdown

## Problem

If one replica of three is down and another reboots, the group stops until the first returns or an operator acts. A rebooted replica cannot prove that its disk is current.
In a network of 40 hospitals that was estimated to happen 2.5 times a month.

The idea was that replica C, at an orderly shutdown, leaves a random number on its disk and in the memory of the running replica B. If they match after the reboot, C is active again without A.

## The model

`experiments/shutdown_proofs.py` searches every history of up to three commits and two proofs, with power losses, partitions and machine images. Only C's disk is ever rolled back, so the group's guarantee applies throughout.

| Design | States | Shortest history that loses a commit |
|---|--:|---|
| No proofs, with vouching | 592 | None |
| A proof can be used again | 3,012 | C redeems it, commits with A, returns to an image and redeems it again. |
| C keeps its witness | 2,515 | C only restarts, resumes with A and commits. It then returns to an image and redeems the proof. |
| B keeps the proof after contact with A | 3,009 | The same, after C has rejoined in the usual way. |
| Single use, no witness, and dropped at contact with A | 5,740 | None |
| **The same, with vouching** | 3,205 | **See below.** |

## The counter-example

1. A is down. C shuts down and leaves its proof with B. C's machine is imaged, as is usual before maintenance.
2. B is cut off, but keeps running. A returns, and an operator vouches for C. That is correct, and loses nothing.
3. A and C commit an entry, such as a revocation.
4. A goes down again, and C returns to its image. B becomes reachable.
5. C redeems the proof. B and C continue without the entry, although only one disk was lost.

B and C have the same bytes as after a plain reboot of C, and B has heard nothing in either history. So no rule at B or C can tell them apart.

| Remedy | Why not |
|---|---|
| The proof expires after some minutes | It makes the history unlikely, but no clock affects safety today. |
| The operator first stops every replica that she cannot reach | A replica that is cut off is the one that she may be unable to stop. Today a vouch is safe without that. |
| C refuses a vouch while its disk has an unused proof | The group could then not recover if B is destroyed. An empty disk would also bypass the refusal. |

The variant without vouching has a cost too. C must give up its witness, so after a mere restart it would depend on B, where today either peer suffices. To avoid that, it would have to know that the whole machine is shutting down.

## Decision

It was not built. Confirmed data ranks above availability, and [an earlier automatic election](bugs/majority-election-loses-commits.md) lost revocations in a similar history.
A group of five voters continues with one replica down and another rebooting.
