# Ctrl-C during `cluster up` printed a traceback, or left a directory that the repetition refused

**Found by** a report of the traceback. An independent model auditor found the leftover files while reproducing it.

**Symptom.** Ctrl-C within the first half second printed a traceback. A little later it left keys and configurations without
`cluster.json`, so the same command then found the directory not empty.

**Cause.** Only the command group handled `KeyboardInterrupt`, and every command's module is imported before the group runs.
The cleanup of `cluster up` began after the directory had been provisioned.

**Fix.** `run_command` exits with 130 for every command. `LocalCluster.provision` deletes its files if it does not finish.

**What remains.** Python itself prints a traceback until it has imported the entry point. One of about 110 interruptions at
random times was lost, and the cluster started. It did not repeat, and its cause is unknown.

**Test.** `test_sigint_during_cluster_up_leaves_no_traceback_and_no_files` in `tests/cli/test_lost_signals.py`.
