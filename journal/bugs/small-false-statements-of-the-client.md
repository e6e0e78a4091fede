# JSON omitted a resumption, and `request resubmit` succeeded without submitting

**Found by** independent model testers of the clients, of operations and of the console.

**Symptom.** A result's JSON lacked `is_resumed`, its generations and its data versions. Resubmitting a withdrawn
request exited with 0. Two budgets were both equal and unequal. Lists showed "5 of 3 each", the preset claimed to change
an accountant that was in force, and a model's ledger entry had a meaningless estimate.

**Cause.** Each was a field or a case that its code left out.

**Fix.** JSON has those fields. `resubmit_request` raises `ConflictError` with the remedy if the request with that
content has ended. The texts are corrected.

**Test.** `tests/cli/test_stored_results.py`.
