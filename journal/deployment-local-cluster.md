# The local cluster and the command line

Tests, benchmarks and the demo all need up to 600 node processes on one machine, often several
clusters at once, with nodes killed at any moment. Timings here are from a shared 32-core machine
with a load average of about 60, so they only rank the options.

## Addresses

| Option | Problem |
|---|---|
| Bind port 0, close it, pass the number on | The port is ephemeral, so any outgoing connection can take it before the node binds, or while a killed node is down. |
| Probe a fixed range on 127.0.0.1 | Two clusters see the same free port, and a stopped cluster's ports look free. |
| A lock file per port | A stopped cluster has no process to hold the locks. |
| **A random host in 127.0.0.0/8 per cluster, ports 10000 to 32767** | Two clusters share a host with probability 1 in 16 million. Systems that route only 127.0.0.1 fall back to probing. |

## Knowing whether a node runs

`kill(pid, 0)` succeeds for a zombie and for a reused pid, so `down` could signal a stranger. Each
node instead inherits a `flock` on its pid file, which the kernel drops at exit. The same lock
prevents a second start.

Nodes get their own process group but not their own session. With autogroup scheduling, Linux shares
the CPU equally between sessions, and a worker's niceness would count only within its own node.

A `finally` block cannot stop the nodes when the demo or pytest gets SIGKILL, and a parent-death
signal would end them when `cluster up` returns. So a cluster that belongs to a process has a
watchdog, which blocks on a pipe from that process and stops the cluster at end of file.

## Witnesses and `down`

Keeping the witnesses after `down` would leave files in `/dev/shm` for every cluster that is then
deleted. Deleting them is what a reboot does, and `up` starts all replicas, which is what recovery
after a reboot needs. So `down` deletes them and `stop` keeps them.

The first version of `cluster up` called `down` when a restart failed. That deleted the very
witnesses that had identified stale disks, so a second `up` would have trusted those disks. A failed
restart now leaves the nodes running for `node vouch`.

## Start-up time of the demo

39 nodes and 3 million rows on 2 cores:

| Version | Until the nodes are ready | In all |
|---|---|---|
| First | 61 s | over 70 s |
| Bytecode compiled beforehand, and one readiness probe at a time | 22 s | 32 s |

- An editable install has no bytecode, and under `PYTHONDONTWRITEBYTECODE` each of 78 processes
  compiled the package again. The Makefile now runs `compileall`.
- Probing every node twice a second cost a TLS handshake per node on both sides. The wait now probes
  one node, and widens the batch fourfold while all in it are ready.
- The two changes were made together, on different cores of a busy machine, so neither gain is known
  alone.

What remains is imports: 0.25 CPU s per replica and up to 0.8 per worker template.

Provisioning takes 4.2 CPU s for 600 nodes and 2,000 researchers, and 15.8 s with 20,000.

## Tables

Rich's `Table` needed 6.8 CPU s for 10,000 rows of 8 columns, and it wraps ids at the terminal's
width. Padding with Rich's `cell_len` takes 0.35 s. Rich still draws the progress bar, from a thread
that imports it only once a wait has lasted a second. That thread crashed on every real terminal
until a test ran it on a pseudo-terminal, because the other tests only had pipes.

## The stored result

A repeated `run submit` could reuse the earlier result by default, which saves budget. But the
Python client makes a new run for each call without an idempotency key, and a script that runs
after each import would silently get old data. So a terminal asks, with reuse as the default answer,
and a script gets a note and `--reuse`.

## Who writes the pid file

The test that interrupts the demo failed twice under load, at least once with a process left over. The launcher wrote the
pid after the fork, so an interrupt in between left a locked, empty file, which counted as a stopped node. That cause was
read from the code, not reproduced. The child now writes its own pid, and a reader waits for it, without a timeout. Six
concurrent repeats of the test's two cases passed.

Faster commands also exposed a race in the procedure tests: `group status` answered before a starting replica had a name.
The polls now continue until it has one.
