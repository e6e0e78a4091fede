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

## The rules of recovery in release 0.6

The group starts an **epoch** when it elects a leader without an active majority, as after a power loss or a restore, and
after a vouch. Its log may then be an old copy. So the hub keeps only what is signed or confirmed, and adds whatever signed
records the hospitals and researchers return. It concludes nothing from a record that is missing. The code is in `state/recovery/`.

### Generations and interrupted runs

Each epoch starts a **generation** with a random id. Only the generation that opened a run can close it, so every
run without a signed closure becomes `interrupted`. The hub keeps its partials, but gives the hospitals no verdict on them.

Resuming a run opens it in the new generation, with a whole new deadline. Every hospital whose partial the hub lacks is
asked again, and sends its stored partial under the same debit. A kept partial has left already, so it counts even after a revocation, and its
hospital is told of the closure at once. The researcher's client signs the run again, so a resumption works after she has replaced her key. After a reboot, the client that submitted the run resumes it
while it waits. After a known loss, the researcher must use `riverbend run resume`, because someone may hold a closure that the hub has lost.
Such a resumption makes no new debit. A hospital without a debit, or whose envelope the hub had refused, declines as `hub_restored`, since a lost closure would exclude it.

If that closure returns while the resumed run has accepted no further partial, it ends the run. Otherwise the run gets a
second closure. Reads then show the closure that the hub committed first, and name the generation of the other, which stays readable.
The hub tells each hospital that only one of them lists, so that it is charged.

### Syncing

In each generation, a hospital must **sync** before it gets runs and before its votes count. It returns its signed records
first, and then the ledger records that the hub lacks. A removed hospital syncs too, but gets no runs.
The metric `owner_is_synced` shows which hospitals have synced.

The hub **knows of a loss** after a vouch, and when most of its disks were restored, empty or damaged. A rollback to machine
images looks like a reboot until a hospital shows that an acknowledged receipt or a certificate revocation is missing. The loss stays known until every
member has synced, and a health warning names one that has not.

| What the hub has lost | Who returns it |
|---|---|
| A request | Each hospital that has decided it, or a researcher with a result of it. One that nobody has decided returns when its author reads it by its id, or submits it again. |
| The outcome of a request | The votes in the ledgers. One hospital's record of the integration, or one closure, also proves `integrated`. A hospital that has rejected or vetoed it stores the outcome, usually within a second, which then needs no other vote. |
| A result | The researcher's client has all of it. Otherwise one hospital returns the closure, and each contributor its partial. |
| A run without a closure | Each hospital with a debit. The run is then interrupted, and counts toward `max_runs`. Without one, its client can submit it again, unless one of its hospitals may have [lost both copies](../docs/guarantees.md#restores) of its ledger since the admission. |
| A removal or admission | Every hospital that has pulled since. The admin's call returns once more than half of them, or all but the named one, have stored it. |
| A certificate revocation | Each machine of the hub, from the `NAME.crl` beside its certificate, which the [restore](../docs/operations.md#restore-the-hub) also renews. So does every hospital that has pulled since. The admin's call returns once more than half of them have stored it. |
| The votes of a [departed](../docs/hub.md#departed-hospitals) hospital | Every hospital that has stored the revocation of its certificates. |
| The key of a [catalog](../docs/library.md) | Every hospital that has pulled since, or its author's next read of the result. Its publication is confirmed once more than half of them, or all that its request names, have stored it. Until then the hub serves the earlier cells, or none after a known loss. |
| The names of the hospitals | Every hospital, so an erased hub learns from the first one who is missing. |
| A [comment](../docs/data-owners.md#ask-a-question) | Each hospital of its request, which also returns that request. The call returns once one has stored it. The hub chains comments by hash, so a hospital sends only those after the last hash that the hub knows. |
| Datasets, budgets and receipts | Their own hospital. |

### While a hospital is absent

For the first 5 s of a generation, users' calls wait until every member has synced. After a known loss, the hub may lack a removal or a catalog's key,
and it cannot prove that its machines' revocation lists are current. So until half of the members have reconnected, counting those removed since the loss or by a removal that too few have stored, and none that has joined since, it refuses every user but
the admin, and every admission. The lost revocation may be the admin's own, so a removal is provisional meanwhile: it applies at once, and is
undone if a hospital returns its admin's revocation. A hospital that was restored too may lack the same records, so it counts as absent until every member has reconnected.

If half of the members will not return, only the authority can end that wait. The refusal names the generation's id, which
`riverbend certificate revoke --generation ID` adds to the revocation list. The hub's health warning names it too. The admin publishes that list,
removes each hospital that will not return, and repeats any lost removal. Each of these commands takes effect, but exits with 7 until
[enough members](../docs/hub.md#syncing) have stored its change. Once they are removed, she publishes the list again, which then succeeds.

A removal or admission is certain only once its command has succeeded. Until then a restore can undo it, and so can a lost change that a hospital returns,
if the hub's clock was ahead when that was made. Repeating the command settles it.

After that, an unsynced member delays only what it could contradict. Each refusal is an `UnavailableError` that names the hospital.

| Call | While the hospital is unsynced | Once it is removed |
|---|---|---|
| Reading a result whose partial only it has | Is refused. If the hospital has lost the partial too, the error is `ConflictError` until a client returns it. | The same |
| Reading one of its requests that has no outcome | Is refused, and so is withdrawing it. A list shows it as pending. Its decision shows as `unknown` unless it has rejected or revoked. | Is refused only after a known loss, if its vote is unknown, would end the request or may have been replaced by a veto, and it had not departed before that loss |
| A new run on it with the caller's own idempotency key | Is refused, since it may hold a result for that key. | The same, unless it was already removed when it was last synced, or its group is revoked |
| After a known loss, resuming one of its runs | Is refused, since it may hold the closure. | The same, unless it was already removed when it was last synced, or its group is revoked |
| After a known loss, a new run of one of its requests | Is refused, since it may hold runs that count toward `max_runs`. | Goes ahead without it |
| A query of a catalog | Excludes it as `unknown`, since it may have revoked. After a known loss, it is refused if the catalog has a later result whose key the hub lacks. | Excludes it |
| Any other run on it | Goes ahead, and excludes it at the deadline. | Goes ahead without it |
| After a known loss, reading an unknown id | Is refused, instead of raising `NotFoundError`. | Goes ahead |
| After a known loss, a list that could omit one of its records | Is refused without `allow_omissions`. The commands and the console show it with a warning that names the hospital. A data owner still gets her inbox and her own hospital's decisions, and a researcher the runs of a request without it. | Goes ahead |

### Departed hospitals

A hospital has **departed** once it is removed and `certificate revoke --group` for it is published, unless the hub had lost its ledger by then.
It can never sync again, so the other hospitals store its rejections and vetoes, and the pending requests that it had not decided. A restored hub
takes its votes from there, and does not wait for it. Its approvals are not stored this way: a request that it had approved cannot be read if the hub
has lost that approval, every other hospital has approved, and none has stored the integration. A connection with a new certificate cancels the departure.

A restored hub takes a hospital for a member until it learns of its removal. So when the hub counts who has stored an admin's change, it
includes each hospital whose own removal, admission or first connection is not yet stored by enough hospitals, but only as one that lacks the change. If most hospitals are gone for good, the admin's
commands therefore take effect but exit with 7, until the authority has revoked those hospitals with `--group`, and all others have stored the change. After a known loss they must be removed too, since they may have new keys. Otherwise a revoked hospital counts as absent until it is removed,
since a restored hub may take its certificates. Hospitals store which memberships are uncertain, so a restore does not change that.

## What a researcher sees in release 0.6

A hospital that had answered sends the same values, and is not charged again. One whose answer the hub had not yet accepted
declines if the request has since expired, or if its budget or a cap is now 0.

After a restore, a resumed run has only the hospitals that had already sent their answer, because you may have read a result without
the others. They are excluded as `hub_restored`, uncharged. [`run submit --retry-excluded`](../docs/reuse-and-pacing.md#reuse) adds them, and charges only them.
That retry is a new run, so it needs one of the request's `max_runs`.

If the hub and a hospital have both lost a run that your client had submitted, its idempotency key is refused with `ConflictError`, since the hospital may have
answered it. Use a new key, or a new `fit_id` for a fit.

If the hub had lost a result that nobody could return, and a hospital never learned whether its answer was in time, the resumed run can have other contributors. Once the first result
returns, the hub keeps both, and each names the other. Your client goes on showing the one that it saw first.
