# Which exceptions remain, and why

Release 0.3 listed 22 exceptions to its guarantees, and called most of them unavoidable. Many were not: they followed from
a restored hub deciding a run again, or from strict release. So an exception now needs two histories that end in equal disks and
messages, and that need different actions. If refusing is right in both and stops nobody else, the system must refuse.
These seven remain, and in 3 to 6 the refusal would stop a healthy network. A model tester who wrote none of the code checked them. [The last section](#cases-that-release-04-did-not-list) has what it found beyond the text of 0.4.
The numbers are those of `docs/guarantees.md`.

1. **The reserve.** In one history a link delays an envelope past the deadline. In the other the hub gets it, gives it to the
   researcher, and answers that it was late. The hospital sees the same reply. A refund gives the second hub unlimited partials.
   Sending only after an acceptance, as strict release did, moves the doubt to the hub: it cannot tell a slow hospital from a
   stopped one, so it either passes the deadline or excludes a charged hospital. Only a third party that holds the key would help.
   A hospital with revoked certificates is a hospital that gets no reply. A new leader cannot know what the old one sent, so it
   treats every debit that it takes over as sent.
2. **No copy is left.** No rule can derive a record from disks that never had it. A further copy before each reply would only
   change which disks must be lost, and a hospital's copy of a submission would let absent hospitals stop submissions. When the loss
   is known and concerns a ledger, the hospital refuses. The cases have their own arguments: [a request](bugs/undecided-request-lost-with-hub.md),
   [a failed run](bugs/failed-run-is-lost.md), [a closure](bugs/resumption-replaces-lost-closure.md) and [an idempotency key](bugs/second-partial-after-double-loss.md).
3. **Every holder is absent.** In one history the absent hospital holds a closure or a removal, and in the other it does not.
   Refusing is safe in both, so after a known loss the hub refuses what that hospital could contradict. The first version let runs and resumptions go ahead,
   and a reviewer showed that this was avoidable. What remains are the admin's and the authority's statements that hospitals will not return, without which a
   restore could end their requests or the network for good, and a network of two, in which either member would stop the other.
   See [`max_runs`](bugs/restored-hub-passes-max-runs.md) and [removals](bugs/membership-lost-with-hub.md). None affects a hospital's approval, budget or single partial. A rollback to images is the same case without the
   knowledge that anything was lost. A researcher's stored closure could show such a rollback, but she is not trusted: after a mere power loss, she could
   return one that an earlier restore had lost, and so void the approvals of every hospital that had rebooted too.
4. **Both copies are rolled back.** Images of both groups from one moment equal their disks after a power loss at that moment.
   Refusing would ask every data owner to confirm every budget after each power loss of the network. A hardware counter would tell
   them apart. So does any hospital that was not rolled back, which the first version of this argument overlooked: a tester released
   epsilon 16 from a budget of 10 because that hospital reconnected two seconds late. Its report now stops the others too. Two empty groups that nobody knows equal a new network.
5. **A grown group re-forms.** The three machines' disks equal those after a power loss before the addition, when all three must be
   able to resume. A hospital then adopts the hub's copy, and a hub gets its records back as in case 3.
6. **An unknown revocation.** A client that has never got the list, and reaches only the stolen keys, exchanges the bytes that it
   did before the theft. Lists that expire would bound the time, but need an online authority. An authority's disk image equals
   its disk before the later signatures; [the revocation counter](revocation-counter.md) has that case.
7. **Debits of 0.1 and 0.2.** This is case 2 for records that those releases never copied, where [the restore left no trace](bugs/going-back-forgets-debits.md).

## A majority after a power loss

A rebooted replica cannot show that its disk is current, so in 0.3 a group waited for all of its replicas, and one machine that
never returned stopped a hospital. Release 0.4 let a hospital resume with a rebooted majority after 10 s, since it compares its ledger with the hub's copy.
That [lost committed entries](bugs/majority-election-loses-commits.md) that had no receipt yet, so both kinds of group wait for every replica again.

## The client's copy

A client stores each closure that it shows beside its key, and not in a fixed directory under the home directory. The partials are
sealed to that key, so the copies move with it, and two local networks do not meet. The files are not synced. They matter only after
the hub has lost a majority of its disks, the hospitals have copies too, and a sync for each result would be on the path of every run.
A checksum makes a torn file count as absent.

The first version read the hub first and its own copy second. But a restored hub with an absent hospital answers an unknown id with
"unavailable", which the client retries. It also let a repeated idempotency key reach a hub that had lost the closure, which could
have charged a hospital that the first result excluded. The client now looks at its copy first in both cases.

## Cases that release 0.4 did not list

Release 0.4 had three faults outside the wording of its exceptions.

| Case | Today | Did the text of 0.4 cover the rest? |
|---|---|---|
| A revocation or removal did not count while only revoked hospitals had returned. | [Fixed](bugs/revocation-lost-with-data-directories.md). The hub's machines keep the list outside their data directories, and the guide renews it before the start. | With the guide's step, nothing remains. Nobody takes it after [a rollback to images](bugs/rollback-keeps-revoked-removal.md), which case 3 still covers. Without it, the home directories must be lost or rolled back too. Case 3 named that only for removals, for a revoked admin and for machine images. |
| A hub with empty disks that only a new hospital had reached took a revoked certificate. | The same fix | The same |
| The idempotency key of a run that the hub and its hospitals had lost started a new run. | [Refused](bugs/second-partial-after-double-loss.md) if the client saw the admission and has its result directory. Otherwise no disk has a trace of the run, and no fix exists. | Case 2 said that such a run and its debit are lost, and that limits then count only the remaining debits. It did not say that the key then gives a second partial, which follows from that loss. |

## An independent check of release 0.5

The seven exceptions and the changed tests of the hub were checked by an independent model reader, who found all seven arguments sound. Those of 1 and 4 to 7 were only read. Cases 1, 4 and 6 are unchanged since 0.4, and 3, 5 and 7 are narrower.
Case 2 has two more sentences, on a lost key and on a resumption, which follow from losses that 0.4 listed.

| Finding | Outcome |
|---|---|
| Case 2 also covered a client that had deleted its own record of an admission. | [Fixed](bugs/full-disk-deletes-admission.md) |
| An outcome could change again at a later restore, which case 2 does not allow. | [Fixed](bugs/stale-outcome-reverses-integration.md) |
| Refusing keys at a hospital that had ever had a double loss was a choice, and not forced. | [Fixed](bugs/old-loss-refuses-fit.md) |
| Case 3 no longer named a certificate's revocation that a rollback to images loses. | It has those words of 0.4 again, and [two expected failures](bugs/rollback-keeps-revoked-removal.md). |
| The history checker excused a refused key although a hospital had kept its debit. | It no longer does, and `refuse_lost_key_of_run_whose_debit_is_kept` tests that. |

A random history of real processes had two results that changed after they were read. The hub was restored just after both closed, before one contributor had its verdicts, and that hospital later lost all of its disks.
Both were then resumed by a profile without a result directory. One had been read only by such a profile. The other was stored by another profile of the same researcher, which did not read it again, and so never returned it.
The hub and the resuming client had the same disks and messages as if nobody had stored it, so the argument of case 2 covers both: a client's copy protects other clients only once it is returned.
