# The guides' new listing of a data owner widened her to every dataset

**Found by** an independent model tester of operations.

**Symptom.** A data owner of one dataset replaced her key. The operator ran `data-owner add` as the guide said, and she could then approve for all of the hospital's datasets.

**Cause.** A listing replaces the earlier one, and without `--dataset` covers every dataset, as the command prints. The procedures for a new key and for a loss of both copies omitted that option.

**Fix.** Both procedures say to repeat it. The code is unchanged, so there is no new test.
