# Histories under Mixed

## Problem

The owner's commit path, the hub's blobs and the client's dialing were rewritten after [the last review](review-of-promises.md),
and no soak had Mixed's traffic. One real burst spends more than a default budget, so such a soak would soon check only declines.

| Option | Verdict |
|---|---|
| Raise budgets between bursts, as `--bursts` does | Not the default policy |
| One small epsilon | The allowance is never scarce |
| **Epsilons that grow, up to 1.5 budgets in total** | Chosen. 102 of 112 bursts released partials, and 60,888 exclusions were for an exhausted budget. |

Two deliberate bugs in the real nodes fail it. "Checking the budget at proposal" does so in one burst, which is now a test.
"Charging a late owner" gave 63 violations in 130 s, but survived a soak of 60 s with 100 runs per burst on 3 hospitals.

## The soak

```
python -m tests.faults soak --mixed --hospitals 6 --rows 2e5 --requests 600 --seconds 225 --burst-interval 18 --seed SEED
```

It ran on 8 shared cores while the code still changed. A burst stores about 0.3 GB, which limited each seed's length.

| Seed | Commit | Result |
|---|---|---|
| 920001, 920002 | 903692f | Passed |
| 920003 | d44814a | Passed |
| 920004 | a811980 | Passed |
| 920005 | b9e7540 | **Failed**: no violation, but a node crashed during its shutdown |
| 920006 | 4f3ea2c | Passed |
| 920007 | f3b28dc | **Failed**: 9 violations of `repaired_owners_answer` |
| 920008 | f1d32cc | Passed |

These 30 minutes have 70,718 runs, 21,940 integrated requests, 283,470 settled and 427 voided debits. Of 313 faults, 93 paused
workers and 27 lost a blob store. No rule of the [promises](../docs/guarantees.md#promises) was broken.

**Seed 920007 is not fixed.** In the final burst, which has no faults, one hospital answered 3 of the 12 equal costly runs. The other
9 waited until their padding of 16.4 s no longer fitted the deadline of 30 s, and excluded it, uncharged. Every other run was
complete within 5.3 s. The rule is unchanged, so this can fail the soak again.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A leader that was paused during a hub's restore [voided a released partial's debit](lost-verdicts.md) | Reading, then a simulated scenario | 11c91c3 |
| On a lost run, a restored hub did not refuse a claim that followed its own decline | Reading, then a unit test | 8eed9e3 |
| A stopping owner closed its database while a verdict was queued | Seed 920005 | 86ac156 |

## Scenarios that held

| Scenario | Size |
|---|---|
| `--restores` on f1d32cc, seed 920110 | 150 s, 2,765 runs, 12 restores of the hub |
| With `FAULTS_SMALL_LOGS=1`, on earlier commits: plain, `--restores` and `--mixed --restores` | 240 s, 420 s and 135 s |
| The simulator, from seed 910000, before 8eed9e3 | 300 seeds with a lost hub, 150 without |
| New clients of three servers, of which one is revoked and withholds the list | None of 1,200 replies came from it |
| Release 0.1 killed in a burst, and then upgraded | 727 runs. Those that awaited a hospital were declined as `restored`, uncharged. |

## Changes to tests

| Change | Judgement |
|---|---|
| The checker accepted `unknown` anywhere, and its order of reads was no longer transitive. | Too loose. It now needs a loss of power or of a disk in the hub, and ends with the hospital's sync. |
| `drop_unanswered_results` | Stricter than before, but it excused runs that were revoked everywhere or declined as revoked. Narrowed. |
| The test of a repeated key excludes by a deadline, not by a cap. | Needed, since a decline is now recorded. It still fails without the hub's check. |
| The bug "ignoring the session fence" is scripted, not searched for. | The same bug and pattern. Nothing shows any longer that random seeds find it. |
| The scheduler's, the timing campaign's, the keepalives' and the blob checker's tests | They follow their redesigns. The bound on timing fell from 63% to 61%. |

## The exceptions

Each needs a whole group's restore or a removal. Three are inherent only together with another goal. Strict release avoids the
envelopes in flight, at the price of runs that outlast their deadline. Waiting without limit for a witness would keep every
exclusion, at the same price. And a hub with a wrong clock could hold every run until all hospitals have synced, but one absent hospital
would then stall the others.
