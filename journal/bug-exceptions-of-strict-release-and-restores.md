# What restores and strict release can still lose

The documents excused these outcomes. Each was examined again, and remains. Their expected failures are in
`tests/simulation/test_hospital_scenarios.py` and `tests/owner/test_repeated_restores.py`.

**A strict run waits for a paused hospital.** The hub has accepted the claim, and hears nothing. In one history the hospital has
paused before sending. In the other it has settled and sent, and the link delays the envelope. Ending the run in the second either
charges an excluded hospital, or refunds an envelope that left and that no allowance covers. Both promises outrank the deadline.
That argument starts at the acceptance. That a default dataset falls back to strict release is an open bug, and not attempted. It could
decline instead, but would then answer no run above its allowance, and after a recovery none until a data owner raises the allowance.

**Under collusion the loss is the budget plus the allowance.** Counting voided envelopes against the budget would charge a hospital that
missed the deadline, and an allowance of 0 by default would let every pause stall runs. The brief rules out both.

**An excluded hospital stays charged (`removed`, `lost`).** A removal ends that wait, so it meets the same two histories. After a
restore, the disks and receipts are equal whether or not the envelope left. A refund would break the bound of strict release in one of them.

**An envelope in flight at a restore has no debit.** If the backup has every receipted record, the state equals that after a power
loss. Sending only once the debit's receipt is confirmed would remove this, for one more commit of the hub in every run. So it is an
open bug, and not attempted. Its harm is small: an honest hub serves no such envelope, and a dishonest one can withhold the receipt as well.

**Both groups are restored before they meet.** No disk then differs from a history without the later debits and decisions.

**One pause can use much of the escrow allowance.** A report counts as sent once it is passed to the connection, which writes it at the end
of that turn of the event loop. A pause in between delays it past the deadline, and it then does leave. Some such interval always exists.
A limit of a quarter of the allowance for each report would bound the loss. It was not built: at epsilon 0.1 a report would carry 2
runs instead of 10, and a burst would fall back to strict release, which is the harm that the allowance prevents.
