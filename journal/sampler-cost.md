# The sampler's cost for few values

Noise took 6% of the workers' time in a burst on 28 million rows, more than HPKE. Most partials have under 50 values, so the
time was in about 100 NumPy calls: the Bernoulli trials of Canonne, Kamath and Steinke loop until the last sample has ended.

| Option | Verdict |
|---|---|
| A scalar sampler beside the vectorized one | Two implementations to audit. Not built. |
| The sampler in C | The kernels have to shrink, and `privacy` is below `engine`. Not built. |
| Several steps of each trial in one round | More words for large results, and still a loop. Not built. |
| **Von Neumann's decreasing runs, on integers** | About 20 calls, no loop in the usual case, and no rejection of words |

The method is known for real numbers, where ties do not occur. With integers below T and strictly decreasing runs it is still
exact: the series for exp(-u) becomes the binomial series of (1 - 1/T)^u. The only sequential step, that the word which ends a
trial is discarded, is a parity within each stretch of ascents.

| CPU time with warm caches, µs | Before | After |
|---|--:|--:|
| 2 samples | 95 | 26 |
| 300 | 168 | 57 |
| 10,000 | 1,601 | 1,083 |
| `add_noise` for a plain count | 134 | 40 |

The statistical tests and the comparison with OpenDP are unchanged. Exactness can now be tested too: all 4^9 sequences of words
below 4 give the geometric probabilities as equal fractions, and the vectorized trials equal the sequential ones.
