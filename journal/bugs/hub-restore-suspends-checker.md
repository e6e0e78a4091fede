# One hub restore suspended 11 checker rules for a whole history

A model's reading of the tests found it.

## Cause

The checker did not know which backup was restored. The simulator never removed a hospital in a history with a hub restore.

## Fix

The soak records the start of each backup. A violation is excused only if its own run, request or decision overlaps a lost period, and counts only by the number
of such runs. The simulator removes and admits hospitals across restores, checks that acknowledged changes last, and no longer excuses a wrong charge because
another hospital was restored.

A second change removed its excuses for a repeated failed run, a wrong clock and removed witnesses, and it now fails if a complete result is lost that its hospitals hold.
The history checker counts lost runs with a debit toward `max_runs`, and accepts no exclusion as `max_runs`. It excuses nothing about a complete run whose
deliveries were all confirmed. It drops a failed run's reads, or excuses a charge, only if that run overlaps a lost period.

## Tests

`tests/faults/test_hub_restore_excuses.py` and `tests/simulation/test_hub_simulation.py`.

The narrower excuses listed the lost periods again for each run of each violation, so checking a soak of two minutes took over six. They are now cached, and it takes 2.5 s.
