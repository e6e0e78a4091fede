#!/bin/sh
# Usage: prepare_comparison.sh CHECKOUT REQUEST_DIRECTORY
#
# Edits a disposable checkout of any release, 0.1 included, so that the benchmarks of two checkouts
# have equal inputs. The files of REQUEST_DIRECTORY replace the examples, and the synthetic visits
# gain about one patient with 2,000 to 6,000 rows per million rows.
set -eu
checkout=$1
request_directory=$2

for category in single_pass patient_level temporal; do
    cp -r "$request_directory/$category" "$checkout/examples/$category.new"
    rm -r "$checkout/examples/$category"
    mv "$checkout/examples/$category.new" "$checkout/examples/$category"
done

generator=$(grep -rl --include=columns.py '^MAX_VISIT_COUNT = 1_500$' "$checkout/src")
sed -i \
    -e 's/^MAX_VISIT_COUNT = 1_500$/MAX_VISIT_COUNT = 6_000/' \
    -e 's/ = 40 \* MAX_VISIT_COUNT$/ = 10 * MAX_VISIT_COUNT/' \
    -e '/^        ends = counts.cumsum()$/i\        if random.random() < 1 / 8:\n            counts[0] = random.integers(2_000, MAX_VISIT_COUNT)' \
    "$generator"
grep -q 'random.integers(2_000, MAX_VISIT_COUNT)' "$generator"
