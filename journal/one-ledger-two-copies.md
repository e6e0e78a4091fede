# One ledger in two copies

## Problem

In 0.3 receipts carried some kinds of record, and a restored hospital accepted changes before it had reached the hub. A recovery
therefore appended copies of the missing records, and then repeated or undid each later change. Each new kind of record or fault
needed another rule, and recovery grew to about 890 of the 2,985 lines of `owner/state/`. Two faults remained. A restore of both
groups gave the budget back without a sign. And a client's automatic retry applied a policy a second time over a colleague's,
because a recovery made its nonce stale.

## Options

| Option | Result |
|---|---|
| Go on merging | The state is not a function of the ledger, so every table needs its own recovery. |
| Keep an undo log of the records without a receipt | It avoids a full replay, but needs an inverse of every record, and cannot reach a fork before the last receipt. Not built. |
| **Adopt the hub's chain, and replay it** | Chosen. One `apply_record` serves new and adopted records. `owner/state/` has about 2,100 lines. |

Adopting 21,006 records with 20,000 debits took 0.62 to 0.69 s of CPU time in three trials, and no command took over 45 ms. A debit
with its verdict is 292 bytes. A fork replays the whole chain, which at that rate is a minute for 1.8 million debits. It needs a
disk with a record that the surviving history lacks. To keep it that rare, a revocation in an unconfirmed ledger waits in a side
table: appending it would make a fork of every restore that someone reacts to.

## Rules that the model did not need

`owner/state/recovery.py` has the rules. The model that preceded them had an honest hub, an atomic sync and one live group.

- **A confirmed hub copy is never overwritten.** At first a hospital without an epoch always kept its ledger. But a majority may
  now resume after a power loss, so images of an earlier, smaller group can run beside the real one. Each would erase the other's debits.
- **A hub that lacks an acknowledged receipt is not current, whatever it says.** It keeps the signed receipts of discarded
  histories, and could otherwise offer one to take debits back.
- **An adoption first marks the ledger as lost.** Otherwise a crash between the adoption and the `LossEntry` leaves two equal copies
  that look like a power loss.
- **A double loss keeps the debits and blocks of both copies.** Always taking the hub's would be simpler, but an old branch there
  would erase months of imports and policies. Taking the longer copy was wrong too: the simulator restored a long branch without
  receipts while the hub rebooted, and lost an acknowledged policy. So length decides only if the hospital's branch has a receipt.
- **A double loss also voids the list of data owners.** At first one whose removal was lost could confirm the budget herself.
- **A rollback can be proved late.** A hospital and the hub returned to images, and synced as after a power loss before an intact
  hospital showed the hub's loss. That released epsilon 16 from a budget of 10. The hub now remembers who continued on that
  assumption, and adds an origin to its roster entry, which makes it record a loss.
- **A `LossEntry` names the wall clock's year.** A backup from last year would otherwise get last year's budget confirmed, and
  then open this year's afresh.

Runs return to an erased hub in the order of their last change, and receipts follow them. Sending all runs first meant that each
new leader started again: with three leaders killed, 4.1 MB of records cost 12.7 MB.

A restored hospital fetches its partials and closures back, and is unhealthy until it has. At first that covered only the debits
with a verdict. But a settlement reaches the hub up to a second late, so the last debit came back as held. A test that erased the
hub as soon as the hospital was healthy lost that run. The check now waits for those verdicts too.

## Changes

A change's record carries its id, so a repeated call finds it in any history that has its effect. A call that started before an
epoch and is not in the ledger is refused for good, since a lost history may have shown or refused it. The client draws another
nonce only on the reply that a concurrent change overtook it. Starting a change is now a read. Reads wait up to a second for
the receipt of what they show, and otherwise say that it is unconfirmed.

The price is that a policy cannot be lowered, nor a data owner removed, between an epoch and the sync. Nothing is released then
either, and revocations are accepted.

## Upgrades

The old records cannot go to the hub: they hold snapshot ids, with which it could test a guess of the rows. Sending stubs for
those, with a dump of the tables as a checkpoint, would have put the table layout into a permanent format. Instead the
upgrade restates the old state as ordinary records. That stores each old debit twice, and gives it a new position. A hospital
that later loses every disk gets back the restated records, but not the old ones.

## Years

0.3 opened a year when the hub's clock and most of the hospital's agreed, and let an early year share the true year's budget. So
wrong clocks renewed the budget, and one slow clock declined runs. Now the leader records each hour how far its monotonic clock has
counted, and a year opens by itself only within a week of that. Followers count too, or each change of leader would lose up to
an hour. After an automatic opening the count continues from the year's start, and not from the wall clock, which may be a
year ahead. A hospital with over a week of downtime needs one command from a data owner.

## What remains unavoidable

If both groups are rolled back to machine images, and the hub's image is a prefix of the hospital's with every acknowledged receipt,
each disk is exactly as after a power loss. Refusing that would stop the network after every power loss. Likewise, two groups with
empty disks and no witnesses are a new network, unless another hospital's roster says otherwise. Only a counter outside both
would tell. `tests/owner/test_double_losses.py` has both cases.
