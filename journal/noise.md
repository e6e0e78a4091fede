# Noise

Times are CPU time on a shared machine.

## Sampler

Floating-point Laplace noise leaks through its low bits, so every component is an integer and the noise
is exact discrete Laplace. Measured before the design:

| Sampler | Exact | µs per sample in a long vector | Notes |
|---|---|--:|---|
| OpenDP 0.16 | Yes | 7 to 10 | Releases the GIL; 16 MB private memory |
| python-dp 1.1.5 | No | 3 | A rounded continuous Laplace: chi-square 37,784 on 12 degrees of freedom |
| Tumult Core 0.20 | Yes | 105 | 214 MB; depends on Spark |
| Our own, in Python | Yes | 2 | 35 lines that every hospital would have to audit |

OpenDP was chosen although our own is four times faster: a hospital's auditor can recognize it. The price was
about 50 ms for the largest example, 5,184 cells, until the reserve below.

## Cost of a small partial

| Step | µs per one-value partial |
|---|--:|
| Build a measurement and call it | about 490 |
| Cache the measurement by scale | 134 |
| Also draw 32 samples per call and hand each out once | 16 |

For 20 values the buffer gains little (334 to 298 µs), and from 32 values it is not used. A guess that a
scale with a short mantissa would sample faster was wrong: 100, 1000/7 and 3e7/7 all cost 10 µs.

A buffer makes two new mistakes possible, and each has a test:

- A forked child would repeat its parent's samples. The cache is cleared after a fork.
- Buffered noise is drawn on zeros, and OpenDP saturates at 64 bits. With a scale near 2^63, the output
  -2^63 + x would show x. The first plan was to refuse scales above 2^50 at submission, which every caller
  would have had to remember. Instead such scales bypass the buffer, and OpenDP saturates after adding.

## One reserve for every scale

The per-scale buffer above suited one epsilon. In Burst each run has its own, so nearly every partial built
new measurements (490 µs each) and drew 32 samples to use one. With a mean of 218 values per partial, that
came to an estimated 3.4 ms, or 20 CPU s per burst. Quantizing the scale was rejected: it needs hundreds of
buffers per worker, or visibly more noise.

The last step of the Canonne-Kamath-Steinke sampler is an integer division of a geometric variable, and it is
exact for any divisor. So OpenDP now draws at the single scale 2^54, which costs the same 11 µs, and each
sample is divided down when it is used. Samples no longer depend on the run, so a worker draws them after a
second of idleness, up to 32,768 (since raised: see `workers.md`).

| Values in a partial, at a new epsilon | Before | With samples in reserve |
|---|--:|--:|
| 1 | about 800 µs | 29 µs |
| 5,184 | 50 ms | 1.8 ms |

The 11 µs per sample are still spent, between bursts. Under sustained load the reserve empties and a value
costs 11 µs again. The price in trust is five lines of integer arithmetic after OpenDP, covered by the same
distribution tests. A side gain is that the sampler's running time, which shows a sample's magnitude, is no
longer part of a run's.

## Splitting epsilon

Epsilon is split equally among the distinct components, and each scale is rounded up in exact arithmetic. An
unequal split could favour the sum of a mean over its count, but the best split depends on the data.

## Encoding

Variable-length integers would shrink a typical partial to 2 or 3 bytes per value. But the hub sees the
length of a sealed partial even when it refuses the claim and nothing is charged, and that length would
tell it the magnitudes. Every value takes 8 bytes.
