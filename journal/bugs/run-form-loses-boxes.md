# The run form lost the boxes that lower its cost

**Found by** an independent model tester of the clients.

**Symptom.** A returned form kept "Run again" and cleared "Reuse released values", so every hospital paid again. Back cleared the hidden "Leave out" boxes, so an omitted hospital paid.

**Cause.** The template never marked the first box, and the history entry kept only the boxes of lists.

**Fix.** Both keep them, and Back opens the list of omitted hospitals.

**Test.** `test_run_form_keeps_the_boxes_that_lower_its_cost` in `tests/console/test_stated_costs.py`.
