# Moving to zCDP in the middle of a year

The accountant was fixed by a year's first debit. A data owner who saw in March that small runs would fit far better
under zCDP had to wait until January.

## The cap

After spending 5 of 10, half of the year's rho (1.09 / 2) is wrong: rho 0.545 alone is epsilon 6.8 at delta 1e-9, and
11.8 with the 5. The cap is the rho of the epsilon that remains: 0.311.

Let `e` be the epsilon settled before the move, `r` the budget less `e` and the unresolved holds, and `rho` the cap of
`r`. Fix the transcript up to the move. Its likelihood ratio is at most exp(`e`), although `e` was chosen adaptively. There
is one Rényi order `a` with `a * rho + offset(a) <= r`, and from the move on the accountant is a Rényi filter at that order,
which holds under adaptive choices. So the rest is (budget - `e`, delta)-DP for every such transcript, and summing over
transcripts gives (budget, delta).

A hold from before the move is pure DP, so it costs at most its epsilon `h` at order `a`. If it is voided, the refund buys
`h * rho / r` more rho, which costs `a * h * rho / r <= h`. The filter's total does not grow. Moving back is refused: it
would have to convert the rho that was used to epsilon, and spend delta for good.

## Units

| Option | Consequence |
|---|---|
| Two totals, in epsilon and in rho | Every total doubles: held, escrow, voided, and the spending by day, request and researcher. |
| Convert all totals at the move | A later refund of an earlier hold must be converted too, and rounding leaves residues. |
| **Keep epsilon's units, and charge a run its share of `rho` as that share of `r`** | Only the cost and the cap change. |

`e` and `r` are stored in the policy and in each later debit. Receipts carry no refunds, so a recovery could not compute
them again.

## Components

A run's components have independent noise, so its rho is the sum of theirs: m equal components cost 1/m of what 0.1
charged. A replica may replay 0.1's log entries after an upgrade and must then write the same records, so both new rules
are flags in the commands.
