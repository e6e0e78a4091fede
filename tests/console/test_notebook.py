"""What a notebook displays and plots."""

import html.parser
import pickle
from decimal import Decimal

import pytest

from riverbend.audit.export import export_result
from riverbend.system.errors import InvalidRequestError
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
        rows, bins, (counts,) = owner.label_debit(
            owner.list_debits(cluster.datasets[0], limit=1)[0]
        ).tables
    header = next(name for name in rows[0] if name.startswith("total: "))
    unit = Decimal(header.partition(", in units of ")[2] or 1)
    expected = {row["sex"]: row["total"] for row in result.rows_by_owner["hospital-01"]}
    assert {row["sex"]: float(row[header] * unit) for row in rows} == expected
    assert [(row["sex"], row["bin from"]) for row in bins[110:112]] == [("F", 110), ("M", 0)]
    values = [row[header] for row in rows] + [row["count: age"] for row in bins]
    assert [*values, *counts.values()] == result.partials["hospital-01"]


def test_charge_follows_the_accountant(create_cluster):
    cluster = create_cluster(hospital_count=1, budget=10)
    with cluster.connect("hospital-01-owner-1") as owner:
        budget = owner.set_policy(cluster.datasets[0], accountant="zcdp")
        result = run_study(cluster, approve_study(cluster, submit_study(cluster)))
        spent = owner.get_budget(cluster.datasets[0]).spent
    assert (
        budget.compute_charge(Decimal("0.1"), 1, result.request.release) == spent < Decimal("0.1")
    )
