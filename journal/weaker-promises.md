# Promises that are weaker than in 0.3 or than first intended

An independent model reviewer compared the manual of release 0.4 with that of 0.3, and with what the consortium first asked for. It found 31
promises that had become weaker. This entry says for each whether 0.5 restores it, or why not. Where two promises conflict, the order is: approval, budget
and privacy; confirmed data and final answers; no charge for an excluded hospital; availability; speed.

## Restored, or restored in part

| In 0.4 | In 0.5 | What remains, and why |
|---|---|---|
| A restored hub did not wait for every hospital, so a run could have two results, a removal could lapse, and a revoked admin could admit members. | After a known loss the hub [refuses what an absent hospital could contradict](../docs/hub.md#while-a-hospital-is-absent). | [Exception 3](unavoidable-exceptions.md). Waiting for every hospital lets one that never returns stop the network for good. |
| An exception allowed a second partial. | A run that was open at a loss of both copies [is declined](bugs/second-partial-after-double-loss.md). | Exception 4, a rollback of both groups without a trace. Release 0.3 had that case too, and did not state it. Exception 2, a lost run whose key is submitted again by a client that has no record of it: no disk shows that the key was used. |
| One rolled-back disk of three could lose committed entries. | A hospital [waits for every replica](bugs/majority-election-loses-commits.md) again. | Nothing. |
| Runs with the caller's key stayed refused after an absent hospital's removal. | They go ahead once its group is revoked. | Until then the hospital can return a result for that key. The option that ended the wait in 0.3 [changed results](bugs/abandonment-changes-result.md). |
| A restore reset the timing evidence. | [The ledger has it](bugs/restore-forgets-timing-evidence.md). | Padding still grows through the year. Release 0.3 gave each statistic its own slot, so the evidence on one patient [had no bound](timing-evidence.md) across statistics. Late loads have [a limit of their own](bugs/slow-disk-delays-the-year.md). `shares_cores` still has no bound under overload, and is off by default. |
| A change of leader could reserve every held debit without a limit. | One fault reserves at most two escrow windows, unless a single run is larger than a window. | The reserve has no yearly cap. A cap needs strict release or a refusal beyond it: the first charges an excluded hospital or passes the deadline, and the second stops the hospital for the year. See [one release protocol](one-release-protocol.md). After a power loss, an [early debit](early-debits.md) is reserved too, since the disk may lack its value. |
| The manual no longer said that no timeout of the hub's reply frees a debit. | It says so again. | `list_datasets` shows reports, which a restored hub lacks until each hospital syncs. `get_budget` is the linearizable read. |

## Kept, because a higher promise needs it

| Promise that gave way | Reason |
|---|---|
| Open runs went on after a power loss of the hub. They are now interrupted. | A rebooted disk cannot be told from an old one, which may lack a closure that a researcher has read. Going on decided such runs [again](recovery-by-signed-records.md). A waiting client resumes its run at no cost. |
| Only two restores stopped a hospital. A restore and a reboot now do. | For the same reason, the rebooted copy may lack debits. Assuming that it has them renews a budget. |
| Any one hospital witnessed a withdrawal. It now needs an undecided one, or one that has approved [once every undecided one is removed](bugs/removed-hospitals-block-withdrawal.md). | Otherwise a restored hub can collect the last approval while the witness is absent, and turn `withdrawn` into `integrated`. A late approval shows as `approved`, because a restore [loses the hub's order](bugs/late-approval-after-restore.md) of the votes. |
| A rebooted hospital took changes without the hub. It now takes only rejections and revocations. | Its disk may lack an acknowledged change that the hub's copy has. Merging the two histories [undid changes](one-ledger-two-copies.md). Rejections and revocations only stop releases, so they commute. |
| Approved requests of earlier releases kept running. Some need a new approval, and some datasets a new import. | Their rules or importers gave wrong answers. Running corrected rules under an earlier approval would run unapproved code. |
| Equal rows gave one snapshot id everywhere. | Storage thresholds follow a secret, since a public one lets answer time reveal the patient who crosses it. |
| Import guessed at times without a zone. They are now local. | Frequencies cannot prove a zone, and the guess moved ordinary files by a day. `utc_columns` states the zone. |
| A patient could have 100,000 rows and any number of own texts. | [Padding](patient-time.md) must hide the largest patient. An import refuses a larger one, and names the setting that admits her. |
| A condition that matches nothing was a warning. It is now refused, as is some arithmetic past 64 bits. | The run was charged and its answer was noise or wrong. A refusal is free. |
| The new year opened by itself after any downtime, a budget could go below the reserve, and a further dataset got a budget from its operator. | A wrong clock, a lower budget and a second dataset of the same patients each let releases pass what the data owner had allowed. |
| An owner could always have 900 open runs. It may now have 225, and more only if its queue permits. | With padded scans 900 runs can pass the deadline, and then the other hospitals pay for an incomplete result. A refusal at admission is free. |
| `audit verify` checked the allowance and the declines, and accepted exports whose intervals it could not verify. | The allowance no longer limits the reserve, and the signed closure records each decline. Result exports of 0.1 and 0.2 verify again. An export starts at the checkpoint only if a restore has lost the earlier entries. |

## Kept, as the effect of something that a data owner approves

| Promise that gave way | Reason |
|---|---|
| The hub read no partial. It can read a catalog's. | A catalog is approved as a publication, and nothing recalls a published value. The same row of the manual now says that a hospital depends on the hub's copy once it has lost most of its disks, where 0.3 said all. That was true in 0.3 too, since a minority can lack a commit. |
| A spent budget stopped every answer. It stops new values. | A [repeated value](reuse.md) reveals nothing more. A revocation, an expiry or a cap of 0 also stops reuse. Only requests that were approved as `shared` get values of another request, which can be more precise than their own epsilon. |
| Epsilon is 10 a year. | That is the default, for each dataset. Only its data owner can raise it, or choose [zCDP](composition.md), under which the total is (10, 1e-9)-DP. |

## Kept, for speed

| Promise that gave way | Reason |
|---|---|
| Each scan's bytes were checked after it. A scan now trusts memory between two rehashes. | Disks are outside that trust: every load is checked, and the memory is sealed against writes. The check of 0.3 took [21 ms for a scan of 5.7 ms](sealed-memory.md), and covered only the stored rows, not the vectors, sums and noise in the same memory. So neither release is safe without ECC, and faulty memory is outside the fault model. |
| The manual gave the scheduler's shares and timeouts. | They are tuning constants and no promises. They stand beside their reasons in `owner/compute/`, and `tests/owner/test_worker_shares.py` checks their effects. |
| The README's p99 was 12 to 17 s. | That figure was of the statistics that the engine was tuned on. The README now gives the range over two sets, one of which [no tuning has seen](unseen-burst.md). [Cost of corrections](cost-of-corrections.md) has the completeness of bursts. |

## Weaker than first intended

| Intended | Today | Reason |
|---|---|---|
| A late hospital is not charged. | Its epsilon is not spent, but is reserved if its envelope left. | Exception 1: a refund lets a colluding hub read partials beyond the budget. |
| An excluded hospital pays nothing. | It has paid for the earlier rounds of a fit if it misses [a round and its retry](bugs/missed-round-wastes-fit.md). It pays if a run's second result lists it (exception 3), or if a dishonest hub withholds a result. | In each case its partial has left and may have been read, so a refund would pass the budget. |
| Outcomes are final, and debits stay within the budget. | Not after a loss of both copies. | Exceptions 2 and 4: no disk has the record. A known loss makes the hospital refuse. A revocation that the hub has not acknowledged has one copy, which the hospital's restore can lose. |
| A retry returns the stored value. | After a restore it can be declined, and a recovered debit can lack its value. | If the value and its rows are both gone, the only other answer is a second partial. |
| A paused hospital stalls no run. | A final result waits for the deadline. | The hospital has until then to answer. A [provisional result](provisional-results.md) comes after about 2 s. After a reboot of the hub, an absent hospital also delays its pending requests and keyed runs, since it may hold their outcomes. |
| Reads reflect every acknowledged decision. | A decision can read `unknown`, a list can show an ended request as pending, and a rollback to images shows the old state. | The first two last only while the only holder of a vote is absent. The rollback is exception 3. |
| A majority keeps a group running. | After a majority's reboot it needs every replica, or an operator. | [A rebooted disk may be an old one](bugs/rebooted-majority-waits.md). |
| Only a noised partial leaves a hospital. | Its time of arrival does too, and a patient of two hospitals or years has two budgets. | A fixed answer time would be the deadline of every run, so answer time has [its own bound](timing-evidence.md). Hospitals share no patient identifiers, and the budget is defined by dataset and year. |
| Any SQL runs on all rows. | Only SQL that evaluates each patient by herself is accepted, and a patient's rows past a limit are cut off. | The noise must cover one patient's whole effect, which is unbounded otherwise. |
| 5,000 runs a day are useful. | [About half to two thirds are](year.md). | The noise follows from dividing epsilon 10 among a year's runs. Less noise would break the budget. |
