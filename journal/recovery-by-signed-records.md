# Recovery by signed records

## The problem

In 0.3, a restored hub continued its open runs, and inferred what a lost history had decided from
the records that were absent. Each inference could be falsified by the next restore, and each patch
exposed another loss. Recovery had grown to 44% of `hub/state/`: witnesses, notices, doubtful
owners, deferred declines, rebuilt results and a wait for every hospital. Restores still lost paid
results, charged excluded hospitals, and stopped the network while one hospital was absent.

## Options

Only the last was built. The others were rejected by argument.

| Design | Why not |
|---|---|
| Stop, collect every ledger, and merge once | One absent hospital blocks everybody, or the hub guesses. A rollback to images is not noticed. |
| Generation ids alone | A result can no longer change, but it can still be lost. |
| Show a result once a hospital has stored it | It adds a round trip and a hospital's commit, and a run of one absent hospital cannot end. |
| Generations, signed closures, and a union of what holders return | Chosen. It adds one commit of the hub. |

`docs/hub.md` has the rules. `hub/state/` went from 3,687 to about 2,300 lines, of which 430 are in
`recovery/`. The gateways and the replica gained code that verifies and signs, so all of `hub/` went
from 8,195 to about 7,450 lines.

## Decisions

- **No command starts a generation.** The first `OpenStore` of an epoch does, with its random
  incarnation as the id. Every command that closes, signs or confirms already named a store session,
  and an epoch ends those, so that one check fences generations too.
- **The leader signs each closure alone.** A Merkle root per batch would save signatures, but every
  holder would need a proof.
- **A closure lists commitments, not digests of envelopes.** A restored hospital seals the same
  values with other bytes.
- **A missing partial is not a state of the run.** `lost` was stored in 0.3, so a later return could
  not heal it. The hub now asks the hospital, and a read derives its error from the answer.
- **Receipts are only appended.** A hospital follows the hashes backward from the last one, so the
  hub never cuts an archived page. It does delete the votes at the positions that a sync resends.
- **The state keeps each closure's contributors.** 0.3 kept the refused owners, which is shorter. But
  one key can name other datasets in another history, and then "not refused" would charge a
  hospital that the closure does not name. It costs about 150 bytes per run.
- **Deadlines use the admitting machine's monotonic clock after a restart.** Dropping the wall-clock
  stamps alone would have given every open run a whole new deadline whenever all processes restart.
- **Users wait for up to 5 s after an epoch** while a member is unsynced. Without that, a read just
  after a rollback denies a result that a hospital is about to return, and a removed hospital gets runs.
- **Run groups** can split along the existing seams: runs see their request only as a `RunQuota`,
  and `ConfirmOutcomes` has separate lists for runs and requests.

## What the first design got wrong

- A hospital returns a partial only if its debit is settled. If another hospital's closure lists a
  debit that is still held, nobody would have returned that partial. It cannot be sent during the
  sync, since the hub may lack its receipt. So pulls now name the partials that the hub misses.
- Network records were to be sent whenever their digest differed. A lagging gateway could then have
  replaced a hospital's acknowledged copy by an older one. They now have a version.
- With votes counted at each sync, a rejection made after a withdrawal won if its hospital came back
  first. A withdrawal's veto now outranks a rejection, and `rejected` is not derived while a member
  may hold such a veto. So the outcome is a function of the votes alone.
- Refusing every membership of a revoked admin would have undone all removals after a key rotation
  and a loss. A hospital whose copy is lost may now return her removals, but not her admissions.
- The random histories found that a gateway kept offering a run after a returned closure had ended
  it. The hospital's envelope was refused, which would have reserved its budget for nothing.
- Fuzzing found that a synced hospital could still report a loss, and so block every list. Its own
  restore from a discarded history would have done that. Only an unsynced one can now.
- The first histories checked reads by id, and missed two bugs in lists: a resumed run was omitted,
  and a request showed as pending between its recount and the confirmation. They now check lists too.
- A removal ended the refusal of a chosen idempotency key, so repeating a paid run replaced its
  result by one without that hospital. The refusal now lasts until the hospital syncs, which may be
  never. Runs with generated keys go on, and the console now declares its keys as generated.
- Admissions waited for the same condition as users. A revoked admin could meet it herself, with an
  old list or by removals. They now need half of the members, counting those removed since the loss.
  If most hospitals never return, no removed one can be admitted again. Refusing removals too would
  then block every list for good, so a removal applies, and is undone if her revocation returns. If
  that half is never reached, a later loss can also undo the removals of an admin who was revoked
  afterwards, and her successor must repeat them.
- An image can hold an admission that was never committed. It could be resumed although the returned
  runs had used up `max_runs`. A run without a partial is no longer resumed past that limit.

## Cost

`python -m benchmarks.hub --preset burst --new-connections` ran three times for each version,
alternately, on one machine of 32 cores that other jobs also used. The table has the second and
third burst of each start. The new scripted owners also fetch their closures.

| | 0.3 | Signed closures |
|---|---|---|
| p99, s | 0.43, 0.47, 0.33, 0.36, 0.89, 0.89 | 0.36, 0.38, 0.38, 0.49, 0.40, 0.39 |
| CPU time of the replicas, s | 2.1 to 2.6 | 2.4 to 3.0 |
| CPU time of the gateways, s | 3.9 to 4.5 | 3.7 to 4.4 |

The latency's change is below this machine's noise. The busiest replica needs about a fifth more
CPU time, which will matter where that thread is the bottleneck, as with 1,000 hospitals.

That understated it. The full Burst, three times each and alternately on an idle machine of 32 cores,
had all 500 runs complete, with these figures. They include the new padding and storage too.

| | 0.3 | c598fd30 |
|---|---|---|
| p99, s | 15.9, 16.5, 17.2 | 24.0, 25.4, 23.5 |
| CPU time of the hub's replicas, s | 7.1 to 7.7 | 22.4 to 23.9 |
| Of the gateways | 14.0 to 14.7 | 25.6 to 26.4 |
| Of the hospitals' replicas | 74 to 81 | 119 to 130 |
| Of the workers | 393 to 415 | 532 to 571 |

Nothing was profiled. The scripted owners' runs close at once, whereas real hospitals poll for the
closures of runs that stay open for seconds, which is the first suspect at the hub. For the workers
the suspects are the reservation of memory before each scan, and larger segments to verify.

## What remains

`tests/hub/test_restore_limits.py` has a strict expected failure for each case.

**No holder.** A request that nobody has decided, or a run that nobody has read or debited, exists
only on the hub's disks. After their loss, every remaining disk is as if it had never been
submitted. Nothing was charged.

**Every holder is absent.** The reachable disks are then equal in two histories, one with the record
and one without. The hub can only wait or go on, and waiting lets one absent hospital stop the
others. So, until a holder returns:

- A run that its researcher resumes can get other contributors. It gets no second debit or noise,
  and both closures stay readable.
- A removal that only absent hospitals have stored is not in force.
- A revoked admin can publish an old list, which lets revoked members in. Her list has the same bytes
  as the current list of a history without those revocations.
- A request cannot be withdrawn while all its undecided hospitals are absent, even if they are
  removed. Each may have committed its approval.
- The hub's count of `max_runs` lacks the runs on absent hospitals alone. Each hospital still
  enforces the limit on its own dataset.
- If the admin removes the hospital that holds a withdrawal's veto, a request that also has a
  rejection can show `rejected` in place of `withdrawn`. Neither can become `integrated`.

After `node restore`, 0.3 avoided these by waiting for every hospital. They are the price of ending
that wait.

**A rollback that no hospital shows.** Images of all machines are equal to their disks after a power
loss. After 5 s without a hospital, reads show the images' state.

## Withdrawals with removed hospitals in release 0.6

Once all of them are removed, a withdrawal or such a rejection asks the members that have approved instead, and their veto replaces their approval. Until one has answered, the request gets no outcome.
If the hub has rebooted since a removed hospital last connected, that hospital must first have [departed](../docs/hub.md#departed-hospitals).
After a reboot or restore, an open withdrawal asks for no veto until the request's hospitals have synced, and not at all if one of them has rejected it.

A request with both a rejection and the veto of a withdrawal is `withdrawn`. So while a withdrawal is under way, or after a
known [loss](../docs/hub.md#syncing), a rejection becomes the outcome only once the request's other hospitals, removed or not, have voted, synced or [departed](../docs/hub.md#departed-hospitals).
Each hospital with a rejection or veto then stores that outcome for a restored hub.
A hospital that was removed before the withdrawal is asked for a veto only when no member is undecided, so a member's rejection does not wait for it.
