# A margin was paid for and missed after a join with selected rows

An independent model tester of the clients found it, in checking [an earlier fix](margin-of-rows-without-keys.md). `SELECT sex, n FROM t JOIN top USING (visit_type)` had margins of 220 to 246
for 60, where `top` has a `LIMIT`. Conversely, `SELECT * FROM t WHERE n > (SELECT avg(n) FROM t)` was refused for lacking keys that it shows.

**Cause.** The check of keys stopped at a group or a join, and accepted what it had not seen. The search for plain counts did not follow a column through a subquery.

**Fix.** The check evaluates the keys of groups, joins and subqueries too. A union with two selected branches must tell their keys apart, and a column of an uncertain left join's
right side has no public margin. A subquery's outer row keeps its counts.

**Two more forms.** A further model tester got margins of 299 and 1,235 for 150: after a `FULL JOIN` of cells, and from a union whose second branch takes the keys that the first lacks.
There a row is uncertain only because noise hides an empty cell, which the search for selections did not count. A full join now has no public margin, and a union with a join in a
selected branch must tell its branches' keys apart. Requiring that of every selected branch refused `(... LIMIT 1) UNION ALL FROM cells`, whose margin holds.
The next tester got 775 with `LEFT JOIN ... WHERE b.k IS NULL`, so the check no longer trusts a test for NULL above such a join.

**Tests.** `test_a_selection_without_its_keys_has_no_public_margin` in `tests/aggregator/test_accuracy.py`, and `test_a_quoted_margin_holds_for_any_selection` in
`tests/aggregator/test_selection_properties.py`. Of 246 generated selections, 194 had a quote, and each kept it.
