# Ctrl-C at a prompt exited with 1, not 130

**Found by** an independent model tester of clients.

**Cause.** Click's prompts replace `KeyboardInterrupt` with `Abort`.

**Fix.** The command group exits with 130 if an interrupt caused the `Abort`.

**Test.** `tests/cli/test_prompt_interrupts.py`.
