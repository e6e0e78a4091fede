# `--retry-excluded` with a relative margin could charge the hospitals that had answered

**Found by** an independent model tester of the clients, in 3 of 20 trials.

**Cause.** A relative margin plans its epsilon from a noisy probe. With Laplace noise, one slightly above the stored draws costs every hospital the full price.

**Fix.** The command refuses the combination, and advises the epsilon of the incomplete run. The two options contradict each other: a target
that the stored draws miss can only be met by charging their hospitals. `--reuse --relative-margin` remains, and promises no such thing.

**Test.** `tests/cli/test_reuse_commands.py`.
