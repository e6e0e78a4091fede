# A rollback of the hub stops a hospital that only lost power

Open. Release 0.5 has it too. A random history showed it once changes to the run path had drawn every history again.

The hub and a hospital lose power together, and take it for that. The hub keeps `assumes_no_loss` until every hospital has synced, since an absent one could still prove that it was
a rollback of both. If the hub now returns to images from that time, and a hospital proves this second event, the hub cannot tell which of its two epochs the proof concerns.
It makes the first hospital append a `LossEntry`. That errs toward the budget, and costs a confirmation by a data owner.

A hospital that has synced since the first epoch proves nothing about it. So the fix is for each hospital to store the hub's generation of its last sync, and to send it with its proof.
That changes the sync and both state machines, and is not built.

Until then the simulator's checker excuses this one stop: the hospital synced after faults of both groups without declaring a loss, the network has not fully synced since, and the hub has returned to images since.
By reading, the hospital also stops if that return comes after the network has fully synced. The checker does not excuse that, so a random history can still show it.
A scripted history shows the bug, and is expected to fail.
