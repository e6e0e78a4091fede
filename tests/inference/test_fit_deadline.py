"""The model that takes longest to compile is fitted within the default deadline."""

import pytest

from tests.inference.test_fits import HOSPITALS, PARAMETERS, approve_model, assert_equals_pooled


@pytest.mark.timed
def test_cox_model_is_fitted_within_the_default_deadline(create_cluster):
    cluster = create_cluster(budget=10**8, row_counts=[8000] * 3, keeps_results=True)
    with cluster.connect("rika") as rika:
        fit = rika.fit_model(approve_model(cluster, rika, "cox").id, PARAMETERS)
    assert_equals_pooled(cluster, fit, HOSPITALS)
