"""Schedules scans in rounds, and hides how long each round took. See journal/scan-rounds.md.

Round    the scans that one node executes together, and answers with one reply
Batch    runs of one statistic that share their scans
Part     the share of a batch's patients that one worker scans
Scan     the consecutive parts of a batch that one round has

The bound on answer time rests on these modules:

noise      the distribution of a release time, and the evidence that one draw gives
gate       executes a round on a node, and is the only reader of a measured time
evidence   the accounts that bound all draws of a year
accounts   their entries in the log
layout     which worker scans which part, and so how much one patient can shift the round
quotes     the noise scale that a stake buys for that shift

The others run on the leader, which sees only noised times, so any choice of theirs is private:

queue      the replicas, the statistics, and the batches in fair-share order
costs      what noised times have shown about statistics and replicas
estimates  how a round's result updates that
selection  which queued runs and parts make up the next round
scheduler  starts, hedges and completes rounds
failures   whether failed work is attempted again
side_tasks planning, verification and sealing, which read no rows
dispatcher connects all that to the event loop and the replicas
"""
