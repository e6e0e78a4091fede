# The release protocol

## Problem

Three properties are wanted together: a released partial is charged, a late owner is not, and a paused
owner delays no run past its deadline. Debiting and pushing the value breaks the second if the debit
stays and the first if it is refunded. Strict release (hold, claim, accept, settle, push) breaks the
third when an owner stops between accept and push. Escrow keeps all three, by trusting the hub not to
pass a refused envelope to the researcher. Both are one state machine here, and a per-dataset allowance
caps that trust. `escrow-or-strict.md` has their measured comparison.

## Decisions

**Workers make the whole candidate.** The first sketch had the leader draw noise, seal and sign. Noise
costs about 10 µs per value, so a partial of 5,184 cells would have blocked the leader's event loop
for 50 ms. A candidate is harmless until a log entry accepts it, so any worker of the hospital can make
one. Exact values then leave a worker only when a scan is split.

**Everything is a call that the owner makes.** The hub never pushes. One pull waits at the hub, and one
report is outstanding. This gives batching and backpressure with no code for either: a paused owner has
nothing queued for it. It costs half a round trip on average in each direction, about 30 ms of a
2 s target on a wide-area network.

**Any replica serves any call.** Followers forward proposals and answer from their own applied state. So
a client never looks for the leader, the hub's leader shares connections and result delivery with its
followers, and a leader's death breaks only a third of the connections.

**Freshness is measured from the send time.** "The hub has just answered" cannot use the arrival time:
a reply can lie in a paused owner's socket buffer for minutes and then look new. Each reply says how
long the call waited at the hub. The send time plus that wait bounds the reply's age from above.

**No clock in the hub's state machine.** Stamping entries with the leader's clock was rejected on paper.
With a running maximum, one fast clock freezes the state machine's time and keeps runs open after a
failover; without it, skew closes runs early. Each replica instead runs a monotonic timer from the moment
it applies the admission, and proposes an idempotent closure. A replica that receives an overdue claim
commits the closure first.

**Sessions fence reports.** Comparing the ledger with the hub's latest receipt is not enough alone. A
report from before a restore could still be queued in a cut-off hub replica, and be applied after the
comparison. Opening a session is a hub log entry that returns the latest receipt and voids all older
sessions, so the comparison is linearizable. It also silences a deposed leader.

**Receipts are compared by hash, not position.** A restored hospital can commit decisions before it reaches
the hub, and so pass the lost position on another branch. Recovery walks the receipts backward to the
last one whose record is in the ledger, and replays the rest.

**Recovered changes are ordered by the ledger.** The first version let the later wall-clock time win between
a recovered policy and the current one. An independent review found two ways for that to raise a budget: a
lowering stamped by a slow clock was skipped, and changing a cap after the restore rewrote the backup's
higher budget with it. Now recovered records replay in receipt order, and then only the fields that were
changed since the restore are applied again.

`restores.md` has what a later review changed about this.

**A refusal must outlast delayed copies.** A soak found 3 runs in 40,000 that were refused as "the request is
pending" and then admitted: the client had repeated the call at a second replica, and the first copy applied
after integration. A refusal that time can reverse is unsafe once a copy is in flight. The client now sends a
run only after it has seen the request integrated, reports overload only for a sole attempt, and an owner
remembers the nonce of a refused change.

**Commitments are salted.** The chain hash reaches the hub in receipts, and the other fields of a record are
guessable. A plain hash of a settled count would let the hub find it by brute force. The plaintext starts
with 16 random bytes, and its hash is in both the debit and the signed partial. So a researcher can also
prove a result to a third party without giving up her key.

## Not built

A leader that wakes from a pause sends the envelopes of holds that it made just before the pause. The hub
refuses them, and their cost stays in the escrow allowance for the year. It could claim without the
envelope if it knew that none had left. But a successor may have sent it meanwhile, so this needs the
session in the owner's log as well, and makes the release rule harder to read. The loss is availability,
never privacy: the dataset falls back to strict release until a data owner raises the allowance.

## Envelopes in release 0.6

The sealed partial, or **envelope**, travels with the claim, so a run ends at its deadline whatever an owner does afterwards.
It leaves only after the hub has committed the debit's receipt. If it is refused, its charge stays
[reserved](../docs/guarantees.md#the-reserve). To keep that amount small, a run that does not fit in the escrow window waits for the
verdicts on earlier ones. Researchers take turns by bytes, so a count does not wait behind large results.
A hospital stores the values with the envelope's key, and rebuilds the envelope from those.

An envelope that would take the link for over a second, or that has over 128 KiB and four times the size of any recent message, is uploaded
before its hold, in slices, between which other calls pass.
The slices are encrypted under a random key, and the claim carries only that key. So the envelope leaves when its key does, and an upload that ends too
late has no debit. A gateway keeps slices in memory. The owner sends the rest to the responsive gateway that has the most, and uploads them again if they are lost.
It stops an upload whose run it would decline.

A leader makes a hold, and sends an envelope, only while the run's deadline is ahead and the hub has just answered.
Otherwise it asks for the verdict. A hold names the one process that may send its envelope, and another leader first
commits that it takes over. So that process can commit that a refused envelope never left, which frees its reserve.
