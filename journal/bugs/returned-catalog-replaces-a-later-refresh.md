# A returning hospital put an old catalog in force

An independent model tester of the hub's fixes found it on real processes. A restore lost two refreshes that only an absent hospital held. The admin removed it, and the author
refreshed the catalog. When the hospital returned, queries gave the older cells, 1,016 in place of 20,002, without a notice.

A run's `catalog_number` was one more than the highest that the hub knew, so the new refresh reused a lost number. It is now also at least the author's clock in milliseconds,
as the number of a membership change is. A fast clock does no lasting harm, since the next number exceeds every known one. A lost refresh still wins if its author's clock was then
ahead of her clock at the new one.

The test is `test_the_returned_refreshes_of_a_lost_history_replace_no_later_one` in `tests/hub/test_catalogs.py`.
