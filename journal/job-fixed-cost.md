# The fixed cost of a job

## Problem

Beside its scan, a worker spent about 1.4 ms on each partial of a burst. One signature check, one HPKE seal and one signature take
0.18 ms, which is the roofline.

## Method

One process handled the same job 500 times: a grouped mean on 2,000 rows. The figures are medians in microseconds. Old and new code
alternated three times on a busy machine, where totals ranged from 599 to 967 before and from 526 to 735 after. The table has the quietest run of each.

| Step | Before | After | Change |
|---|--:|--:|---|
| Reading the waits for a core, four times | 48 | 13 | Keep `/proc/self/schedstat` open |
| Noise of the values and of the omitted count | 123 | 88 | One sampler call |
| Timers of the scan | 24 | 19 | A flag in place of restoring two signal handlers |
| Binding and scanning | 117 | 117 | |
| Run check; sealing; signing | 62; 89; 28 | 61; 90; 28 | |
| Memory reservation | 19 | 19 | |
| Whole job | 599 | 526 | |

## What remains

- The same job takes 0.8 to 2 ms with cold caches and a researcher whom the worker has not seen. That, and no single step, explains
  the cost in a burst. Her certificate alone takes 0.14 to 0.33 ms.
- Skipping the reservation would save 19 us, and would let a lack of memory depend on a patient. It stays.
- Each part of a split scan checks the run's signature again. Without that, the hub could start scans that nobody signed. It stays.
