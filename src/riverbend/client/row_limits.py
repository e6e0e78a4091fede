"""The request of a row histogram, and what a histogram says about a statistic's row limit."""

from collections.abc import Callable, Collection, Iterable

from riverbend.aggregator.loss_bounds import get_row_limit
from riverbend.aggregator.row_histogram import BIN_ENDS, RowHistogram
from riverbend.client.bound_proposals import MAX_BIAS
from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import MAX_ROWS_PER_PATIENT, Statistic

HISTOGRAM_TITLE = "Row histogram: patients by their number of rows"
_PURPOSE = (
    "Lets every researcher choose max_rows_per_patient before a run is charged, and bounds the "
    "rows that it cuts off from a result. max_rows is the least power of two that a patient's "
    "number of rows does not exceed. It reads no column other than the patient's identifier."
)
_MAX_RUNS = 12


def build_histogram_sql(schema: Schema) -> str:
    """Return the SQL that counts the patients in each of BIN_ENDS, by their rows in all tables."""
    unit = f'"{schema.privacy_unit}"'
    rows = " UNION ALL ".join(f'SELECT {unit} FROM "{item.table}"' for item in schema.list_tables())
    cases = "".join(f"\n    WHEN row_count <= {end} THEN {end}" for end in BIN_ENDS[:-1])
    return (
        f"WITH row_counts AS (\n    SELECT count(*) AS row_count FROM ({rows}) GROUP BY {unit}\n)\n"
        f"SELECT CASE{cases}\n    ELSE {BIN_ENDS[-1]} END AS max_rows, count(*) AS patients\n"
        "FROM row_counts\nGROUP BY 1"
    )


def build_histogram_request(sql: str) -> dict[str, object]:
    """Return the fields of the catalog of sql, other than its datasets, epsilon and noise."""
    fields = {"title": HISTOGRAM_TITLE, "purpose": _PURPOSE, "catalog": True, "sql": sql}
    limits = {"max_runs": _MAX_RUNS, "max_rows_per_patient": 1}
    return {**fields, **limits, "keys": {"max_rows": list(BIN_ENDS)}}


def has_histogram_bins(release: ReleaseSpec) -> bool:
    """Return whether release has one value for each of BIN_ENDS, and no other."""
    keys = [key.values for table in release.tables for key in table.keys]
    return keys == [BIN_ENDS] and release.value_count == len(BIN_ENDS)


def get_max_rows(schemas: Iterable[Schema]) -> int:
    """Return the most rows that one of schemas allows a patient, in all its tables."""
    return max(sum(item.get_patient_row_limit() for item in s.list_tables()) for s in schemas)


def can_cut_off_rows(release: ReleaseSpec) -> bool:
    """Return whether max_rows_per_patient can cut off rows from a count, sum or other measure."""
    return any(item.cutoff_cause == "rows" for item in release.cutoff_components)


def convert_histogram(
    histogram: RowHistogram, statistic: Statistic, schemas: Collection[Schema]
) -> RowHistogram:
    """Return histogram with bounds on the rows that statistic aggregates, after its joins."""
    return histogram.map_rows(build_row_bound(statistic, schemas))


def build_row_bound(statistic: Statistic, schemas: Collection[Schema]) -> Callable[[int], int]:
    """Return the function from a patient's stored rows to her most rows in an aggregation."""
    from riverbend.query import limits
    from riverbend.query.analysis.cardinality import evaluate_bound
    from riverbend.query.compiler import bind_statistic, lower_statistic

    limits.raise_recursion_limit()
    polynomials = []
    for schema in schemas:
        _, compilation, _ = bind_statistic(*lower_statistic(statistic, schema), schema)
        polynomials += [
            compilation.cardinalities.get_cardinality(aggregation.input).row_count
            for _, aggregation in compilation.aggregations.values()
        ]
    return lambda row_count: max(evaluate_bound(item, row_count) for item in polynomials)


def advise_row_limit(
    release: ReleaseSpec, histogram: RowHistogram | None
) -> tuple[int | None, list[str]]:
    """Return the least limit that cuts off at most MAX_BIAS of histogram's rows, and the advice."""
    row_limit = get_row_limit(release)
    count = sum(item.cutoff_cause == "rows" for item in release.cutoff_components)
    quotient_advice = [
        "Its aggregates are limited separately, so the quotient of two columns can be far off. "
        "Divide them in the SQL, which then reads the same rows for both."
    ] * (count > 1)
    if not histogram:
        return None, [
            f"max_rows_per_patient = {row_limit:,} can cut off rows, and the datasets have no row "
            "histogram to bound them. So each value gets a second interval, without limits, "
            "that reaches up to twice its value, or far more if a cut-off is detected.",
            "To narrow it, limit each patient's rows in the SQL, or publish a row histogram with "
            "`riverbend library histogram`. `riverbend request dry-run` proposes a limit.",
            *quotient_advice,
        ]
    limits = (min(item.max_rows, MAX_ROWS_PER_PATIENT) for item in histogram.bins)
    sufficient = (limit for limit in limits if histogram.estimate_lost_share(limit) <= MAX_BIAS)
    advised_limit = next(sufficient, row_limit)
    share = histogram.estimate_lost_share(row_limit)
    sentences = [
        f"By the row histogram, max_rows_per_patient = {row_limit:,} cuts off about {share:.0%} of "
        f"the rows before filters. {advised_limit:,} cuts off at most {MAX_BIAS:.0%}, with "
        f"{advised_limit / row_limit:,.2f} times the noise. A selective filter can need less."
    ]
    if histogram.bins and (largest := histogram.bins[-1]):
        sentences.append(
            f"The largest patients that it detects, about {largest.patient_count:,}, have up to "
            f"{largest.max_rows:,} rows. Its noise can hide about {histogram.margin:,} larger ones."
        )
    return advised_limit, sentences + (quotient_advice if share > MAX_BIAS else [])
