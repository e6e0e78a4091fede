# A chart drew an estimate at its bound as its most precise point

**Found by** an independent model tester of the researcher's console.

**Symptom.** A mean of 4.42 came out as 0.000 with the interval 0.000 to 0.054, and looked more precise than every other
point.

**Cause.** Noise had taken the estimate below its least value. Clipping the estimate and the interval to that bound left
a short interval, which the chart drew like any other.

**Fix.** An estimate that equals an end of its interval is a ring, in the console and in `plot()`, and a note explains
it. A column without noise has no rings.

**Rejected.** Drawing a wider interval would show numbers that the table does not have.

**Test.** The two tests of bounds in `tests/console/test_charts.py`, one of them in Chromium.
