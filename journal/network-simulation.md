# Simulating the whole network

## Problem

The consensus simulator shows that one group keeps one log. The promises also depend on what happens
between groups: sessions, claims, verdicts, deadlines, and recovery from receipts. Tests on real
processes reach few interleavings and cannot repeat one.

## Options

| Option | Verdict |
|---|---|
| Run the two state machines, and rewrite the asyncio code around them as callbacks | Not built. It is a second copy of sessions, scheduling and both APIs that drifts, and it cannot show a bug in the first. |
| Run the production nodes on an event loop with simulated time | Built. The loop is about 130 lines. |

The choice paid at once. Batching of holds, pulls and reports changed several times while the
simulator was being written, and it needed one new constructor argument to follow. One of the bugs
below lies in an API handler, which the first option would not have run.

## What runs

`HubNode` and `OwnerNode` run unchanged on the consensus simulator's replicas: both state machines and
APIs, sessions, recovery, scheduler, dispatcher, hold queue, deadlines and the failover client. A seed
draws a hub and one to three hospitals of 3 to 5 replicas, runs 8 s of load and faults, and then
requires that every run ends, every hold has its verdict, and a new request runs to completion.

| Replaced | By |
|---|---|
| The consensus driver and its files | The consensus simulator's replica and disk |
| TLS and framing | Calls that are delayed, reordered, duplicated or reset, and that outlive their sender |
| Signatures, gateways | Nothing: every signer is honest |
| Workers, snapshots, noise, sealing | A random delay, crashes, and a unique value per candidate |
| The Python client | Coroutines that make the same calls and check the replies |

Not simulated: membership changes (the consensus campaign has them), a restore of the whole hub,
removal of a hospital, certificate revocation, changes of data owners, and several datasets in one
hospital.

Three things would have broken determinism. Sets of futures iterate by address, so futures hash by
creation order. Sets of peer addresses depend on `PYTHONHASHSEED`, so addresses have their own hash.
Garbage collection runs the `finally` blocks of a crashed process at any time, so a crash unwinds its
tasks at once with their effects suppressed. 25 seeds gave equal path counts under three hash seeds,
one of them in reverse order.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A restore between the acceptance and the delivery of a strict partial left its run `delivering` for good. | Review; 23 of the first 400 seeds never ended, and none after the fix | The answer becomes `lost`. It stays charged, because the envelope may have left. |
| Recovery ordered policies by wall clock and replaced them whole, so it could undo the reduction of a budget. | Review; 1 of 400 seeds | Records replay in receipt order, and later changes are repeated field by field. |
| That fix raised a lowered budget to cover recovered debits, including ones that were then voided, and its search range was wrong. | 1 of 2,000 seeds showed the range; review the rest | The lowered budget stands, even below what is spent. |
| A repeated submission could show an owner as `accepted` together with its partial. | 5 of 10,000 seeds | The run is read again after the commit. |
| A task group swallows a cancellation that coincides with a child's error, so a deposed leader could keep its session. | Review only. With the fix undone, 250 seeds did not reach it. | The session is a task of its own. |
| A backup held an uncommitted hold, which the lost history had replaced with another for the same run. The restored group committed it, and recovery skipped the receipted debit. A second noised value could then leave under one charge, and the ledger recorded the wrong one. | About 12 of 100,320 seeds; all ten that were traced had this cause | The receipted debit supersedes the held one, whose value is erased and never sent or receipted. |

A restored group cannot tell such a hold from a committed one. Preventing it would take a second commit
for every run, so recovery corrects it with a `supersession` entry. The ledger model replays that entry,
and the checker allows it only for a held debit whose run has another value in a receipt.

The checker has two exemptions, both only after a restore of a whole hospital: `lost` is excluded and
charged, and a budget set before recovery may end below the recovered debits. No new hold may pass it.

The checker itself was wrong three times, each time by looking too early: at a delivered partial still
in the outbox, at a run admitted by a delayed submission, and at a hold whose verdict was being
committed. It now waits for the last two, and searches the database for the voided values themselves.

## Deliberate bugs

`release_mutations.py` has 22, and each must cause one of the violations named for it. Four escaped the
first 80 seeds:

- **Ignoring the session fence** needs a report from before a restore to arrive just after the new
  session opens. One fault now delays the old leader's reports until that moment.
- **Recovering no revocation** was masked by the hub, which excludes a revoked owner by itself. The
  checker now compares the ledger with every acknowledged revocation at each hold.
- **Noising again** was masked by the scheduler's own check, so the bug removes both.
- **Trusting an old disk** took 137 seeds, so it stays with the consensus simulator's bugs.

## Cost

10,000 seeds took 3,304 s of CPU time on a shared machine, 0.33 s each; the aim was 0.2 s. They made
203,837 holds, voided 14,932 debits, restored 12,791 hospitals and fenced 4,886 reports. Their only
failures were the five of the repeated submission, which all pass with its fix.

    python -m tests.simulation.network_campaign --first-seed 0 --seed-count 100000 --process-count 64

After that fix, the 3,000 seeds from 10,000 on had no failure.

## A fault that is not in the campaign

A fault that restores a backup of an isolated leader's uncommitted entries reaches supersession about once in six seeds,
where the campaign's faults reach it about once in 10,000. With it, one seed failed in the harness: delayed submissions
filled the researcher's limit of four open runs, and the final progress check did not expect that refusal. The fault
was left out, and `tests/owner` covers supersession directly.

## A change that timed out and applied later

The second run of 100,000 seeds had one failure, in the final progress check. A policy change timed out, a later one was
acknowledged, and then the first applied and put its cap back. "May still apply" allows that, but with budgets in place
of caps it would undo a reduction. A change's nonce now starts with the ledger position at which its caller began, and
the change is refused if its policy, data owner or dataset has changed since. The client repeats a change that lost
to a concurrent one. The simulated users now make their changes through that client function; no assertion changed.

## Refusals for overload, and the clean run

The third run of 100,000 seeds had three failures: the final progress check was refused for overload. Two were the
product's fault. A lagging hub replica judged overload before its read barrier, from runs that had already closed; it
now judges after it. The third was the test's: four submissions from before the repair were still in flight, so the
refusal was right. The check now retries an overload for up to 10 s. An independent review found that the first version
of that retry also excused a `ConflictError`, which was corrected.

The fourth run, of seeds 500,000 to 599,999 at f8a6a05, had no failure and reached every rare path.

## After the changes to restores and replication

Seeds 800,000 to 819,999 at 6140a9f had two failures, both in the model of the expected budget. Their histories had
three restores each, and in both the final budget was one that the data owner had requested last.

- 813,059: the model took the recovery's own correction of the accountant for a user's change, and so expected an
  unacknowledged raise to be undone.
- 808,657: an unacknowledged raise reached the hub inside the repetition of another change, since a policy record holds
  every field. `docs/guarantees.md` now says so.

The first repair of the second let the model keep any change that equalled the recovered budget. An independent review
showed with a deliberate bug that this trusted the product's output. The model now follows a repetition only if its
budget is the one that the model already expected.

## After the hub's scale-out

A run of 95,864 seeds had one failure, seed 68,871. A restored hospital counted two held debits from its backup, which the lost
history had voided, beside a recovered one. Until the hub refused them again, a read showed a total above the budget. Such a read
now waits for the hub's verdicts. Below the budget, these debits still show as held until then.

Seeds 0 to 100,031 at c4ce0b0 then had no failure and reached every rare path. They include the seeds of the earlier run.

## Checking recovery by signed records

The hub-loss campaign had its own, weaker checker. It could not use the hub's log, because a restored hub decided the same run
again, and it had an excuse for each exception of the guarantees. With generations, an attempt is keyed by its run and generation
and never changes afterwards. So one set of checkers now serves every network campaign. It skips the entries that a restored group
replays, since a backup can hold entries that were never committed.

Every excuse derives from the injected faults, never from what the product believes. A hospital has a double loss if it and the hub
lose history without a completed sync in between. Otherwise, whenever it debits or sends, its ledger must have every receipted
record and an unrefunded debit for every envelope that ever left. After a double loss that some disk shows, it must have a
`LossEntry` first. For each partial, the checker tracks which side must hold it, and a result may be lost only if neither must.
A rollback of both sides to images was at first excused as a whole. A review showed that this hid a bug, since another hospital can
prove the rollback later. If one does so in that generation, the hospital must have a `LossEntry` by the end.

To cover migration, the simulator of 0.3 recorded the disks of twelve networks twice: early, and at a power loss just after a
debit. The file has 250 kB. Driving the frozen state machines by hand would have tested only the states that we thought of.

| Bug in the new code | Found by |
|---|---|
| A rejection after a veto was acknowledged without a record, and showed as pending. | 2 of the first 48 seeds |
| A discarded debit kept its value in the database. | 3 of about 1,100 seeds |
| A deposed leader read the old tables after another had converted them, and exited. | 1 of the first 40 upgrades |
| Just after an upgrade no hospital has a roster, so an erased hub showed an absent hospital's revoked approval as in force. | 1 of 200 upgrades |
| A hub that was rolled back between a hospital's conversion and its first sync never got the old results back. | 1 of 250 upgrades |
| A partial that returned between a repeated admission and its reply made the result look lost. | 1 of 250 upgrades |
| At a double loss the longer copy won, even if it was a discarded branch and the hub's copy was complete. | Reading the rule, and then a scripted history. One seed later reached a second form of it. |
| A budget could be lowered below a reserved debit, whose resumed run then spent more than the budget. | 1 of about 1,000 seeds with losses of the hub |
| A refusal became indefinite after a lost reply; replicas were healthy before they had fetched their partials; that fetch blocked a slow link. | The scripted scenarios of 0.3, once ported |

The upgrade campaign found the most per seed. Three of its four bugs need a fault in the seconds around the conversion.

### Bugs at named functions

Over eighty deliberate bugs recompiled a function with changed source text, and most of those of the hub and the hospitals broke with the
redesign. Each is now a replacement of a named function, which gets the original as an argument, or a replacement that holds only
while a named caller runs. The product needed no change for that.

These of the 71 network bugs escaped their first 50 seeds:

- **Showing a closure before its commit.** By the time that the reply arrived, the signature had committed. A fault now stalls the
  hub's disks when a run closes, reads the run and cuts the power. The bug also has to skip the gateway's wait for the signature.
- **Spending an unconfirmed budget** was masked by the lapsed approval. The users now get a new approval and submit a run first.
- **Showing an unsynced hospital's approval** needs an absence of two seconds. One phase now pauses a hospital across a loss.
- **Checking revocation at the proposal** and **keeping no witness** got scripted scenarios.
- **Keeping an unreferenced chunk** and **closing runs late** needed only further seeds.

Omitting the record of a leader or an epoch overspends only after an exact sequence of restores. The checker therefore requires the
rule itself: no envelope leaves before a reply has acknowledged that session's record.

Some rare paths occur once or twice in 150 seeds, and any change of the product changes every seed. A fixed range would then fail by
chance, so the suite runs its range and continues, up to seed 1,000, while a path is missing.

## What the checkers excuse in release 0.6

The checkers compare what users and hospitals send and receive with each committed ledger record and hub command. The simulated
researchers keep closures, return them and resume runs; in the campaigns with losses of the hub, one of them keeps none.
A checker excuses a violation only if `loss_history.py` shows that the injected faults destroyed every copy of the record.
The excuse for a lost vote ends when its hospital has synced, and that for a rollback without a trace when every hospital has.
