# A float with `,0` or `.000000` became another code

**Found by.** An independent model tester of the import fixes.

**How it showed.** The code 10811161000119107, exported as `10811161000119108,0`, was stored with the wrong digit.

**Cause.** The check for lost digits matched only `.0`, while every zero fraction was removed.

**Fix.** Texts, identifiers and integers from about 2^53 on are refused with any zero fraction. Two or more zeros are
accepted if the file has such a value that no float prints, which proves an exact decimal type.

**Cost.** An exact decimal export whose large values all happen to be floats is refused.

**Tests.** `tests/data/test_import_markers.py`.
