# Declines and decisions that a restored hub has lost

## Declines

A hospital kept no record of a decline. So after [a restore of the hub](restored-hub.md), a run that all of its hospitals had
declined could be computed and charged, although its researcher had seen it fail.

A decline is now a reported ledger entry, and the report's answer is read from that entry. A session resumes after the hub's last
receipt, so the lost declines are sent again. It costs a commit per declined run.

Two orders matter in a replay. A decline that follows its run's debit is not recorded, since it would void a released claim. And a
report lists declines before claims, since a claim that had lost to a decline would otherwise win. For a run that it has
lost, the hub keeps the decline as a refusal; at first it did not, and charged such a claim as possibly released.

## Decisions

A revoked request read as approved until its hospital had reconnected.

| Option | Verdict |
|---|---|
| Refuse the read | After a power loss, one absent hospital would hide every request that names it, with its outcome. |
| Let other hospitals witness each decision | A revocation would wait for another hospital. |
| **Show that hospital's decision as `unknown`** | Chosen. A read first waits 2 s, so an ordinary restart rarely shows it. |

The checker's rule `reads_reflect_decisions` could then be applied to restores again, and found another fault. An approval that
was replayed after a recovered rejection counted as too late, and read as pending. It now counts if the log had lost the outcome and
its hospital has not reported that outcome. The hub cannot tell it from an approval that had lost the race, which then shows too.
