"""A run whose parameters reverse a range is refused uncharged, also by a client's first call."""

import pytest

from riverbend import InvalidRequestError
from tests.console.studies import approve_study, submit_study


def test_a_run_with_a_reversed_range_is_not_charged(create_cluster):
    cluster, ages = create_cluster(hospital_count=1), {"type": "int", "min": 0, "max": 110}
    sql = "SELECT count(*) AS n FROM visits WHERE age BETWEEN $min_age AND $max_age"
    parameters = {"min_age": ages, "max_age": ages}
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters))
    with cluster.connect("rika") as rika:
        for submit in (rika.submit_run, rika.execute_run, rika.check_run):
            with pytest.raises(InvalidRequestError, match="min_age = 80 and max_age = 18"):
                submit(request.id, {"min_age": 80, "max_age": 18})
        assert rika.list_runs(request_id=request.id) == []
        assert rika.execute_run(request.id, {"min_age": 18, "max_age": 18}).state == "complete"
