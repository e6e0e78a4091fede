# With slim time zone files, an import applied the summer offset all year

An independent model tester of the operator's tools imported `2023-12-31T22:30:00Z` with `--time-zone Europe/Berlin`, on a machine with the output of `zic -b slim`. It was stored as 1 January, and a count was 0 for 300.

**Cause.** Arrow reads only a zone file's explicit transitions, and ignores the rule for later times. A slim file ends at the last change of rules, which is 1996 for Berlin. The import used `zoneinfo` only from 2038, where fat files end.

**Fix.** `importing/times.py` takes every offset from `zoneinfo`. It reads the offsets at both ends of each distinct day, and at each instant only if those differ. With Debian's fat files, 4,000 random instants from 1890 to 2036
gave the same times as before in all 597 zones.

**Cost.** A million timestamps over ten years took 0.10 s of CPU time for 0.09 s.

**Test.** `test_a_zone_file_without_transitions_follows_its_rule` in `tests/data/test_import_time_zones.py`.
