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

OpenDP was chosen although our own is four times faster: a hospital's auditor can recognize it. The price is
about 50 ms for the largest example, 5,184 cells. It is paid in a worker.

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

## Splitting epsilon

Epsilon is split equally among the distinct components, and each scale is rounded up in exact arithmetic. An
unequal split could favour the sum of a mean over its count, but the best split depends on the data.

## Encoding

Variable-length integers would shrink a typical partial to 2 or 3 bytes per value. But the hub sees the
length of a sealed partial even when it refuses the claim and nothing is charged, and that length would
tell it the magnitudes. Every value takes 8 bytes.
