# Round trips between a submission and its result

## Problem

A new client needed five round trips: TCP, TLS, fetching the request, the submission with the pull's reply, and the report
with the result. A run could also wait a round trip for its hospital's next pull, and another for its previous report.

## Submitting without the request

The client fetched the request for its default datasets and epsilon, for the types of its parameters, and to see that it was
integrated, since a delayed copy of a refused submission could otherwise be admitted later.

| Option | Verdict |
|---|---|
| A cache of requests on the client's disk | No help for a new machine, and a file to keep consistent |
| A run document without those fields | Every reader of a run would need its request |
| **Sign which fields are defaults, and let the hub fill them in** | Chosen. Only the four places that check the signature changed |

Parameters are encoded by their Python type. If that is not canonical, the hub refuses, and the client falls back to the
fetched request. The number 1 for a text parameter would have passed as "1", so the call names the values that were not text.
A submission that finds its request pending leaves its random id in the hub's state, which refuses every later copy.

## Batches on one machine

Version 0.1 (commit 867ad61) had four timers here, among them the wait of holds that loses below. Each variant ran on 10 cores of a 32-core AMD EPYC machine, three at a time, with 12 hospitals:
Overhead, and 170 runs of Burst's seed 11 on 100 million rows. Each figure is the median of nine bursts from three starts.

| Variant | Overhead p99, s | Burst p99, s (range) | Owner replicas in Burst, CPU s |
|---|---|---|---|
| One commit of holds at a time | 1.60 | 1.68 (1.25 to 2.01) | 5.0 |
| And only when a report can follow | 1.59 | 1.52 (1.17 to 2.16) | 4.4 |
| That, and a hold waits for as long as its run took, as in 0.1 | 1.57 | 1.84 (1.41 to 2.06) | 4.2 |
| **That, and a pull waits for half the age of the oldest run** | 1.51 | 1.29 (1.09 to 2.01) | 3.8 |
| Both waits | 1.60 | 1.37 (1.28 to 1.89) | 3.6 |
| Both, at a quarter of the age | 1.60 | 1.52 (1.22 to 1.85) | 3.9 |

The ranges overlap, and the last three variants ran beside each other, so the order is only a guide. We expected the wait of holds
to matter most. It saves CPU but not time, while a later pull also makes larger batches of scans. Applying a hold and its
settlement takes 50 to 80 µs in a loop. In profiles, applying was 4% of a leader's time at a low rate and 22% of all replicas' in
Overhead, and writing to sockets a quarter. So the tables stayed as they were.

## Pipelines between sites

Twelve hospitals with 120 million rows shared 12 machines of 6 cores, with 3 hub machines of 4 cores, and 30 ms between sites.
The machines were virtual, and the 8 cores of the clients were saturated. The variants alternated, with 500 runs of seed 1.

| Variant | p50, s | p99, s |
|---|---|---|
| One pull and one report at a time | 0.60, 0.61, 0.60 | 0.82, 0.98, 0.85 |
| **One of each per 5 ms of round trip** | 0.53, 0.91, 0.49 | 0.79, 1.97, 0.77 |
| That, with the wait of pulls | 0.65, 0.66, 0.58 | 0.95, 1.21, 0.84 |

So pulls wait only where one is outstanding. Pipelines gained less than expected, because a report took 98 ms, and the escrow
allowance covers about 50 holds in that time. Holds now count on the room that a settlement in their own commit makes.

The burst of 1.97 s was not traced. One possible cause was removed afterwards: a report that overtook another was refused as
unavailable, so the owner changed gateways, and further reports overtook each other. It is now repeated on its connection, and
no new report starts meanwhile. Neither later change was measured between sites.

One run at a time took a median of 0.21 s there. Four round trips are 0.12 s. The admission took 0.113 s, of which 0.09 s were
three round trips. A hospital's padded computation took a median of 21 ms and at the 92nd percentile 35 to 54 ms, its hold 7 ms,
and its report 50 ms with the fourth round trip.
