# Thousand on 0.6

## The question

Thousand is 25,000 runs of 12 among 1,000 hospitals within 2 s. It needs about 150 CPU s of gateways and as many of load generators, so one machine of 32 cores shows only its own limit.
On separate machines, what is its p99 on the hub alone, at which rate is the knee, and which process is full there?
