# Review of privacy

An independent check that one patient changes nothing but the noised values. Values, errors and sensitivities held.
Time did not: SQL of other shapes reopened the leak that padded slots had closed.

The machine's 32 cores had a load of 90 to 140, so waits include contention. Engine times are CPU times.

## What held

| Check | Size | Result |
|---|---|---|
| The neighbour generator with odd texts (NUL, 256 bytes, `nan`, U+10FFFF), ranges of ±2^31 and ±10^18, dates of years 1 to 9999 and repeated visit ids; a quarter of the seeds have three tables and integer indexes | 9,021 cases | Additive, with no error. One plan shape differed: fault 2 |
| In about a ninth of those: sensitivity, epsilon shares, additivity in DuckDB, and equal values over batches, parts and instruction sets | | No failure |
| The examples, benchmarks and acceptance statistics, with a patient of 100,000 rows | 125 statistics | Additive, repeatable over 7 parts, and within each sensitivity; the shares add up to 1 |
| Text functions in DuckDB, with and without one non-ASCII row | All but the regular expressions | No other row changed |
| Ways to turn an identifier into a value | 23 | All refused |
| Two clusters, one with a patient of 5,000 rows | 4 statistics | Equal refusals, exclusions, runs and dataset lists. No hash of rows or segments on the hub's disks |
| The sampler at scales 0.3 to 7, in batches of 2 million and singly | 8 tests | χ² at most 1.15 per degree of freedom |

| Earlier timing measurement, on a cluster with 2 million rows per hospital | Without her | With her | AUC |
|---|--:|--:|--:|
| Median over pairs, 1,500 rows; 13 runs each | 12.07 s | 12.07 s | 0.51 |
| The same with a deadline of 80 ms: exclusions | 20 of 20 | 20 of 20 | |
| `mode(diagnosis_code)`, one row; 12 statistics, 10 runs each | 67 ms | 71 ms | 0.57 |

The last AUC is within two standard errors (0.04) of 0.5. These samples exclude a large leak. They are too small to confirm
the documented 57%, which comes from the simulator.

## Faults

### 1. A cost class ignored most of a plan

| Statistic | Her rows | CPU time that she adds | First slot before | After |
|---|--:|--:|--:|--:|
| 50 calls of `week` on a computed date | 1 | 170 ms | 4 ms | 7 s |
| A median over `visits, range(2000)` | 1,500 | 180 ms | 16 ms | 21 s |
| A filter over `visits, range(2000)` | 1,500 | 125 ms | 16 ms | 5.6 s |
| `week` over pairs | 1,500 | 240 ms | 1 s | 15 s |

A block without selected rows skips each call of DuckDB, so one row pays for all the calls. With 20 calls, a cluster answered in
70 ms without her and 304 ms with her (AUC 1.0). It now takes 2.865 s on both (AUC 0.47).

More classes would have left the number of expressions unbounded. So `query/analysis/patient_time.py` sums a cost for each
operator and expression, and the slot starts at 64 times that sum if its class gives less. Of 130 examples, benchmarks and
acceptance statistics, one slot grew, by under 1 ms. Over 378 statistics made of the dialect's constructs, a patient of 1 or 1,500
rows added a median of 0.11 of the allowance (a 64th of the slot), and at most 2.2.

- The first estimate let every row match every entry of a code list, which gave 200 distinct patterns a slot of 3 s.
  `constant_matches.py` now counts the entries that overlap. Other conditions still count every entry.
- Without halving the cost of rows that fit the caches, 8 of the 130 slots doubled or nearly so, with no measured cost to match.
- After one exception, DuckDB's `TRY` evaluates its whole vector row by row. One row with an oversized position in 50 calls of
  `left` took a scan from 78 to 176 ms. Such positions now become NULL before the call: 125 and 130 ms in a later run.
- DuckDB tested the join limit only if the snapshot had a large patient, which cost a further scan. Runs now always test it.

### 2. A parameter could test the size of a dictionary

Sort keys are packed into a word whose width followed from the product of their sizes. With
`ORDER BY diagnosis_code, least(x, $k)`, k can put that product just under 2^32, so that one more distinct code widens every key.
On 2 million rows, one row took a window from 23 to 30 ms, and a `DISTINCT` from 19 to 27 ms. The difference grows with the
dataset, so no slot covers it. Row numbers had the same fault with a segment's exact row count.

The nominal size cannot replace the real one, which may be larger. Both sizes are now rounded up to a power of two before they
are combined. The four scans then took 30 to 31 ms.

### 3. The same noise could meet two values

glibc's `exp`, `log` and `pow` round differently with and without fused multiply-add, in one version of the library
(`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2` shows it). Two replicas could so differ in a value and share its noise.
The engine's version now includes 4,000 results of each function; 1,000 did not tell the two `log`s apart.

### 4. A refund bought too much rho under a lowered budget

Hold epsilon 1, move to zCDP, void the hold, and lower the budget to 1: 20 runs at 0.1 were admitted, where that budget allows 2.
The refund kept the exchange rate of epsilon 9. A move now records what was held, and a lowered budget forfeits that amount.
Refusing to lower the budget would have taken a safeguard from the data owner.

## Not fixed

- The estimate is a fit. It omits arithmetic that overflows in DuckDB, the compilation of a large regular expression
  (280 ms for `\pL{200}`), and lookup tables for a patient with many codes of her own.
- One row whose `visit_id` is out of date order still changes how a whole snapshot is read, as docs/privacy.md says.
