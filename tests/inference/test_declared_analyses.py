"""Without noise, a declared analysis equals lifelines, or plain arithmetic, on the pooled rows."""

import datetime
import tomllib

import lifelines
import lifelines.statistics
import numpy as np
import pandas
import pytest

from riverbend import InvalidRequestError, inference
from riverbend.aggregator.totals import add_partials
from riverbend.client.estimates import check_draft, dry_run_draft
from riverbend.client.estimator_checks import LocalResult
from riverbend.client.model_checks import complete_draft
from riverbend.client.request_text import format_revised_request
from riverbend.engine.executor import prepare_statistic
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.encoding import decode, encode
from riverbend.query.compiler import compile_statistic
from tests.data.samples import SCHEMA
from tests.query.harness import NOISELESS_EPSILON

PATIENTS = """SELECT patient_id, max(sex) AS sex, min(admit_date) AS first_day,
    max(admit_date) AS last_day, min(admit_date) FILTER (visit_type = 'inpatient') AS admitted_on,
    min(admit_date) FILTER (visit_type = 'emergency') AS emergency_on,
    min(admit_date) FILTER (visit_type = 'outpatient') AS enrolled_on,
    min(admit_date) FILTER (visit_type = 'telehealth') AS called_on,
    first_day + 200 AS capped_on, first_day - 400 AS born_on,
    count_if(visit_type = 'inpatient') AS stays, admitted_on IS NOT NULL AS is_admitted,
    (last_day - first_day + 1) / 365.25 AS years
    FROM visits GROUP BY patient_id"""
SURVIVAL = {"start": "first_day", "event": "admitted_on", "end": "last_day"}
SURVIVAL |= {"period_days": 90, "period_count": 12}
RATE = {"events": "is_admitted", "person_years": "years"}
STUDY_END = datetime.date(2021, 6, 30)
VARIANTS = {
    "plain": {},
    "groups": {"by": ["sex"]},
    "study end": {"study_end": STUDY_END},
    "study end in a column": {"study_end": "capped_on", "period_count": 2},
    "events after the end": {"end": "capped_on", "period_count": 2},
    "events before the start": {"start": "enrolled_on"},
    "delayed entry": {"entry": "enrolled_on"},
    "everything": {"entry": "enrolled_on", "study_end": STUDY_END, "by": ["sex"]}
    | {"competing_event": "emergency_on"},
}


def load_draft(**fields):
    source = {"title": "t", "purpose": "p", "datasets": ["a/visits"], "epsilon": 1, "max_runs": 1}
    return complete_draft(load_request_draft(source | {"sql": PATIENTS} | fields), SCHEMA)


@pytest.fixture(scope="module")
def run_exactly(snapshot):
    def run_draft(**fields):
        draft = load_draft(**fields)
        plan = compile_statistic(draft.statistic, SCHEMA)
        values = prepare_statistic(plan, snapshot).execute({})
        return LocalResult(draft, add_partials(plan.release, [values], NOISELESS_EPSILON), {})

    return run_draft


def build_follow_up(patients, survival):
    """Return each patient's days of exit and entry, and her cause: 0, 1 for the event, or 2."""
    dates = {key: patients.get(survival.get(key)) for key in ("event", "competing_event", "end")}
    if study_end := survival.get("study_end"):
        is_column = isinstance(study_end, str)
        dates["study_end"] = patients[study_end] if is_column else pandas.Timestamp(study_end)
    start = patients[survival["start"]]
    days = pandas.DataFrame({k: (v - start).dt.days for k, v in dates.items() if v is not None})
    exits = days.min(axis=1)
    causes = np.select([days["event"] == exits, days.get("competing_event") == exits], [1, 2])
    entries = (patients[survival.get("entry", survival["start"])] - start).dt.days
    frame = pandas.DataFrame({"exit": exits, "entry": entries, "cause": causes})
    frame["sex"] = patients["sex"]
    # The periods are numbered from 1 here, and a patient is at risk in those after her entry's.
    width = survival["period_days"]
    frame["exit_period"] = frame["exit"] // width + 1
    frame["entry_period"] = np.where(frame["entry"] > 0, frame["entry"] // width + 1, 0)
    return frame[frame["entry"].notna() & (frame["exit_period"] > frame["entry_period"])]


def list_shown_rows(table, survival, frame):
    groups = frame.groupby("sex") if survival.get("by") else [(None, frame)]
    for sex, part in groups:
        rows = [row for row in table.rows if row.get("sex") == sex and row["estimate"] is not None]
        assert len(rows) == min(survival["period_count"], part["exit_period"].max())
        yield rows, part


@pytest.mark.parametrize("period_days", [1, 90])
@pytest.mark.parametrize("variant", VARIANTS)
def test_survival_equals_lifelines(run_exactly, read_frame, variant, period_days):
    survival = SURVIVAL | VARIANTS[variant]
    survival["period_count"] *= 90 // period_days
    survival["period_days"] = period_days
    frame = build_follow_up(read_frame(PATIENTS), survival)
    table = inference.estimate_survival(run_exactly(survival=survival))
    for rows, part in list_shown_rows(table, survival, frame):
        days, estimates = ([row[name] for row in rows] for name in ("day", "estimate"))
        fitter = lifelines.KaplanMeierFitter()
        fitter.fit(part["exit_period"], part["cause"] > 0, entry=part["entry_period"])
        assert estimates == pytest.approx(fitter.predict(np.arange(len(rows)) + 1).values, abs=1e-9)
        last = len(rows)
        at_risk = (part["entry_period"] < last) & (part["exit_period"] >= last)
        assert rows[-1]["at_risk"] == at_risk.sum()
        # With single days, that is the curve of the unchanged days. Otherwise its interval has it.
        fitter.fit(part["exit"], part["cause"] > 0, entry=part["entry"].clip(0))
        expected = fitter.predict(days).values
        if period_days == 1:
            assert estimates == pytest.approx(expected, abs=1e-9)
        assert all(r["low"] <= x <= r["high"] for r, x in zip(rows, expected, strict=True))


@pytest.mark.parametrize("options", [{}, VARIANTS["everything"]])
def test_cumulative_incidence_equals_lifelines(run_exactly, read_frame, options):
    survival = SURVIVAL | {"competing_event": "emergency_on"} | options
    frame = build_follow_up(read_frame(PATIENTS), survival)
    table = inference.estimate_cumulative_incidence(run_exactly(survival=survival))
    for rows, part in list_shown_rows(table, survival, frame):
        # lifelines would otherwise add random amounts to tied times.
        fitter = lifelines.AalenJohansenFitter(jitter_level=0, calculate_variance=False)
        fitter._check_for_duplicates = lambda **_: False
        # Unlike its Kaplan-Meier fitter, it counts a patient as at risk at the time of her entry.
        fitter.fit(part["exit_period"], part["cause"], 1, entry=part["entry_period"] + 0.5)
        expected = fitter.predict(np.arange(len(rows)) + 1).values
        assert [row["estimate"] for row in rows] == pytest.approx(expected, abs=1e-9)


def test_without_a_competing_event_incidence_is_the_complement_of_survival(run_exactly):
    result = run_exactly(survival=SURVIVAL)
    survival = inference.estimate_survival(result).rows
    rows = inference.estimate_cumulative_incidence(result).rows
    for name, other in (("estimate", "estimate"), ("low", "high")):
        assert [1 - row[name] for row in rows] == pytest.approx([row[other] for row in survival])


def test_log_rank_equals_lifelines_and_groups_can_be_pooled(run_exactly, read_frame):
    result = run_exactly(survival=SURVIVAL | {"by": ["sex"]})
    frame = build_follow_up(read_frame(PATIENTS), SURVIVAL)
    is_event = (frame["cause"] == 1) & (frame["exit_period"] <= SURVIVAL["period_count"])
    test = lifelines.statistics.multivariate_logrank_test(frame.exit_period, frame.sex, is_event)
    assert inference.compute_log_rank(result)["chi_square"] == pytest.approx(test.test_statistic)
    expected = inference.estimate_survival(run_exactly(survival=SURVIVAL)).rows
    assert inference.estimate_survival(result, by=[]).rows == expected


def test_a_curve_whose_patients_all_enter_late_is_only_bounded_from_a_later_period(run_exactly):
    result = run_exactly(survival=SURVIVAL | {"start": "born_on", "entry": "first_day"})
    table = inference.estimate_survival(result)
    assert {row["low"] for row in table.rows} == {0} and "from_period" in table.notices[-1]
    rows = inference.estimate_survival(result, from_period=5).rows
    assert [row["estimate"] for row in rows] == [row["estimate"] for row in table.rows[5:]]
    assert rows[-1]["low"] > 0.5


def test_patients_without_an_end_are_within_the_intervals(run_exactly, read_frame):
    survival = SURVIVAL | {"end": "called_on"}
    table = inference.estimate_survival(run_exactly(survival=survival))
    assert any("neither an event nor called_on" in notice for notice in table.notices)
    patients = read_frame(PATIENTS)
    patients = patients.assign(called_on=patients["called_on"].fillna(pandas.Timestamp("2099")))
    frame = build_follow_up(patients, survival)
    expected = lifelines.KaplanMeierFitter().fit(frame["exit"], frame["cause"] > 0).predict(1079)
    assert table.rows[-1]["estimate"] + 0.1 < expected <= table.rows[-1]["high"]


PATIENT_YEARS = """SELECT patient_id, max(sex) AS sex, 1 AS years,
    bool_or(visit_type = 'inpatient') AS stays FROM visits GROUP BY patient_id, year(admit_date)"""


@pytest.mark.parametrize(
    ("events", "fields"),
    [
        ("is_admitted", {}),
        ("stays", {"bounds": {"stays": [0, 500], "years": [0, 16]}}),
        ("stays", {"sql": PATIENT_YEARS, "max_rows_per_patient": 16}),
    ],
)
def test_rate_has_the_sandwich_variance_of_its_patients(run_exactly, read_frame, events, fields):
    result = run_exactly(rate=RATE | {"events": events, "by": "sex"}, **fields)
    rows = {row["sex"]: row for row in inference.estimate_rate(result).rows}
    frame = read_frame(fields.get("sql", PATIENTS)).query("sex == 'F'")
    counts, years = frame.groupby("patient_id")[[events, "years"]].sum().values.T
    rate = counts.sum() / years.sum()
    deviation = np.sqrt(max(((counts - rate * years) ** 2).sum(), counts.sum())) / years.sum()
    assert rows["F"]["estimate"] == pytest.approx(rate)
    assert rows["F"]["high"] - rows["F"]["low"] == pytest.approx(2 * 1.96 * deviation, 0.01)
    ratio = inference.estimate_rate_ratio(result, "events", "person_years", "sex").rows[0]
    assert ratio["estimate"] == pytest.approx(rows["M"]["estimate"] / rate)


@pytest.mark.parametrize(
    ("limited", "unlimited"),
    [
        ({"bounds": {"stays": [0, 1], "years": [0, 16]}}, {"bounds": {"stays": [0, 999]}}),
        ({"bounds": {"stays": [0, 999], "years": [0, 2]}}, {"bounds": {"stays": [0, 999]}}),
        ({"sql": PATIENT_YEARS, "max_rows_per_patient": 2}, {"max_rows_per_patient": 16}),
    ],
)
def test_the_interval_of_a_rate_allows_for_a_detected_cutoff(limited, unlimited):
    fields = {"rate": RATE | {"events": "stays"}, "epsilon": 10**5} | limited
    table, expected = (
        inference.estimate_rate(dry_run_draft(load_draft(**item), SCHEMA))
        for item in (fields, fields | unlimited)
    )
    assert table["estimate"] != pytest.approx(expected["estimate"], 0.01)
    assert table["low"] < expected["estimate"] < table["high"]
    assert table["low"] > 0 or table["high"] < np.inf


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"survival": SURVIVAL | {"event": "death"}}, "event has death, but the columns of sql"),
        ({"survival": SURVIVAL | {"event": "is_admitted"}}, "has the type boolean"),
        ({"survival": SURVIVAL | {"event": "last_day"}}, "both name the column last_day"),
        ({"survival": SURVIVAL | {"end": 'a" FROM visits --'}}, "the name of a column"),
        ({"survival": SURVIVAL | {"study_end": "2021-02-30"}}, "a date such as"),
        ({"survival": SURVIVAL | {"period_days": 0}}, "period_days must be from 1"),
        ({"survival": SURVIVAL | {"period_count": 10**6}}, "period_count must be from 1"),
        ({"survival": SURVIVAL | {"periods": 3}}, "unknown key 'periods'"),
        ({"survival": {"start": "first_day"}}, "survival lacks event, end"),
        ({"survival": SURVIVAL | {"by": ["period"]}}, "a column of the result"),
        ({"survival": SURVIVAL | {"by": ["years"]}}, r"values under \[keys\]"),
        ({"rate": RATE | {"by": ["patient_id"]}}, "cannot have the identifier"),
        ({"survival": SURVIVAL, "keys": {"period": [0, 1]}}, "does not use"),
        ({"survival": SURVIVAL, "rate": RATE}, "only one of"),
        ({"survival": SURVIVAL, "catalog": True}, "a catalog cannot"),
        ({"survival": SURVIVAL, "weights": {"patients": 2}}, "cannot have"),
        ({"survival": SURVIVAL, "sql": "SELECT * FROM visits"}, "one row per patient"),
        ({"rate": RATE, "sql": "SELECT count(*) AS years FROM visits"}, "of one patient"),
        ({"rate": RATE, "sql": PATIENT_YEARS}, "set max_rows_per_patient"),
        ({"rate": RATE | {"events": "first_day"}}, "has the type date"),
        ({"rate": RATE | {"events": "stays"}}, r"add under \[bounds\]: stays"),
        ({"rate": RATE, "bounds": {"years": [1, 5]}}, r"years = \[0, ...\]"),
        (
            {"rate": RATE | {"events": "stays"}, "max_rows_per_patient": 3}
            | {"sql": PATIENT_YEARS.replace("patient_id, ", "", 1)},
            "needs the column patient_id",
        ),
    ],
)
def test_a_mistake_is_refused_before_any_charge(fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        check_draft(load_draft(**fields), SCHEMA)


@pytest.mark.parametrize(
    "fields", [{"survival": SURVIVAL | VARIANTS["everything"]}, {"rate": RATE}]
)
def test_a_section_survives_its_encoding_and_a_revision(fields):
    draft = load_draft(**fields)
    assert decode(encode(draft), type(draft)) == draft
    revised = load_request_draft(tomllib.loads(format_revised_request(draft)))
    assert revised.statistic == draft.statistic
