# Verdicts that a restored hub has lost

Background and method: [A hub that loses its log](restored-hub.md).

Take a hospital that sent an envelope and heard nothing. In one history the hub accepted it and showed the result. In the other
the report was lost, and the hub showed the exclusion. After a restore the hub's and that hospital's disks are equal in both.

| Rule for such a debit | Breaks |
|---|---|
| Charge it, as 0.1 did | "Owners that miss the deadline are not charged" |
| Void it against the escrow allowance | "Each released partial has exactly one debit" |
| Show a result only after its hospitals have settled | A round trip in every run, and a paused hospital stalls it |
| **Let other hospitals commit the exclusion, and charge only without one** | Chosen. It costs only runs that reach their deadline. |

A run must also end when no other hospital answers, so it closes after 0.25 s without a witness. That exclusion can still turn
into a charge, which is the safe direction.

## A verdict that outlives its history

A leader that was paused just after a refusal still had it in memory when the hub was restored. Its successor asked again, no
witness knew of the exclusion, and the hub released the partial. The old leader then resumed and committed its refusal first, which
voided the debit of a released partial. No random campaign had reached this; `tests/simulation/test_lost_verdicts.py` scripts it.

Outcomes and declines already carried a fence that each sync with a restored hub replaces. Verdicts now carry it too. An ignored
verdict costs one more query, since its debit stays in the outbox.
