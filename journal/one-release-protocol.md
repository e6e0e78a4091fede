# One release protocol

## Problem

Release 0.3 had two protocols, which [escrow or strict](escrow-or-strict.md) compares. Strict release sent the envelope only
after the hub had accepted the claim, so a hospital that stopped in between kept the run open past its deadline. It was meant
for runs above a quarter of the budget. But a burst at epsilon 0.001 to 0.05 with a 4 s deadline and a 300 ms round trip made
105 strict debits under the default policy, and a pause then stalled 78 runs. The leader's window left out the holds that were
too late to deliver, and the state machine's allowance counted them.

A hospital also charged a debit whose run the hub did not know. After a restore of the hub that was a guess, which charged
excluded hospitals.

## Options

| Option | Why not |
|---|---|
| Make the two counts agree | It removes this trigger. A large run still stalls, and ending it still charges an excluded hospital. |
| Decline a run that does not fit in the allowance | A reserve of a quarter would stop the hospital for the year, and no run above a quarter could be made. |
| Refund every refused envelope | A hub that colludes with a researcher then gets any number of partials. |
| **Escrow only, and a reserve without a cap** | Chosen. Spent plus reserved stays within the budget, so privacy needs no verdict. |

The first three were rejected by argument, and not built.

## Decision

`TRANSITIONS` in `owner/state/debits.py` is the whole life of a debit. An acceptance settles it. Anything else reserves it,
and the process that alone could send the envelope turns that into a refund if it never did. A closure that omits a settled
partial makes it reserved again.

- **A refund is final.** The first plan gave a refunded run a second debit when it was resumed, so that a reboot of the hub
  would exclude nobody. That is private, but gives up "one debit per run". Instead an interrupted debit that may be refunded
  stays held for 10 s, in which a waiting client resumes. A later `run resume` excludes that hospital, uncharged.
- **Resumption is a log command.** It checks revocation and the signer again, and is also how a new leader takes over an envelope.
  A run id does not fix the parameters, and an erased hub admits the id again. So the debit has the digest of the run.
- **A revocation also stops a held envelope.** In 0.3 it stopped only new debits.
- **The window.** `escrow_allowance` is now what may be on its way, and twice that may be held. Keeping its default at a tenth
  of the budget would have doubled what one fault reserves, so it is a twentieth: the same limits as in 0.3.
- **Declines are not recorded.** They were in the ledger only as evidence for a restored hub. The closure is that evidence now.

## Cost

One late run can reserve its whole epsilon, however large. Applying a hold and its settlement took 46.5, 39.6 and 47.5 µs of CPU
time, against 65.0, 38.1 and 35.9 µs in 0.3 (20,000 runs in batches of 20, in memory, alternating, on a busy machine). That does
not include storing the closure, which is new and follows the result. The effect on a whole burst was not measured.
