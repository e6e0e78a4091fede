"""The R package gives the Python client's values, on a cluster of real processes."""

import json
import tomllib

import pytest

from benchmarks.models import COHORT_SQL
from riverbend import __version__, inference
from riverbend.cohorts.conversion import convert_cohort
from tests.cohorts.builders import HEART_DISEASE, build_item, write_definition
from tests.console.studies import approve_study, submit_study
from tests.r.conftest import ROOT

PRELUDE = """
rika <- connect(Sys.getenv("PROFILE"))
print_json <- function(...) {
  cat(jsonlite::toJSON(list(...), digits = NA, auto_unbox = TRUE, na = "null"))
}
get_error <- function(expression) tryCatch(expression, error = identity)
"""
ENDS = [f"large count_{end}{kind}" for kind in ("", "_without_limits") for end in ("low", "high")]
TEXTS = ["NA", "Zürich `r 1+1` <b>", "007"]


@pytest.fixture(scope="module")
def evaluate_r(run_r, cluster):
    profile = cluster.get_profile_path("rika")
    return lambda code, **variables: json.loads(run_r(PRELUDE + code, PROFILE=profile, **variables))


@pytest.fixture(scope="module")
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def approve_request(cluster, rika, **fields):
    request = submit_study(cluster, **{"epsilon": 20, "max_runs": 3} | fields)
    return rika.wait_for_request(approve_study(cluster, request).id).id


def test_a_data_frame_has_the_values_types_and_intervals(evaluate_r, cluster, rika):
    request_id = approve_request(
        cluster,
        rika,
        sql=f"""SELECT CASE WHEN age < 30 THEN '{TEXTS[0]}' WHEN age < 50 THEN '{TEXTS[1]}'
                WHEN age < 70 THEN '{TEXTS[2]}' END AS label,
            CASE WHEN sex = 'F' THEN DATE '1969-12-31' ELSE DATE '2024-02-29' END AS day,
            count(*) * 10000000000 AS "large count"
            FROM visits WHERE admit_date >= $since AND age >= $min_age GROUP BY ALL""",
        parameters=tomllib.loads("""
            since = { type = "date", min = 2015-01-01, max = 2026-12-31 }
            min_age = { type = "int", min = 0, max = 100000 }"""),
    )
    output = evaluate_r(
        """
        parameters <- list(since = as.Date("2016-01-01"), min_age = 5)
        result <- rika$execute_run(Sys.getenv("REQUEST"), parameters, epsilon = 9.3,
                                   min_contributors = 3)
        frame <- as.data.frame(result)
        print_json(
          id = result$run$id, rows = frame, classes = lapply(frame, class),
          charges = as.list(result$charges), text = format(summary(result))
        )""",
        REQUEST=request_id,
    )
    result = rika.wait_for_result(output["id"])
    expected = [
        row
        | {"day": row["day"].isoformat()}
        | dict(zip(ENDS, (*noise["large count"], *unlimited["large count"]), strict=True))
        | result.caveats.get_cells()
        for row, noise, unlimited in zip(
            result.rows, result.noise_intervals, result.intervals, strict=True
        )
    ]
    assert output["rows"] == expected
    assert {row["label"] for row in expected} == {*TEXTS, None}
    assert max(row["large count"] for row in expected) > 2**32
    assert (output["classes"]["day"], output["classes"]["label"]) == ("Date", "character")
    assert output["charges"] == dict.fromkeys(result.contributors, 9.3)
    assert "hospital-03" in output["text"]


def test_a_fit_and_an_estimator_have_the_usual_methods(evaluate_r, cluster, rika, tmp_path):
    model = {"family": "logistic", "formula": "admitted ~ age + female"}
    fit = rika.fit_model(approve_request(cluster, rika, sql=COHORT_SQL, model=model, epsilon=300))
    sql = f"SELECT female, count(*) AS n, count_if(admitted) AS k FROM ({COHORT_SQL}) GROUP BY ALL"
    result = rika.execute_run(approve_request(cluster, rika, sql=sql, max_rows_per_patient=1))
    output = evaluate_r(
        """
        fit <- rika$get_fit(Sys.getenv("FIT"))
        result <- rika$wait_for_result(Sys.getenv("RUN"))
        shares <- estimate_proportion(result, "k", "n", by = "female")
        png(Sys.getenv("IMAGE"))
        plot(fit)
        invisible(dev.off())
        print_json(
          coefficients = as.list(coef(fit)), interval = confint(fit)["age", ], count = nobs(fit),
          p_value = coef(summary(fit))["age", "Pr(>|z|)"], shares = coef(shares),
          share_intervals = confint(shares), brightness = mean(png::readPNG(Sys.getenv("IMAGE")))
        )""",
        FIT=fit.run_ids[-1],
        RUN=result.run.id,
        IMAGE=tmp_path / "forest.png",
    )
    shares = inference.estimate_proportion(result, "k", "n", by="female").rows
    # jsonlite prints 15 significant digits.
    assert output["coefficients"] == pytest.approx(fit.coefficients, rel=1e-13)
    assert output["interval"] == pytest.approx(fit.intervals["age"], rel=1e-9)
    assert output["count"] == fit.patient_count
    assert output["p_value"] == pytest.approx(fit.p_values["age"], rel=1e-13, abs=0)
    assert output["shares"] == pytest.approx([row["estimate"] for row in shares])
    assert output["share_intervals"] == [pytest.approx([row["low"], row["high"]]) for row in shares]
    assert 0.8 < output["brightness"] < 1


def test_declared_survival_and_rates_need_only_the_result(evaluate_r, cluster, rika, tmp_path):
    results = {}
    for name in ("competing_events", "rate"):
        fields = tomllib.loads((ROOT / f"examples/studies/{name}.toml").read_text())
        fields |= {"datasets": cluster.datasets, "epsilon": 20, "revision": 1}
        request = approve_study(cluster, rika.submit_request(fields))
        results[name] = rika.execute_run(rika.wait_for_request(request.id).id)
    output = evaluate_r(
        """
        curves <- rika$wait_for_result(Sys.getenv("CURVES"))
        rates <- rika$wait_for_result(Sys.getenv("RATES"))
        png(Sys.getenv("IMAGE"))
        plot(curves)
        invisible(dev.off())
        print_json(
          survival = as.data.frame(estimate_survival(curves)),
          incidence = as.data.frame(estimate_cumulative_incidence(curves)),
          rates = as.data.frame(estimate_rate(rates)), text = format(rates$estimates[[1]]),
          brightness = mean(png::readPNG(Sys.getenv("IMAGE")))
        )""",
        CURVES=results["competing_events"].run.id,
        RATES=results["rate"].run.id,
        IMAGE=tmp_path / "curves.png",
    )
    expected = {
        "survival": inference.estimate_survival(results["competing_events"]),
        "incidence": inference.estimate_cumulative_incidence(results["competing_events"]),
        "rates": inference.estimate_rate(results["rate"]),
    }
    for name, table in expected.items():
        rows = [{column: row[column] for column in table.columns} for row in output[name]]
        assert len(rows) > 1 and rows == [pytest.approx(row) for row in table.rows]
    assert output["text"] == repr(results["rate"].estimates[0])
    assert 0.8 < output["brightness"] < 1


def test_a_comparison_gives_its_differences_and_heterogeneity(evaluate_r, cluster, rika):
    fields = {"treatment": "female", "covariates": ["age"], "outcomes": ["admitted"]}
    comparison = fields | {"weighting": "overlap"}
    request_id = approve_request(cluster, rika, sql=COHORT_SQL, comparison=comparison, epsilon=200)
    output = evaluate_r(
        """
        comparison <- rika$compare_groups(Sys.getenv("REQUEST"))
        pooled <- estimate_heterogeneity(comparison$ratios_by_hospital)
        print_json(
          run = tail(comparison$run_ids, 1), difference = as.list(coef(comparison)),
          interval = confint(comparison)["admitted", ], ratios = unname(coef(pooled)),
          refusal = class(get_error(rika$submit_run(comparison$request_id, min_contributors = 0)))
        )""",
        REQUEST=request_id,
    )
    expected = rika.get_fit(output["run"])
    pooled = inference.estimate_heterogeneity(expected.ratios_by_hospital)
    assert output["difference"] == pytest.approx({"admitted": expected.differences["estimate"]})
    assert output["interval"] == pytest.approx(
        [expected.differences[end] for end in ("low", "high")]
    )
    assert output["ratios"] == pytest.approx([row["estimate"] for row in pooled.rows])
    assert output["refusal"][0] == "riverbend_InvalidRequestError"


def test_a_cohort_converts_and_its_warning_reaches_r(evaluate_r, tmp_path):
    concept_sets = [{"id": 0, "expression": {"items": list(map(build_item, (HEART_DISEASE, 7)))}}]
    criterion = {"ConditionOccurrence": {"CodesetId": 0}}
    write_definition(path := tmp_path / "cohort.json", criterion, ConceptSets=concept_sets)
    output = evaluate_r(
        """
        convert <- function() convert_cohort(Sys.getenv("DEFINITION"), "synthetic", "heart")
        print_json(
          cohort = suppressWarnings(convert()),
          warning = tryCatch(convert(), warning = conditionMessage)
        )""",
        DEFINITION=path,
    )
    with pytest.warns(UserWarning) as records:
        cohort = convert_cohort(path, "synthetic", "heart")
    assert output["cohort"] == {"sql": cohort.sql, "code_lists": {"heart_0": [7, HEART_DISEASE]}}
    assert output["warning"] == str(records[0].message)


def test_a_fit_without_an_estimate_has_no_coefficients(evaluate_r, cluster, rika):
    model = {"family": "logistic", "formula": "admitted ~ age"}
    fit = rika.fit_model(approve_request(cluster, rika, sql=COHORT_SQL, model=model, epsilon=0.001))
    code = 'print_json(conditionMessage(get_error(confint(rika$get_fit(Sys.getenv("FIT"))))))'
    assert evaluate_r(code, FIT=fit.run_ids[-1]) == [f"the fit has no estimate: {fit.failure}"]


def test_requests_callbacks_and_errors(evaluate_r):
    output = evaluate_r("""
        request <- rika$submit_request(list(
          title = "Größe", purpose = "A test", datasets = list("hospital-01/visits"),
          epsilon = 0.1, max_runs = 1e3, max_rows_per_patient = 1,
          sql = "SELECT count(*) FROM visits"
        ))
        states <- NULL
        record_state <- function(request) states <<- c(states, request$state)
        timeout <- get_error(rika$wait_for_request(request$id, 3, on_progress = record_state))
        print_json(
          title = request$title, max_runs = request$max_runs, state = states[1],
          classes = class(timeout)[1:2], is_listed = "list_runs" %in% utils::.DollarNames(rika),
          missing = conditionMessage(get_error(rika$submit_run(request$id, epsilon = NA))),
          exports = getNamespaceExports("riverbend"), version = format(packageVersion("riverbend"))
        )""")
    assert set(output.pop("exports")) == {"connect", "convert_cohort", *inference.__all__} - {
        "Estimates"
    }
    assert output == {
        "title": "Größe",
        "max_runs": 1000,
        "version": __version__,
        "state": "pending",
        "classes": ["riverbend_UnavailableError", "riverbend_RiverbendError"],
        "is_listed": True,
        "missing": "an argument is NA; use NULL for its default",
    }
