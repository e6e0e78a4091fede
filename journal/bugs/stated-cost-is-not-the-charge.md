# Pages and reports stated epsilon where the budget lost another amount

**Found by** independent model testers of the console and of earlier leads.

**Symptom.** Under zCDP a run "at epsilon 0.5" was charged 0.94, and no page said so. A report omitted the probe of a
relative margin. The accountants' table promised 1,088 runs where 107 fitted. The report of an unfinished fit crashed.

**Cause.** Pages showed a run's epsilon as its cost. A report read one run. The table took a model's round as the usual
run, with that model's low price, and ignored the paced share.

**Fix.** The check, the request page and `request show` state the charge from `RunPricing`, and the run page and the
ledger state the debit's. A step's key names its probe, so a report finds all steps and adds their charges and draws. A
fit's report states the rounds so far. The table leaves out rounds, prices a run at its highest price, and counts only
the unpaced part. A margin's outcome is stored with the result.

**Cost.** The table understates how many runs with several noised values fit under zCDP, and says so.

**Test.** `tests/console/test_stated_costs.py`, in Chromium, and `tests/promises/test_wasted_charges.py`.
