# The checkers excused every result of a restored hospital

**Found by** a model reviewer of the hub. Neither checker could see a restored hospital that failed to fetch its partials.

**Fix.** In `hub_loss_campaign`, a hospital's restore excuses something only if it or the hub is restored before it has recovered from the other, and then only
the runs submitted until then. Rules about budgets and decisions stay suspended for that hospital. A lost blob excuses only earlier runs, and a debit
only for a contributor, and while it is held or if its hospital is removed during the recovery (seeds 850051 and 850734). After 200 restores, a seed still aims its other faults.

That alone caught nothing more: 400 seeds missed a hospital that keeps no fetched partial, since the random faults rarely let a fetch end before the hub is lost.
So a seed with a restored hospital now ends with one more restore of the hub, and a quarter of the seeds without a double loss first restore a hospital.

The checker of real processes no longer excuses a restored hospital, or a repeated failed run that had a witness. It has rules for zCDP, with its own bound on rho, and for the year of a debit.

**Tests.** The mutation "keeping no partial that a restored hospital fetches" in `tests/simulation/hub_mutations.py`, `tests/faults/test_hub_restore_excuses.py`,
and the tests with wrong clocks in `tests/faults/test_changed_nodes.py`.
