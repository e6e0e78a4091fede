# The random checks missed kinds of fault, and three deliberate bugs

**Found by** our own runs with deliberate bugs, and by independent model testers whose finds no random check had reached.

**Cause.** The soak failed only writes and syncs, and damaged only stopped nodes. Its outages seldom fell between a hold and
its claim, and the simulator seldom delayed a report beyond a restore.

**Fix.** New campaigns, so that the existing seeds keep their histories.

| Kind | Reached by |
|---|---|
| An error at any disk call; damage while running | `tests/faults/storage_soak.py` on real hubs and hospitals; `test_random_storage_faults.py` |
| Membership changes with lost disks | `consensus_campaign.py`, `test_growing_groups.py`, `test_provisional_growth.py`; with power loss, blobs, rows and a damaged snapshot on real processes, `tests/faults/membership_soak.py` |
| Removals across restores | `hub_loss_campaign.py`, `network_campaign.py` |
| Late and repeated calls; a missing session fence | `delayed_call_campaign.py` |
| Forgotten voided escrow; a charged late owner | `tests/faults/late_claim_soak.py` |
| zCDP, clock jumps, the new year | `network_campaign.py`, which already required those paths |

The membership soak loses disks only once the group is healthy, so it does not reach a loss right after `group add`. No check fails `open` or `mkdir`.
The history checker for real processes still has no rules for zCDP or wrong clocks.

**Tests.** `tests/faults/test_changed_nodes.py` and `tests/simulation/test_delayed_calls.py`.
