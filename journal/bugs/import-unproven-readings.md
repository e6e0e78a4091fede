# Three values were stored in one of two readings

**Found by** an independent model tester of the import fixes.

**Symptom.** The Parquet integer 20121012 ignored `date_format`. A marker `12/31/2099` made `01/07/2024` the 7th of
January. `1.23E+06` was stored as exactly 1,230,000.00.

**Cause.** `date_format` applied only to text. Any date in range counted as proof of the order. Decimals had a threshold
of 6 digits for an abbreviated number, while spreadsheets show 3.

**Fix.** A format of only digits applies to numbers. An open-end marker proves nothing, and is read in its own order.
Decimals have the integers' threshold, so an exact `1.23E7` now needs `round_decimals`.

**Test.** `tests/data/test_import_markers.py`: `test_date_format_applies_to_numbers`,
`test_open_end_marker_does_not_prove_the_order`, `test_abbreviated_amount_requires_rounding`.
