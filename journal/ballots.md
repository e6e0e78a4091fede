# Ballots: nobody pays for a run that cannot be complete

## Problem

Each hospital debited runs in its own finishing order, and declined what no longer fit. Of 300 runs at epsilon 0.1 against budgets for 100, only 35 were complete, and 65% of the charges went to
incomplete results. With one hospital exhausted, three others spent their whole year in 5 s. Only paced runs, margins and fits had a check. It ran in the client, with leases, ranks and polling,
and had collected about 20 bugs, six of them open.

## Design

[The hub](../docs/hub.md#ballots) has the rules. These decisions led to them.

- **A ballot precedes the admission.** The first plan made a vote a kind of answer within a `Run`. A refused run would then have needed a closure, a refund of `max_runs` and of its key, and rules for
  restores. A ballot that is no run needs none of that: the end of a generation deletes it, and the existing refusal of attempts makes its outcome final. `Run` and the feed did not change.
- **A contested run waits, and is not refused.** The earlier model had a hospital vote no unless the run fit beside all earlier open runs. But earlier runs can be free by reuse, or be refused elsewhere.
  A burst of 500 equal shared runs at epsilon 1 would have lost 490 of them, although it costs 1.
- **The hub does the arithmetic, and a vote only supplies what the report lacks:** a reason, the charge after reuse, and the exact use of the run's caps. So a hospital keeps no state for ballots,
  and needs no list of earlier runs or holds. The use of a cap at the vote, plus the open charges when it was requested, bounds that use for good.
- **A report never refuses a run.** It may precede a new year or a higher budget, so the hospital is asked.
- **The replica decodes a budget lazily.** The plan had gateways extract a balance from each report. One decoding per report, and only when a run needs it, costs about as much and changes no record.
- **Charges are counted, not rho.** Under zCDP a charge is the same share of the remaining budget as the run's rho is of the remaining rho, and no other debit raises that ratio.
- **A paced run is checked as if any open one were debited last,** since each debit lowers the limit per run and the daily caps of all researchers.
- **A run that passes a silent hospital is blocked there.** The first version just offered it. The hospital could then return and debit it before an earlier fit's rounds. Release 0.5 excluded the
  hospital instead, which breaks the promise that it keeps its deadline.
- **A vote waits for equal runs' verdicts.** Without that, a free repetition was refused in the milliseconds between the first run's result and its settlement.
- **A resumed run is blocked wherever its hold does not count it.** At first a resumption asked every hospital again, so one that the ballot had excluded from a fit paid for its first round.
  Such a hospital always votes, since only it knows whether it has a debit.
- **A hospital sends heartbeats while a vote awaits an integration.** Without them it was taken for silent, and the others paid.
- **A failed call releases no hold.** Another call may share the fit. Only a fit that stops early releases its rounds.

## Measurements

Four hospitals on one busy machine, epsilon 0.1, no fault. Each cell has the complete runs, and the share of the charges that went to incomplete results.

| Load | 0.5 | With ballots |
|---|---|---|
| 100 runs, budget for 100 | 100, 0% | 100, 0% |
| 150 runs | 84, 16% | 100, 0% |
| 300 runs | 35, 65% | 100, 0% |
| 100 runs, one hospital exhausted | 0, 100% | All refused, nothing charged |

90,120 runs at epsilon 0.001 within 20 s, against three budgets of 10, gave 9,999 complete runs and no incomplete one. The others were refused by a vote.

The best of seven loops over the state machine's own functions, in thread CPU time, for a run of 12 hospitals:

| Path | µs |
|---|--:|
| The sum of epsilons decides: basic accountant, and no cap is near | 6, and 2 for each report |
| Totals by request and researcher are needed | 109 |
| The same for a paced run under zCDP | 273 |

In `benchmarks.hub_thread` the first path was within the noise of 100 µs. The others need no further commit either, but at over 1,000 runs a second they would need a similar shortcut.

`tests/simulation/ballot_campaign.py` found that a run for `"all"` was admitted although a hospital had been removed after its vote. Its checker detects twelve deliberate bugs.

## Rejected

- **Reported balances alone.** A whole burst sees the same balance.
- **Debits as votes.** Two hospitals fill their escrow windows with different runs, and wait for each other.
- **A fit that debits everything in round 1.** It would block the escrow window, and a power loss would reserve all of it.
- **A check for every run in the client.** It costs every run a round trip and a commit, and keeps the leases.

## What remains

- A hospital that fails, revokes or lowers a limit after the admission still leaves an incomplete result.
- A hold ends 15 s after a fit's last round, since its client may have died. A restore of the hub can lose it. The next round then gets a ballot, which leaves out a hospital that can no longer finish.
- A resumed run cannot be refused, since hospitals may have paid for it. After its hold has ended, it follows the later runs, and may be incomplete.
- A charge stops counting at the deadline, although a paused hospital may have a debit that it has not reported.
- An import between a free quote and its run makes that run cost its full price.

## The rules in release 0.6

### Ballots

The hub counts every open run's charge against each dataset's last reported budget, until that hospital answers. A run that fits everywhere beside them is admitted at once.
Any other run gets a *ballot* in the replicated state, which precedes its admission and counts as an open run for all later ones.

| At one dataset, the run | Then |
|---|---|
| Fits beside all earlier runs and ballots, in any order of their debits | No vote is needed. |
| Fits alone, but not beside them | It waits for their answers. |
| Does not fit alone, may be cheaper by reuse, or meets a cap whose use the report omits | The hospital votes, with its reason to decline or with the exact charge and use of caps. |

A vote needs no scan, debit or commit, and binds nobody: only the hospital's own rule protects its budget. [`min_contributors`](../docs/researchers.md#when-a-hospital-cannot-pay) decides the ballot.
A refused run is never stored. A run that passes a silent hospital keeps its ballot there, and that hospital debits it only once it fits behind the earlier ones. So does a resumed run, where no hold counts it.

A fit's unpaid rounds count as *holds*, as does an interrupted run. A hold ends after 15 s without a running round. Only the leader measures these times, and only while it could commit.

If a result has over 16 kB, the client that submitted the run gets each partial once it is accepted, so that TCP has little left to transfer
with the closure. It opens none of them before then.

## What a researcher sees in release 0.6

No vote foresees a scan that fails or needs a longer deadline. A fit needs the price of all its rounds, and each step of a [margin](../docs/accuracy.md) is a run. A stored answer stays free, and a refinement needs only its increment to fit.

A run that fits only without earlier open runs waits for their answers, and its deadline starts afterward. After its deadline plus 15 s of waiting, the call raises `OverloadedError`.
A silent hospital delays the start by about 2 s, once. It keeps its deadline, and is named and uncharged if it misses that.
The others can still pay for an incomplete result if a hospital fails, revokes or lowers a limit after the start. Repeating that run with reuse charges only that hospital.
