"""A year of runs against 40 budgets. journal/year.md has the method and the results."""
