# One hub restore suspended 11 checker rules for a whole history

A model's reading of the tests found it.

## Cause

The checker did not know which backup was restored. The simulator never removed a hospital in a history with a hub restore.

## Fix

The soak records the start of each backup. A violation is excused only if its own run, request or decision overlaps a lost period, and counts only by the number
of such runs. The simulator removes and admits hospitals across restores, checks that acknowledged changes last, and no longer excuses a wrong charge because
another hospital was restored. It still excuses one after a repeated failed run, a wrong clock, or the removal of every witness before its sync.

The history checker still cannot tell whether lost runs count toward `max_runs`, or one `ConflictError` from another. Its other partial excuses are unchanged.

## Tests

`tests/faults/test_hub_restore_excuses.py` and `tests/simulation/test_hub_simulation.py`.
