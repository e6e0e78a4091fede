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

## The port to 0.6

The work above was done in commit 01d45d39, on release 0.4. Three things had been added since, and each would have stopped a client.

- llvmlite is now a dependency only on Linux.
- `storage/huge_pages.py` opened the process's C library on import, which Windows cannot do, and a dry run imports it. It now does so on first use.
- The limits of a result's columns used `np.clip`. With quadruple precision, 21 of 223 tests of the aggregator failed on it.

The test runs the client from the unpacked wheel, so that missing package data fails it too.

## R

The R package calls this client through reticulate, so that signatures, verification and estimators exist once. Debian's R and reticulate installed in 12 s, which CI overlaps with the installation of the Python packages.
Without R its tests are skipped, so CI sets `RIVERBEND_REQUIRES_R`, which makes that a failure.

## What could not be tested

Blocking modules on Linux does not show Windows' file rules, such as that a mapped file cannot be
deleted. At that commit, Python 3.12 for Windows under Debian's Wine 8 gave the snapshot id, counts, 18-digit keys
and intervals of Linux. `cryptography` needs `bcryptprimitives.dll`, which that Wine lacks, so TLS,
the commands and the console have not run there. The next step is a run on real Windows and macOS.
`cryptography` 51 has no wheel for Intel Macs.

## The other files of a result directory in release 0.6

`RUN_ID.accuracy` has the outcome of a relative margin. A `.fit` file, named by the request and by hashes of a fit's arguments and id,
holds that id from before the first round until the fit's delivery. A `.binding` file, named by the id that an idempotency key's
own run would have, holds the id of the earlier run that `--reuse` gave that key, and the fingerprint of the question. The hub has
that binding too, as an uncharged run whose `is_check` is that id.
`RUN_ID.open` shows that the hub has admitted a run. It is empty, unless a hospital had ever lost both copies of its ledger: it then has a SHA-256 digest of those losses.
Every other file is `RBRESULT`, a 4-byte version, the SHA-256 of the rest, and a MessagePack value. A damaged file counts as absent.
