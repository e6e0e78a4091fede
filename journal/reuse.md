# Reuse, refinement and takeover

## Problem

A second researcher paid again for the same number, and repeating an incomplete run charged every hospital again. In the simulated year of
[pacing](pacing.md), reuse raises the useful runs from 45% to 57% when 6% of runs are novel, and refinement adds 2 more points.

## Decisions

**A reusing run is an ordinary run.** It has one debit, one sealed partial, a receipt and a verdict. Nothing in the release protocol or in recovery
has a second path. `DebitEntry.epsilon` is that of the new draw, so summing debits still gives what was spent.

**The leader searches, and the log checks.** The hold carries a plan with run ids. Applying it checks each source again, since an import, a revocation
or another takeover can come between. A stale plan is dropped and made again.

**The leader seals.** Stored draws are already noised, so a free run needs no worker, scan or padding. For a refinement the worker makes one draw, and
the leader seals it with the stored ones. Sending stored draws to workers would have put them in every hedge and part of a scan. The cost is
that the leader has to check the run's signature and limits itself, which `tests/owner/test_hostile_hub.py` covers.

**The sealed partial is stored again for each run.** The ledger has only references. Rebuilding the partial on demand would save its bytes, but HPKE is
randomized, and a retry must return the same envelope from any leader. A free run therefore takes about as much disk as a paid one.

**Every debit is indexed, also without reuse,** because a later run with reuse may want it. A lazy index would have had to catch up over a year of debits
in one command. The key starts with the code's digest, so a burst touches few pages.

COSTS

**The charge travels in the closure.** Under zCDP it is known only when the debit is applied, after the partial has been signed. So it is
stated by the hospital's claim and signed by the hub, and is not in the partial.

**Waiting is a lock in the leader, and not a state.** Two equal runs that both pay are safe. So a new leader needs only to see the held debits. While a run
waits, verdicts skip their usual delay of 0.12 to 0.3 s.

## Taking over a reserve

| Option | Outcome |
|---|---|
| A zero debit that settles the reserved one | The excluded run would be charged, and the delivered one would show no cost. |
| A final state `transferred` | A closure that returns to a restored hub could still list the first run, whose partial must then be returned. |
| The new debit takes the charge, and the old one counts as 0 in every later state | Chosen. The table of transitions is unchanged. |

The new debit has no sender, so it can never be refunded: its value may have left before. If it is late too, the next run takes it over, so a
question reserves its charge once. A takeover waits for the first run's closure, because an interrupted run may be resumed.

A simulated history showed that a takeover can precede a deposed leader's statement that the envelope never left. The refund is then lost, but
the charge is that of the new run, which would have paid it anyway. Waiting for the statement has no end, since a sender never states
that an envelope did leave.

After a double loss, a repeated takeover counts beside its source. In that history the source's run id may have another value.

## Wrong guesses

- A zero debit at first passed every limit. But a cap of 0 is how a data owner stops one researcher, so that now stops free runs too.
- Under zCDP, the charge of a cost of 0 is not 0 once the budget is exhausted, so a zero debit bypasses that formula.
- Random faults reached no restore between a zero debit's receipt and its envelope in 150 seeds. `tests/simulation/test_reuse_scenarios.py` scripts it.

## The privacy argument in release 0.6

Everything that a hospital releases is a function of its draws. Each draw is charged once at its own cost, and has its own noise key. Sending
a charged draw again is post-processing. Which draws are reused, and the new draw's cost, follow from the ledger and the run, and never from
a value. So a year is an adaptive sequence of draws, which the [accountant](../docs/privacy.md#budget) bounds.

The client weights Gaussian draws by their rho. The mean has the variance of one draw at the total rho, plus that of rounding it to an
integer. For a table of over 62,500 values, the hospital takes that mean of the reused draws, which rounds once more. `result.draws` names each draw and its cost. Results that share a draw have correlated errors.

A client that [refines to a margin](../docs/accuracy.md) chooses each epsilon from public values and released results. No hospital derives a cost from its rows.

[Reuse](../docs/reuse-and-pacing.md) adds no privacy loss to what the ledger counts:

- **Every draw that leaves has one charge.** A partial repeats only the draws of settled debits, which can never be refunded. A run that takes over
  a reserved draw takes its charge in the same ledger entry, and neither debit can then be refunded. So every partial, to any researcher or to
  the hub, is a function of draws that count as spent or reserved. Repeating one in a later year is post-processing too.
- **No choice depends on a patient.** A hit follows from the code, the parameters, the software version, the random id of the import and the
  states of earlier debits. Neither the rows nor any value is compared, so charges, sizes and waits show nothing about the data.
- **A retry cannot change the draws.** The debit fixes which draws are reused, and the epsilon of a new one. After a restore, the hospital
  sends a partial with the same commitment, or none.

A zero charge does show that somebody has asked the same question, and the partial names that run's id. That is why values cross between
researchers or requests only if both requests are `shared`. A shared request can also get values that are more precise than its own epsilon,
if another shared request with the same code has paid for them.

Pacing only refuses runs, so the guarantee does not depend on it or on any clock.

## Reserves and large tables in release 0.6

A reserve at the run's epsilon goes to any equal run. A more precise one costs more than the run asks for, so it goes only to the same researcher and request.
A result holds at most 16 million values, and each draw counts. Above 62,500 values a hospital sends the mean of its reused draws, so they count as one.
A table of 250,000 values is therefore refined at the full price only if a run names over 32 datasets.
