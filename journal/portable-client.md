# A client without Linux or a compiler

The client imported `fcntl` and `resource`, required uvloop, and reached the C kernels both when it
combined a result and in a dry run. So a researcher needed Linux and a compiler.

## Packaging

| Option | Outcome |
|---|---|
| A second distribution for the client | Rejected. The client needs the compiler, storage and synthetic data, which is most of the package. |
| `Extension(optional=True)` | Rejected. A compile error would give a silent client-only installation on a node. |
| Build the extension on Linux if a compiler and `Python.h` exist | Chosen. A compile error stays fatal, and otherwise the wheel is `py3-none-any`. |

## The same answers

The aggregator keeps public integers in long doubles, with NaN as NULL. On Windows and Apple silicon
a long double has 53 bits, so an 18-digit key, such as a SNOMED code, would have been wrong.

- Object arrays of Python integers lack `isnan`, on which every operator relies.
- Refusing values above 2^53 would make a paid result unreadable on some laptops.
- `numpy-quaddtype` needed two changes: it has no `clip`, and does not convert `None`. It was chosen
  for those systems only. In the aggregator's tests, 1,736 output plans gave equal estimates and
  intervals in both types.

The kernels' functions of doubles have a NumPy version, which a test compares bit for bit on 22,529
inputs each. It calls `math` per element for logarithms and powers, since NumPy's own can differ in
the last bit. Nodes keep the kernel, because their bound on one patient's time assumes it. Dry runs
use the DuckDB reference executor, which the engine's tests already hold equal to the kernels.

## Proxies

Applying `HTTPS_PROXY` to every address would have broken working profiles: a default Squid refuses
port 7400, and a local cluster is on loopback. It therefore applies only to a hub on port 443. A 407
is final for users, because each call's retries could lock a directory account.

## Newer Pythons

The first run on conda's Python 3.14 found that no hospital node started there: that build lacks
`os.memfd_create` and the seal constants. Nodes now call the C library. The locked dependencies do
not yet install from wheels on 3.15.

## What could not be tested

Blocking modules on Linux does not show Windows' file rules, such as that a mapped file cannot be
deleted. Python 3.12 for Windows under Debian's Wine 8 gave the snapshot id, counts, 18-digit keys
and intervals of Linux. `cryptography` needs `bcryptprimitives.dll`, which that Wine lacks, so TLS,
the commands and the console have not run there. The next step is a run on real Windows and macOS.
`cryptography` 51 has no wheel for Intel Macs.
