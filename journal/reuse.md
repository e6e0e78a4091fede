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
