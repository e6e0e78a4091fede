"""What a notebook displays and plots."""

import html.parser
import math
import pickle
from decimal import Decimal

import pytest

from riverbend.audit.export import export_result
from riverbend.system.errors import InvalidRequestError
from riverbend.views.charts import build_chart, split_segments
from tests.console.studies import approve_study, run_study, submit_study

MARKUP = r"<script>alert(1)</script> $\frac$"


class Document(html.parser.HTMLParser):
    def __init__(self, item):
        super().__init__()
        self.tags, self.text = set(), ""
        self.feed(item._repr_html_())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)

    def handle_data(self, data):
        self.text += data


def test_models_display_as_escaped_tables(cluster):
    fields = {
        "title": MARKUP,
        "purpose": MARKUP,
        "datasets": cluster.datasets,
        "epsilon": 1,
        "max_runs": 1,
        "max_rows_per_patient": 1,
        "sql": f'SELECT sex, COUNT(*) AS "{MARKUP}" FROM visits GROUP BY sex',
    }
    request = approve_study(cluster, submit_study(cluster, **fields))
    dataset = cluster.datasets[0]
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        with cluster.connect("hospital-02-owner-1") as other_owner:
            other_owner.revoke_request(request.id, MARKUP)
        result = run_study(cluster, request)
        debits = owner.list_debits(dataset, request_id=request.id)
        release = owner.get_release(dataset, debits[0].position)
        for item, expected_text in (
            (result, "hospital-02 (revoked)"),
            (result, MARKUP + " 95% noise interval"),
            (result.run, result.run.id),
            (rika.get_request(request.id), request.sql),
            (rika.check_request(fields), MARKUP + ": ±"),
            (rika.dry_run(fields, row_count=1000), "synthetic"),
            (rika.list_requests(), MARKUP),
            (rika.list_requests(state="withdrawn"), "No rows"),
            (rika.list_runs(), MARKUP),
            (rika.list_datasets(), dataset),
            (rika.list_datasets()[0], "0 to 365"),
            (owner.get_spending(dataset), "rika"),
            (debits, "settled"),
            (release, MARKUP),
        ):
            document = Document(item)
            assert expected_text in document.text and "script" not in document.tags
    assert release.estimates.rows == result.rows_by_owner["hospital-01"]
    assert result.plot()._repr_png_().startswith(b"\x89PNG")
    with pytest.raises(InvalidRequestError, match="cannot plot 'sex'"):
        result.plot("sex")


@pytest.mark.parametrize(
    ("keys", "panel_count"),
    [("", 1), ("sex,", 1), ("age, sex,", 1), ("age, visit_type, sex,", 3)],
)
def test_plot_draws_every_count(cluster, keys, panel_count):
    grouping = "GROUP BY ALL" if keys else ""
    sql = f"SELECT {keys} COUNT(*) AS visits, AVG(hba1c) AS mean FROM visits {grouping}"
    result = run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql, epsilon=5)))
    figure = result.plot("visits")
    assert len(figure.axes) == panel_count
    values = [value for axes in figure.axes for line in axes.lines for value in line.get_ydata()]
    assert sorted(values) == sorted(row["visits"] for row in result.rows)
    assert result.plot()._repr_png_().startswith(b"\x89PNG")


def test_result_survives_pickling_and_can_still_be_exported(cluster, tmp_path):
    sql = "SELECT sex, COUNT(*) AS visits, AVG(age) AS age FROM visits GROUP BY sex"
    result = run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql)))
    copy = pickle.loads(pickle.dumps(result))
    for name in ("run", "rows", "intervals", "partials", "rows_by_owner"):
        assert getattr(copy, name) == getattr(result, name)
    export_result(result, tmp_path / "original.jsonl")
    export_result(copy, tmp_path / "copy.jsonl")
    assert (tmp_path / "copy.jsonl").read_bytes() == (tmp_path / "original.jsonl").read_bytes()


def test_released_values_are_labelled_in_their_order(cluster):
    sql = "SELECT sex, SUM(hba1c) AS total, MEDIAN(age) AS age FROM visits GROUP BY sex"
    result = run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql)))
    with cluster.connect("hospital-01-owner-1") as owner:
        rows, (counts,) = owner.label_debit(
            owner.list_debits(cluster.datasets[0], limit=1)[0]
        ).tables
    header = next(name for name in rows[0] if name.startswith("total: "))
    unit = Decimal(header.partition(", in units of ")[2] or 1)
    expected = {row["sex"]: row["total"] for row in result.rows_by_owner["hospital-01"]}
    assert {row["sex"]: float(row[header] * unit) for row in rows} == expected
    assert sum(len(row) - 1 for row in rows) + len(counts) == len(result.partials["hospital-01"])


def test_charge_follows_the_accountant(create_cluster):
    cluster = create_cluster(hospital_count=1, budget=10)
    with cluster.connect("hospital-01-owner-1") as owner:
        budget = owner.set_policy(cluster.datasets[0], accountant="zcdp")
        run_study(cluster, approve_study(cluster, submit_study(cluster)))
        spent = owner.get_budget(cluster.datasets[0]).spent
    assert budget.compute_charge(Decimal("0.1")) == spent < Decimal("0.1")


def build_test_chart(keys, values, margins=None):
    rows = [key | {"n": value} for key, value in zip(keys, values, strict=True)]
    intervals = [
        {"n": None if value is None else (value - margin, value + margin)}
        for value, margin in zip(values, margins or [1] * len(values), strict=True)
    ]
    return build_chart("n", rows, intervals)


def test_chart_says_which_categories_it_leaves_out():
    chart = build_test_chart([{"code": f"c{i}"} for i in range(5000)], range(5000))
    assert chart.x_labels == [f"c{i}" for i in range(4999, 4969, -1)]
    assert chart.notes == ["The largest 30 of 5,000 values of code."]


def test_line_does_not_bridge_a_missing_value():
    chart = build_test_chart([{"age": i} for i in range(20)], [1] * 5 + [None] + [2] * 14)
    assert [len(segment) for segment in split_segments(chart.panels[""], 0)] == [5, 14]


def test_unbounded_interval_is_clipped_and_noted():
    chart = build_test_chart([{"sex": key} for key in "FMU"], [1, 2, 3], [1, 1, math.inf])
    assert chart.y_range == (-3, 6) and "shortened" in chart.notes[0]


def test_rows_without_distinct_keys_are_numbered():
    assert build_test_chart([{"sex": "F"}] * 2, [1, 2]).x_labels == ["1", "2"]
    keys = [{"code": code, "label": code * 2} for code in "AB"]
    assert build_test_chart(keys, [1, 2]).series_labels == [""]
