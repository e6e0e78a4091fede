# A command could ignore Ctrl-C or SIGTERM

**Found by** a model developer, as a test that failed once under load.

**Symptom.** The command printed "Exception ignored in" and went on.

**Cause.** The handler ran within a weak reference's callback in `importlib`, where Python discards exceptions.

**Fix.** `sys.unraisablehook` sends the signal again after 10 ms, so the command still cleans up.

**Test.** `tests/cli/test_lost_signals.py`.
