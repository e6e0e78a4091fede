# What each deleted mechanism of 0.1 gained

Six mechanisms of 0.1 served memory and start-up targets that 0.2 no longer has. Each was to stay only if it alone gained a tenth
of a p99. They were first deleted together with other changes, so this entry measures each alone.
`experiments/deleted_mechanisms.patch` applies to 867ad61, and disables the one that `RIVERBEND_WITHOUT` names.

Each row is one start on 32 AMD EPYC cores, in the order of the table: three bursts of `benchmarks.burst` with traffic seed 11,
and three of `benchmarks.overhead`. Ledgers were reconciled, and values were not recomputed. The last column is the time for
which the virtual machine's cores waited for the host.

| Without | Burst p99, s | Overhead p99, s | One run, ms | Median node after Burst, MB | Host wait, s |
|---|---|---|--:|--:|--:|
| Re-forking of idle workers | 3.90, 3.80, 3.81 | 0.83, 0.96, 0.78 | 18.4 | 77 | 23.9 |
| The custom allocator | 3.17, 3.20, 3.12 | 0.83, 0.84, 0.76 | 16.8 | 77 | 4.9 |
| **Nothing: 0.1** | 3.44, 3.21, 2.89 | 0.78, 0.75, 0.86 | 14.7 | 77 | 2.2 |
| The template that becomes a worker | 3.13, 3.46, 3.20 | 0.89, 0.84, 0.85 | 18.1 | 87 | 2.2 |
| Deferred applies | 2.89, 2.89, 2.88 | 0.86, 0.87, 0.74 | 16.4 | 77 | 0.6 |
| Private TLS handles | 3.40, 3.50, 3.27 | 0.70, 0.86, 0.80 | 17.1 | 77 | 11.4 |

Burst's p99 follows the host's wait and not the mechanism. The first row is a fifth slower, but re-forking acts only after 15 s
without a task, and the clients and the hub, which it cannot affect, also took about 9% more CPU time there. That row also
followed the generation of the data. One start each cannot resolve less than about a tenth.

| Mechanism | Cost of its deletion |
|---|---|
| Re-forking | No speed. It saved [25 MB on an idle node with three workers](footprint.md); memory here was read before any renewal. |
| The allocator | Nothing after 1,500 runs. Its gain was [after tens of thousands](allocator.md). |
| The template | 10 MB on the median node, and 1 GB on 123 |
| Deferred applies | About 1 CPU s of the owners' replicas moves into the burst. An [earlier comparison](deferred-applies-and-tls-handles.md) found 7 to 11% of Overhead's p99, as the medians here do. |
| TLS handles | Nothing in Overhead, which has the most messages per CPU second |
| Import blockers | No benchmark uses the command line. `riverbend run submit --help` took 0.10 to 0.15 CPU s with them and 0.09 to 0.14 without, in nine alternating pairs. An import with pandas installed, which they spared 0.3 s, was not measured again. |

All six stay deleted.
