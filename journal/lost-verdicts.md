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
