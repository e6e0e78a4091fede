# Where the time goes on separate machines, early in 0.6

## The question

Release 0.5 had [a p99 of 18 s on separate machines](time-table-0.5.md), with cores that were 80% idle. One machine cannot show those waits, because it runs out of CPU time first.
After the memory fix and the first changes to the hub's and the hospitals' paths, what is Burst's p99 with default settings, and which wait is now the largest?
And what remains with `compiled_scans` and `scan_rounds`, which are to become the default?
