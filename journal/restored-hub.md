# A hub that loses its log

## Problem

When every disk of the hub returned to a backup, the hub decided again. Hospital A had approved and then rejected, and B's
approval had come too late. After the restore B reconnected first, and `rejected` became `integrated`. In the same way
`integrated` became `rejected`, `withdrawn` became `integrated`, and a complete run became `failed` with its hospitals charged.
No vouch was needed, because restored disks without witnesses are exactly what a power loss leaves.

## Outcomes

| Option | Verdict |
|---|---|
| Freeze every pending request after a restart without a witness | Each power loss would end them all. A request that the backup lacks can also be submitted again, with the same id. |
| Replay the decisions in their original order | Only the lost log had the order between hospitals, and no hospital knew of a withdrawal. |
| Hospitals send all outcomes after each restart | Up to 110,000 a year, each time. |
| **An outcome is a reported ledger entry** | Chosen. A session already resumes after the hub's last receipt, so exactly the lost entries are sent, and a restored hospital recovers them too. |

An outcome is shown only after a hospital has reported it. That adds a round trip and a commit on each side to a last
approval, and nothing to a run. The epoch has to begin inside `apply`: a command that a replica proposes after it has noticed
the epoch can be overtaken by a report. An epoch also forgets tentative outcomes, since a backup can hold an uncommitted
withdrawal that its own history replaced.

The first version recorded decisions while a request was in doubt, and only postponed the outcome. A power loss under load then
showed a request as `withdrawn` with decisions that implied another outcome. Decisions are now deferred whole.

## Checks

`tests/simulation/hub_loss_campaign.py` restores the hub from a backup of all disks or of one, in a third of the seeds together
with hospitals. Its checker ignores the hub's log, and compares what clients were shown with later replies and with the ledgers.

Two campaigns of 9,600 seeds, and the ordinary one, then found three faults in these rules:

- A hospital that had only lost power and imported again declined a debit without a value. The hub accepted it as possibly
  released, and so charged it.
- A refusal made after the restore counted as an answer, so the witnesses outside the run were not awaited.
- A hospital that was restored while its claim was doubtful left the run `delivering` for ever.

They also showed two limits. A hub cannot wait for a hospital that its backup does not know. And only the wall clock tells it that
a run's deadline has passed, so with a slow clock it can accept a claim before the witness has reported.

With the three fixes, and with the checker allowing for these limits, seeds 0 to 9,599 at c4ce0b0 had no failure.

## Related decisions

- [Runs that a restored hub has lost](lost-runs.md)
- [Verdicts that a restored hub has lost](lost-verdicts.md)
