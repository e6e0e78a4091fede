# After a resumption, a hospital learned only minutes later that its partial was read

An independent model tester of the core rebooted the hub before a hospital had committed its verdict. After the resumption, the result listed that hospital, whose own budget did not count the debit as spent.

## Cause

A resumption keeps the partials that the hub has, and does not offer the run to their hospitals. They learned of the closure only by polling, with a delay of up to 300 s.

## Fix

The run records whose partials it has kept. Its closure puts it among those hospitals' missing runs, which they fetch at once.

## Cost

Each of them sends that partial once more.

## Test

`test_the_hospital_of_a_kept_partial_is_told_of_the_closure` in `tests/hub/test_resumption.py`.

## What remains

The hospital still learns of the closure after its reader: 0.2 and 1.2 s later in two trials on a loaded machine, and for as long as its link is down. Until then a budget read
shows that epsilon as unresolved, which says that it may have been read, and never as a plain reserve. A hospital that is cut off gets the same messages whether or not the run was resumed, so it can say no more.
Asking it again instead of keeping its partial would close the gap, but would exclude an absent hospital whose partial a provisional result may have shown.
`tests/simulation/test_kept_partials.py` is the expected failure.
