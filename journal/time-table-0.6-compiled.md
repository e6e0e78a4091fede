# Where the time goes on separate machines, with compiled scans and rounds

## The question

[The previous table](time-table-0.6.md) had a p99 of 2.9 to 6.5 s, most of it in the queue for a worker. Compiled scans and rounds are now the default, heavy tiles cost less, and a round's runs share one pass.
One machine runs out of CPU time before it shows any wait. So what is Burst's p99 on separate machines now, and which wait is the largest?
