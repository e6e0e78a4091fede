# Second review of privacy

An independent check after the new sampler, noised overruns, sharing in batches and plan files. Values held. Time leaked
through the scheduler, a metric and the engine's shortcuts.

The machine was shared, so CPU times have an error of about 1 p for the cheapest plans. p is the time that
[padding](../docs/privacy.md#answer-time) covers.

## What held

| Check | Size | Result |
|---|---|---|
| The sampler's vectorized trials against a sequential loop | All 65,536 sequences of 8 words below 4 | Equal |
| A scalar sampler on the same key stream | 7 scales from 1e-9 to 2^44 | Equal samples |
| The exact distribution function | 11 scales from 0.1 to 2^107 | Kolmogorov's statistic at most 1.19 |
| Generated statistics with shared parameters. Batches of up to 12, in parts, small blocks and each instruction set, from decoded plans, against single runs on each part of the patients. Patients of up to 66,000 rows, and one of NULLs | 3,536 statistics | Additive and within each sensitivity. A quarter or more were compared with DuckDB, and equal |
| `tests.engine.neighbours` from seed 7000 | Over 19,000 cases | No failure |
| Plans under two hash seeds, and after encoding | 365 | Identical |

The sampler's derivation holds: a trial that starts with u is accepted with probability (1 − 1/T)^u, by the binomial theorem.

A plan file is read only under a key of the engine's version, the statistic and the schema, and its release is compared with the
approved one. A wheel contains the C sources, so the version covers them. The key is no secret: whoever can write a node's data
directory can forge a plan, as she can its ledger. The version does not notice an extension that was built from older sources.

| Real processes: two hospitals, a new statistic in each trial | Trials | Without her | With her | AUC |
|---|--:|--:|--:|--:|
| `mode(diagnosis_code)`, one row | 40 | 46.6 ms | 46.7 ms | 0.49 |
| A median per patient, 4,096 rows | 40 | 33.6 ms | 33.7 ms | 0.52 |
| The same, 100,000 rows | 40 | 33.4 ms | 41.6 ms | **1.00** |
| A mean over pairs, 1,500 rows, when workers waited under 1 ms for a core | 24 | 2,807 ms | 2,808 ms | 0.58 |
| The same, beside other programs on its cores | 20 | 2,828 ms | 2,904 ms | **0.75** |
| There, a deadline of 80 ms; a probe | 20 | 80; 35 ms | 80; 38 ms | 0.50; 0.61 |

`benchmarks.answer_time` first gave 0.97 for that mean, with medians 1 s apart, which is the size of one overrun. It repeated one
statistic, so that one random overrun would lengthen all later trials.

## Faults

| Fault | Before | After | Fix |
|---|--:|--:|---|
| The unauthenticated gauge `worker_backlog` fell at a scan's real end | Exact | Padded | It follows releases |
| The slower attempt of a hedged job freed its worker at its real reply. The campaign's workers all cost the same, so it could not show this | AUC 1.0, simulated | Under 0.53 | A draw of its own, at four times the scale |
| Only an interrupted worker rebuilt its lookup tables, which the next scan showed | An exact threshold | Padded | All rebuild if the padded time passes a limit |
| A block was sorted or grouped only if some patient was out of order or had two keys | 4.6 p; 11 p on 4 million rows | 0.7 p | The plan alone decides |
| A computed filter read all rows of a block once a quarter were selected | 76 p per block for `pow` | No threshold | It always reads the selected rows |
| One patient with two sexes changed the method for her block in `period_prevalence` | 21 p | 2.3 p | She is counted apart (9 p), and a count of patients by a key is `linear` |

The campaign's worst strategy now gives 58%, 74% and 90% for 1, 10 and 40 statistics, where the docs had 57%, 72% and 87%.

Without the two shortcuts, 95 examples and benchmarks take 130.0 ms instead of 130.7 ms on 4 million rows. `episodes_of_care` takes
23% longer, `GROUP BY patient_id, sex` on all rows 5.5 ms instead of 1.9, and a dense `OR` of stored columns 0.6 ms instead of 0.3.
Pricing a block's sort in p instead would have padded every such plan to 0.1 s.

## Suspects that were small

| Suspect | She adds |
|---|--:|
| A patient over `max_unchecked_rows` repeats her block's join inputs | 0.01 p |
| More wavelet passes in a sliding median; in a sliding distinct count, at 4,096 rows | Under 0.01 p; 0.8 p |
| `prefers_ranges`, forced either way | 0.4 p per block |
| Her rows shift costly rows across the boundaries of a split scan, on 24 simulated workers | 57.6% instead of 56.5% |

## Not fixed

- **A patient with far more than 4,096 rows.** Over 284 statistics, 100,000 rows added up to 60 p. Even 24 times p would pad every
  linear plan to 0.25 s. Leaving her out gives wrong results, and refusing her at import rejects data that 0.1 accepted.
- **Contended cores.** The AUC of 0.75 is nearly three standard errors from 0.5, and its cause was not found. Padding absorbs a wait
  for a core during the scan, but not one after it, which a long scan may make likelier.
- Smaller choices for a whole block remain: the codes of a small key (1.9 p), the passes of a sliding maximum (1.5 p), a full or
  empty mask. Of 95 statistics, 6 differed by over 1 p, and none by over 2.3 p. A block can have twice the rows that were measured.
