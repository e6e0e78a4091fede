# The time of CI

CI took 26 to 44 minutes on 32 cores. The aim is 12. **It now takes 17, so the aim is missed.** That is one run on an otherwise idle machine, with about 12,600 tests.

| Step | Minutes |
|---|--:|
| Installation | 1.5 |
| Tests that only compute, with the timed tests beside them for 2 minutes | 5.5 |
| Tests that start processes | 8.0 |
| Tests that measure CPU time, alone | 1.7 |

## What changed

No change was timed by itself, since the machine was shared until the last run.

- The 20 tests with a tight limit on elapsed time ran one by one after the others. Four now run at once, beside tests that have the idle scheduling policy.
- A worker got whole files, in a fixed order. It now gets units of about 45 s, the longest first, by recorded durations.
- A search for a deliberate bug started eight seeds at once, although most need fewer than four. It now tries its last seed first. Any change of the run path draws every history again, and the search then runs as before.
- Each pass imports only its own files. Collecting all of them costs each process 25 CPU s.
- The main run uses Debian's Python, which is optimized by profile. Its version 3.11.2 showed one crash of the compiler, on a DuckDB message that is not UTF-8.

## What failed

The first design ran the computing tests at idle priority beside those that start processes. Those filled the machine, so one simulation starved until its timeout.
With 12 computing workers instead of 24 none had timed out when that trial was stopped, but most of their work came last, on 12 cores. Both trials shared the machine.

## What stands in the way

A run takes 302 CPU minutes, which is 9.4 minutes of 32 cores. With the installation and the last pass, even perfect packing gives 12.6. So the work itself has to shrink.

1. The tests that start processes started about eight nodes a second. Each costs over a CPU second in imports, of the replica and of its children's template. Disabling the garbage collector
   during the template's imports saved a quarter of their time in a trial, and the frozen formats take a tenth of a replica's.
2. The computing pass ends with its longest tests: 203 s for the C kernels under sanitizers, and 176 s for an attack on today's scheduler. Both go when those are replaced.
3. The tests that measure CPU time concern the interpreter's cost model, and go with it.


## After the interpreter

None of these has been timed in a whole run.

- The pass that measured CPU time is gone with the interpreter, and so are the sanitizers and the compilation of the C.
- The computing tests run beside both other passes again, with a timeout of 30 minutes. The tests that start processes have 24 workers.
- Garbage collection took 2.2 of the 8.3 CPU s in which a worker collected the computing tests, and is now off then.
- Scans within a test's process skip the padding of binding.

A node takes 0.5 CPU s to start, its children's template 0.3 to 0.5, and an idle replica 2 to 3% of a core. No import has over a fifth of that.
