# A long queue refused a key's binding, and so hid a free result or a paid one

**Found by** an independent model tester of the fixes to charges. Two fixes caused it together: [bindings](keyed-reuse-charges.md) and the
[admission at an allowance of 0](zero-allowance-falls-behind.md).

**Symptom.** `run submit --reuse` with a key failed with `OverloadedError` for a stored result. A relative margin paid its probe, and failed in the same way.

**Cause.** A binding is a check with a deadline of 1 ms, and admission compared each deadline with the queue.

**Fix.** A check awaits no scan and no debit, so only the limits on open runs apply to it. A refusal for a serial queue now states when that has room.

**Test.** The two tests of checks in `tests/hub/test_admission_control.py`.
