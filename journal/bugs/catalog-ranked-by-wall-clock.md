# An old catalog stayed in force after a fast clock, or replaced a later one after a hub restore

A model reviewer of the recorded faults showed 10,315 patients for 709 after a confirmed refresh. An independent model tester of reboots
showed that resuming an old run after a restore brought back the cells of replaced rows.

## Cause

Publications were ranked by `admitted_at`: the hub's wall clock, or the time at which a hospital returned the run.

## Fix

The author signs a `catalog_number` in the run, above that of each of her runs of the request and of its publication. The publication repeats it, and the highest wins.
A number that only followed the publication would not do: an open run and a later refresh would get the same. Runs of release 0.4 have none, and rank below all others.

## Cost

Two more reads before a catalog's run.

## Tests

`test_a_resumed_run_replaces_no_later_refresh` and `test_no_clock_ranks_the_publications_of_numbered_runs` in `tests/hub/test_catalogs.py`.
