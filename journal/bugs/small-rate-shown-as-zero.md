# With a detected cut-off, tables showed a small rate as 0.00

An independent model tester of the clients found it. A rate of 0.00400, with a noise interval of 0.00395 to 0.00405, was printed as `0.00` once a cut-off had opened its interval to 0 and 1.

**Cause.** The decimal places followed the opened interval, and no value could ask for more than two, since a value near 0 was taken for noise.

**Fix.** That limit applies only to a value whose finite interval has both signs. Any other column shows two digits of its largest value. Charts had the same mistake: the opened intervals gave an axis from 0 to 1, on which the bars were flat. The y range now follows the noise intervals.

**Test.** `test_estimates_show_no_more_digits_than_the_interval_supports` in `tests/cli/test_output.py`, and `test_intervals_that_a_cutoff_opened_do_not_flatten_small_rates` in `tests/console/test_charts.py`.
