# Ctrl-C during `cluster up` printed a traceback, or left a directory that the repetition refused

**Found by** a report of the traceback. An independent model auditor found the leftover files while reproducing it.

**Symptom.** Ctrl-C within the first half second printed a traceback. A little later it left keys and configurations without
`cluster.json`, so the same command then found the directory not empty.

**Cause.** Only the command group handled `KeyboardInterrupt`, and every command's module is imported before the group runs.
The cleanup of `cluster up` began after the directory had been provisioned.

**Fix.** `run_command` exits with 130 for every command. `LocalCluster.provision` deletes its files if it does not finish.

**A lost interrupt.** Of about 260 interruptions at random times, 3 were ignored, and the cluster started. NumPy discards a `KeyboardInterrupt`
while it casts or iterates over an array of texts, which the generator of diagnosis codes did. It now does both in Python, with the same codes and frequencies.

**What remains.** Python itself prints a traceback until it has imported the entry point.

**Tests.** `test_sigint_during_cluster_up_leaves_no_traceback_and_no_files` and `test_generation_of_rows_discards_no_interrupt` in `tests/cli/test_lost_signals.py`.
